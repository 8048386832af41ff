//! A summary of all readings from which every view can be told. It is made meter by meter, and the
//! models of different meters add up.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashMap};

use hashbrown::DefaultHashBuilder;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use super::by_meter::{ByMeter, buckets};
use super::columns::Unit::{self, Time, Whole};
use super::columns::{Checksum, TOTAL_KWH, Tally, VOLTS, row};
use super::input::Input;
use crate::check::expected::Expected;
use crate::clock::{self, DAY, HOUR, Micros, QUARTER};
use crate::value::{Row, Value};
use crate::workload::meters::{Meter, Read};

const READS_PER_DAY: i64 = DAY / QUARTER;
const TOP_PLACES: usize = 100;

/// Tallies by an id and a time.
#[derive(Default, Serialize, Deserialize)]
pub struct Groups(pub HashMap<(i32, Micros), Tally, DefaultHashBuilder>);

impl Groups {
    pub fn add(&mut self, id: i32, time: Micros, tally: &Tally) {
        self.0.entry((id, time)).or_default().add(tally);
    }

    pub fn merge(&mut self, mut other: Self) {
        if other.0.len() > self.0.len() {
            std::mem::swap(self, &mut other);
        }
        other.0.iter().for_each(|((id, time), tally)| self.add(*id, *time, tally));
    }

    fn regrouped(&self, key: impl Fn(i32, Micros) -> (i32, Micros)) -> Self {
        let mut groups = Self::default();
        for (&(id, time), tally) in &self.0 {
            groups.0.entry(key(id, time)).or_default().add(tally);
        }
        groups
    }

    pub fn rows<const N: usize>(
        &self,
        units: [Unit; N],
        values: impl Fn(i64, Micros, &Tally) -> [i64; N],
    ) -> Vec<Expected> {
        self.0.iter().map(|(&(id, time), it)| row(units, &values(id.into(), time, it))).collect()
    }
}

#[derive(Default, Serialize, Deserialize)]
struct Day {
    meters: i64,
    reads: i64,
    /// Watt-hours and meters, with at least all that can be among the top consumers.
    top: Vec<(i64, i32)>,
    /// How many that list held when it was last cut.
    cut_to: usize,
}

impl Day {
    fn add(&mut self, meters: i64, reads: i64, top: &[(i64, i32)]) {
        (self.meters, self.reads) = (self.meters + meters, self.reads + reads);
        self.top.extend(top);
        if self.top.len() > 10 * self.cut_to.max(TOP_PLACES) {
            let (least_wh, _) = *self.top.select_nth_unstable_by_key(TOP_PLACES, |it| -it.0).1;
            self.top.retain(|(wh, _)| *wh >= least_wh);
            self.cut_to = self.top.len();
        }
    }

    /// Equal watt-hours may differ as sums of floats. So among them the `shown` order is accepted.
    fn top_rows(&self, day: Micros, shown: &[Row]) -> Vec<Expected> {
        let shown = shown.iter().filter(|row| row.first() == Some(&Value::Time(day)));
        let places = shown.filter_map(|row| Some((row.get(1)?.integer(), row.last()?.integer())));
        let (places, mut top) = (BTreeMap::from_iter(places), self.top.clone());
        let place = |meter: i32| places.get(&meter.into()).copied().unwrap_or(i64::MAX);
        top.sort_unstable_by_key(|&(wh, meter)| (Reverse(wh), place(meter), meter));
        let ranked = (1..=TOP_PLACES as i64).zip(top);
        let units = [Time, Whole, TOTAL_KWH, Whole];
        ranked.map(|(place, (wh, meter))| row(units, &[day, meter.into(), wh, place])).collect()
    }
}

#[derive(Default, Serialize, Deserialize)]
pub struct Model {
    feeder_quarters: Groups,
    tariff_hours: Groups,
    /// Each meter's latest reading, by feeder and time.
    last_seen: Groups,
    days: BTreeMap<Micros, Day>,
    checksums: [Checksum; ByMeter::ALL.len()],
    /// Some meters' tariffs and readings.
    kept: Vec<(i32, Vec<Read>)>,
}

