//! Time zones, with PostgreSQL's reading of their names and of local times that clocks skip or repeat.

use chrono::{DateTime, Datelike, MappedLocalTime, NaiveDate, NaiveDateTime, Offset, TimeZone};
use chrono_tz::{TZ_VARIANTS, Tz};
use serde::{Deserialize, Serialize};
use tidemark_base::{Code, Error, Result};

use super::{MICROS_PER_SECOND, excerpt, is_infinite, timestamp_out_of_range};

const MAX_OFFSET_SECONDS: i32 = 16 * 3600;
const MAX_NAME_BYTES: usize = 11;
/// The start of 2100, where the tables of named zones end.
const TABLE_END_SECONDS: i64 = 4_102_444_800;
/// The calendar repeats, weekdays included, after 400 years.
const CALENDAR_CYCLE_SECONDS: i64 = 146_097 * 86_400;
/// Years in which every zone follows its final rule, and in which March starts on every weekday.
const MODEL_YEARS: std::ops::RangeInclusive<i32> = 2088..=2098;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub enum Zone {
    Fixed {
        seconds_east: i32,
    },
    Named(Tz),
    /// A fixed offset that a setting has given a name, as `GMT-02:00` does. Zeros pad the name.
    Posix {
        seconds_east: i32,
        name: [u8; MAX_NAME_BYTES],
    },
}

impl Zone {
    pub const UTC: Self = Self::Fixed { seconds_east: 0 };

    /// Finds a zone of the IANA database, in any letter case.
    pub fn named(name: &str) -> Option<Self> {
        if ["Z", "UTC", "GMT", "Etc/UTC"].iter().any(|utc| utc.eq_ignore_ascii_case(name)) {
            return Some(Self::UTC);
        }
        let any_case = || TZ_VARIANTS.into_iter().find(|tz| tz.name().eq_ignore_ascii_case(name));
        name.parse().ok().or_else(any_case).map(Self::Named)
    }

    /// Reads `+HH`, `+HHMM`, `+HH:MM` or `+HH:MM:SS` as seconds east of Greenwich.
    pub fn parse_offset(text: &str) -> Option<i32> {
        let (sign, digits) = match text.strip_prefix('-') {
            Some(digits) => (-1, digits),
            None => (1, text.strip_prefix('+')?),
        };
        let number = |part: &str| {
            let digits = part.bytes().all(|byte| byte.is_ascii_digit());
            part.parse::<u16>().ok().filter(|_| digits).map(i32::from)
        };
        let mut parts = digits.split(':');
        let first = number(parts.next()?)?;
        let (hours, minutes) = match parts.next() {
            Some(minutes) => (first, number(minutes)?),
            None if digits.len() > 2 => (first / 100, first % 100),
            None => (first, 0),
        };
        let seconds = parts.next().map_or(Some(0), number)?;
        let total = hours * 3600 + minutes * 60 + seconds;
        let valid = minutes < 60 && seconds < 60 && total < MAX_OFFSET_SECONDS;
        (valid && parts.next().is_none()).then_some(sign * total)
    }

    /// Reads the value of `SET TIME ZONE`. A bare number counts hours east, but any other offset
    /// counts west, as in POSIX: `GMT-02:00` is two hours ahead of UTC.
    pub fn parse_setting(text: &str) -> Option<Self> {
        if let Ok(hours) = text.parse::<f64>() {
            let seconds = (hours * 60.0).round() * 60.0;
            let valid = seconds.abs() < f64::from(MAX_OFFSET_SECONDS);
            return valid.then_some(Self::Fixed { seconds_east: seconds as i32 });
        }
        Self::named(text).or_else(|| {
            let offset = text.trim_start_matches(|c: char| c.is_ascii_alphabetic());
            let is_signed = offset.starts_with(['+', '-']);
            let offset = &format!("{}{offset}", if is_signed { "" } else { "+" });
            // POSIX has no `+HHMM`.
            let has_hours = offset.split(':').next().is_some_and(|hours| hours.len() <= 3);
            let west =
                Self::parse_offset(offset).filter(|seconds| seconds % 60 == 0 && has_hours)?;
            Some(Self::Fixed { seconds_east: -west })
        })
    }

    /// Reads a function's argument. Written as an offset, it counts westwards, as POSIX's do.
    pub(crate) fn of_argument(name: &str, format_1: bool) -> Result<Self> {
        if !format_1 && let Some(zone) = Self::abbreviated(name)? {
            return Ok(zone);
        }
        let is_number = name.parse::<f64>().is_ok();
        let is_whole = !is_number || name.parse::<i8>().is_ok() || format_1;
        match Self::parse_setting(name).filter(|_| is_whole).ok_or_else(|| Self::unknown(name))? {
            Self::Fixed { seconds_east } if is_number => {
                Ok(Self::Fixed { seconds_east: -seconds_east })
            }
            zone => Ok(zone),
        }
    }

    /// Like [`Self::parse_setting`], but it keeps what the text calls a fixed offset.
    pub fn parse_setting_with_name(text: &str) -> Option<Self> {
        let zone = Self::parse_setting(text)?;
        let Self::Fixed { seconds_east } = zone else { return Some(zone) };
        let letters = text.split(|c: char| !c.is_ascii_alphabetic()).next()?.to_uppercase();
        let name = match letters.as_str() {
            "" if zone == Self::UTC && !text.contains(':') => "+00",
            "" if !text.contains(':') => return Some(zone),
            "UTC" | "ETC" | "Z" if zone == Self::UTC => return Some(zone),
            name => name,
        };
        Self::posix(name, seconds_east)
    }

