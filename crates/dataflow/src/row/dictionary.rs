//! Gives each distinct value of one column a dense number.

use std::hash::BuildHasher;
use std::hint::select_unpredictable;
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
/// A cache has this many slots for each value, within these bounds.
const SLOTS_PER_VALUE: usize = 8;
const SLOTS: std::ops::RangeInclusive<usize> = 256..=1 << 15;
/// Words are close together if their range has at most this many for each row, and in all.
const NEAR_PER_ROW: usize = 64;
const MAX_NEAR: usize = 1 << 17;
const SAMPLE_ROWS: usize = 256;
/// With more values outside that range, all go through the cache.
const MAX_STRAYS: usize = 16;
/// So many rows at a time are checked for having one value, and then [looked up](look_up).
pub(crate) const STRETCH_ROWS: usize = 128;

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

    fn of_null(&mut self, row: usize) -> u32 {
        if self.null == NONE {
            self.null = self.admit(row);
        }
        self.null
    }

    /// How many slots a cache should have before a batch of so many rows.
    fn cache_slots(&self, rows: usize) -> usize {
        let expected = if self.count == 0 { rows / 16 } else { self.count as usize };
        (expected * SLOTS_PER_VALUE).clamp(*SLOTS.start(), *SLOTS.end()).next_power_of_two()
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

    /// The bytes of values that are longer than a word, which are held twice, and of any table by value.
    pub fn long_bytes(&self) -> usize {
        2 * (self.strings.longs.size_bytes() + size_of_val(&self.strings.shorts[..]))
            + size_of_val(&self.words.near[..])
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
                let range = |row: usize| offsets[row] as usize..offsets[row + 1] as usize;
                strings.assign(values, nulls, bytes, (texts.len(), range))
            }
            _ => {
                let keys = codec::encode_keys(std::slice::from_ref(column), column.len());
                let range =
                    |row: usize| keys.ends[..row].last().map_or(0, |it| *it)..keys.ends[row];
                strings.assign(values, None, &keys.bytes, (keys.len(), range))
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
            let known = |near: &[u32], value| {
                near.get(word_of(value).wrapping_sub(least) as usize).map_or(NONE, |it| *it)
            };
            return number_words(
                values,
                nulls,
                column,
                (near, known),
                |near, values, row, value| {
                    let word = word_of(value);
                    match near.get_mut(word.wrapping_sub(least) as usize) {
                        Some(number @ &mut NONE) => (*number = values.admit(row), *number).1,
                        Some(number) => *number,
                        None => Self::find((&mut [], 0), all, values, row, word),
                    }
                },
            );
        }
        let slots = values.cache_slots(column.len());
        if slots > self.cache.len() {
            // An empty slot has a word that belongs in another.
            self.cache = vec![(0, NONE); slots];
            self.cache[0].0 = 1;
        }
        let (cache, all) = (&mut self.cache[..], &mut self.all);
        let shift = 64 - cache.len().ilog2();
        let (near, least) = (&mut self.near[..], self.least);
        // Multiples of the golden ratio spread neighbouring words evenly.
        let place = move |word: u64| (word.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> shift) as usize;
        let known = |cache: &[(u64, u32)], value| {
            let (word, number) = cache[place(word_of(value))];
            select_unpredictable(word == word_of(value), number, NONE)
        };
        number_words(values, nulls, column, (cache, known), |cache, values, row, value| {
            let word = word_of(value);
            let slot = &mut cache[place(word)];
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
                all.reserve(spare_for(all.len()));
            }
            all.entry(word).or_insert(NONE)
        });
        if *number == NONE {
            *number = values.admit(row);
        }
        *number
    }
}

/// `known` gives the number that `table` has for a value, or `NONE`. `number` always gives one.
#[inline(always)]
fn number_words<T: Copy + PartialEq, S>(
    values: &mut Values,
    nulls: Option<&NullBuffer>,
    column: &[T],
    (table, known): (&mut [S], impl Fn(&[S], T) -> u32),
    mut number: impl FnMut(&mut [S], &mut Values, usize, T) -> u32,
) -> Vec<u32> {
    if let Some(nulls) = nulls.filter(|nulls| nulls.null_count() > 0) {
        let each = |(row, (&value, is_valid))| match is_valid {
            true => number(table, values, row, value),
            false => values.of_null(row),
        };
        return column.iter().zip(nulls).enumerate().map(each).collect();
    }
    let (mut numbers, mut misses) = (vec![0; column.len()], [0; STRETCH_ROWS]);
    let stretches = column.chunks(STRETCH_ROWS).zip(numbers.chunks_mut(STRETCH_ROWS));
    for ((stretch, numbers), start) in stretches.zip((0..).step_by(STRETCH_ROWS)) {
        let first = stretch[0];
        // A time bucket is the same for long stretches.
        let is_same = || stretch.iter().fold(true, |is_same, &it| is_same & (it == first));
        if first == stretch[stretch.len() - 1] && is_same() {
            numbers.fill(number(table, values, start, first));
            continue;
        }
        for row in look_up(numbers, stretch.iter().map(|&it| known(table, it)), &mut misses) {
            let row = usize::from(*row);
            numbers[row] = number(table, values, start + row, stretch[row]);
        }
    }
    numbers
}

