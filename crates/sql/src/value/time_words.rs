//! The looser ways to write a time, such as `Mon Feb 10 17:32:01 1997 PST` or `19970210T1732Z`.

use std::str::FromStr;

use chrono::{Month, Weekday};
use tidemark_base::{Error, Result};

use super::Zone;

const RELATIVE: [&str; 4] = ["now", "today", "tomorrow", "yesterday"];
const MAX_BYTES: usize = 128;

fn is_digit(c: char) -> bool {
    c.is_ascii_digit()
}

/// Each field may be given once.
#[derive(Default)]
struct Fields<'a> {
    date: Option<&'a str>,
    month: Option<Month>,
    numbers: Vec<&'a str>,
    clock: Option<String>,
    half_of_day: Option<&'a str>,
    zone: Option<&'a str>,
    era: Option<&'a str>,
}

fn set<T>(field: &mut Option<T>, value: T) -> Option<()> {
    field.replace(value).is_none().then_some(())
}

impl<'a> Fields<'a> {
    fn add(&mut self, word: &'a str) -> Option<()> {
        let is_any = |words: &[&str]| words.iter().any(|it| it.eq_ignore_ascii_case(word));
        if !word.starts_with(is_digit) {
            return match Month::from_str(word) {
                Ok(month) => set(&mut self.month, month),
                _ if Weekday::from_str(word).is_ok() || is_any(&["at", "on"]) => Some(()),
                _ if is_any(&["am", "pm"]) => set(&mut self.half_of_day, word),
                _ if is_any(&["ad", "bc"]) => set(&mut self.era, word),
                _ => set(&mut self.zone, word),
            };
        }
        let date_and_clock =
            word.split_once(['T', 't']).filter(|(date, _)| date.ends_with(is_digit));
        let (first, clock) = date_and_clock.map_or((word, None), |(date, it)| (date, Some(it)));
        if self.date.is_some() || first.contains(':') {
            self.add_clock(word)
        } else if word.chars().all(is_digit) && word.len() != 8 {
            self.numbers.push(word);
            Some(())
        } else {
            self.date = Some(first);
            clock.map_or(Some(()), |clock| self.add_clock(clock))
        }
    }

    /// A clock may lack its colons, and have a zone right after it.
    fn add_clock(&mut self, word: &'a str) -> Option<()> {
        let rest = word.trim_start_matches(|c| is_digit(c) || c == ':' || c == '.');
        let clock = &word[..word.len() - rest.len()];
        let clock = match clock.find([':', '.']).unwrap_or(clock.len()) {
            4 if clock.len() == 4 => format!("{}:{}", &clock[..2], &clock[2..]),
            6 => format!("{}:{}:{}", &clock[..2], &clock[2..4], &clock[4..]),
            _ => Some(clock).filter(|clock| clock.contains(':'))?.into(),
        };
        set(&mut self.clock, clock)?;
        if rest.is_empty() { Some(()) } else { self.add(rest) }
    }

    /// The year is the number of more than two digits.
    fn date(&self) -> Option<String> {
        match (self.date, self.month, &self.numbers[..]) {
            (Some(date), None, []) => Some(date.into()),
            (None, Some(month), &[a, b]) => {
                let (year, day) = if a.len() > 2 { (a, b) } else { (b, a) };
                (year.len() > 2).then(|| format!("{year:0>4}-{}-{day}", month.number_from_month()))
            }
            _ => None,
        }
    }
}

/// The same time as `date clock zone era`, with an offset for an abbreviation, if it has such fields.
pub(super) fn reordered(text: &str) -> Result<Option<String>> {
    if text.eq_ignore_ascii_case("epoch") {
        return Ok(Some("1970-01-01 00:00Z".into()));
    }
    let mut words = text.split([' ', ',']).filter(|word| !word.is_empty());
    let is_relative = |word: &&str| RELATIVE.iter().any(|it| it.eq_ignore_ascii_case(word));
    if let Some(word) = words.clone().find(is_relative) {
        return Err(crate::refusal(format!("the time '{word}'"), "use now() or current_date"));
    }
    if text.strip_prefix(['J', 'j']).is_some_and(|day| day.starts_with(is_digit)) {
        return Err(Error::unsupported("a Julian day"));
    }
    let mut fields = Fields::default();
    let is_read = text.len() <= MAX_BYTES && words.all(|word| fields.add(word).is_some());
    let Some(mut reordered) = fields.date().filter(|_| is_read) else { return Ok(None) };
    let offset = Zone::abbreviated(fields.zone.unwrap_or_default())?.map(Zone::arrow_name);
    let is_before_common_era = fields.era.is_some_and(|era| era.eq_ignore_ascii_case("bc"));
    let (zone, era) = (offset.as_deref().or(fields.zone), is_before_common_era.then_some("BC"));
    for field in [fields.clock.as_deref(), fields.half_of_day, zone, era].into_iter().flatten() {
        reordered.extend([" ", field]);
    }
    Ok(Some(reordered))
}

/// Why a constant that could not be read is refused, if it has a form that PostgreSQL may read.
pub(crate) fn refusal_of_time(text: &str) -> Option<Error> {
    let is_number = |field: &&str| field.chars().all(is_digit);
    let fields = text.split([' ', ',', '-', '/', '.']);
    let fields = fields.filter(|it| !it.is_empty() && Weekday::from_str(it).is_err());
    let date: Vec<_> =
        fields.take_while(|it| is_number(it) || Month::from_str(it).is_ok()).collect();
    let is_usual = |year: &str| {
        let mark = text.trim_start().strip_prefix(year).and_then(|rest| rest.chars().next());
        year.len() == 4 && matches!(mark, Some('-' | '/' | '.'))
    };
    let is_other_form = match date[..] {
        [first, _, _, ..] => !is_usual(first),
        [year, day] => year.len() == 4 && day.len() == 3,
        [whole] => matches!(whole.len(), 6 | 9 | 10) && is_number(&whole),
        [] => text.strip_prefix(['Y', 'y']).is_some_and(|rest| rest.starts_with(is_digit)),
    };
    let is_posix_zone = |word: &str| {
        let offset = word.trim_start_matches(|c: char| c.is_ascii_alphabetic());
        word.len() >= offset.len() + 3 && Zone::parse_offset(offset).is_some()
    };
    let advice = "write the year first, as in 2024-01-31 or 2024-01-31 23:59:00+01";
    (is_other_form || text.split(' ').any(is_posix_zone))
        .then(|| crate::refusal(format!("the form of the time {}", super::excerpt(text)), advice))
}
