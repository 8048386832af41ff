//! Doubles as pairs of integers that are added apart, with no carry and no check.
//!
//! A double is cut into two *lanes* of 43 bits by adding and subtracting two constants, each of
//! which rounds off one lane, so that whole registers of rows are cut at once. Half a million rows
//! fit in the 20 bits above a lane. A *shift* places the 86 bits within the 128 of a fixed sum.

use multiversion::multiversion;

use super::{FRACTION_BITS, NEGATIVE_ZERO_BITS, power_of_two};

pub const LANE_BITS: u32 = 43;
pub const MAX_SHIFT: u32 = 126 - 2 * LANE_BITS;

/// The high lane, then the low.
pub type Lanes = [i64; 2];

/// Cuts a double into lanes whose low one counts `1 << shift` fixed units. It gives zero beside
/// them if they hold it exactly, and its own bits for -0, of which they lose only the sign.
#[inline]
pub fn cutter(shift: u32) -> impl Fn(f64) -> (Lanes, u64) {
    // The last place of each is its lane's unit, and stays so when a term is added.
    let [high, low] =
        [LANE_BITS, 0].map(|above| 1.5 * power_of_two(52 + (above + shift) as i32 - FRACTION_BITS));
    let units = |sum: f64, base: f64| sum.to_bits().wrapping_sub(base.to_bits());
    move |value| {
        let first = value + high;
        let rest = value - (first - high);
        let second = rest + low;
        let lanes = [units(first, high), units(second, low)];
        let excess = lanes[0].wrapping_add(1 << LANE_BITS) >> (LANE_BITS + 1);
        (lanes.map(|lane| lane as i64), excess | (second - low).to_bits() ^ rest.to_bits())
    }
}

/// The sum of up to half a million doubles in fixed units, if lanes hold each and the sum fits.
/// Also says whether any is -0.
#[multiversion(targets("x86_64+avx2"))]
pub(super) fn add_up(values: &[f64]) -> Option<(i128, bool)> {
    let mut largest = 0;
    for value in values {
        largest = largest.max((value.to_bits() >> 52) as i32 & 0x7ff);
    }
    let bits = largest - 1022 + FRACTION_BITS;
    let shift = (bits - 2 * LANE_BITS as i32 + 1).clamp(0, MAX_SHIFT as i32) as u32;
    let (cut, mut high, mut low, mut flaws) = (cutter(shift), 0i64, 0i64, 0);
    for &value in values {
        let (lanes, flaw) = cut(value);
        (high, low, flaws) =
            (high.wrapping_add(lanes[0]), low.wrapping_add(lanes[1]), flaws | flaw);
    }
    ((i128::from(high) << LANE_BITS) + i128::from(low))
        .checked_mul(1 << shift)
        .filter(|_| flaws & !NEGATIVE_ZERO_BITS == 0)
        .map(|sum| (sum, flaws != 0))
}
