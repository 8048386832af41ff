//! `to_timestamp` and `to_date`: reading a time by a template.
//!
//! PostgreSQL reads loosely, and so does this. Any separator stands for any other, blanks around a field
//! are skipped, and the reading ends with the text or with the template, whichever is shorter.

use chrono::{Datelike, NaiveDate};
use tidemark_base::{Code, Error, Result};

use super::time::{Field, Part, Template};
use crate::Zone;
use crate::value::{DAYS, MICROS_PER_DAY, MICROS_PER_SECOND, excerpt};

const MONTHS: &str =
    "january february march april may june july august september october november december";
const WEEKDAYS: &str = "sunday monday tuesday wednesday thursday friday saturday";

/// What a field says.
#[derive(Clone, Copy, PartialEq)]
enum Slot {
    Year,
    Month,
    Day,
    DayOfYear,
    Weekday,
    Hour,
    IsAfternoon,
    Minute,
    Second,
    Millisecond,
    Microsecond,
    ZoneHour,
    ZoneMinute,
}

#[derive(Clone, Copy)]
enum Spelling {
    /// With how many there are where the next field follows at once.
    Digits(usize),
    /// These words, which count from 1, cut to a length.
    Words(&'static str, usize),
}

enum Step {
    Separator,
    /// So many characters, whichever they are.
    Skip(usize),
    Read {
        slot: Slot,
        spelling: Spelling,
        is_fixed_width: bool,
    },
}

pub(super) struct Reader {
    steps: Vec<Step>,
    has_12_hours: bool,
}

/// Each slot's value, which is 0 unless the text has given one.
#[derive(Default)]
pub(super) struct Reading {
    values: [i64; Slot::ZoneMinute as usize + 1],
    zone_sign: Option<i64>,
}

fn meaning(Field { pattern, ordinal, .. }: &Field) -> Result<(Slot, Spelling)> {
    use {Slot::*, Spelling::*};
    Ok(match *pattern {
        _ if ordinal.is_some() => return Err(unsupported("the pattern TH")),
        "YYYY" | "YY" => (Year, Digits(pattern.len())),
        "MM" => (Month, Digits(2)),
        "MONTH" | "Month" => (Month, Words(MONTHS, usize::MAX)),
        "MON" | "Mon" => (Month, Words(MONTHS, 3)),
        "DD" => (Day, Digits(2)),
        "DDD" => (DayOfYear, Digits(3)),
        "DAY" | "Day" => (Weekday, Words(WEEKDAYS, usize::MAX)),
        "DY" | "Dy" => (Weekday, Words(WEEKDAYS, 3)),
        "HH24" | "HH12" | "HH" => (Hour, Digits(2)),
        "AM" | "PM" => (IsAfternoon, Words("am pm", usize::MAX)),
        "A.M." | "P.M." => (IsAfternoon, Words("a.m. p.m.", usize::MAX)),
        "MI" => (Minute, Digits(2)),
        "SS" => (Second, Digits(2)),
        "MS" => (Millisecond, Digits(3)),
        "US" => (Microsecond, Digits(6)),
        "TZH" => (ZoneHour, Digits(2)),
        "TZM" => (ZoneMinute, Digits(2)),
        _ => return Err(unsupported(&format!("the pattern {pattern}"))),
    })
}

impl Reader {
    pub fn new(template: &str) -> Result<Self> {
        let (Template(parts), mut steps, mut has_12_hours) =
            (Template::parse(template)?, Vec::new(), false);
        for (index, part) in parts.iter().enumerate() {
            steps.push(match part {
                Part::Separator(_) => Step::Separator,
                Part::Literal(text) => Step::Skip(text.chars().count()),
                Part::Field(field) => {
                    let digits_follow = match parts.get(index + 1) {
                        Some(Part::Field(next)) => {
                            next.pattern != "TZH" && matches!(meaning(next)?.1, Spelling::Digits(_))
                        }
                        Some(Part::Literal(text)) => {
                            text.starts_with(|it: char| it.is_ascii_digit())
                        }
                        _ => false,
                    };
                    let (slot, spelling) = meaning(field)?;
                    has_12_hours |=
                        slot == Slot::IsAfternoon || matches!(field.pattern, "HH" | "HH12");
                    Step::Read { slot, spelling, is_fixed_width: digits_follow && field.is_padded }
                }
            });
        }
        let has = |wanted| {
            steps.iter().any(|it| matches!(it, Step::Read { slot, .. } if *slot == wanted))
        };
        if has(Slot::DayOfYear) && (has(Slot::Month) || has(Slot::Day)) {
            return Err(unsupported("DDD beside a month or its day"));
        }
        Ok(Self { steps, has_12_hours })
    }