    fn posix(text: &str, seconds_east: i32) -> Option<Self> {
        let mut name = [0; MAX_NAME_BYTES];
        name.get_mut(..text.len())?.copy_from_slice(text.as_bytes());
        Some(Self::Posix { seconds_east, name })
    }

    /// The zone less a name that a setting gave it. Only `to_char` shows that name.
    pub fn without_name(self) -> Self {
        match self {
            Self::Posix { seconds_east, .. } => Self::Fixed { seconds_east },
            other => other,
        }
    }

    /// The zone as Arrow spells it.
    pub fn arrow_name(self) -> String {
        match self {
            Self::Named(tz) => tz.name().into(),
            Self::Fixed { seconds_east } | Self::Posix { seconds_east, .. } => {
                let (sign, minutes) =
                    (if seconds_east < 0 { '-' } else { '+' }, seconds_east.abs() / 60);
                format!("{sign}{:02}:{:02}", minutes / 60, minutes % 60)
            }
        }
    }

    /// Reads a zone's own `String`, or what [`Self::arrow_name`] gives.
    pub fn parse(name: &str) -> Result<Self> {
        if let Some((own, offset)) = name.strip_prefix('<').and_then(|rest| rest.split_once('>')) {
            let posix = Self::parse_offset(offset).and_then(|east| Self::posix(own, east));
            return posix.ok_or_else(|| Self::unknown(name));
        }
        let fixed = Self::parse_offset(name).map(|seconds_east| Self::Fixed { seconds_east });
        fixed.or_else(|| Self::named(name)).ok_or_else(|| Self::unknown(name))
    }

    pub(crate) fn unknown(name: &str) -> Error {
        Code::INVALID_PARAMETER.error(format!("time zone {} not recognized", excerpt(name)))
    }

    /// What the zone's clocks show at an instant.
    pub(crate) fn to_local(self, instant_us: i64) -> Result<i64> {
        if is_infinite(instant_us) {
            return Ok(instant_us);
        }
        let seconds_east = i64::from(self.offset_at(instant_us.div_euclid(MICROS_PER_SECOND)));
        instant_us.checked_add(seconds_east * MICROS_PER_SECOND).ok_or_else(timestamp_out_of_range)
    }

    /// The instant at which the zone's clocks show a time.
    pub(crate) fn to_instant(self, local_us: i64) -> Result<i64> {
        if is_infinite(local_us) {
            return Ok(local_us);
        }
        let seconds_east = i64::from(self.offset_of_local(local_us.div_euclid(MICROS_PER_SECOND)));
        local_us.checked_sub(seconds_east * MICROS_PER_SECOND).ok_or_else(timestamp_out_of_range)
    }

    /// Seconds east of Greenwich at an instant.
    pub fn offset_at(self, unix_seconds: i64) -> i32 {
        match self {
            Self::Fixed { seconds_east } | Self::Posix { seconds_east, .. } => seconds_east,
            Self::Named(tz) => within_tables(unix_seconds)
                .map_or(0, |instant| tz.offset_from_utc_datetime(&instant).fix().local_minus_utc()),
        }
    }

    /// What the zone is called at an instant, such as `CEST` or `+05:30`.
    pub(crate) fn abbreviation_at(self, unix_seconds: i64) -> String {
        match (self, within_tables(unix_seconds)) {
            (Self::Named(tz), Some(instant)) => tz.offset_from_utc_datetime(&instant).to_string(),
            (Self::Posix { name, .. }, _) => String::from_utf8_lossy(&name).replace('\0', ""),
            (Self::UTC, _) => "UTC".into(),
            _ => self.arrow_name().trim_end_matches(":00").into(),
        }
    }

    /// Seconds east of Greenwich when clocks show a local time. A repeated time is the later one,
    /// and a skipped time is read by the clock from before the change.
    pub fn offset_of_local(self, local_seconds: i64) -> i32 {
        let (Self::Named(tz), Some(local)) = (self, within_tables(local_seconds)) else {
            return self.offset_at(local_seconds);
        };
        match tz.offset_from_local_datetime(&local) {
            MappedLocalTime::Single(offset) | MappedLocalTime::Ambiguous(_, offset) => {
                offset.fix().local_minus_utc()
            }
            MappedLocalTime::None => self.offset_at(local_seconds - 86_400),
        }
    }
}

/// The time itself or, past the end of the tables, one that every zone treats alike. The final rules
/// name weekdays from March to November, so two years agree if their Marches start on the same one.
fn within_tables(seconds: i64) -> Option<NaiveDateTime> {
    let time = |seconds| Some(DateTime::from_timestamp(seconds, 0)?.naive_utc());
    if seconds < TABLE_END_SECONDS {
        return time(seconds);
    }
    let time = time(TABLE_END_SECONDS + (seconds - TABLE_END_SECONDS) % CALENDAR_CYCLE_SECONDS)?;
    let march = |year| NaiveDate::from_ymd_opt(year, 3, 1);
    let own = march(time.year() - i32::from(time.month() < 3))?;
    let model = MODEL_YEARS.filter_map(march).find(|model| model.weekday() == own.weekday())?;
    Some(time - (own - model))
}

impl TryFrom<String> for Zone {
    type Error = Error;

    fn try_from(name: String) -> Result<Self> {
        Self::parse(&name)
    }
}

impl From<Zone> for String {
    fn from(zone: Zone) -> Self {
        match zone {
            Zone::Posix { .. } => format!("<{}>{}", zone.abbreviation_at(0), zone.arrow_name()),
            _ => zone.arrow_name(),
        }
    }
}
