//! A list of 64-bit numbers in few bytes.
//!
//! A list is a [`Step`], followed by what that step is made from. The last step is always packed
//! bits. Each is one pass over memory to undo. Which steps pay is judged from a sample.
//!
//! A double is the number that sorts as it does: its bits, all but the sign inverted if it is negative.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use tidemark_base::{Result, codec};
use tidemark_storage::bits::{GROUP, bounds, pack_all, packed_bytes, unpack, width_of};

use crate::malformed;

const SAMPLE: usize = 64;
/// How many of a sample may be left to patches, in the trials that are made.
const OUTLIERS: [usize; 7] = [0, 1, 2, 4, 9, 20, 32];
/// Fewer outliers of a sample say nothing of how far apart they all are.
const TELLING_OUTLIERS: usize = 6;
/// Numbers that span fewer bits are not tried as doubles.
const LEAST_DOUBLE_BITS: u8 = 33;
const POWERS_OF_TEN: [f64; 10] = [1.0, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9];
/// Adding this rounds a double to a whole number, and leaves that in its low bits.
const ROUNDER: f64 = (3u64 << 51) as f64;
/// Patches have patches of their own only down to this depth.
const PATCHED_DEPTH: u8 = 2;
/// No list that is written here has as many steps inside each other.
const MAX_STEPS: u8 = 32;

#[derive(Serialize, Deserialize)]
enum Step {
    /// Each number is `base` and so many bits more.
    Packed { base: i64, width: u8 },
    /// Each is `base` and a multiple of `factor`.
    Scaled { base: i64, factor: u64 },
    /// Each is given by how much it exceeds the one before. `start` comes before the first.
    Summed { start: i64 },
    /// Each is the double that has so many digits after the point.
    Decimal { digits: u8 },
    /// The list is followed by the places of so many numbers, and those that replace them.
    Patched { count: u32 },
}

impl Step {
    fn write(&self, out: &mut Vec<u8>) {
        *out = codec::append(std::mem::take(out), self);
    }
}

pub fn encode(numbers: &[i64], out: &mut Vec<u8>) {
    let (least, greatest) = bounds(numbers).unwrap_or_default();
    let is_wide = width_of(greatest.abs_diff(least)) >= LEAST_DOUBLE_BITS;
    let Some(digits) = is_wide.then(|| decimal_digits(numbers)).flatten() else {
        return encode_integers(numbers, 0, out);
    };
    let power = POWERS_OF_TEN[usize::from(digits)];
    let whole = Vec::from_iter(numbers.iter().map(|&it| scaled_double(it, power)));
    let is_odd = |at: usize| double_of_scaled(whole[at], power) != numbers[at];
    patch(numbers, (whole.clone(), is_odd), 0, out, |whole, out| {
        Step::Decimal { digits }.write(out);
        encode_integers(whole, 0, out);
    });
}

/// The one number that a list has, if it is stored as such.
pub fn constant(stored: &[u8]) -> Option<i64> {
    match codec::split(stored).ok()?.0 {
        Step::Packed { base, width: 0 } => Some(base),
        _ => None,
    }
}

/// Passes a list of `count` numbers at the front of `stored`, and gives those that are wanted.
pub fn decode(stored: &mut &[u8], count: usize, wanted: Range<usize>) -> Result<Vec<i64>> {
    decode_within(stored, (count, wanted), MAX_STEPS)
}

