//! Counts, sums and extremes of readings, in whole numbers.

use serde::{Deserialize, Serialize};

use crate::check::expected::{Cell, NULL, count, exact, near};
use crate::workload::halvard::Reading;

/// A quantity of those readings that pass a test.
#[derive(Clone, Copy)]
pub enum Measure {
    Power,
    Voltage,
    Frequency,
    /// Of `quality = 0`, as are the next three.
    MeasuredVoltage,
    MeasuredVoltageSquared,
    MeasuredPower,
    MeasuredApparentPower,
    /// Of `quality = 1`.
    EstimatedPower,
    /// Of `quality <> 3`, as is the next.
    SoundCurrent,
    SoundCurrentSquared,
    SagVoltage,
    SwellVoltage,
    HeavyCurrent,
    ExportedPower,
}

const MEASURES: usize = Measure::ExportedPower as usize + 1;

/// How many whole numbers of a [`Reading`] make one unit of its column.
pub const PER_VOLT: f64 = 10.0;
pub const PER_AMP: f64 = 100.0;
pub const PER_KW: f64 = 1000.0;
pub const PER_HERTZ: f64 = 1000.0;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Stat {
    pub n: i64,
    pub sum: i64,
    /// The extremes saturate. Only those of squares can, and no view shows them.
    pub min: i32,
    pub max: i32,
}

impl Default for Stat {
    fn default() -> Self {
        Self { n: 0, sum: 0, min: i32::MAX, max: i32::MIN }
    }
}

impl Stat {
    #[inline(always)]
    pub fn add(&mut self, value: impl Into<i64>) {
        let value = value.into();
        let extreme = value.min(i32::MAX.into()) as i32;
        self.merge(&Self { n: 1, sum: value, min: extreme, max: extreme });
    }

    #[inline(always)]
    pub fn merge(&mut self, other: &Self) {
        self.n += other.n;
        self.sum += other.sum;
        self.min = self.min.min(other.min);
        self.max = self.max.max(other.max);
    }

    pub fn count(&self) -> Cell {
        count(self.n)
    }

    /// 0 if there are no values.
    pub fn total(&self, per_unit: f64) -> Cell {
        let largest = f64::from(self.min).abs().max(f64::from(self.max).abs());
        near(self.sum as f64 / per_unit, self.n as f64 * largest / per_unit)
    }

    pub fn mean(&self, per_unit: f64) -> Cell {
        self.total(per_unit).over(&self.count())
    }

    pub fn low(&self, per_unit: f64) -> Cell {
        if self.n == 0 { NULL } else { exact(f64::from(self.min) / per_unit) }
    }

    pub fn high(&self, per_unit: f64) -> Cell {
        if self.n == 0 { NULL } else { exact(f64::from(self.max) / per_unit) }
    }

    /// `max(abs(frequency_hz - 50))`, for a stat of frequencies.
    pub fn worst_hz(&self) -> Option<f64> {
        let deviation = |millihertz: i32| (f64::from(millihertz) / PER_HERTZ - 50.0).abs();
        (self.n > 0).then(|| deviation(self.min).max(deviation(self.max)))
    }
}

/// Every measure of one group of readings.
#[derive(Default)]
pub struct Tally([Stat; MEASURES]);

impl Tally {
    pub fn get(&self, measure: Measure) -> &Stat {
        &self.0[measure as usize]
    }

    pub fn add(&mut self, row: &Reading) {
        use Measure::*;
        let (volts, amps) = (i64::from(row.decivolts), i64::from(row.centiamps));
        let watts = i64::from(row.watts);
        let stats = &mut self.0;
        stats[Power as usize].add(watts);
        stats[Voltage as usize].add(volts);
        if let Some(millihertz) = row.millihertz {
            stats[Frequency as usize].add(millihertz);
        }
        if row.quality == 0 {
            stats[MeasuredVoltage as usize].add(volts);
            stats[MeasuredVoltageSquared as usize].add(volts * volts);
            stats[MeasuredPower as usize].add(watts);
            stats[MeasuredApparentPower as usize].add(volts * amps);
        }
        if row.quality == 1 {
            stats[EstimatedPower as usize].add(watts);
        }
        if row.quality != 3 {
            stats[SoundCurrent as usize].add(amps);
            stats[SoundCurrentSquared as usize].add(amps * amps);
        }
        if volts < 2200 {
            stats[SagVoltage as usize].add(volts);
        }
        if volts > 2400 && row.quality <= 1 {
            stats[SwellVoltage as usize].add(volts);
        }
        if watts > 20_000 {
            stats[HeavyCurrent as usize].add(amps);
        }
        if watts < 0 {
            stats[ExportedPower as usize].add(-watts);
        }
    }
}