    pub fn read(&self, text: &str) -> Result<Reading> {
        // Blanks that were skipped unasked stand for the template's next characters.
        let (mut rest, mut reading, mut spare) = (text, Reading::default(), 0);
        for (index, step) in self.steps.iter().enumerate() {
            if rest.is_empty() {
                break;
            }
            if index == 0 || matches!(step, Step::Read { .. }) {
                spare += skip_blanks(&mut rest);
            }
            match *step {
                Step::Separator => match rest.strip_prefix(is_separator) {
                    Some(after) => rest = after,
                    None => spare -= 1,
                },
                Step::Skip(count) => {
                    let covered = spare.clamp(0, count as isize);
                    let next = rest.char_indices().nth(count - covered as usize);
                    (rest, spare) = (next.map_or("", |(at, _)| &rest[at..]), spare - covered);
                }
                Step::Read { slot, spelling, is_fixed_width } => {
                    if slot == Slot::ZoneHour {
                        let was_skipped =
                            spare > 0 && text[..text.len() - rest.len()].ends_with('-');
                        let is_west =
                            rest.starts_with('-') || was_skipped && !rest.starts_with('+');
                        reading.zone_sign = Some(if is_west { -1 } else { 1 });
                        rest = rest.strip_prefix(['+', '-']).unwrap_or(rest);
                    }
                    let before = rest;
                    let value = take_value(&mut rest, slot, spelling, is_fixed_width);
                    reading.set(
                        slot,
                        value
                            .ok_or_else(|| invalid(format!("invalid value {}", excerpt(before))))?,
                    )?;
                    spare = skip_blanks(&mut rest);
                }
            }
        }
        if self.has_12_hours {
            reading.take_12_hours()?;
        }
        Ok(reading)
    }
}

pub(super) fn is_separator(letter: char) -> bool {
    letter.is_ascii_punctuation() || letter.is_ascii_whitespace()
}

fn skip_blanks(rest: &mut &str) -> isize {
    let before = std::mem::replace(rest, rest.trim_ascii_start());
    (before.len() - rest.len()) as isize
}

fn take_value(
    rest: &mut &str,
    slot: Slot,
    spelling: Spelling,
    is_fixed_width: bool,
) -> Option<i64> {
    let (value, length) = match spelling {
        Spelling::Words(words, most) => {
            (1..).zip(words.split(' ')).find_map(|(number, word)| {
                let length = most.min(word.len());
                rest.get(..length)?
                    .eq_ignore_ascii_case(&word[..length])
                    .then_some((number, length))
            })?
        }
        Spelling::Digits(width) => {
            let digits = rest.strip_prefix(['+', '-']).unwrap_or(rest);
            let all = rest.len() - digits.trim_start_matches(|it: char| it.is_ascii_digit()).len();
            let length = if is_fixed_width { width } else { all };
            let number = i64::from(rest.get(..length)?.parse::<i32>().ok()?);
            let value = match slot {
                Slot::Millisecond | Slot::Microsecond => {
                    number * 10i64.pow(width.saturating_sub(length) as u32)
                }
                Slot::Year if width < 4 && length < 4 => near_2020(number),
                _ => number,
            };
            (value, length)
        }
    };
    *rest = &rest[length..];
    Some(value)
}

fn near_2020(year: i64) -> i64 {
    match year {
        ..70 | 100..520 => year + 2000,
        70..100 => year + 1900,
        _ => year + 1000,
    }
}

impl Reading {
    fn get(&self, slot: Slot) -> i64 {
        self.values[slot as usize]
    }