fn decode_within(
    stored: &mut &[u8],
    (count, wanted): (usize, Range<usize>),
    steps: u8,
) -> Result<Vec<i64>> {
    let (step, steps) = (codec::split(stored)?, steps.checked_sub(1).ok_or_else(malformed)?);
    *stored = step.1;
    let first = match step.0 {
        Step::Packed { .. } => wanted.start - wanted.start % GROUP,
        Step::Summed { .. } => 0,
        _ => wanted.start,
    };
    let mut numbers = match step.0 {
        Step::Packed { .. } => Vec::with_capacity(wanted.end - first),
        _ => decode_within(stored, (count, first..wanted.end), steps)?,
    };
    match step.0 {
        Step::Packed { base, width } => {
            let packed = stored.split_off(..packed_bytes(count, width)).filter(|_| width <= 64);
            let packed = &packed.ok_or_else(malformed)?[packed_bytes(first, width)..];
            unpack(packed, wanted.end - first, width, &mut numbers, |it| {
                base.wrapping_add(it as i64)
            });
        }
        Step::Scaled { base, factor } => {
            numbers
                .iter_mut()
                .for_each(|it| *it = it.wrapping_mul(factor as i64).wrapping_add(base));
        }
        Step::Summed { start: mut total } => numbers.iter_mut().for_each(|it| {
            total = total.wrapping_add(*it);
            *it = total;
        }),
        Step::Decimal { digits } => {
            let power = *POWERS_OF_TEN.get(usize::from(digits)).ok_or_else(malformed)?;
            numbers.iter_mut().for_each(|it| *it = double_of_scaled(*it, power));
        }
        Step::Patched { count: patches } => {
            let patches = Some(patches as usize).filter(|it| *it <= count).ok_or_else(malformed)?;
            let places = decode_within(stored, (patches, 0..patches), steps)?;
            let [start, end] =
                [first, wanted.end].map(|at| places.partition_point(|it| *it < at as i64));
            let own = decode_within(stored, (patches, start..end.max(start)), steps)?;
            for (place, number) in places[start..].iter().zip(own) {
                let place = (*place as usize).wrapping_sub(first);
                *numbers.get_mut(place).ok_or_else(malformed)? = number;
            }
        }
    }
    numbers.drain(..wanted.start - first);
    Ok(numbers)
}

pub fn differences(numbers: &[i64], start: i64) -> Vec<i64> {
    let first = numbers.first().map(|it| it.wrapping_sub(start));
    first.into_iter().chain(numbers.windows(2).map(|it| it[1].wrapping_sub(it[0]))).collect()
}

fn encode_integers(numbers: &[i64], depth: u8, out: &mut Vec<u8>) {
    let (least, greatest) = bounds(numbers).unwrap_or_default();
    if least == greatest {
        return Step::Packed { base: least, width: 0 }.write(out);
    }
    let scaled = common_factor(numbers, least).map(|factor| {
        Step::Scaled { base: least, factor }.write(out);
        Vec::from_iter(numbers.iter().map(|it| (it.abs_diff(least) / factor) as i64))
    });
    let numbers = scaled.as_deref().unwrap_or(numbers);
    // The first difference is the second, so that it is no outlier.
    let start = numbers[0].wrapping_sub(numbers[1].wrapping_sub(numbers[0]));
    let steps = differences(numbers, start);
    let [plain, stepped] = [numbers, &steps].map(|it| Window::of(it, depth < PATCHED_DEPTH));
    if stepped.cost < plain.cost {
        Step::Summed { start }.write(out);
        stepped.encode(&steps, depth, out);
    } else {
        plain.encode(numbers, depth, out);
    }
}

/// Writes the `usual` numbers with `write`, and then patches those that are odd.
fn patch(
    numbers: &[i64],
    (mut usual, is_odd): (Vec<i64>, impl Fn(usize) -> bool),
    depth: u8,
    out: &mut Vec<u8>,
    write: impl FnOnce(&[i64], &mut Vec<u8>),
) {
    let places = Vec::from_iter((0..numbers.len()).filter(|&at| is_odd(at)).map(|at| at as i64));
    if places.is_empty() {
        return write(&usual, out);
    }
    // A patched place costs least if it has the number before it.
    let mut filler = (0..numbers.len()).find(|&at| !is_odd(at)).map_or(0, |at| usual[at]);
    for at in places.iter().map(|&at| at as usize) {
        filler = at.checked_sub(1).map_or(filler, |before| usual[before]);
        usual[at] = filler;
    }
    Step::Patched { count: places.len() as u32 }.write(out);
    write(&usual, out);
    encode_integers(&places, depth + 1, out);
    encode_integers(&Vec::from_iter(places.iter().map(|&at| numbers[at as usize])), depth + 1, out);
}

