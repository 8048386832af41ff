//! Gives each distinct value of one column a dense number.

use std::hash::BuildHasher;

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::buffer::NullBuffer;
use arrow::datatypes::DataType;
use foldhash::fast::RandomState;
use hashbrown::HashTable;
use tidemark_base::Map;

use crate::row::byte_rows::same;
use crate::row::codec::{self, Class, float_order, natives};
use crate::{Batch, ByteRows, take_rows};

/// Stands where there is no number.
pub(crate) const NONE: u32 = u32::MAX;
/// The cache of words has this many slots for each value, within these bounds.
const SLOTS_PER_VALUE: usize = 8;
const SLOTS: std::ops::RangeInclusive<usize> = 256..=1 << 15;
/// So many rows at a time are checked for having one value.
const STRETCH_ROWS: usize = 128;

/// Numbers values from zero, in the order in which they are first seen. Equal keys are one value.
pub(crate) struct Dictionary {
    data_type: DataType,
    words: Words,
    strings: Strings,
    values: Values,
    /// The values, in pieces.
    pieces: Vec<Batch>,
}

/// How many values there are, and the rows of this batch that brought new ones.
struct Values {
    count: u32,
    null: u32,
    new_rows: Vec<u32>,
}

impl Values {
    fn admit(&mut self, row: usize) -> u32 {
        self.new_rows.push(row as u32);
        self.count += 1;
        self.count - 1
    }

    /// Numbers NULLs itself, and the other rows with `number`.
    #[inline]
    fn number<T>(
        &mut self,
        values: impl Iterator<Item = T>,
        nulls: Option<&NullBuffer>,
        mut number: impl FnMut(&mut Self, usize, T) -> u32,
    ) -> Vec<u32> {
        let values = values.enumerate();
        let Some(nulls) = nulls.filter(|nulls| nulls.null_count() > 0) else {
            return values.map(|(row, value)| number(self, row, value)).collect();
        };
        let nullable = |((row, value), is_valid)| {
            if is_valid {
                return number(self, row, value);
            }
            if self.null == NONE {
                self.null = self.admit(row);
            }
            self.null
        };
        values.zip(nulls).map(nullable).collect()
    }
}

impl Dictionary {
    pub fn new(data_type: &DataType) -> Self {
        Self {
            data_type: data_type.clone(),
            words: Words::default(),
            strings: Strings::default(),
            values: Values { count: 0, null: NONE, new_rows: Vec::new() },
            pieces: Vec::new(),
        }
    }

    pub fn len(&self) -> usize {
        self.values.count as usize
    }

    /// The bytes of values that are longer than a word, which are held twice.
    pub fn long_bytes(&self) -> usize {
        2 * self.strings.all.size_bytes()
    }

    /// Each row's number.
    pub fn assign(&mut self, column: &ArrayRef) -> Vec<u32> {
        let (values, nulls) = (&mut self.values, column.nulls());
        let (words, strings) = (&mut self.words, &mut self.strings);
        let numbers = match Class::of(&self.data_type) {
            Some(Class::Boolean) => words.assign(
                values,
                nulls,
                &Vec::from_iter(column.as_boolean().values()),
                u64::from,
            ),
            Some(Class::Signed(2)) => {
                words.assign(values, nulls, &natives::<u16>(column), u64::from)
            }
            Some(Class::Signed(4)) => {
                words.assign(values, nulls, &natives::<u32>(column), u64::from)
            }
            Some(Class::Signed(8)) => {
                words.assign(values, nulls, &natives::<u64>(column), |word| word)
            }
            Some(Class::Float(8)) => {
                // Whole numbers differ only in their first bits, where the cache sees little.
                let word = |value: f64| float_order(value + 0.0).rotate_left(24);
                words.assign(values, nulls, &natives::<f64>(column), word)
            }
            _ if self.data_type == DataType::Utf8 => {
                let texts = column.as_string::<i32>();
                let (bytes, offsets) = (texts.value_data(), texts.value_offsets());
                let texts =
                    offsets.windows(2).map(|ends| &bytes[ends[0] as usize..ends[1] as usize]);
                strings.assign(values, nulls, texts)
            }
            _ => {
                let keys = codec::encode_keys(std::slice::from_ref(column), column.len());
                strings.assign(values, None, keys.iter())
            }
        };
        if !values.new_rows.is_empty() {
            let piece = take_rows(std::slice::from_ref(column), &values.new_rows);
            self.pieces.push(Batch::new(piece, vec![1; values.new_rows.len()]));
            values.new_rows.clear();
        }
        numbers
    }

