//! The input as it stood at one epoch, made again from the seed.

use std::sync::Arc;

use hashbrown::HashSet;
use rayon::prelude::*;
use tokio::task::spawn_blocking;

use super::model::Model;
use super::queries::Gathered;
use crate::clock::Micros;
use crate::load::{Bench, Content, Entry, Epochs, Load, Presence};
use crate::workload::{
    Batch, Change, Correction, Generator, Grid, Query, Question, Reading, SUBSTATIONS, Workload,
};

/// About how many readings are in memory at once while a model is made.
const ROWS_AT_ONCE: u64 = 4_000_000;

/// Statements, each with the time when it was due. Those of each lane are in order.
type Changes = Vec<(Micros, Change)>;

/// One share's readings, and all shares' changes.
pub struct Input {
    pub grid: Grid,
    generator: Arc<Generator>,
    batches: Vec<Batch>,
    /// Each with the time when it was due.
    corrections: Vec<(Micros, Correction)>,
    /// By substation, whether its rows are wanted. Empty if all are.
    wanted: Vec<bool>,
}

pub fn contents<'e>(entries: impl Iterator<Item = &'e Entry>) -> (Vec<Batch>, Changes) {
    let (mut batches, mut changes) = (Vec::new(), Vec::new());
    for entry in entries {
        match &entry.content {
            Content::Readings(batch) => batches.push(*batch),
            Content::Statement(change) => changes.push((entry.due, (**change).clone())),
        }
    }
    (batches, changes)
}

impl Input {
    pub fn new(workload: &Workload, (batches, changes): (Vec<Batch>, Changes)) -> Self {
        let (mut grid, mut corrections) = (workload.grid.clone(), Vec::new());
        for (due, change) in changes {
            match change {
                Change::Correction(correction) => corrections.push((due, correction)),
                change => change.apply(&mut grid),
            }
        }
        Self {
            grid,
            generator: workload.generator.clone(),
            batches,
            corrections,
            wanted: Vec::new(),
        }
    }

    /// All saved writes. `None` if some share has a write that may or may not be saved.
    pub async fn saved(load: &Arc<Load>) -> anyhow::Result<Option<Self>> {
        Self::agreed(load, |_, entry| match entry.saved.get() {
            Some(_) => Presence::In,
            None if entry.is_in_doubt() => Presence::Unknown,
            None => Presence::Out,
        })
        .await
    }

    /// `None` if some write may or may not be in the epoch, which had committed by `seen_at`.
    pub async fn at(load: &Arc<Load>, epoch: u64, seen_at: Micros) -> anyhow::Result<Option<Self>> {
        Self::agreed(load, move |epochs, entry| match epoch <= epochs.through {
            true => epochs.presence(entry, epoch, seen_at),
            false => Presence::Unknown,
        })
        .await
    }

    async fn agreed(
        load: &Arc<Load>,
        presence: impl Fn(&Epochs, &Entry) -> Presence + Send + 'static,
    ) -> anyhow::Result<Option<Self>> {
        let owned = load.clone();
        let own = spawn_blocking(move || {
            let (epochs, mut is_certain) = (owned.epochs.lock(), true);
            let mut parts = Vec::new();
            let (mut batches, changes) = contents(owned.entries().filter(|entry| {
                let presence = presence(&epochs, entry);
                is_certain &= presence != Presence::Unknown;
                if let (Presence::Part(rows), Content::Readings(batch)) = (presence, &entry.content)
                {
                    parts.push(Batch { left_out: batch.rows - rows, ..*batch });
                }
                presence == Presence::In
            }));
            batches.extend(parts);
            (batches, is_certain.then_some(changes))
        });
        let (batches, changes) = own.await?;
        let changes: Option<Vec<_>> = load.bench.team.swap(changes).await?.into_iter().collect();
        Ok(changes.map(|changes| Self::new(&load.bench.workload, (batches, changes.concat()))))
    }

    /// Makes this the input of the share's own substations. If writes are mixed, every share's
    /// have rows of them, so each share makes all rows again and keeps its own.
    pub async fn of_own_substations(mut self, bench: &Bench) -> anyhow::Result<Self> {
        if bench.settings.mixed && bench.team.share.count > 1 {
            let runs = bench.team.swap(self.generator.runs(&self.batches)).await?;
            self.batches =
                runs.iter().flatten().flat_map(|run| self.generator.of_run(run)).collect();
            self.wanted = (0..=SUBSTATIONS.into()).map(|id| bench.owns_substation(id)).collect();
        }
        Ok(self)
    }

    pub fn rows(&self, batch: &Batch) -> impl Iterator<Item = Reading> {
        let later =
            &self.corrections[self.corrections.partition_point(|(due, _)| *due <= batch.due)..];
        let corrected =
            |row| later.iter().try_fold(row, |row, (_, correction)| correction.apply(row));
        let is_wanted = |row: &Reading| self.wanted.get(row.substation as usize) != Some(&false);
        self.generator.rows(batch).filter(is_wanted).filter_map(corrected)
    }

    pub fn model(mut self) -> Model {
        // Each step then has all substations' rows, and so work for all threads.
        self.batches.par_sort_unstable_by_key(|batch| batch.due);
        let rows: u64 = self.batches.iter().map(|batch| u64::from(batch.rows)).sum();
        let steps = rows.div_ceil(ROWS_AT_ONCE).max(1) as usize;
        let mut model = Model::new(self.grid.clone());
        for batches in self.batches.chunks(self.batches.len().div_ceil(steps).max(1)) {
            model.add(batches.par_iter().map(|batch| self.rows(batch)));
        }
        model
    }

    /// What these readings give to the answer.
    pub fn gather(&self, question: &Question) -> Gathered {
        let is_asked = |id: i32| match question.query {
            Query::LoadCurve | Query::VoltageSteps => id == question.substation,
            Query::Percentiles | Query::BadReadings => {
                self.grid.substation(id).district == question.district
            }
            Query::Swings | Query::Coincidences => true,
        };
        let asked = self.grid.substations().map(|(id, _)| id).filter(|id| is_asked(*id));
        let producers: HashSet<_> = asked.map(|id| self.generator.producer_of(id)).collect();
        let may_hold = |producer| producers.contains(&Some(producer)) || producers.contains(&None);
        // No reading is newer than its write.
        let matters = |batch: &&Batch| batch.due >= question.from && may_hold(batch.producer);
        let add = |mut gathered: Gathered, batch| {
            self.rows(batch).for_each(|row| gathered.add(question, &self.grid, &row));
            gathered
        };
        let batches: Vec<_> = self.batches.iter().filter(matters).collect();
        let per_thread = batches.len().div_ceil(rayon::current_num_threads()).max(1);
        let parts = batches.par_chunks(per_thread);
        let parts = parts.map(|part| part.iter().copied().fold(Gathered::default(), add));
        parts.reduce(Gathered::default, Gathered::merge)
    }
}
