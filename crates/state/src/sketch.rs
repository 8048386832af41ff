//! Sketches: two bytes for each entry of a layer, from which a scan tells that it cannot pass a test.
//!
//! The reader says what is measured, such as one column of a row. A sketch is made while a layer is
//! first searched, a *stretch* of entries at a time, and is kept only in memory. So writes and merges
//! pay nothing for it, and since a layer never changes it is never out of date.

use std::ops::RangeInclusive;
use std::sync::{Arc, OnceLock, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tidemark_base::{Budget, Error, Map, Reservation, Result, stop};

use crate::layer::Layer;
use crate::run::Cursor;
use crate::{Next, Visit};

const STRETCH_ENTRIES: usize = if cfg!(test) { 70 } else { 4096 };
/// A smaller layer is scanned in about the time of a query's other work.
const MIN_ENTRIES: u64 = if cfg!(test) { 60 } else { 4 << 10 };
/// Only a sketch that has been unused for this long gives way to another. Otherwise two filters that
/// do not fit together would each be sketched again and again.
const IDLE: Duration = Duration::from_secs(60);

/// The codes above those of values.
const NOTHING: u16 = u16::MAX;
const ANYTHING: u16 = u16::MAX - 1;
const MAX_CODE: u16 = u16::MAX - 2;

/// What is measured of an entry.
#[derive(Clone, Copy, Debug)]
pub enum Reading {
    /// It passes no test.
    Nothing,
    /// It may pass any.
    Anything,
    Value(u128),
}

/// Runs a scan, and appends a reading for each entry that it visits.
pub type Measure<'a> =
    dyn Fn(&mut dyn FnMut(&mut Visit) -> Result<()>, &mut Vec<Reading>) -> Result<()> + 'a;

pub struct Test<'a> {
    /// Tests of one arrangement that have the same name take the same readings.
    pub name: u64,
    pub measure: &'a Measure<'a>,
    pub wanted: &'a Wanted,
}

/// The readings that pass a test.
#[derive(Debug)]
pub enum Wanted {
    Between(RangeInclusive<u128>),
    /// The readings are hashes, and these are the codes of the wanted ones, ascending.
    Hashes(Vec<u16>),
}

impl Wanted {
    pub fn one_of(hashes: impl IntoIterator<Item = u128>) -> Self {
        let mut codes: Vec<_> = hashes.into_iter().map(code_of_hash).collect();
        codes.sort_unstable();
        Self::Hashes(codes)
    }
}

fn code_of_hash(hash: u128) -> u16 {
    (hash as u16).min(MAX_CODE)
}

/// The sketches of all of a node's layers.
#[derive(Debug)]
pub struct Sketches {
    memory: Budget,
    kept: Mutex<Map<Name, Kept>>,
    /// The layers from the log that have been searched, by their addresses.
    met: Mutex<Map<usize, Weak<Layer>>>,
}

/// A layer's address, a test's name, and whether it is of hashes.
type Name = (usize, u64, bool);

#[derive(Debug)]
struct Kept {
    /// It keeps any other layer from having this address.
    layer: Weak<Layer>,
    sketch: Arc<Sketch>,
    used_at: Instant,
}

#[derive(Debug)]
struct Sketch {
    stretches: Vec<OnceLock<Stretch>>,
    _memory: Reservation,
}

/// A value's code is its distance from the least, without the last `shift` bits.
#[derive(Debug)]
struct Stretch {
    values: RangeInclusive<u128>,
    shift: u32,
    has_anything: bool,
    codes: Box<[u16]>,
}

impl Sketches {
    pub fn new(memory: Budget) -> Self {
        Self { memory, kept: Mutex::default(), met: Mutex::default() }
    }

