//! The steady stream, whose rows the cluster defers, and what its views must hold.
//!
//! Its keys are many and repeat, so that deferring pays. A write's rows are a function of its id
//! and time. As with the samples, a correction picks rows by values that never change.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::record::Answer;
use crate::samples::SPAN;
use crate::schema::{NULL, Row, mix};

pub const READINGS: &str = "history_readings";
/// The keyed table that gives each meter its site.
pub const SITES: &str = "history_sites";
pub const METERS: i64 = 2000;
/// How many meters one write moves to a site.
pub const MOVED_METERS: i64 = 300;
/// The readings' times count from 2020-01-01, in seconds since 1970.
pub const ORIGIN_S: i64 = 1_577_836_800;
const VALUES: i64 = 1_000_000;
const HIGH: i64 = 980_000;
const SPIKE: i64 = 999_800;
const DIP: i64 = 1000;
/// A meter is over its cap from this value on, and [`CAP_STEP`] more for each site.
const CAP: i64 = 999_000;
const CAP_STEP: i64 = 200;
const MOST_LATE_S: u64 = 300;

/// A query of the steady stream, which has a view.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Panel {
    Totals,
    Minutes,
    Latest,
    /// A distinct count of meters.
    Reporting,
    /// HAVING on an extreme.
    Spikes,
    /// HAVING on a count that few rows reach.
    Dips,
    /// An aggregate over a join to the sites.
    Sites,
    /// HAVING on an extreme and a column of the sites.
    Over,
    /// An aggregate over latest rows, which are then mirrored.
    Recent,
}

/// What is read of a panel.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Slice {
    Whole,
    Key(i64),
    /// This key and the next two.
    Keys(i64),
    /// One key of [`Panel::Minutes`], up to a minute.
    Until(i64, i64),
    /// One row that sums the panel up.
    Summed,
}

impl Panel {
    pub const ALL: [Self; 9] = [
        Self::Totals,
        Self::Minutes,
        Self::Latest,
        Self::Reporting,
        Self::Spikes,
        Self::Dips,
        Self::Sites,
        Self::Over,
        Self::Recent,
    ];

    /// Whether it has a row for every meter. Reading such a view whole, often, ends its deferral.
    pub fn is_large(self) -> bool {
        matches!(self, Self::Totals | Self::Minutes | Self::Latest | Self::Recent)
    }

    /// Whether it has a fourth column, its minute, which readers fold into the second. A view that
    /// did that itself could overflow, and its rows would not be deferred.
    pub fn has_time(self) -> bool {
        matches!(self, Self::Minutes | Self::Spikes | Self::Dips)
    }

    pub fn sql(self) -> String {
        let bucket = "date_trunc('minute', ts) m";
        let minute = minute_sql();
        let joined = format!("{READINGS} r JOIN {SITES} s ON s.k = r.k");
        match self {
            Self::Totals => format!("SELECT k a, count(v) b, sum(v) c FROM {READINGS} GROUP BY k"),
            Self::Minutes => {
                format!("SELECT k a, count(*) b, sum(v) c, {bucket} FROM {READINGS} GROUP BY k, m")
            }
            Self::Latest => format!(
                "SELECT DISTINCT ON (k) k a, w b, v c FROM {READINGS} \
                 ORDER BY k, ts DESC, w DESC, n DESC"
            ),
            Self::Recent => format!(
                "SELECT k a, max(w) b, sum(v) c FROM (SELECT DISTINCT ON (k) k, w, v FROM {READINGS} \
                 WHERE n >= 0 ORDER BY k, ts DESC, w DESC, n DESC) l GROUP BY k"
            ),
            Self::Reporting => format!(
                "SELECT {minute} a, n b, 0 c FROM (SELECT {bucket}, count(DISTINCT k) n \
                 FROM {READINGS} WHERE v > {HIGH} GROUP BY 1) g"
            ),
            Self::Spikes => format!(
                "SELECT k a, max(v) b, 0 c, {bucket} FROM {READINGS} GROUP BY k, m \
                 HAVING max(v) > {SPIKE}"
            ),
            Self::Dips => format!(
                "SELECT * FROM (SELECT k a, count(*) FILTER (WHERE v < {DIP}) b, 0 c, {bucket} \
                 FROM {READINGS} GROUP BY k, m) g WHERE b > 1"
            ),
            Self::Sites => format!(
                "SELECT site * {SPAN} + {minute} a, total b, hi c FROM (SELECT site, {bucket}, \
                 sum(v) total, max(v) hi FROM {joined} GROUP BY 1, 2) g"
            ),
            Self::Over => format!(
                "SELECT r.k a, site b, max(v) c FROM {joined} GROUP BY 1, 2 \
                 HAVING max(v) > {CAP} + site * {CAP_STEP}"
            ),
        }
    }
}

fn minute_sql() -> String {
    format!("(extract(epoch FROM m)::bigint - {ORIGIN_S}) / 60")
}

