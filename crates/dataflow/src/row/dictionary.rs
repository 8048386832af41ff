//! Gives each distinct value of one column a dense number.

use std::hash::BuildHasher;
use std::ops::Range;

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
/// Words are close together if their range has at most this many for each row, and in all.
const NEAR_PER_ROW: usize = 64;
const MAX_NEAR: usize = 1 << 17;
const SAMPLE_ROWS: usize = 256;
/// With more values outside that range, all go through the cache.
const MAX_STRAYS: usize = 16;
/// So many rows tell whether a batch's values repeat.
const MIN_TELLING_ROWS: usize = 100;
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
    batch_rows: usize,
}

impl Values {
    /// How many more values the batch will bring after a row, if most rows so far were new.
    fn expected_after(&self, row: usize) -> usize {
        if row >= MIN_TELLING_ROWS && 2 * self.new_rows.len() > row {
            self.batch_rows - row
        } else {
            0
        }
    }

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
            values: Values { count: 0, null: NONE, new_rows: Vec::new(), batch_rows: 0 },
            pieces: Vec::new(),
        }
    }

    pub fn len(&self) -> usize {
        self.values.count as usize
    }

    /// The bytes of values that are longer than a word, which are held twice, and of any table by value.
    pub fn long_bytes(&self) -> usize {
        2 * (self.strings.longs.size_bytes() + size_of_val(&self.strings.shorts[..]))
            + size_of_val(&self.words.near[..])
    }

    /// Each row's number.
    pub fn assign(&mut self, column: &ArrayRef) -> Vec<u32> {
        self.values.batch_rows = column.len();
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
                let texts = offsets.windows(2).map(|ends| ends[0] as usize..ends[1] as usize);
                strings.assign(values, nulls, bytes, texts)
            }
            _ => {
                let keys = codec::encode_keys(std::slice::from_ref(column), column.len());
                let starts = [0].iter().chain(&keys.ends);
                strings.assign(
                    values,
                    None,
                    &keys.bytes,
                    starts.zip(&keys.ends).map(|it| *it.0..*it.1),
                )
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

/// Values that fit a word.
#[derive(Default)]
struct Words {
    /// If the first batch's lie close together, as most ids do: the number of each from `least` on.
    near: Vec<u32>,
    least: u64,
    /// For the others. With one place for each, it answers nearly all rows.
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
        if values.count == 0 {
            self.choose_near(column.iter().map(|&value| word_of(value)));
        }
        if !self.near.is_empty() && self.all.len() <= MAX_STRAYS {
            let (near, least, all) = (&mut self.near[..], self.least, &mut self.all);
            return number_words(values, nulls, column, |values, row, value| {
                let word = word_of(value);
                match near.get_mut(word.wrapping_sub(least) as usize) {
                    Some(number @ &mut NONE) => (*number = values.admit(row), *number).1,
                    Some(number) => *number,
                    None => Self::find((&mut [], 0), all, values, row, word),
                }
            });
        }
        let expected = if values.count == 0 { column.len() / 16 } else { values.count as usize };
        let slots = (expected * SLOTS_PER_VALUE).clamp(*SLOTS.start(), *SLOTS.end());
        if slots > self.cache.len() {
            // An empty slot has a word that belongs in another.
            self.cache = vec![(0, NONE); slots.next_power_of_two()];
            self.cache[0].0 = 1;
        }
        let (cache, all) = (&mut self.cache[..], &mut self.all);
        let shift = 64 - cache.len().ilog2();
        let (near, least) = (&mut self.near[..], self.least);
        number_words(values, nulls, column, |values, row, value| {
            let word = word_of(value);
            // Multiples of the golden ratio spread neighbouring words evenly.
            let slot = &mut cache[(word.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> shift) as usize];
            if slot.0 != word {
                *slot = (word, Self::find((near, least), all, values, row, word));
            }
            slot.1
        })
    }

    fn choose_near(&mut self, words: impl ExactSizeIterator<Item = u64>) {
        let (room, step) =
            (MAX_NEAR.min(words.len() * NEAR_PER_ROW), words.len() / SAMPLE_ROWS + 1);
        let bounds = |(least, most): (u64, u64), word| (least.min(word), most.max(word));
        let (least, most) = words.step_by(step).fold((u64::MAX, 0), bounds);
        // Small numbers mostly count from zero. One large value, as a time bucket is, has no neighbours.
        let least = if most < room as u64 { 0 } else { least };
        if let Some(span) =
            most.checked_sub(least).filter(|&it| it < room as u64 && (it > 0 || least == 0))
        {
            self.least = least.saturating_sub(span / 8);
            self.near = vec![NONE; (most - self.least + span / 8) as usize + 16];
        }
    }

    #[cold]
    fn find(
        (near, least): (&mut [u32], u64),
        all: &mut Map<u64, u32>,
        values: &mut Values,
        row: usize,
        word: u64,
    ) -> u32 {
        let number = near.get_mut(word.wrapping_sub(least) as usize).unwrap_or_else(|| {
            if all.len() == all.capacity() {
                all.reserve(spare_for(all.len()).max(values.expected_after(row)));
            }
            all.entry(word).or_insert(NONE)
        });
        if *number == NONE {
            *number = values.admit(row);
        }
        *number
    }
}