/// The numbers that are packed. The others are patches.
#[derive(Clone, Copy)]
struct Window {
    base: i64,
    width: u8,
    /// In bits for each two samples' worth of numbers.
    cost: usize,
}

impl Window {
    fn of(numbers: &[i64], may_patch: bool) -> Self {
        let (least, greatest) = bounds(numbers).unwrap_or_default();
        let all_bits = width_of(greatest.abs_diff(least));
        let whole = Self { base: least, width: all_bits, cost: 2 * SAMPLE * usize::from(all_bits) };
        if !may_patch || numbers.len() < SAMPLE {
            return whole;
        }
        let mut sorted = sample(numbers);
        sorted.sort_unstable();
        let trials = OUTLIERS.map(|outliers| {
            let ends = (0..=outliers).map(|low| (sorted[low], sorted[low + SAMPLE - 1 - outliers]));
            let (low, high) = ends.min_by_key(|it| it.1.abs_diff(it.0)).expect("there is one");
            let width = width_of(high.abs_diff(low));
            // A sample misses the ends of what it stands for, so the room to spare goes to both.
            let spare = (mask(width) - high.abs_diff(low)) / 2;
            let odd = Vec::from_iter(sorted.into_iter().filter(|it| !(low..=high).contains(it)));
            let spread = bounds(&odd).filter(|_| odd.len() >= TELLING_OUTLIERS);
            let number_bits = spread.map_or(all_bits, |it| width_of(it.1.abs_diff(it.0)));
            let place_bits = width_of((SAMPLE / odd.len().max(1)) as u64);
            // It may also miss a few outliers, which are counted as half a one.
            let patches_cost = (2 * odd.len() + 1) * usize::from(number_bits + place_bits);
            let cost = 2 * SAMPLE * usize::from(width) + patches_cost;
            Self { base: low.saturating_sub_unsigned(spare).max(least), width, cost }
        });
        [whole].into_iter().chain(trials).min_by_key(|it| it.cost).expect("there is one")
    }

    fn encode(self, numbers: &[i64], depth: u8, out: &mut Vec<u8>) {
        let Self { base, width, .. } = self;
        let bits = |number: i64| number.wrapping_sub(base) as u64;
        let is_odd = |at: usize| bits(numbers[at]) > mask(width);
        patch(numbers, (numbers.to_vec(), is_odd), depth, out, |usual, out| {
            Step::Packed { base, width }.write(out);
            pack_all(usual, base, bits, width, out);
        });
    }
}

fn mask(width: u8) -> u64 {
    u64::MAX.checked_shr(64 - u32::from(width)).unwrap_or(0)
}

/// Its places follow no rhythm that rows could have.
fn sample(numbers: &[i64]) -> [i64; SAMPLE] {
    std::array::from_fn(|index| {
        let share = (index as u32).wrapping_mul(0x9e37_79b9);
        numbers[((u64::from(share) * numbers.len() as u64) >> 32) as usize]
    })
}

/// What divides the distance of every number from the least, if that is more than one.
fn common_factor(numbers: &[i64], least: i64) -> Option<u64> {
    let mut factor = 0;
    for number in numbers {
        let mut rest = number.abs_diff(least);
        while let Some(next) = rest.checked_rem(factor).filter(|it| *it != 0) {
            (rest, factor) = (factor, next);
        }
        factor = if factor == 0 { rest } else { factor };
        if factor == 1 {
            return None;
        }
    }
    Some(factor)
}

/// The fewest digits that give the most of these doubles exactly, if that is over half of them.
fn decimal_digits(numbers: &[i64]) -> Option<u8> {
    let sample = sample(numbers);
    let exact = |digits: &u8| {
        let power = POWERS_OF_TEN[usize::from(*digits)];
        let is_exact = |it: &&i64| double_of_scaled(scaled_double(**it, power), power) == **it;
        sample.iter().filter(is_exact).count()
    };
    (0..POWERS_OF_TEN.len() as u8).rev().max_by_key(exact).filter(|it| exact(it) > SAMPLE / 2)
}