    /// The candidates of as many of a stack's first layers as are worth sketching, and have room.
    pub(crate) fn of<'a>(&self, layers: &[Arc<Layer>], tests: &'a [Test]) -> Vec<Candidates<'a>> {
        // One from the log is usually gone within a second, unless the writes have paused.
        let is_worth_it = |layer: &&Arc<Layer>| {
            layer.entries() >= MIN_ENTRIES && (!layer.is_from_log() || self.meets_again(layer))
        };
        let worth = (1..).zip(layers).filter(|(_, layer)| is_worth_it(layer));
        let count = worth.map(|(count, _)| count).max().unwrap_or(0);
        let candidates = |layer: &Arc<Layer>| {
            let sketched = |test| Some((test, self.sketch(layer, test)?));
            let tests: Vec<_> = tests.iter().filter_map(sketched).collect();
            (!tests.is_empty()).then(|| Candidates { layer: layer.clone(), tests })
        };
        layers[..count].iter().map_while(candidates).collect()
    }

    fn meets_again(&self, layer: &Arc<Layer>) -> bool {
        let mut met = self.met.lock();
        if met.len() == met.capacity() {
            met.retain(|_, layer| layer.strong_count() > 0);
        }
        met.insert(Arc::as_ptr(layer) as usize, Arc::downgrade(layer)).is_some()
    }

    fn sketch(&self, layer: &Arc<Layer>, test: &Test) -> Option<Arc<Sketch>> {
        let (mut all, now) = (self.kept.lock(), Instant::now());
        let is_hashed = matches!(test.wanted, Wanted::Hashes(_));
        let name = (Arc::as_ptr(layer) as usize, test.name, is_hashed);
        if let Some(kept) = all.get_mut(&name) {
            kept.used_at = now;
            return Some(kept.sketch.clone());
        }
        all.retain(|_, kept| kept.layer.strong_count() > 0);
        let entries = layer.entries() as usize;
        let stretches = entries.div_ceil(STRETCH_ENTRIES);
        let bytes = size_of::<Layer>()
            + entries * size_of::<u16>()
            + stretches * size_of::<OnceLock<Stretch>>();
        let _memory = loop {
            if let Ok(memory) = self.memory.try_reserve(bytes) {
                break memory;
            }
            let (&oldest, kept) = all.iter().min_by_key(|(_, kept)| kept.used_at)?;
            if now - kept.used_at < IDLE || bytes > self.memory.limit_bytes() {
                return None;
            }
            all.remove(&oldest);
        };
        let stretches = (0..stretches).map(|_| OnceLock::new()).collect();
        let sketch = Arc::new(Sketch { stretches, _memory });
        all.insert(
            name,
            Kept { layer: Arc::downgrade(layer), sketch: sketch.clone(), used_at: now },
        );
        Some(sketch)
    }
}

impl Stretch {
    fn new(readings: &[Reading], wanted: &Wanted) -> Self {
        let (mut least, mut greatest) = (u128::MAX, 0);
        for reading in readings {
            if let Reading::Value(value) = *reading {
                (least, greatest) = (least.min(value), greatest.max(value));
            }
        }
        let span = greatest.saturating_sub(least);
        let shift = (0..u128::BITS).find(|shift| span >> shift <= MAX_CODE.into()).unwrap_or(0);
        let code = |reading: &Reading| match (*reading, wanted) {
            (Reading::Nothing, _) => NOTHING,
            (Reading::Anything, _) => ANYTHING,
            (Reading::Value(hash), Wanted::Hashes(_)) => code_of_hash(hash),
            (Reading::Value(value), Wanted::Between(_)) => ((value - least) >> shift) as u16,
        };
        let codes: Box<[u16]> = readings.iter().map(code).collect();
        Self { values: least..=greatest, shift, has_anything: codes.contains(&ANYTHING), codes }
    }

    /// The least and greatest code of a value that may be wanted.
    fn codes_of(&self, wanted: &Wanted) -> Option<(u16, u16)> {
        match wanted {
            Wanted::Hashes(codes) => Some((*codes.first()?, *codes.last()?)),
            Wanted::Between(wanted) => {
                let (least, greatest) = (*self.values.start(), *self.values.end());
                let (low, high) = (least.max(*wanted.start()), greatest.min(*wanted.end()));
                let code = |value: u128| ((value - least) >> self.shift) as u16;
                (low <= high).then(|| (code(low), code(high)))
            }
        }
    }