impl Model {
    pub fn of(input: &Input, kept: &BTreeSet<i32>) -> Self {
        let add = |mut model: Self, reads: Vec<Read>| {
            for reads in reads.chunk_by(|a, b| a.meter == b.meter) {
                model.add(input.meter(reads[0].meter), reads, kept.contains(&reads[0].meter));
            }
            model
        };
        input.parts().fold(Self::default, add).reduce(Self::default, Self::merge)
    }

    /// Adds all of one meter's readings, in the order of time.
    pub(super) fn add(&mut self, Meter { feeder, tariff }: Meter, reads: &[Read], is_kept: bool) {
        let last = &reads[reads.len() - 1..];
        buckets(reads, QUARTER).for_each(|(at, it)| self.feeder_quarters.add(feeder, at, &it));
        buckets(reads, HOUR).for_each(|(at, it)| self.tariff_hours.add(tariff, at, &it));
        self.last_seen.add(feeder, last[0].ts, &Tally::of(last));
        for (day, Tally { n, wh, .. }) in buckets(reads, DAY) {
            self.days.entry(day).or_default().add(1, n, &[(wh, last[0].meter)]);
        }
        for (view, checksum) in ByMeter::ALL.iter().zip(&mut self.checksums) {
            view.visit(reads, tariff, |values| checksum.add(values));
        }
        if is_kept {
            self.kept.push((tariff, reads.to_vec()));
        }
    }

    pub fn merge(mut self, other: Self) -> Self {
        self.feeder_quarters.merge(other.feeder_quarters);
        self.tariff_hours.merge(other.tariff_hours);
        self.last_seen.merge(other.last_seen);
        for (day, Day { meters, reads, top, .. }) in other.days {
            self.days.entry(day).or_default().add(meters, reads, &top);
        }
        self.checksums.iter_mut().zip(other.checksums).for_each(|(own, theirs)| own.merge(theirs));
        self.kept.extend(other.kept);
        self
    }

    pub fn checksum(&self, view: ByMeter) -> Checksum {
        self.checksums[view as usize]
    }

    /// The view's rows, or the kept meters' if it has rows for each. `shown` only settles ties.
    pub fn view(&self, name: &str, shown: &[Row]) -> Vec<Expected> {
        if let Some(view) = ByMeter::named(name) {
            return self
                .kept
                .iter()
                .flat_map(|(tariff, reads)| view.rows(reads, *tariff))
                .collect();
        }
        let (quarters, days) = (&self.feeder_quarters, self.days.iter());
        let totals = |groups: &Groups| {
            groups.rows([Whole, Time, Whole, TOTAL_KWH], |id, at, it| [id, at, it.n, it.wh])
        };
        match name {
            "grid_quarter" => quarters
                .regrouped(|_, at| (0, at))
                .rows([Time, Whole, TOTAL_KWH, VOLTS], |_, at, it| [at, it.n, it.wh, it.low()]),
            "feeder_quarter" => totals(quarters),
            "feeder_day" => quarters
                .regrouped(|id, at| (id, clock::bucket(at, DAY)))
                .rows([Whole, Time, TOTAL_KWH, VOLTS], |id, at, it| [id, at, it.wh, it.low()]),
            "tariff_hour" => totals(&self.tariff_hours),
            "feeder_last_seen" => {
                self.last_seen.rows([Whole, Time, Whole], |id, at, it| [id, at, it.n])
            }
            "missing_reads" => {
                let missing = |day: &Day| day.meters * READS_PER_DAY - day.reads;
                days.map(|(at, it)| row([Time, Whole, Whole], &[*at, it.meters, missing(it)]))
                    .collect()
            }
            "top_consumers" => days.flat_map(|(at, day)| day.top_rows(*at, shown)).collect(),
            _ => panic!("the model has no view {name}"),
        }
    }
}