    fn set(&mut self, slot: Slot, value: i64) -> Result<()> {
        if slot == Slot::ZoneMinute {
            self.zone_sign.get_or_insert(1);
        }
        match std::mem::replace(&mut self.values[slot as usize], value) {
            earlier if earlier == 0 || earlier == value => Ok(()),
            _ => Err(invalid("two values for one field".into())),
        }
    }

    fn take_12_hours(&mut self) -> Result<()> {
        let hour @ 1..=12 = self.get(Slot::Hour) else {
            return Err(invalid("an hour that the 12-hour clock lacks".into()));
        };
        self.values[Slot::Hour as usize] =
            hour % 12 + if self.get(Slot::IsAfternoon) == 2 { 12 } else { 0 };
        Ok(())
    }

    fn below(&self, slot: Slot, limit: i64) -> Result<i64> {
        Some(self.get(slot)).filter(|it| (0..limit).contains(it)).ok_or_else(out_of_range)
    }

    /// The days since 1970, and the microseconds within the day.
    pub fn local(&self) -> Result<(i32, i64)> {
        use Slot::*;
        self.zone(Zone::UTC)?;
        let year @ 1.. = self.get(Year) as i32 else {
            return Err(unsupported("a time without a year, or before the year 1,"));
        };
        let of_year = NaiveDate::from_yo_opt(year, self.below(DayOfYear, 367)?.max(1) as u32);
        let of_year = of_year.ok_or_else(out_of_range)?;
        let or = |own: i64, other: u32| if own == 0 { other } else { own as u32 };
        let (month, day) =
            (or(self.below(Month, 13)?, of_year.month()), or(self.below(Day, 32)?, of_year.day()));
        let days = NaiveDate::from_ymd_opt(year, month, day).map(|date| date.to_epoch_days());
        let seconds =
            (self.below(Hour, 24)? * 60 + self.below(Minute, 60)?) * 60 + self.below(Second, 60)?;
        let fraction = self.get(Millisecond) * 1000 + self.get(Microsecond);
        let days =
            days.filter(|days| DAYS.contains(days) && (0..MICROS_PER_SECOND).contains(&fraction));
        Ok((days.ok_or_else(out_of_range)?, seconds * MICROS_PER_SECOND + fraction))
    }

    /// `zone` counts unless the text has given one.
    pub fn instant(&self, zone: Zone) -> Result<i64> {
        let (days, micros) = self.local()?;
        self.zone(zone)?.to_instant(i64::from(days) * MICROS_PER_DAY + micros)
    }

    fn zone(&self, zone: Zone) -> Result<Zone> {
        let offset = || {
            Ok::<_, Error>(
                (self.below(Slot::ZoneHour, 16)? * 60 + self.below(Slot::ZoneMinute, 60)?) * 60,
            )
        };
        let offset =
            offset().map_err(|_| Code(*b"22009").error("time zone displacement out of range"))?;
        Ok(self.zone_sign.map_or(zone, |sign| Zone::Fixed { seconds_east: (sign * offset) as i32 }))
    }
}

fn invalid(what: String) -> Error {
    Code::INVALID_DATETIME.error(format!("the text does not fit its template: {what}"))
}

fn out_of_range() -> Error {
    Code::DATETIME_OVERFLOW.error("date/time field value out of range")
}

fn unsupported(what: &str) -> Error {
    Error::unsupported(format!("{what} in to_timestamp or to_date"))
}
