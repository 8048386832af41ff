//! How a cohort gets the rows of a keyed table, or of another cohort's view.
//!
//! Once the cohort is filled it takes the source's changes. Until then it also takes the source's
//! stored rows, a slice an epoch in the order of their keys, and a *cursor* in each partition says
//! how far that has come. A change is passed on only if it lies before the cursor: the rest of the
//! source is read as it is when the cursor gets there.

use std::collections::BTreeMap;
use std::sync::Arc;

use datafusion::logical_expr::Expr;
use tidemark_base::{ArrangementId, RelationId, Result};
use tidemark_state::{KeyRange, Next};

use crate::operators::flow::Flow;
use crate::operators::map::Mapper;
use crate::operators::stored::{Store, Stored};
use crate::plan::handover::Handover;
use crate::plan::heritage::Heritage;
use crate::row::cpu::Stopwatch;
use crate::row::mail::TaskId;
use crate::row::unmetered;
use crate::{Arrangement, Batch, ByteRows, Context, Edits, Errors, Graph, Output, codec, col};

/// What a plan's cohorts take from tables and from each other.
#[derive(Debug, Default)]
pub(crate) struct Imports {
    /// The view or keyed table that each source vertex reads, by the vertex's first arrangement.
    pub sources: BTreeMap<ArrangementId, (RelationId, Arc<Stored>)>,
    /// The keyed tables that a filling cohort gets nothing of, because they are being truncated. Each
    /// is under the queue of the gate through which it comes once the cohort has taken over.
    pub withheld: BTreeMap<ArrangementId, RelationId>,
    /// By their queues.
    pub handovers: BTreeMap<ArrangementId, Handover>,
    /// By the task that gathers an heir's partial results.
    pub heritages: BTreeMap<TaskId, Heritage>,
}

/// The most that one partition takes of one source in an epoch.
const MAX_SLICE_ENTRIES: u64 = 64 << 10;
const MAX_SLICE_BYTES: usize = 8 << 20;
/// A view's last expressions can take any time. So a slice is read in pieces, of which each later one
/// is as large as all before it, until it has taken this fraction of a task's time.
const FIRST_PIECE_ENTRIES: u64 = 16;
const SLICE_CPU_DIVISOR: u32 = 4;
/// Holds the first key that has not been read. `DONE` takes its place when there is none.
const CURSOR: &[u8] = b"cursor";
const DONE: &[u8] = b"done";

/// The first key that has not been read, unless all have been.
pub(crate) fn cursor_of(arrangement: &Arrangement) -> Result<Option<Vec<u8>>> {
    Ok(stored_cursor(arrangement)?.unwrap_or(Some(Vec::new())))
}

/// The same, if it has ever been set.
pub(crate) fn stored_cursor(arrangement: &Arrangement) -> Result<Option<Option<Vec<u8>>>> {
    let mut cursor = None;
    arrangement
        .get_many(&[CURSOR, DONE], |at, key| cursor = Some((at == 0).then(|| key.to_vec())))?;
    Ok(cursor)
}