    /// Clears the bit of each entry that cannot pass.
    fn rule_out(&self, wanted: &Wanted, bits: &mut [u64]) {
        let Some((low, high)) =
            self.codes_of(wanted).or(self.has_anything.then_some((ANYTHING, ANYTHING)))
        else {
            return bits.fill(0);
        };
        let is_near = |code: u16| (code.wrapping_sub(low) <= high - low) | (code == ANYTHING);
        let passes = |&code: &u16| match wanted {
            Wanted::Hashes(codes) => code == ANYTHING || codes.binary_search(&code).is_ok(),
            Wanted::Between(_) => is_near(code),
        };
        for (word, codes) in bits.iter_mut().zip(self.codes.chunks(64)) {
            // Without a branch for each code, this looks at many in one instruction.
            *word &= match *word != 0 && codes.iter().fold(false, |any, &it| any | is_near(it)) {
                true => codes.iter().rev().fold(0, |word, it| word << 1 | u64::from(passes(it))),
                false => 0,
            };
        }
    }
}

/// The entries of one layer that its sketches do not rule out.
pub(crate) struct Candidates<'a> {
    layer: Arc<Layer>,
    tests: Vec<(&'a Test<'a>, Arc<Sketch>)>,
}

impl Candidates<'_> {
    /// Gives `visit` a cursor at each, in key order, while it returns true. Returns whether it did.
    pub fn for_each(
        self,
        mut visit: impl FnMut(&mut Cursor<Layer>) -> Result<bool>,
    ) -> Result<bool> {
        let (entries, mut place) = (self.layer.entries() as usize, Place::new(&self.layer)?);
        let measuring = self.tests.iter().map(|_| Place::new(&self.layer));
        let mut measuring = measuring.collect::<Result<Vec<_>>>()?;
        for (number, first) in (0..entries).step_by(STRETCH_ENTRIES).enumerate() {
            stop::check()?;
            let count = STRETCH_ENTRIES.min(entries - first);
            let mut bits = [u64::MAX; STRETCH_ENTRIES.div_ceil(64)];
            let bits = &mut bits[..count.div_ceil(64)];
            for ((test, sketch), place) in self.tests.iter().zip(&mut measuring) {
                if bits.iter().all(|word| *word == 0) {
                    break;
                }
                let stretch = match sketch.stretches[number].get() {
                    Some(stretch) => stretch,
                    None => {
                        let made = Stretch::new(&place.measure(test, first, count)?, test.wanted);
                        sketch.stretches[number].get_or_init(|| made)
                    }
                };
                stretch.rule_out(test.wanted, bits);
            }
            for (start, word) in (first..).step_by(64).zip(bits) {
                while *word != 0 {
                    if !visit(place.move_to(start + word.trailing_zeros() as usize)?)? {
                        return Ok(false);
                    }
                    *word &= *word - 1;
                }
            }
        }
        Ok(true)
    }
}

/// A cursor that knows how many entries are before it.
struct Place {
    cursor: Cursor<Layer>,
    passed: usize,
}

impl Place {
    fn new(layer: &Arc<Layer>) -> Result<Self> {
        Ok(Self { cursor: Cursor::new(layer.clone())?, passed: 0 })
    }

    #[inline]
    fn move_to(&mut self, entry: usize) -> Result<&mut Cursor<Layer>> {
        self.cursor.pass(entry - std::mem::replace(&mut self.passed, entry))?;
        Ok(&mut self.cursor)
    }

    fn measure(&mut self, test: &Test, first: usize, count: usize) -> Result<Vec<Reading>> {
        let (mut taken, mut puts) = (Vec::with_capacity(count), Vec::with_capacity(count));
        let mut scan = |visit: &mut Visit| {
            for at in 0..count {
                if let (key, Some(value)) = self.move_to(first + at)?.entry()? {
                    puts.push(at);
                    if visit(0, key, value) != Next::Continue {
                        break;
                    }
                }
            }
            Ok(())
        };
        (test.measure)(&mut scan, &mut taken)?;
        if taken.len() != puts.len() {
            return Err(Error::internal("a sketch lacks a reading of an entry"));
        }
        let mut readings = vec![Reading::Nothing; count];
        puts.into_iter().zip(taken).for_each(|(at, reading)| readings[at] = reading);
        Ok(readings)
    }
}
