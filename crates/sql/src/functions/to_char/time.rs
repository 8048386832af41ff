//! Templates for timestamps.

use chrono::{Datelike, NaiveDateTime, Timelike};
use tidemark_base::Result;

use super::read::is_separator;
use super::{take_literal, take_pattern, unsupported};
use crate::Zone;
use crate::functions::time::calendar;
use crate::value::MICROS_PER_SECOND;

/// Each comes before those that begin it.
const PATTERNS: &str = "A.M. P.M. AM PM HH24 HH12 HH MI SSSSS SSSS SS MS US FF1 FF2 FF3 FF4 FF5 FF6 \
    YYYY YYY YY Y,YYY Y IYYY IYY IY IDDD ID IW I MONTH Month MON Mon MM DAY Day DY Dy DDD DD D \
    WW W Q J CC A.D. B.C. AD BC RM TZH TZM TZ OF FX";
const NOT_BUILT: [&str; 3] = ["Y,YYY", "CC", "RM"];
/// The Julian day before the first day of the common era.
const JULIAN_ORIGIN: i32 = 1_721_425;
/// The length of the longest name of a month or a day.
const NAME_WIDTH: usize = 9;

pub(super) struct Template(pub Vec<Part>);

pub(super) enum Part {
    /// A blank or a mark, outside quotes.
    Separator(String),
    Literal(String),
    Field(Field),
}

pub(super) struct Field {
    pub pattern: &'static str,
    is_lower: bool,
    pub is_padded: bool,
    /// Whether the suffix of an ordinal, if it has one, is in lower case.
    pub ordinal: Option<bool>,
}

enum Value {
    /// With the digits that it is padded to.
    Number(i64, usize),
    /// With the width that it is padded to.
    Word(String, usize),
}

impl Template {
    pub fn parse(mut rest: &str) -> Result<Self> {
        let mut parts = Vec::new();
        let is_lower = |text: &str| text.starts_with(|letter: char| letter.is_ascii_lowercase());
        while !rest.is_empty() {
            // With only English names, the prefix for translated ones does no more than FM.
            let prefix = take_pattern(&mut rest, "FM TM");
            let written = rest;
            let Some(pattern) = take_pattern(&mut rest, PATTERNS) else {
                let is_separator = rest.starts_with(|it| it != '"' && is_separator(it));
                let text = take_literal(&mut rest);
                parts.push(if is_separator { Part::Separator(text) } else { Part::Literal(text) });
                continue;
            };
            if NOT_BUILT.contains(&pattern) {
                return Err(unsupported(pattern));
            }
            let is_name = matches!(pattern, "MONTH" | "Month" | "DAY" | "Day");
            let is_padded = prefix.is_none() || prefix == Some("TM") && !is_name;
            let is_suffix_lower = is_lower(rest);
            let ordinal = take_pattern(&mut rest, "TH").map(|_| is_suffix_lower);
            let is_lower = is_lower(written);
            parts.push(Part::Field(Field { pattern, is_lower, is_padded, ordinal }));
        }
        Ok(Self(parts))
    }

    /// `zone` is absent for a timestamp without one.
    pub fn show(&self, micros: i64, zone: Option<Zone>) -> Result<String> {
        let time = calendar(zone.unwrap_or(Zone::UTC).to_local(micros)?)?;
        let instant = zone.map(|zone| (zone, micros.div_euclid(MICROS_PER_SECOND)));
        let texts = self.0.iter().map(|part| match part {
            Part::Separator(text) | Part::Literal(text) => text.clone(),
            Part::Field(field) => field.show(field.value(time, instant)),
        });
        Ok(texts.collect())
    }
}

