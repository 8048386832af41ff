//! Turning rows that are owed into letters for their targets.

use std::sync::Arc;

use arrow::array::ArrayRef;
use itertools::Itertools;
use tidemark_base::Result;
use tidemark_state::StateRead;

use super::queue::{Chunks, Stripe, Terms, in_place};
use super::split::Split;
use crate::ByteRows;
use crate::operators::aggregate::{Combiner, Scope};
use crate::plan::deferral::Deferral;
use crate::row::frame::Frame;
use crate::row::limits::{BATCH_ROWS, STRIPES};
use crate::row::mail::{Outbox, TaskId};

/// The work on one stripe that is due.
pub(crate) struct Drain {
    pub(super) deferral: Arc<Deferral>,
    pub(super) terms: Arc<Terms>,
    pub(super) number: usize,
    pub(super) stripe: Stripe,
}

pub(crate) struct Drained {
    /// Those of its chunks.
    pub(super) keys: ByteRows,
    /// How many groups its rows had, as the mean of the targets.
    pub(super) groups: usize,
}

impl Drain {
    pub fn task(&self) -> TaskId {
        self.deferral.task
    }

    pub fn rows(&self) -> usize {
        self.stripe.rows as usize
    }

    pub fn run(&self, committed: &dyn StateRead, outbox: &mut Outbox) -> Result<Drained> {
        let Self { deferral, terms, .. } = self;
        let mut feed = Feed::new(deferral, deferral.owed_scope(terms), outbox);
        let chunks = Chunks::load(committed, deferral.queue, (self.number, &self.stripe))?;
        chunks.for_each((terms, &terms.reads()), |columns, rows| {
            feed.push(&columns, rows);
            Ok(())
        })?;
        Ok(Drained { keys: chunks.keys, groups: feed.finish() })
    }
}

impl Split {
    /// Sends the rows that do not wait to all the owed targets, and the records to their extremes.
    /// Returns how many groups the hot keys had, as the mean of the targets.
    pub(super) fn send_news(&self, deferral: &Deferral, outbox: &mut Outbox) -> usize {
        let Self { terms, starts, .. } = self;
        let [prompt, hot] = [STRIPES, STRIPES + 1].map(|class| {
            let rows = starts[class + 1] - starts[class];
            self.columns.iter().map(|it| it.slice(starts[class], rows)).collect_vec()
        });
        let mut send = |columns: &[ArrayRef], scope: fn(&Deferral, &Terms) -> Scope| {
            let (rows, reads) = (columns[0].len(), terms.reads());
            if rows == 0 {
                return 0;
            }
            let mut feed = Feed::new(deferral, scope(deferral, terms), outbox);
            for start in (0..rows).step_by(BATCH_ROWS) {
                let count = BATCH_ROWS.min(rows - start);
                feed.push(
                    &in_place(&reads, columns.iter().map(|it| it.slice(start, count))),
                    count,
                );
            }
            feed.finish()
        };
        send(&prompt, Deferral::owed_scope);
        send(&self.records, Deferral::record_scope);
        send(&hot, Deferral::owed_scope)
    }
}

/// A combiner for rows whose expressions are known not to fail.
struct Feed<'a> {
    deferral: &'a Deferral,
    combiner: Combiner,
    outbox: &'a mut Outbox,
}

impl<'a> Feed<'a> {
    fn new(deferral: &'a Deferral, scope: Scope, outbox: &'a mut Outbox) -> Self {
        Self {
            deferral,
            combiner: Combiner::within(&deferral.combine, deferral.task, scope),
            outbox,
        }
    }

    fn push(&mut self, columns: &[ArrayRef], rows: usize) {
        let frame = Frame::new(&self.deferral.combine.program, columns, rows);
        self.combiner.push(&frame, &vec![1; rows], self.outbox);
    }

    /// Returns how many groups the rows had, as the mean of the targets.
    fn finish(mut self) -> usize {
        let groups = self.combiner.mean_groups();
        self.combiner.flush(self.outbox);
        groups
    }
}
