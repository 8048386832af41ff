//! The answers to the analysts' queries.
//!
//! Each is made in two steps: readings are gathered into a [`Gathered`], on many threads and merged,
//! and then turned into rows.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap};

use hashbrown::{DefaultHashBuilder, HashSet};
use serde::{Deserialize, Serialize};

use super::tally::{PER_AMP, PER_KW, PER_VOLT, Stat};
use crate::check::expected::{Expected, NULL, count, exact, near, text, time};
use crate::clock::{self, MINUTE, SECOND};
use crate::workload::Question;
use crate::workload::halvard::{Grid, Kind, Reading, Topic, area_name, area_of};

/// Two stats for each pair of keys. What they are depends on the query: see [`Gathered::add`].
#[derive(Default, Serialize, Deserialize)]
pub struct Gathered(HashMap<(i64, i64), [Stat; 2], DefaultHashBuilder>);

impl Gathered {
    pub fn add(&mut self, question: &Question, grid: &Grid, row: &Reading) {
        if !(question.from..question.to).contains(&row.ts) {
            return;
        }
        let station = || grid.substation(row.substation);
        let mut add = |first: i64, second: i64, slot: usize, value: i32| {
            self.0.entry((first, second)).or_default()[slot].add(value);
        };
        let (substation, feeder) = (i64::from(row.substation), i64::from(row.feeder));
        match Topic::of(question) {
            Topic::LoadCurve if row.substation == question.key => {
                add(clock::bucket(row.ts, MINUTE), feeder, 0, row.watts);
                add(clock::bucket(row.ts, MINUTE), feeder, 1, row.centiamps);
            }
            Topic::VoltageSteps if row.substation == question.key => {
                add(feeder * 4 + i64::from(row.phase), row.ts, 0, row.decivolts);
            }
            Topic::Percentiles if station().district == question.group => {
                add(station().kind as i64, row.decivolts.into(), 0, 0);
            }
            Topic::BadReadings if row.quality >= 2 && station().district == question.group => {
                add(substation, 0, 0, 0);
            }
            Topic::Swings => add(substation, feeder, 0, row.decivolts),
            Topic::Coincidences => {
                if row.decivolts < 2160 {
                    add(substation, clock::bucket(row.ts, SECOND), 0, 0);
                }
                if row.centiamps > 19_000 {
                    add(substation, clock::bucket(row.ts, SECOND), 1, 0);
                }
            }
            _ => {}
        }
    }

    pub fn merge(mut self, other: Self) -> Self {
        for (keys, stats) in other.0 {
            let own = self.0.entry(keys).or_default();
            own.iter_mut().zip(&stats).for_each(|(own, other)| own.merge(other));
        }
        self
    }

    /// The rows in their order, or `None` if ties leave the answer open.
    pub fn answer(self, topic: Topic, grid: &Grid) -> Option<Vec<Expected>> {
        let mut groups: Vec<_> = self.0.into_iter().collect();
        groups.sort_unstable_by_key(|(keys, _)| *keys);
        Some(match topic {
            Topic::LoadCurve => {
                let row = |((minute, feeder), [power, current]): &Group| {
                    [time(*minute), count(*feeder), power.mean(PER_KW), current.high(PER_AMP)]
                        .into()
                };
                groups.iter().map(row).collect()
            }
            Topic::VoltageSteps => voltage_steps(&groups)?,
            Topic::Percentiles => percentiles(&groups),
            Topic::BadReadings => bad_readings(groups, grid),
            Topic::Swings => swings(groups),
            Topic::Coincidences => coincidences(&groups, grid),
        })
    }
}

type Group = ((i64, i64), [Stat; 2]);

fn volts(decivolts: impl Into<i64>) -> f64 {
    decivolts.into() as f64 / PER_VOLT
}

fn voltage_steps(groups: &[Group]) -> Option<Vec<Expected>> {
    let mut steps = Vec::new();
    let mut previous = None;
    for &((line, ts), [voltage, _]) in groups {
        if voltage.n > 1 {
            return None;
        }
        let before =
            previous.replace((line, voltage.max)).filter(|(last_line, _)| *last_line == line);
        steps.push((before.map(|(_, before)| volts(voltage.max) - volts(before)), ts, line));
    }
    let nulls_lowest = |step: Option<f64>| step.unwrap_or(f64::NEG_INFINITY);
    steps.sort_by(|a, b| {
        nulls_lowest(b.0).total_cmp(&nulls_lowest(a.0)).then((a.1, a.2).cmp(&(b.1, b.2)))
    });
    let row = |(step, ts, line): (Option<f64>, _, i64)| {
        [time(ts), count(line / 4), count(line % 4), step.map_or(NULL, exact)].into()
    };
    Some(steps.into_iter().take(50).map(row).collect())
}

fn percentiles(groups: &[Group]) -> Vec<Expected> {
    let mut by_name = BTreeMap::new();
    for histogram in groups.chunk_by(|a, b| a.0.0 == b.0.0) {
        let readings: i64 = histogram.iter().map(|(_, [stat, _])| stat.n).sum();
        let nth = |index: f64| {
            let mut seen = 0;
            let bar = histogram.iter().find(|(_, [stat, _])| {
                seen += stat.n;
                seen > index as i64
            });
            bar.map_or(f64::NAN, |((_, decivolts), _)| volts(*decivolts))
        };
        let place = 0.05 * (readings - 1) as f64;
        let (below, above) = (nth(place.floor()), nth(place.ceil()));
        let name = Kind::ALL[histogram[0].0.0 as usize].name();
        let low = near(below + (above - below) * place.fract(), above);
        by_name.insert(name, [text(name), count(readings), low].into());
    }
    by_name.into_values().collect()
}

fn bad_readings(mut groups: Vec<Group>, grid: &Grid) -> Vec<Expected> {
    let attended: HashSet<_> = grid.unfinished_work().map(|w| i64::from(w.substation)).collect();
    groups.retain(|((substation, _), _)| !attended.contains(substation));
    groups.sort_by_key(|(_, [bad, _])| Reverse(bad.n));
    let row = |((substation, _), [bad, _]): &Group| [count(*substation), bad.count()].into();
    groups.iter().take(20).map(row).collect()
}

fn swings(mut groups: Vec<Group>) -> Vec<Expected> {
    let swing = |(_, [voltage, _]): &Group| volts(voltage.max) - volts(voltage.min);
    groups.sort_by(|a, b| swing(b).total_cmp(&swing(a)));
    let row = |group @ ((substation, feeder), [voltage, _]): &Group| {
        [count(*substation), count(*feeder), exact(swing(group)), voltage.count()].into()
    };
    groups.iter().take(100).map(row).collect()
}

fn coincidences(groups: &[Group], grid: &Grid) -> Vec<Expected> {
    let mut areas = BTreeMap::<_, i64>::new();
    for ((substation, _), [sags, surges]) in groups {
        let area = area_of(grid.substation(*substation as i32).district);
        *areas.entry(area).or_default() += sags.n * surges.n;
    }
    let found = areas.into_iter().filter(|(_, pairs)| *pairs > 0);
    found.map(|(area, pairs)| [text(&area_name(area)), count(pairs)].into()).collect()
}