/// Turns a double's bits into the number that sorts as it does, and back.
#[inline(always)]
fn flipped(bits: i64) -> i64 {
    bits ^ (bits >> 63 & i64::MAX)
}

#[inline(always)]
fn scaled_double(number: i64, power: f64) -> i64 {
    let rounded = f64::from_bits(flipped(number) as u64) * power + ROUNDER;
    rounded.to_bits().wrapping_sub(ROUNDER.to_bits()) as i64
}

/// It is exact for numbers of up to 51 bits. Another gives some double, the same on every machine.
#[inline(always)]
fn double_of_scaled(whole: i64, power: f64) -> i64 {
    let bits = ROUNDER.to_bits().wrapping_add((whole << 12 >> 12) as u64);
    flipped(((f64::from_bits(bits) - ROUNDER) / power).to_bits() as i64)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn round_trip(numbers: &[i64]) -> usize {
        let mut stored = Vec::new();
        encode(numbers, &mut stored);
        let mut rest = &stored[..];
        assert_eq!(decode(&mut rest, numbers.len(), 0..numbers.len()).unwrap(), numbers);
        assert!(rest.is_empty());
        let some = numbers.len() / 3..numbers.len() / 2;
        assert_eq!(decode(&mut &stored[..], numbers.len(), some.clone()).unwrap(), numbers[some]);
        stored.len()
    }

    fn bits_each(number: impl FnMut(i64) -> i64) -> f64 {
        round_trip(&Vec::from_iter((0..2048).map(number))) as f64 * 8.0 / 2048.0
    }

    #[test]
    fn the_columns_of_readings_take_about_the_bits_that_they_say() {
        let mut random = fastrand::Rng::with_seed(1);
        let quarter_hours = bits_each(|row| 1_700_000_100_000_000 + row % 4 * 900_000_000);
        let mut meter = 0;
        let meters = bits_each(|row| {
            meter += if row % 4 == 0 { random.i64(1..30) } else { 0 };
            meter
        });
        let mut register = 0;
        let registers = bits_each(|row| {
            register = if row % 32 == 0 { random.i64(0..1 << 24) } else { register };
            register += random.i64(0..500);
            register
        });
        let thousandths = bits_each(|row| match row % 100 {
            0 => flipped(f64::NAN.to_bits() as i64),
            _ => flipped((random.i64(-500..500) as f64 / 1000.0).to_bits() as i64),
        });
        let found = [quarter_hours, meters, registers, thousandths];
        assert!(found.iter().zip([0.2, 1.5, 10.5, 10.5]).all(|(a, b)| *a < b), "{found:?}");
    }

    fn number() -> impl Strategy<Value = i64> {
        let decimal = any::<i16>().prop_map(|it| flipped((f64::from(it) / 100.0).to_bits() as i64));
        let short = (any::<i64>(), 0..64).prop_map(|(bits, shift)| bits >> shift);
        prop_oneof![Just(i64::MIN), Just(i64::MAX), short, decimal]
    }

    proptest! {
        #[test]
        fn every_number_comes_back_and_no_bytes_cause_a_panic(
            usual in prop::collection::vec(number(), 1..4),
            odd in prop::collection::vec((any::<u8>(), number()), 0..100),
            (count, slope) in (1..300usize, prop_oneof![Just(0), number()]),
            noise in prop::collection::vec(0..8u8, 0..40),
        ) {
            let sloped = |(it, at): (&i64, i64)| it.wrapping_add(slope.wrapping_mul(at));
            let mut numbers = Vec::from_iter(usual.iter().cycle().zip(0..).map(sloped).take(count));
            odd.iter().for_each(|&(at, number)| numbers[usize::from(at) % count] = number);
            round_trip(&numbers);
            _ = decode(&mut &noise[..], count, count / 2..count);
        }
    }
}
