//! The 100 views named `SCOPE_FAMILY_by_BUCKET`: the scope says what they group by, and the family
//! what they compute.

use super::model::{Grain, Grouping, Key, Traits};
use super::pooled::Pooled;
use super::tally::Measure::{self, *};
use super::tally::{PER_AMP, PER_HERTZ, PER_KW, PER_VOLT, Stat};
use crate::check::expected::{Cell, Expected, NULL, exact, near};
use crate::clock::{DAY, HOUR, MINUTE, QUARTER};
use crate::workload::halvard::Kind;

struct Rows<'a> {
    model: &'a Pooled<'a>,
    grain: Grain,
    grouping: Grouping,
    filter: fn(&Traits) -> bool,
}

impl Rows<'_> {
    fn of<const N: usize, const M: usize>(
        &self,
        measures: [Measure; N],
        columns: fn([Stat; N]) -> [Cell; M],
    ) -> Vec<Expected> {
        let groups = self.model.roll_up(self.grain, self.grouping, self.filter, measures);
        groups
            .iter()
            .map(|(group, stats)| self.grouping.row(group, columns(*stats)).into())
            .collect()
    }
}

pub fn is_by_substation(name: &str) -> bool {
    matches!(parts(name), Some(("substation" | "feeder", ..)))
}

/// The scope, the family and the bucket.
fn parts(name: &str) -> Option<(&str, &str, &str)> {
    let (rest, bucket) = name.split_once("_by_")?;
    rest.rsplit_once('_').map(|(scope, family)| (scope, family, bucket))
}

/// `None` if the view is not of a family.
pub fn view(model: &Pooled, name: &str) -> Option<Vec<Expected>> {
    let (scope, family, bucket) = parts(name)?;
    let width = match bucket {
        "minute" => MINUTE,
        "quarter" => QUARTER,
        "hour" => HOUR,
        "day" => DAY,
        _ => return None,
    };
    let all = |_: &Traits| true;
    let (grain, keys, filter): (_, &[Key], fn(&Traits) -> bool) = match scope {
        "grid" => (Grain::Grid, &[], all),
        "phase" => (Grain::Grid, &[Key::Phase], all),
        "feeder_slot" => (Grain::Grid, &[Key::Feeder], all),
        "kind" => (Grain::Grid, &[Key::Kind, Key::Phase], all),
        "band" => (Grain::Band, &[Key::Band], all),
        "district" => (Grain::Substation, &[Key::District], all),
        "area" => (Grain::Substation, &[Key::Area], all),
        "large" => (Grain::Substation, &[Key::Area], |traits| traits.is_large),
        "rural" => (Grain::Substation, &[Key::DistrictName], |traits| traits.kind == Kind::Rural),
        "substation" => (Grain::Substation, &[Key::Substation], all),
        "feeder" => (Grain::Feeder, &[Key::Substation, Key::Feeder], all),
        _ => return None,
    };
    rows_of(family, &Rows { model, grain, grouping: Grouping(width, keys), filter })
}

fn rows_of(family: &str, rows: &Rows) -> Option<Vec<Expected>> {
    Some(match family {
        "load" => rows.of([Power], |[p]| [p.count(), p.total(PER_KW), p.high(PER_KW)]),
        "voltage" => {
            rows.of([MeasuredVoltage], |[v]| [v.mean(PER_VOLT), v.low(PER_VOLT), v.high(PER_VOLT)])
        }
        "sags" => rows.of([SagVoltage], |[v]| [v.count(), v.low(PER_VOLT)]),
        "swells" => rows.of([SwellVoltage], |[v]| [v.count(), v.high(PER_VOLT)]),
        "losses" => rows.of([SoundCurrent, SoundCurrentSquared], |[current, squares]| {
            [squares.total(PER_AMP * PER_AMP / 0.00012), current.high(PER_AMP)]
        }),
        "frequency" => rows.of([Power, Frequency], |[_, f]| {
            [f.count(), f.mean(PER_HERTZ), f.worst_hz().map_or(NULL, exact)]
        }),
        "trust" => rows.of([Power, MeasuredPower, EstimatedPower], |[all, measured, estimated]| {
            [all.count(), measured.count(), estimated.total(PER_KW)]
        }),
        "heavy" => rows.of([HeavyCurrent], |[current]| [current.count(), current.mean(PER_AMP)]),
        "export" => rows.of([ExportedPower], |[p]| [p.count(), p.total(PER_KW)]),
        "spread" => rows.of(
            [MeasuredVoltage, MeasuredVoltageSquared, MeasuredPower, MeasuredApparentPower],
            |[voltage, squares, real, apparent]| {
                let apparent = apparent.total(PER_VOLT * PER_AMP * 1000.0);
                [deviation(&voltage, &squares), real.total(PER_KW).over(&apparent)]
            },
        ),
        _ => return None,
    })
}

/// `stddev_pop` of voltages. Its terms are their squares.
fn deviation(voltage: &Stat, squares: &Stat) -> Cell {
    let spread = i128::from(voltage.n) * i128::from(squares.sum) - i128::from(voltage.sum).pow(2);
    let largest_term = f64::from(squares.max) / (PER_VOLT * PER_VOLT);
    near((spread as f64).sqrt() / voltage.n as f64 / PER_VOLT, largest_term)
}