/// The minutes since [`ORIGIN_S`] of a time in its first month, such as `2020-01-01 00:05:00+00`.
pub fn minute_of(time: &str) -> Option<i64> {
    let mut parts = time.strip_prefix("2020-01-")?.split([' ', ':']);
    let mut next = || parts.next()?.parse::<i64>().ok();
    Some(((next()? - 1) * 24 + next()?) * 60 + next()?)
}

impl Slice {
    /// This much of a panel's view or query.
    pub fn sql(self, panel: Panel, from: &str) -> String {
        let filter = match self {
            Self::Whole => String::new(),
            Self::Key(key) => format!("WHERE a = {key}"),
            Self::Keys(key) => format!("WHERE a IN ({key}, {}, {})", key + 1, key + 2),
            Self::Until(key, minute) => format!(
                "WHERE a = {key} AND m <= timestamptz '2020-01-01 00:00Z' + interval '{minute} min'"
            ),
            Self::Summed => {
                let whole = Self::Whole.sql(panel, from);
                return format!("SELECT count(*) a, max(b) b, sum(c) c FROM ({whole}) p");
            }
        };
        let b =
            if panel.has_time() { format!("{} * {SPAN} + b", minute_sql()) } else { "b".into() };
        format!("SELECT a, {b} b, c FROM {from} p {filter}")
    }

    fn keys(self) -> Range<i64> {
        match self {
            Self::Key(key) | Self::Until(key, _) => key..key + 1,
            Self::Keys(key) => key..key + 3,
            Self::Whole | Self::Summed => NULL..i64::MAX,
        }
    }
}

/// Ordered as [`Panel::Latest`] orders them.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Reading {
    pub at_s: i64,
    pub write: i64,
    pub ordinal: i64,
    pub key: i64,
    pub value: i64,
}

/// The rows of a write. A few are late, and a few have no key or no value.
pub fn rows_of(id: u64, rows: u32, at_s: i64) -> impl Iterator<Item = Reading> {
    (0..u64::from(rows)).map(move |n| {
        let [key, value, time, odd] = [0, 1, 2, 3].map(|part| mix(mix(id) ^ (n * 4 + part)));
        let age_s = time % if odd % 100 == 0 { MOST_LATE_S } else { 3 };
        Reading {
            at_s: (at_s - age_s as i64).max(0),
            write: id as i64,
            ordinal: n as i64,
            key: if odd % 1000 == 1 { NULL } else { (key % METERS as u64) as i64 },
            value: if odd % 50 == 2 { NULL } else { (value % VALUES as u64) as i64 },
        }
    })
}

/// An UPDATE or DELETE of the rows that some writes have for a few meters.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Amendment {
    pub writes: [u64; 6],
    pub first_key: i64,
    pub keys: i64,
    /// The rows' new value. None for a DELETE.
    pub value: Option<i64>,
}

impl Amendment {
    /// Values that set off each alarm, and one that sets off none.
    pub const VALUES: [i64; 3] = [0, VALUES / 2, VALUES];

    pub fn sql(&self) -> String {
        let action = match self.value {
            Some(value) => format!("UPDATE {READINGS} SET v = {value}"),
            None => format!("DELETE FROM {READINGS}"),
        };
        let writes = self.writes.map(|write| write.to_string()).join(", ");
        let (first, end) = (self.first_key, self.first_key + self.keys);
        format!("{action} WHERE w IN ({writes}) AND k >= {first} AND k < {end}")
    }
}

/// Puts [`MOVED_METERS`] meters in a site, or in none.
pub fn move_sql(first: i64, site: Option<i64>) -> String {
    let last = first + MOVED_METERS - 1;
    match site {
        Some(site) => {
            format!(
                "INSERT INTO {SITES} SELECT k, {site} FROM generate_series({first}, {last}) s(k)"
            )
        }
        None => format!("DELETE FROM {SITES} WHERE k BETWEEN {first} AND {last}"),
    }
}

/// The aggregates of some rows, which as in SQL are NULL if they have no value.
#[derive(Clone, Copy, Default)]
struct Totals {
    rows: i64,
    values: i64,
    dips: i64,
    sum: i64,
    max: Option<i64>,
    latest: Option<Reading>,
}

impl Totals {
    fn of(row: Reading) -> Self {
        let max = Some(row.value).filter(|&value| value != NULL);
        let (values, dips) = (max.is_some().into(), max.is_some_and(|it| it < DIP).into());
        Self { rows: 1, values, dips, sum: max.unwrap_or(0), max, latest: Some(row) }
    }

    fn plus(self, other: Self) -> Self {
        Self {
            rows: self.rows + other.rows,
            values: self.values + other.values,
            dips: self.dips + other.dips,
            sum: self.sum + other.sum,
            max: self.max.max(other.max),
            latest: self.latest.max(other.latest),
        }
    }

    fn sum(&self) -> i64 {
        self.max.map_or(NULL, |_| self.sum)
    }

