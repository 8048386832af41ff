//! The input as it stood at one epoch, made again from the seed.

use std::sync::Arc;

use hashbrown::HashSet;
use rayon::prelude::*;

use super::model::Model;
use super::queries::Gathered;
use crate::check::written::Written;
use crate::clock::Micros;
use crate::load::Bench;
use crate::workload::halvard::{Change, Correction, Generator, Grid, Halvard, Reading, Topic};
use crate::workload::{Batch, Question, Statement};

/// About how many readings are in memory at once while a model is made.
const ROWS_AT_ONCE: u64 = 4_000_000;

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

impl Input {
    pub fn new(workload: &Halvard, Written { batches, statements }: Written) -> Self {
        let (mut grid, mut corrections) = (workload.grid.clone(), Vec::new());
        for (due, statement) in statements {
            match statement {
                Statement::Halvard(Change::Correction(it)) => corrections.push((due, it)),
                Statement::Halvard(change) => change.apply(&mut grid),
                Statement::Meters(_) => {}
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

    /// Makes this the input of the share's own substations. If writes are mixed, every share's
    /// have rows of them, so each share makes all rows again and keeps its own.
    pub async fn of_own_substations(mut self, bench: &Bench) -> anyhow::Result<Self> {
        if bench.settings.mixed && bench.team.share.count > 1 {
            let runs = bench.team.swap(self.generator.pace.runs(&self.batches)).await?;
            self.batches =
                runs.iter().flatten().flat_map(|run| self.generator.pace.of_run(run)).collect();
            self.wanted =
                (0..self.grid.ids().end.into()).map(|id| bench.owns_substation(id)).collect();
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
        let is_asked = |id: i32| match Topic::of(question) {
            Topic::LoadCurve | Topic::VoltageSteps => id == question.key,
            Topic::Percentiles | Topic::BadReadings => {
                self.grid.substation(id).district == question.group
            }
            Topic::Swings | Topic::Coincidences => true,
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