    /// The value that has each number.
    pub fn values(&mut self) -> ArrayRef {
        let pieces = std::mem::take(&mut self.pieces);
        self.pieces.push(Batch::concat(std::slice::from_ref(&self.data_type), pieces));
        self.pieces[0].columns[0].clone()
    }
}

/// Values that fit a word. A cache with one place for each answers nearly all rows.
#[derive(Default)]
struct Words {
    cache: Vec<(u64, u32)>,
    all: Map<u64, u32>,
}

impl Words {
    #[inline(never)]
    fn assign<T: Copy + PartialEq>(
        &mut self,
        values: &mut Values,
        nulls: Option<&NullBuffer>,
        column: &[T],
        word_of: impl Fn(T) -> u64,
    ) -> Vec<u32> {
        let expected = if self.all.is_empty() { column.len() / 16 } else { self.all.len() };
        let slots = (expected * SLOTS_PER_VALUE).clamp(*SLOTS.start(), *SLOTS.end());
        if slots > self.cache.len() {
            // An empty slot has a word that belongs in another.
            self.cache = vec![(0, NONE); slots.next_power_of_two()];
            self.cache[0].0 = 1;
        }
        let (cache, all) = (&mut self.cache[..], &mut self.all);
        let shift = 64 - cache.len().ilog2();
        let mut number = |values: &mut Values, row, value| {
            let word = word_of(value);
            // Multiples of the golden ratio spread neighbouring words evenly.
            let slot = &mut cache[(word.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> shift) as usize];
            if slot.0 != word {
                *slot = (word, Self::find(all, values, row, word));
            }
            slot.1
        };
        if nulls.is_some_and(|nulls| nulls.null_count() > 0) {
            return values.number(column.iter().copied(), nulls, number);
        }
        let mut numbers = Vec::with_capacity(column.len());
        for stretch in column.chunks(STRETCH_ROWS) {
            let (first, start) = (stretch[0], numbers.len());
            // A time bucket is the same for long stretches.
            let is_same = || stretch.iter().fold(true, |is_same, &it| is_same & (it == first));
            if first == stretch[stretch.len() - 1] && is_same() {
                numbers.resize(start + stretch.len(), number(values, start, first));
            } else {
                numbers.extend(
                    stretch.iter().enumerate().map(|(row, &it)| number(values, start + row, it)),
                );
            }
        }
        numbers
    }

    #[cold]
    fn find(all: &mut Map<u64, u32>, values: &mut Values, row: usize, word: u64) -> u32 {
        *all.entry(word).or_insert_with(|| values.admit(row))
    }
}

/// Values as bytes.
#[derive(Default)]
struct Strings {
    /// Each value's place in `all`, and its number.
    table: HashTable<(u32, u32)>,
    all: ByteRows,
    hasher: RandomState,
}

impl Strings {
    fn assign<'a>(
        &mut self,
        values: &mut Values,
        nulls: Option<&NullBuffer>,
        strings: impl Iterator<Item = &'a [u8]>,
    ) -> Vec<u32> {
        let Self { table, all, hasher } = self;
        values.number(strings, nulls, |values, row, string| {
            let hash = hasher.hash_one(string);
            if let Some(known) = table.find(hash, |known| same(all.get(known.0 as usize), string)) {
                return known.1;
            }
            let entry = (all.len() as u32, values.admit(row));
            all.push(string);
            table.insert_unique(hash, entry, |known| hasher.hash_one(all.get(known.0 as usize)));
            entry.1
        })
    }
}