    fn max(&self) -> i64 {
        self.max.unwrap_or(NULL)
    }
}

pub struct Readings {
    /// By key and minute.
    groups: BTreeMap<(i64, i64), (Totals, Vec<Reading>)>,
    sites: BTreeMap<i64, i64>,
}

impl Default for Readings {
    fn default() -> Self {
        Self { groups: BTreeMap::new(), sites: (0..METERS).map(|key| (key, 0)).collect() }
    }
}

impl Readings {
    pub fn append(&mut self, rows: impl IntoIterator<Item = Reading>) {
        for row in rows {
            let (totals, rows) = self.groups.entry((row.key, row.at_s / 60)).or_default();
            *totals = totals.plus(Totals::of(row));
            rows.push(row);
        }
    }

    /// Returns how many rows it changes.
    pub fn amend(&mut self, how: &Amendment) -> u64 {
        let range = (how.first_key, 0)..(how.first_key + how.keys, 0);
        let groups: Vec<_> = self.groups.range(range).map(|(&group, _)| group).collect();
        let rows = groups.iter().filter_map(|group| self.groups.remove(group)).flat_map(|it| it.1);
        let (picked, others): (Vec<_>, Vec<_>) =
            rows.partition(|row| how.writes.contains(&(row.write as u64)));
        self.append(others);
        self.append(picked.iter().filter_map(|&row| Some(Reading { value: how.value?, ..row })));
        picked.len() as u64
    }

    pub fn move_meters(&mut self, first: i64, site: Option<i64>) {
        for key in first..first + MOVED_METERS {
            match site {
                Some(site) => self.sites.insert(key, site),
                None => self.sites.remove(&key),
            };
        }
    }

    pub fn answer(&self, panel: Panel, slice: Slice) -> Answer {
        let is_by_meter = !matches!(panel, Panel::Reporting | Panel::Sites);
        let mut rows = self.rows(panel, if is_by_meter { slice } else { Slice::Whole }.keys());
        rows.retain(|row| slice.keys().contains(&row[0]));
        match slice {
            Slice::Until(_, minute) => rows.retain(|row| row[1] / SPAN <= minute),
            Slice::Summed => {
                let values = |column: usize| rows.iter().map(move |row| row[column]);
                let sum = values(2).filter(|&value| value != NULL).reduce(|a, b| a + b);
                let max = values(1).max().unwrap_or(NULL);
                rows = vec![[rows.len() as i64, max, sum.unwrap_or(NULL)]];
            }
            _ => {}
        }
        rows.into_iter().collect()
    }

    /// A panel over the readings of some meters.
    fn rows(&self, panel: Panel, keys: Range<i64>) -> Vec<Row> {
        let groups = || {
            let groups = self.groups.range((keys.start, 0)..(keys.end, 0));
            groups.map(|(&(key, minute), (totals, _))| (key, minute, *totals))
        };
        let regroup = |by: &dyn Fn(i64, i64) -> Option<i64>| {
            let mut all = BTreeMap::<i64, Totals>::new();
            for (key, minute, totals) in groups() {
                let Some(group) = by(key, minute) else { continue };
                all.entry(group).and_modify(|it| *it = it.plus(totals)).or_insert(totals);
            }
            all.into_iter()
        };
        let meters = || regroup(&|key, _| Some(key));
        match panel {
            Panel::Totals => meters().map(|(key, it)| [key, it.values, it.sum()]).collect(),
            Panel::Minutes => {
                groups().map(|(key, minute, it)| [key, minute * SPAN + it.rows, it.sum()]).collect()
            }
            Panel::Latest | Panel::Recent => {
                let latest = meters().filter_map(|(_, totals)| totals.latest);
                latest.map(|row| [row.key, row.write, row.value]).collect()
            }
            Panel::Reporting => {
                let mut minutes = BTreeMap::<i64, BTreeSet<i64>>::new();
                for (key, minute, _) in groups().filter(|it| it.2.max() > HIGH) {
                    minutes.entry(minute).or_default().extend((key != NULL).then_some(key));
                }
                minutes.into_iter().map(|(minute, keys)| [minute, keys.len() as i64, 0]).collect()
            }
            Panel::Spikes => {
                let high = groups().filter(|group| group.2.max() > SPIKE);
                high.map(|(key, minute, it)| [key, minute * SPAN + it.max(), 0]).collect()
            }
            Panel::Dips => {
                let low = groups().filter(|group| group.2.dips > 1);
                low.map(|(key, minute, it)| [key, minute * SPAN + it.dips, 0]).collect()
            }
            Panel::Sites => regroup(&|key, minute| Some(self.sites.get(&key)? * SPAN + minute))
                .map(|(group, it)| [group, it.sum(), it.max()])
                .collect(),
            Panel::Over => meters()
                .filter_map(|(key, it)| Some([key, *self.sites.get(&key)?, it.max()]))
                .filter(|&[_, site, max]| max > CAP + site * CAP_STEP)
                .collect(),
        }
    }
}
