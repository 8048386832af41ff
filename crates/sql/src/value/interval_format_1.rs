//! Constant intervals as views of format 1 have them. A unit may repeat, and fractions round
//! otherwise. Such a view's state is right only for the values that it was computed with.

use arrow::datatypes::IntervalMonthDayNano;

use super::interval::{DAYS_PER_MONTH, from_parts};
use super::time::MICROS_PER_DAY;

#[derive(Clone, Copy)]
enum Unit {
    Months(i128),
    Days(i128),
    Micros(i128),
}

const HOUR: Unit = Unit::Micros(3_600_000_000);
const MINUTE: Unit = Unit::Micros(60_000_000);
const SECOND: Unit = Unit::Micros(1_000_000);
const UNITS: [(&[&str], Unit); 12] = [
    (&["us", "usec", "usecs", "microsecond", "microseconds"], Unit::Micros(1)),
    (&["ms", "msec", "msecs", "millisecond", "milliseconds"], Unit::Micros(1000)),
    (&["", "s", "sec", "secs", "second", "seconds"], SECOND),
    (&["m", "min", "mins", "minute", "minutes"], MINUTE),
    (&["h", "hr", "hrs", "hour", "hours"], HOUR),
    (&["d", "day", "days"], Unit::Days(1)),
    (&["w", "week", "weeks"], Unit::Days(7)),
    (&["mon", "mons", "month", "months"], Unit::Months(1)),
    (&["y", "yr", "yrs", "year", "years"], Unit::Months(12)),
    (&["decade", "decades"], Unit::Months(120)),
    (&["century", "centuries"], Unit::Months(1200)),
    (&["millennium", "millennia"], Unit::Months(12_000)),
];

/// A sum that is wide enough for any text of a permitted length.
#[derive(Default)]
struct Sum {
    months: i128,
    days: i128,
    micros: i128,
}

impl Sum {
    /// Adds a quantity. Its fraction spills into the smaller units, except that of a year.
    fn add(&mut self, number: &str, unit: Unit) -> Option<()> {
        let (whole, fraction) = number.split_at(number.find('.').unwrap_or(number.len()));
        let sign = if number.starts_with('-') { -1.0 } else { 1.0 };
        let fraction =
            if fraction.is_empty() { 0.0 } else { sign * fraction.parse::<f64>().ok()? };
        let is_bare_fraction = matches!(whole, "" | "+" | "-") && whole != number;
        let whole = if is_bare_fraction { 0 } else { i128::from(whole.parse::<i64>().ok()?) };
        let spilled_days = match unit {
            Unit::Months(1) => {
                self.months += whole;
                fraction * DAYS_PER_MONTH as f64
            }
            Unit::Months(n) => {
                self.months += whole * n + (fraction * n as f64).round_ties_even() as i128;
                0.0
            }
            Unit::Days(n) => {
                self.days += whole * n;
                fraction * n as f64
            }
            Unit::Micros(n) => {
                self.micros += whole * n + (fraction * n as f64).round_ties_even() as i128;
                0.0
            }
        };
        self.days += spilled_days.trunc() as i128;
        self.micros += (spilled_days.fract() * MICROS_PER_DAY as f64).round_ties_even() as i128;
        Some(())
    }

    /// Adds `[-]H:MM[:SS[.fraction]]`.
    fn add_clock(&mut self, text: &str) -> Option<()> {
        let mut clock = Sum::default();
        let mut parts = text.strip_prefix(['+', '-']).unwrap_or(text).split(':');
        for (index, (unit, part)) in [HOUR, MINUTE, SECOND].into_iter().zip(&mut parts).enumerate()
        {
            let in_range = index == 0 || (0.0..60.0).contains(&part.parse::<f64>().ok()?);
            (in_range && (index == 2 || !part.contains('.'))).then_some(())?;
            clock.add(part, unit)?;
        }
        self.micros += if text.starts_with('-') { -clock.micros } else { clock.micros };
        parts.next().is_none().then_some(())
    }

    /// Reads `1 year 2 mons 3 days 04:05:06 [ago]`.
    fn from_words(text: &str) -> Option<Self> {
        let ago = text.strip_suffix("ago");
        let (mut sum, mut rest) = (Self::default(), ago.unwrap_or(text).trim_start_matches('@'));
        loop {
            let number = take(&mut rest, is_numeric);
            if number.contains(':') {
                sum.add_clock(number)?;
            } else {
                let unit = match take(&mut rest, |c| c.is_ascii_alphabetic()) {
                    "" if rest.contains(':') => "days",
                    "" if !rest.is_empty() => return None,
                    unit => unit,
                };
                let is_named = |names: &[&str]| names.iter().any(|n| n.eq_ignore_ascii_case(unit));
                sum.add(number, UNITS.iter().find(|(names, _)| is_named(names))?.1)?;
            }
            if rest.trim_ascii().is_empty() {
                let sign = if ago.is_some() { -1 } else { 1 };
                let Self { months, days, micros } = sum;
                return Some(Self {
                    months: sign * months,
                    days: sign * days,
                    micros: sign * micros,
                });
            }
        }
    }

    /// Reads what follows the `P` of ISO 8601's `P1Y2M3DT4H5M6S`.
    fn from_designators(text: &str) -> Option<Self> {
        let (date, time) = text.split_once('T').unwrap_or((text, ""));
        let (year, month) = (Unit::Months(12), Unit::Months(1));
        let date_units = [("Y", year), ("M", month), ("W", Unit::Days(7)), ("D", Unit::Days(1))];
        let time_units = [("H", HOUR), ("M", MINUTE), ("S", SECOND)];
        let mut sum = Self::default();
        for (mut rest, units) in [(date, &date_units[..]), (time, &time_units[..])] {
            while !rest.is_empty() {
                let number = take(&mut rest, is_numeric);
                let letter = take(&mut rest, |c| c.is_ascii_alphabetic());
                sum.add(number, units.iter().find(|(name, _)| *name == letter)?.1)?;
            }
        }
        (!text.is_empty()).then_some(sum)
    }
}

fn is_numeric(c: char) -> bool {
    c.is_ascii_digit() || matches!(c, '+' | '-' | '.' | ':')
}

/// Skips spaces, and takes the run of wanted characters after them.
fn take<'a>(rest: &mut &'a str, wanted: impl Fn(char) -> bool) -> &'a str {
    let text = rest.trim_start_matches([' ', ',']);
    let run;
    (run, *rest) = text.split_at(text.find(|c| !wanted(c)).unwrap_or(text.len()));
    run
}

/// `None` for a text that format 1 refused.
pub(crate) fn parse(text: &str) -> Option<IntervalMonthDayNano> {
    let sum =
        text.strip_prefix('P').map_or_else(|| Sum::from_words(text), Sum::from_designators)?;
    let (months, days) = (sum.months.try_into().ok()?, sum.days.try_into().ok()?);
    from_parts(months, days, sum.micros.try_into().ok()?).ok()
}