impl Field {
    fn value(&self, time: NaiveDateTime, instant: Option<(Zone, i64)>) -> Value {
        let (pattern, week) = (self.pattern, time.iso_week());
        let number = |number: u32, digits| Value::Number(number.into(), digits);
        let word = |word: &str| Value::Word(word.into(), 0);
        let name = |format, width| Value::Word(time.format(format).to_string(), width);
        let year = |year: i32| {
            let year = i64::from(if year > 0 { year } else { 1 - year });
            let digits = pattern.len();
            Value::Number(if digits == 4 { year } else { year % 10i64.pow(digits as u32) }, digits)
        };
        let fraction = |digits| number(time.nanosecond() / 10u32.pow(9 - digits as u32), digits);
        match pattern {
            "AM" | "PM" => word(if time.hour() < 12 { "AM" } else { "PM" }),
            "A.M." | "P.M." => word(if time.hour() < 12 { "A.M." } else { "P.M." }),
            "AD" | "BC" => word(if time.year() > 0 { "AD" } else { "BC" }),
            "A.D." | "B.C." => word(if time.year() > 0 { "A.D." } else { "B.C." }),
            "HH24" => number(time.hour(), 2),
            "HH12" | "HH" => number(time.hour12().1, 2),
            "MI" => number(time.minute(), 2),
            "SS" => number(time.second(), 2),
            "SSSS" | "SSSSS" => number(time.num_seconds_from_midnight(), 0),
            "MS" => fraction(3),
            "US" => fraction(6),
            "FF1" | "FF2" | "FF3" | "FF4" | "FF5" | "FF6" => {
                fraction(usize::from(pattern.as_bytes()[2] - b'0'))
            }
            "YYYY" | "YYY" | "YY" | "Y" => year(time.year()),
            "IYYY" | "IYY" | "IY" | "I" => year(week.year()),
            "IDDD" => number(week.week0() * 7 + time.weekday().number_from_monday(), 3),
            "ID" => number(time.weekday().number_from_monday(), 0),
            "IW" => number(week.week(), 2),
            "MONTH" | "Month" => name("%B", NAME_WIDTH),
            "MON" | "Mon" => name("%b", 0),
            "MM" => number(time.month(), 2),
            "DAY" | "Day" => name("%A", NAME_WIDTH),
            "DY" | "Dy" => name("%a", 0),
            "DDD" => number(time.ordinal(), 3),
            "DD" => number(time.day(), 2),
            "D" => number(time.weekday().number_from_sunday(), 0),
            "WW" => number(time.ordinal0() / 7 + 1, 2),
            "W" => number(time.day0() / 7 + 1, 0),
            "Q" => number(time.month0() / 3 + 1, 0),
            "J" => Value::Number((time.num_days_from_ce() + JULIAN_ORIGIN).into(), 0),
            "FX" => word(""),
            _ => word(&self.of_zone(instant)),
        }
    }

    fn of_zone(&self, instant: Option<(Zone, i64)>) -> String {
        let east = instant.map_or(0, |(zone, seconds)| zone.offset_at(seconds));
        let (sign, hours, minutes) =
            (if east < 0 { '-' } else { '+' }, east.abs() / 3600, east.abs() / 60 % 60);
        let digits = if self.is_padded { 2 } else { 0 };
        match (self.pattern, instant) {
            ("TZH", _) => format!("{sign}{hours:02}"),
            ("TZM", _) => format!("{minutes:02}"),
            ("TZ", None) => String::new(),
            ("TZ", Some((zone, seconds))) => zone.abbreviation_at(seconds),
            _ if east % 3600 == 0 => format!("{sign}{hours:0digits$}"),
            _ => format!("{sign}{hours:0digits$}:{minutes:02}"),
        }
    }

    fn show(&self, value: Value) -> String {
        // A fraction keeps its zeros whatever the prefix.
        let is_fraction = matches!(self.pattern, "MS" | "US") || self.pattern.starts_with("FF");
        let padding = |width| if self.is_padded || is_fraction { width } else { 0 };
        match value {
            Value::Word(word, width) => {
                let word = match self.pattern.ends_with(|it: char| it.is_ascii_lowercase()) {
                    true => word,
                    false if self.is_lower => word.to_ascii_lowercase(),
                    false => word.to_ascii_uppercase(),
                };
                format!("{word:0$}", padding(width))
            }
            Value::Number(number, digits) => {
                let suffix = match (number % 10, number / 10 % 10) {
                    (0 | 4.., _) | (_, 1) => "th",
                    (1, _) => "st",
                    (2, _) => "nd",
                    _ => "rd",
                };
                let suffix = match self.ordinal {
                    None => String::new(),
                    Some(true) => suffix.into(),
                    Some(false) => suffix.to_ascii_uppercase(),
                };
                format!("{number:0width$}{suffix}", width = padding(digits))
            }
        }
    }
}