/// Sets a stretch's numbers to the `known` ones, and lists the rows for which that is `NONE`.
///
/// Which rows are new cannot be predicted. Without a branch on that, the loads from memory overlap.
#[inline(always)]
pub(crate) fn look_up<'a>(
    numbers: &mut [u32],
    known: impl Iterator<Item = u32>,
    misses: &'a mut [u8; STRETCH_ROWS],
) -> &'a [u8] {
    numbers.iter_mut().zip(known).for_each(|(number, known)| *number = known);
    let mut count = 0;
    if numbers.iter().fold(false, |any, &it| any | (it == NONE)) {
        for (row, &number) in numbers.iter().enumerate() {
            misses[count % STRETCH_ROWS] = row as u8;
            count += usize::from(number == NONE);
        }
    }
    &misses[..count]
}

/// Values as bytes.
#[derive(Default)]
struct Strings {
    /// Each short value's place in `shorts`, and its number.
    short_table: HashTable<(u32, u32)>,
    shorts: Vec<Short>,
    /// The last of those entries that each hash led to.
    recent: Vec<(u32, u32)>,
    /// The same for the others, in `longs`.
    long_table: HashTable<(u32, u32)>,
    longs: ByteRows,
    hasher: RandomState,
}

/// A value, zeros, and last its length. These are hashed and compared with no branch on the length.
type Short = [u128; 2];

/// Stands for a long value or NULL, and is equal to no short one.
const NOT_SHORT: Short = [u128::MAX; 2];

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
    /// Each row's value is a `range` of `bytes`.
    fn assign(
        &mut self,
        values: &mut Values,
        nulls: Option<&NullBuffer>,
        bytes: &[u8],
        (rows, range): (usize, impl Fn(usize) -> Range<usize>),
    ) -> Vec<u32> {
        if values.cache_slots(rows) > self.recent.len() {
            self.recent = vec![(0, NONE); values.cache_slots(rows)];
        }
        let shift = 64 - self.recent.len().ilog2();
        let is_null = |row| nulls.is_some_and(|nulls| nulls.is_null(row));
        let (mut numbers, mut misses) = (vec![0; rows], [0; STRETCH_ROWS]);
        let mut hashed = vec![(NOT_SHORT, 0); STRETCH_ROWS.min(rows)];
        for (numbers, first) in numbers.chunks_mut(STRETCH_ROWS).zip((0..).step_by(STRETCH_ROWS)) {
            for (out, row) in hashed.iter_mut().zip(first..rows) {
                let own = short(&bytes[range(row).start..], range(row).len()).unwrap_or(NOT_SHORT);
                let own = own.map(|half| half | u128::from(is_null(row)).wrapping_neg());
                *out = (own, hash_of(&self.hasher, &own));
            }
            let known = hashed.iter().map(|(own, hash)| {
                let (place, number) = self.recent[(hash >> shift) as usize];
                let other = self.shorts.get(place as usize).unwrap_or(&NOT_SHORT);
                select_unpredictable((own[0] ^ other[0]) | (own[1] ^ other[1]) == 0, number, NONE)
            });
            for at in look_up(numbers, known, &mut misses).iter().map(|&it| usize::from(it)) {
                let row = first + at;
                numbers[at] = match &hashed[at] {
                    _ if is_null(row) => values.of_null(row),
                    (NOT_SHORT, _) => self.of_long(&bytes[range(row)], || values.admit(row)),
                    (short, hash) => {
                        let entry = self.of_short(short, *hash, || values.admit(row));
                        self.recent[(hash >> shift) as usize] = entry;
                        entry.1
                    }
                };
            }
        }
        numbers
    }

    #[inline]
    fn of_short(&mut self, short: &Short, hash: u64, admit: impl FnOnce() -> u32) -> (u32, u32) {
        let Self { short_table, shorts, hasher, .. } = self;
        if let Some(known) = short_table.find(hash, |it| shorts[it.0 as usize] == *short) {
            return *known;
        }
        let entry = (shorts.len() as u32, admit());
        shorts.push(*short);
        insert(short_table, hash, entry, |place| hash_of(hasher, &shorts[place]));
        entry
    }

    fn of_long(&mut self, string: &[u8], admit: impl FnOnce() -> u32) -> u32 {
        let Self { long_table, longs, hasher, .. } = self;
        let hash = hasher.hash_one(string);
        if let Some(known) = long_table.find(hash, |it| same(longs.get(it.0 as usize), string)) {
            return known.1;
        }
        let entry = (longs.len() as u32, admit());
        longs.push(string);
        insert(long_table, hash, entry, |place| hasher.hash_one(longs.get(place)));
        entry.1
    }
}

#[inline(always)]
fn hash_of(hasher: &RandomState, short: &Short) -> u64 {
    hasher.hash_one((short[0], short[1]))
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