#[inline(always)]
fn number_words<T: Copy + PartialEq>(
    values: &mut Values,
    nulls: Option<&NullBuffer>,
    column: &[T],
    mut number: impl FnMut(&mut Values, usize, T) -> u32,
) -> Vec<u32> {
    if nulls.is_some_and(|nulls| nulls.null_count() > 0) {
        return values.number(column.iter().copied(), nulls, number);
    }
    let mut numbers = vec![0; column.len()];
    let stretches = column.chunks(STRETCH_ROWS).zip(numbers.chunks_mut(STRETCH_ROWS));
    for ((stretch, numbers), start) in stretches.zip((0..).step_by(STRETCH_ROWS)) {
        let first = stretch[0];
        // A time bucket is the same for long stretches.
        let is_same = || stretch.iter().fold(true, |is_same, &it| is_same & (it == first));
        if first == stretch[stretch.len() - 1] && is_same() {
            numbers.fill(number(values, start, first));
            continue;
        }
        for (row, (out, &value)) in numbers.iter_mut().zip(stretch).enumerate() {
            *out = number(values, start + row, value);
        }
    }
    numbers
}

/// Values as bytes.
#[derive(Default)]
struct Strings {
    /// Each short value's place in `shorts`, and its number.
    short_table: HashTable<(u32, u32)>,
    shorts: Vec<Short>,
    /// The same for the others, in `longs`.
    long_table: HashTable<(u32, u32)>,
    longs: ByteRows,
    hasher: RandomState,
}

/// A value, zeros, and last its length. These are hashed and compared with no branch on the length.
type Short = [u128; 2];

/// By length, the bits of a [`Short`] that the value takes.
static SHORT_MASKS: [Short; size_of::<Short>()] = {
    let (mut masks, mut bytes) = ([[0; 2]; size_of::<Short>()], 0);
    while bytes < masks.len() {
        let part = (1 << (bytes % 16 * 8)) - 1;
        masks[bytes] = if bytes < 16 { [part, 0] } else { [u128::MAX, part] };
        bytes += 1;
    }
    masks
};

/// The first `length` of some bytes, unless that is too many.
#[inline(always)]
fn short(bytes: &[u8], length: usize) -> Option<Short> {
    let (mask, mut padded) = (SHORT_MASKS.get(length)?, [0; size_of::<Short>()]);
    match bytes.first_chunk() {
        Some(whole) => padded = *whole,
        None => padded[..bytes.len()].copy_from_slice(bytes),
    }
    let half = |at: usize| u128::from_le_bytes(padded.as_chunks().0[at]) & mask[at];
    Some([half(0), half(1) | (length as u128) << 120])
}

impl Strings {
    /// Each of `strings` is a range of `bytes`.
    fn assign(
        &mut self,
        values: &mut Values,
        nulls: Option<&NullBuffer>,
        bytes: &[u8],
        strings: impl Iterator<Item = Range<usize>>,
    ) -> Vec<u32> {
        let Self { short_table, shorts, long_table, longs, hasher } = self;
        let hash_of = |short: &Short| hasher.hash_one((short[0], short[1]));
        values.number(strings, nulls, |values, row, range| {
            if let Some(short) = short(&bytes[range.start..], range.len()) {
                let hash = hash_of(&short);
                if let Some(known) = short_table.find(hash, |it| shorts[it.0 as usize] == short) {
                    return known.1;
                }
                let entry = (shorts.len() as u32, values.admit(row));
                shorts.push(short);
                insert(short_table, hash, entry, |place| hash_of(&shorts[place]));
                return entry.1;
            }
            let string = &bytes[range];
            let hash = hasher.hash_one(string);
            if let Some(known) = long_table.find(hash, |it| same(longs.get(it.0 as usize), string))
            {
                return known.1;
            }
            let entry = (longs.len() as u32, values.admit(row));
            longs.push(string);
            insert(long_table, hash, entry, |place| hasher.hash_one(longs.get(place)));
            entry.1
        })
    }
}

/// Growing hashes every value again, so it is done in few, large steps.
#[inline(never)]
fn insert(
    table: &mut HashTable<(u32, u32)>,
    hash: u64,
    entry: (u32, u32),
    hash_at: impl Fn(usize) -> u64,
) {
    let hash_of = |known: &(u32, u32)| hash_at(known.0 as usize);
    if table.len() == table.capacity() {
        table.reserve(spare_for(table.len()), hash_of);
    }
    table.insert_unique(hash, entry, hash_of);
}

/// How much room a full table gains.
pub(crate) fn spare_for(values: usize) -> usize {
    (3 * values).clamp(24, 1 << 14)
}
