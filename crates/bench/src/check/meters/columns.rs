//! The model counts in whole numbers. This turns them into cells, and into a checksum that SQL can
//! work out too.

use serde::{Deserialize, Serialize};

use crate::check::expected::{Cell, Expected, NULL, count, exact, near, time};
use crate::workload::meters::{PER_CURRENCY, Read};

/// A prime, so small that the sum of nine billion remainders is exact in a float.
const MODULUS: i64 = 1_000_003;
/// For each column, so that values which have changed places show.
const WEIGHTS: [i64; 6] = [104_729, 350_377, 611_953, 882_377, 224_737, 746_773];
/// Stands for NULL in a [`Unit::Step`].
pub const NO_STEP: i64 = -1;

#[derive(Clone, Copy)]
pub enum Unit {
    Whole,
    /// A difference that is never negative, or NULL.
    Step,
    Time,
    /// A reading's own float, of which the model counts this many parts.
    Exact(f64),
    /// A sum of such floats.
    Sum(f64),
}

pub const KWH: Unit = Unit::Exact(1000.0);
pub const VOLTS: Unit = Unit::Exact(10.0);
pub const TOTAL_KWH: Unit = Unit::Sum(1000.0);
pub const COST: Unit = Unit::Sum(1000.0 * PER_CURRENCY);

impl Unit {
    fn cell(self, value: i64) -> Cell {
        match self {
            Self::Step if value == NO_STEP => NULL,
            Self::Whole | Self::Step => count(value),
            Self::Time => time(value),
            Self::Exact(parts) => exact(value as f64 / parts),
            Self::Sum(parts) => near(value as f64 / parts, value as f64 / parts),
        }
    }

    /// The model's number, from the column.
    fn sql(self, column: &str) -> String {
        match self {
            Self::Whole => format!("{column}::bigint"),
            Self::Step => format!("coalesce({column}, {NO_STEP})"),
            Self::Time => format!("round(date_part('epoch', {column}) * 1000000)::bigint"),
            Self::Exact(parts) | Self::Sum(parts) => format!("round({column} * {parts})::bigint"),
        }
    }
}

pub fn row(units: impl IntoIterator<Item = Unit>, values: &[i64]) -> Expected {
    Vec::from_iter(units.into_iter().zip(values).map(|(unit, value)| unit.cell(*value))).into()
}

/// Of some readings.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Tally {
    pub n: i64,
    pub wh: i64,
    peak_wh: i32,
    low_decivolts: i16,
}

impl Default for Tally {
    fn default() -> Self {
        Self { n: 0, wh: 0, peak_wh: i32::MIN, low_decivolts: i16::MAX }
    }
}

impl Tally {
    pub fn of(reads: &[Read]) -> Self {
        let mut all = Self::default();
        for &Read { wh, decivolts, .. } in reads {
            all.add(&Self { n: 1, wh: wh.into(), peak_wh: wh, low_decivolts: decivolts });
        }
        all
    }

    pub fn add(&mut self, other: &Self) {
        self.n += other.n;
        self.wh += other.wh;
        self.peak_wh = self.peak_wh.max(other.peak_wh);
        self.low_decivolts = self.low_decivolts.min(other.low_decivolts);
    }

    pub fn peak(&self) -> i64 {
        self.peak_wh.into()
    }

    pub fn low(&self) -> i64 {
        self.low_decivolts.into()
    }
}

/// Of a view's rows, in any order.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Checksum {
    pub rows: i64,
    sum: i64,
}

impl Checksum {
    pub fn add(&mut self, values: &[i64]) {
        let weighted = values.iter().zip(WEIGHTS).map(|(value, weight)| value % MODULUS * weight);
        let mixed = weighted.sum::<i64>() % MODULUS;
        // The cube ties a row's columns together: a value that went to another meter shows.
        self.merge(Self { rows: 1, sum: mixed * mixed * mixed % MODULUS });
    }

    pub fn merge(&mut self, other: Self) {
        (self.rows, self.sum) = (self.rows + other.rows, self.sum + other.sum);
    }

    /// The result of [`checksum_sql`].
    pub fn row(self) -> Expected {
        [count(self.rows), count(self.sum)].into()
    }
}

pub fn checksum_sql(view: &str, columns: &[(&str, Unit)]) -> String {
    let term = |((name, unit), weight): (&(&str, Unit), i64)| {
        format!("{} % {MODULUS} * {weight}", unit.sql(name))
    };
    let weighted = Vec::from_iter(columns.iter().zip(WEIGHTS).map(term)).join(" + ");
    format!(
        "SELECT count(*), coalesce(sum(mixed * mixed * mixed % {MODULUS}), 0) \
         FROM (SELECT ({weighted}) % {MODULUS} AS mixed FROM {view}) all_rows"
    )
}
