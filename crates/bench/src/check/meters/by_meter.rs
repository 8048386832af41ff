//! The views in which each row follows from one meter's readings.

use chrono::Datelike;

use super::columns::Unit::{self, Step, Time, Whole};
use super::columns::{self, COST, KWH, NO_STEP, TOTAL_KWH, Tally, VOLTS};
use crate::check::expected::Expected;
use crate::clock::{self, DAY, HOUR, Micros};
use crate::workload::meters::{Read, price};

#[derive(Clone, Copy)]
pub enum ByMeter {
    Hour,
    Day,
    Latest,
    Delta,
    Bill,
}

/// The tally of each bucket of time, of readings that are in the order of time.
pub fn buckets(reads: &[Read], width: Micros) -> impl Iterator<Item = (Micros, Tally)> {
    grouped(reads, move |ts| clock::bucket(ts, width))
}

fn grouped(
    reads: &[Read],
    bucket: impl Fn(Micros) -> Micros + Copy,
) -> impl Iterator<Item = (Micros, Tally)> {
    let groups = reads.chunk_by(move |a, b| bucket(a.ts) == bucket(b.ts));
    groups.map(move |group| (bucket(group[0].ts), Tally::of(group)))
}

fn month(ts: Micros) -> Micros {
    clock::bucket(ts, DAY) - Micros::from(clock::date_time(ts).day0()) * DAY
}

impl ByMeter {
    pub const ALL: [Self; 5] = [Self::Hour, Self::Day, Self::Latest, Self::Delta, Self::Bill];

    pub fn named(name: &str) -> Option<Self> {
        let names = ["meter_hour", "meter_day", "meter_latest", "meter_delta", "meter_bill"];
        names.iter().position(|own| *own == name).map(|place| Self::ALL[place])
    }

    pub fn columns(self) -> &'static [(&'static str, Unit)] {
        const METER: (&str, Unit) = ("meter", Whole);
        const DAILY: &[(&str, Unit)] = &[
            METER,
            ("bucket", Time),
            ("n", Whole),
            ("kwh", TOTAL_KWH),
            ("peak", KWH),
            ("low", VOLTS),
        ];
        match self {
            Self::Hour => &DAILY[..5],
            Self::Day => DAILY,
            Self::Latest => &[METER, ("ts", Time), ("register", Whole), ("volts", VOLTS)],
            Self::Delta => &[METER, ("ts", Time), ("wh", Step)],
            Self::Bill => &[METER, ("bucket", Time), ("cost", COST)],
        }
    }

    /// Shows each row that one meter's readings, in the order of time, give the view.
    pub fn visit(self, reads: &[Read], tariff: i32, mut show: impl FnMut(&[i64])) {
        let Some(last) = reads.last() else { return };
        let meter = last.meter.into();
        match self {
            Self::Hour => {
                buckets(reads, HOUR).for_each(|(at, it)| show(&[meter, at, it.n, it.wh, it.peak()]))
            }
            Self::Day => buckets(reads, DAY)
                .for_each(|(at, it)| show(&[meter, at, it.n, it.wh, it.peak(), it.low()])),
            Self::Latest => show(&[meter, last.ts, last.register, last.decivolts.into()]),
            Self::Delta => {
                show(&[meter, reads[0].ts, NO_STEP]);
                for [before, read] in reads.array_windows() {
                    show(&[meter, read.ts, read.register - before.register]);
                }
            }
            Self::Bill => {
                grouped(reads, month).for_each(|(at, it)| show(&[meter, at, it.wh * price(tariff)]))
            }
        }
    }

    pub fn rows(self, reads: &[Read], tariff: i32) -> Vec<Expected> {
        let (mut rows, units) = (Vec::new(), self.columns().iter().map(|(_, unit)| *unit));
        self.visit(reads, tariff, |values| rows.push(columns::row(units.clone(), values)));
        rows
    }
}
