//! Hashes and random orders that take no memory.

const GOLDEN: u64 = 0x9e37_79b9_7f4a_7c15;
/// Multiplying by it undoes a multiplication by [`GOLDEN`].
const GOLDEN_INVERSE: u64 = 0xf1de_83e1_9937_733d;
/// Where each step of a round finds its part of the key.
const TURNS: [u32; 3] = [0, 21, 42];

/// Each bit of the result depends on all of both.
pub fn mix(salt: u64, number: u64) -> u64 {
    let product = u128::from(salt ^ 0xa076_1d64_78bd_642f)
        * u128::from(number.wrapping_mul(GOLDEN) ^ 0xe703_7ed1_a0b4_28db);
    let folded = (product >> 64) as u64 ^ product as u64;
    (folded ^ folded >> 32).wrapping_mul(0xd6e8_feb8_6659_fd93)
}

/// The number at `place` in the order of `0..count` that `key` names.
///
/// Each round maps the numbers below a power of two onto themselves. Rounds are repeated until the
/// result is below `count` again, which keeps that property.
pub fn shuffled(key: u64, count: u32, place: u32) -> u32 {
    let bits = count.next_power_of_two().ilog2();
    let (mask, mut number) = ((1_u64 << bits) - 1, u64::from(place));
    loop {
        for turn in TURNS {
            number = number.wrapping_add(key >> turn).wrapping_mul(GOLDEN) & mask;
            number ^= number >> bits.div_ceil(2);
        }
        if number < count.into() {
            return number as u32;
        }
    }
}

/// The place of `number` in that order.
pub fn place_of(key: u64, count: u32, number: u32) -> u32 {
    let bits = count.next_power_of_two().ilog2();
    let (mask, mut number) = ((1_u64 << bits) - 1, u64::from(number));
    loop {
        for turn in TURNS.into_iter().rev() {
            number ^= number >> bits.div_ceil(2);
            number = number.wrapping_mul(GOLDEN_INVERSE).wrapping_sub(key >> turn) & mask;
        }
        if number < count.into() {
            return number as u32;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_order_has_every_number_once() {
        for count in [1, 2, 3, 100, 1024, 1025] {
            let mut all: Vec<_> = (0..count).map(|at| shuffled(mix(1, 2), count, at)).collect();
            assert!(count < 100 || !all.is_sorted());
            assert!(all.iter().map(|number| place_of(mix(1, 2), count, *number)).eq(0..count));
            all.sort_unstable();
            assert!(all.into_iter().eq(0..count));
        }
    }
}
