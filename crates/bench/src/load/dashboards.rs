//! Dashboards: each reads one view once a second.
//!
//! A dashboard finds its view's size by itself. It asks for one row more than it would show. If it
//! gets that row, it reads one substation or district instead, at once and for the next half minute.
//! A view by meter or by feeder is always read for one of them.

use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use rand::Rng;
use rand::rngs::SmallRng;
use serde::{Deserialize, Serialize};
use tokio_postgres::types::Type;

use super::{FIRST_LIMIT, Load};
use crate::args::Failover;
use crate::client::{Client, Failure, RETRY_PAUSE, Table};
use crate::clock::{self, Micros, SECOND};
use crate::team::Share;
use crate::value::Value;
use crate::workload::{Purpose, Workload, random};

const MAX_WHOLE_ROWS: usize = 10_000;
/// Results of up to this many rows have their own figure for latency.
const MAX_SMALL_ROWS: usize = 1_000;
const NARROW_READS: Range<u32> = 20..40;
/// The columns that narrow a read to one substation or district, best first.
const NARROWING: [&str; 3] = ["substation_id", "district_id", "name"];
/// In percent of the run. A fault can leave the epochs at some of these in doubt.
const SAMPLED_AT: [i64; 3] = [30, 50, 70];

pub struct Dashboard {
    /// Among all shares' dashboards.
    number: usize,
    pub view: String,
    /// The start of its first second. Dashboards take turns evenly.
    pub first_tick: Micros,
    pub glances: Mutex<Vec<Glance>>,
    /// The first answer after each of [`SAMPLED_AT`], kept whole.
    pub samples: Mutex<Vec<Sample>>,
}

/// One read, reduced to what is measured and checked of each.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Glance {
    pub began: Micros,
    pub finished: Micros,
    /// `None` if the read failed.
    pub epoch: Option<u64>,
    /// How many readings there are in all, if the result tells.
    pub readings: Option<u64>,
    /// How long the last query took, if its result was small or it failed.
    pub small_read: Option<Micros>,
}

/// What a dashboard did, as it is passed between shares.
#[derive(Clone, Serialize, Deserialize)]
pub struct Watched {
    pub view: String,
    pub first_tick: Micros,
    pub glances: Vec<Glance>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Sample {
    pub view: String,
    pub epoch: u64,
    pub seen_at: Micros,
    pub table: Table,
    /// The column and the value that the read was narrowed to.
    pub narrowed: Option<(usize, Value)>,
}

impl Dashboard {
    pub(super) fn all_of(share: Share, views: &[String], start: Micros) -> Vec<Self> {
        let dashboard = |(number, view): (usize, &String)| Self {
            number,
            view: view.clone(),
            first_tick: start + number as Micros * SECOND / views.len() as Micros,
            glances: Mutex::default(),
            samples: Mutex::default(),
        };
        views.iter().enumerate().filter(|(number, _)| share.owns(*number)).map(dashboard).collect()
    }