pub(crate) fn move_cursor(arrangement: &mut Arrangement, next: Option<Vec<u8>>) {
    let mut edits = Edits::default();
    match next {
        Some(next) => {
            edits.put(CURSOR, &next);
            edits.delete(DONE);
        }
        None => {
            edits.delete(CURSOR);
            edits.put(DONE, &[]);
        }
    }
    arrangement.write(edits);
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum Use {
    Fill,
    Handover { queue: ArrangementId, is_old: bool },
}

/// A source of a cohort that is filling. Its task's last input is the source's stored vertex.
#[derive(Debug)]
pub(crate) struct Import {
    stored: Arc<Stored>,
    /// Gives the source's columns, then those that its stored keys are made of.
    with_keys: Mapper,
    pub purpose: Use,
}

impl Import {
    /// `view` is the source's graph and output, unless it is a table.
    pub fn new(stored: Arc<Stored>, view: Option<(&Graph, &Output)>, purpose: Use) -> Result<Self> {
        let (types, filter, columns) = match view {
            Some((graph, output)) => (
                graph.rows(output.vertex).types.clone(),
                &output.filter[..],
                output.columns.clone(),
            ),
            None => {
                let all = stored.mapper.all_columns().into_iter().map(col).collect();
                (stored.mapper.types(), &[][..], all)
            }
        };
        let keys = match &stored.store {
            Store::Rows(rows) => (0..rows.layout().types().len()).collect(),
            _ => stored.keys.clone(),
        };
        let columns: Vec<Expr> = columns.into_iter().chain(keys.into_iter().map(col)).collect();
        Ok(Self { with_keys: Mapper::new(&types, filter, &columns)?, stored, purpose })
    }

    /// The changes that the cohort must see, and up to `entries` more of the source.
    pub fn take(
        &self,
        context: &mut Context,
        changes: Option<&Flow>,
        entries: u64,
    ) -> Result<Batch> {
        let (cursor, mut batches) = (cursor_of(&context.arrangement(0))?, Vec::new());
        if let Some(changes) = changes.filter(|_| cursor.as_ref().is_none_or(|it| !it.is_empty())) {
            batches.push(self.changes_before(changes, cursor.as_deref())?);
        }
        if let Some(start) = cursor.filter(|_| entries > 0) {
            let next = self.read(context, start, entries.min(MAX_SLICE_ENTRIES), &mut batches)?;
            move_cursor(&mut context.arrangement(0), next);
        }
        Ok(Batch::concat(&self.stored.mapper.types(), batches))
    }

    /// Whether the import whose arrangement this is has given all of its source.
    pub fn is_done(arrangement: &Arrangement) -> Result<bool> {
        let mut is_done = false;
        arrangement.get_many(&[DONE], |_, _| is_done = true).map(|()| is_done)
    }

    /// The source has raised the errors of the rows that this leaves out.
    fn changes_before(&self, changes: &Flow, cursor: Option<&[u8]>) -> Result<Batch> {
        let wanted = self.with_keys.all_columns();
        let mut rows = changes.map(&self.with_keys, &wanted, &mut Errors::new(), None)?;
        let keys = rows.columns.split_off(self.stored.mapper.all_columns().len());
        let Some(cursor) = cursor else { return Ok(rows) };
        let keys = self.encode(Batch::new(keys, rows.weights.clone()));
        let before = (0..).zip(keys.iter()).filter(|(_, key)| *key < cursor);
        Ok(rows.take(&before.map(|(row, _)| row).collect::<Vec<u32>>()))
    }

    fn encode(&self, keys: Batch) -> ByteRows {
        match &self.stored.store {
            Store::Rows(rows) => {
                rows.layout().encode_keys(&keys).joined_with(&rows.layout().encode_rest(&keys))
            }
            _ => codec::encode_keys(&keys.columns, keys.len()),
        }
    }

    /// Reads the source from `start` on, as this epoch leaves it. Returns the first key left.
    fn read(
        &self,
        context: &mut Context,
        start: Vec<u8>,
        most_entries: u64,
        batches: &mut Vec<Batch>,
    ) -> Result<Option<Vec<u8>>> {
        // All partitions' slices may be for one key.
        let limits = &context.meter.allowance().limits;
        let most_bytes = (limits.free_bytes + limits.bytes / 2).clamp(1, MAX_SLICE_BYTES);
        let most_cpu = context.meter.allowance().cpu() / SLICE_CPU_DIVISOR;
        let (source, stopwatch) =
            (context.overlay.arrangement(self.stored.state), Stopwatch::start());
        let (mut next, mut entries, mut bytes) = (Some(start), 0, 0);
        while let Some(start) = next.take_if(|_| {
            entries == 0
                || entries < most_entries && bytes < most_bytes && stopwatch.elapsed() < most_cpu
        }) {
            let last = most_entries.min(2 * entries + FIRST_PIECE_ENTRIES);
            unmetered::allow((last - entries) as usize + 1);
            batches.push(self.stored.scan(&source, |visit| {
                source.scan(&[KeyRange { start, end: None }], |range, key, value| {
                    if entries == last || bytes >= most_bytes {
                        next = Some(key.to_vec());
                        return Next::Stop;
                    }
                    (entries, bytes) = (entries + 1, bytes + key.len() + value.len());
                    visit(range, key, value)
                })
            })?);
        }
        Ok(next)
    }
}
