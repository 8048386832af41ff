//! Numbers and times as programs write them, which are most of those that arrive as text.
//!
//! These are shortcuts. Each gives what the general parser would, or else nothing, and so leaves
//! every other spelling and every error to that.

use chrono::NaiveDate;

use super::time::{MICROS_PER_SECOND, days_of};

/// So many digits always fit in an `i64`.
const MAX_DIGITS: usize = 18;
const POWERS_OF_TEN: [i64; MAX_DIGITS + 1] = {
    let (mut powers, mut at) = ([1; _], 0);
    while at < MAX_DIGITS {
        (powers[at + 1], at) = (10 * powers[at], at + 1);
    }
    powers
};

/// A short number such as `12` or `-0.50`.
#[derive(Clone, Copy)]
pub struct PlainNumber {
    pub is_negative: bool,
    /// All of them, as if there were no point.
    pub digits: i64,
    /// How many follow the point.
    pub places: usize,
}

impl PlainNumber {
    #[inline]
    pub fn read(text: &[u8]) -> Option<Self> {
        let unsigned = text.strip_prefix(b"-").unwrap_or(text);
        if !(1..=MAX_DIGITS).contains(&unsigned.len()) {
            return None;
        }
        let (mut digits, mut places) = (0, 0);
        for (at, byte) in unsigned.iter().enumerate() {
            let following = unsigned.len() - at - 1;
            match byte {
                b'0'..=b'9' => digits = 10 * digits + i64::from(byte - b'0'),
                b'.' if places == 0 && at > 0 && following > 0 => places = following,
                _ => return None,
            }
        }
        Some(Self { is_negative: unsigned.len() < text.len(), digits, places })
    }

    fn signed(self) -> i64 {
        if self.is_negative { -self.digits } else { self.digits }
    }

    pub(super) fn integer<T: TryFrom<i64>>(self) -> Option<T> {
        self.signed().try_into().ok().filter(|_| self.places == 0)
    }

    /// Both sides of the division are exact, so it rounds once, to the nearest double.
    pub(super) fn double(self) -> Option<f64> {
        let magnitude = self.digits as f64 / POWERS_OF_TEN[self.places] as f64;
        let value = if self.is_negative { -magnitude } else { magnitude };
        (self.digits < 1 << f64::MANTISSA_DIGITS).then_some(value)
    }

    /// The number times ten to the `scale`, if that needs no rounding and fits.
    pub(super) fn scaled(self, precision: u8, scale: i8) -> Option<i128> {
        let zeros = usize::try_from(scale).ok()?.checked_sub(self.places)?;
        let value = self.signed().checked_mul(*POWERS_OF_TEN.get(zeros)?)?;
        let limit = POWERS_OF_TEN[MAX_DIGITS.min(precision.into())];
        (-limit < value && value < limit).then_some(value.into())
    }
}

/// A time such as `2027-01-31 23:59:00` or `2027-01-31T23:59:00.250`, of at most six places.
pub struct PlainTime {
    pub(super) days: i32,
    pub(super) micros_of_day: i64,
    /// Where it ends in the text. A zone may follow.
    pub length: usize,
}

impl PlainTime {
    #[inline]
    pub fn read(text: &[u8]) -> Option<Self> {
        let (head, rest) = text.split_first_chunk::<19>()?;
        let [b'-', b'-', b' ' | b'T', b':', b':'] = [4, 7, 10, 13, 16].map(|at| head[at]) else {
            return None;
        };
        let two = |at: usize| number(&head[at..at + 2]);
        let year = number(&head[..4]).filter(|year| *year > 0)?;
        let date = NaiveDate::from_ymd_opt(year as i32, two(5)?, two(8)?)?;
        let (hour @ ..24, minute @ ..60, second @ ..60) = (two(11)?, two(14)?, two(17)?) else {
            return None;
        };
        let mut micros_of_day = i64::from(hour * 3600 + minute * 60 + second) * MICROS_PER_SECOND;
        let mut length = head.len();
        if let Some(fraction) = rest.strip_prefix(b".") {
            let places @ 1..=6 = fraction.iter().take_while(|it| it.is_ascii_digit()).count()
            else {
                return None;
            };
            micros_of_day += i64::from(number(&fraction[..places])?) * POWERS_OF_TEN[6 - places];
            length += 1 + places;
        }
        Some(Self { days: days_of(date), micros_of_day, length })
    }
}

#[inline]
fn number(digits: &[u8]) -> Option<u32> {
    digits.iter().try_fold(0, |sum, digit| Some(10 * sum + char::from(*digit).to_digit(10)?))
}