    /// With the reads that ended in `times`, from the last good one before.
    pub fn watched(&self, times: Range<Micros>) -> Watched {
        let glances = self.glances.lock();
        let before = |time| glances.partition_point(|glance| glance.finished < time);
        let good = glances[..before(times.start)].iter().rposition(|glance| glance.epoch.is_some());
        let first_tick = good.map_or(self.first_tick, |good| {
            self.first_tick + clock::bucket(glances[good].finished - self.first_tick, SECOND)
        });
        let glances = glances[good.unwrap_or(0)..before(times.end)].to_vec();
        Watched { view: self.view.clone(), first_tick, glances }
    }
}

impl Sample {
    /// How many readings there are in all, if the result counts every one once.
    fn readings(&self, workload: &Workload) -> Option<u64> {
        let counter = workload.counter_of(&self.view).filter(|_| self.narrowed.is_none())?;
        let column = self.table.columns.iter().position(|name| name == counter)?;
        Some(self.table.rows.iter().map(|row| row[column].integer() as u64).sum())
    }
}

pub(super) async fn run(load: Arc<Load>, number: usize) {
    let dashboard = &load.dashboards[number];
    let key = load.bench.workload.key_of(&dashboard.view);
    let mut reader = Reader {
        load: &load,
        view: &dashboard.view,
        client: load.bench.reader(dashboard.number, FIRST_LIMIT),
        rng: random(load.bench.settings.seed, Purpose::Dashboard, &[dashboard.number as u64]),
        narrowing: key.map(|column| (0, column)),
        narrow_reads_left: if key.is_some() { u32::MAX } else { 0 },
        asked_at: 0,
    };
    // A failure here is met again, and counted, by the first read.
    _ = reader.client.connect().await;
    let sampled_at = SAMPLED_AT.map(|percent| load.start + (load.end - load.start) * percent / 100);
    let mut tick = dashboard.first_tick;
    while tick < load.end {
        clock::sleep_until(tick).await;
        let began = clock::now();
        let result = reader.read().await;
        let finished = clock::now();
        let is_large = result.as_ref().is_ok_and(|sample| sample.table.rows.len() > MAX_SMALL_ROWS);
        let small_read = (!is_large).then_some(finished - reader.asked_at);
        let is_repeated = load.bench.settings.failover == Failover::Quick
            && result.as_ref().is_err_and(Failure::is_transient)
            && finished < load.end;
        let mut glance = Glance { began, finished, epoch: None, readings: None, small_read };
        match result {
            Ok(sample) => {
                glance.epoch = Some(sample.epoch);
                glance.readings = sample.readings(&load.bench.workload);
                let mut samples = dashboard.samples.lock();
                if sampled_at.get(samples.len()).is_some_and(|time| began >= *time) {
                    samples.push(sample);
                }
            }
            Err(failure) => load.bench.note_failure("dashboard", &failure),
        }
        dashboard.glances.lock().push(glance);
        if is_repeated {
            tokio::time::sleep(RETRY_PAUSE).await;
            continue;
        }
        tick += clock::bucket(glance.finished - tick, SECOND).max(SECOND);
    }
}

struct Reader<'a> {
    load: &'a Load,
    view: &'a str,
    client: Client,
    rng: SmallRng,
    /// The place and name of the column to narrow by, once the view was found to be large.
    narrowing: Option<(usize, &'static str)>,
    narrow_reads_left: u32,
    /// When the last query was sent.
    asked_at: Micros,
}

impl Reader<'_> {
    async fn read(&mut self) -> Result<Sample, Failure> {
        let (bench, view) = (&self.load.bench, self.view);
        let whole = |(table, epoch)| Sample {
            view: view.into(),
            epoch,
            seen_at: clock::now(),
            table,
            narrowed: None,
        };
        self.asked_at = clock::now();
        if self.narrow_reads_left == 0 {
            let sql = format!("SELECT * FROM {view} LIMIT {}", MAX_WHOLE_ROWS + 1);
            let (table, epoch) = bench.read(&mut self.client, &sql, &[]).await?;
            if table.rows.len() <= MAX_WHOLE_ROWS {
                return Ok(whole((table, epoch)));
            }
            let place =
                |name| Some((table.columns.iter().position(|column| column == name)?, name));
            self.narrowing = NARROWING.into_iter().find_map(place);
            self.narrow_reads_left = self.rng.random_range(NARROW_READS);
            self.asked_at = clock::now();
        }
        self.narrow_reads_left -= 1;
        let Some((place, column)) = self.narrowing else {
            let sql = format!("SELECT * FROM {view}");
            return bench.read(&mut self.client, &sql, &[]).await.map(whole);
        };
        let value = bench.workload.draw(column, &mut self.rng);
        let (id, name) = (value.integer() as i32, value.to_string());
        let parameter = match value {
            Value::Text(_) => (&name as _, Type::TEXT),
            _ => (&id as _, Type::INT4),
        };
        let sql = format!("SELECT * FROM {view} WHERE {column} = $1");
        let answer = bench.read(&mut self.client, &sql, &[parameter]).await?;
        Ok(Sample { narrowed: Some((place, value)), ..whole(answer) })
    }
}
