//! How a cohort gets the rows of a keyed table, or of another cohort's view.
//!
//! Once the cohort is filled it takes the source's changes. Until then it also takes the source's
//! stored rows, a slice an epoch in the order of their keys, and a *cursor* in each partition says
//! how far that has come. A change is passed on only if it lies before the cursor: the rest of the
//! source is read as it is when the cursor gets there.

use std::sync::Arc;
use std::time::Duration;

use datafusion::logical_expr::Expr;
use tidemark_base::{Code, Error, RelationId, Result};
use tidemark_state::{KeyRange, Next, Visit};

use crate::operators::arrangement::Overlay;
use crate::operators::map::Mapper;
use crate::plan::task::Flow;
use crate::row::cpu::Stopwatch;
use crate::row::limits::ROW_OVERHEAD_BYTES;
use crate::runtime::read::{Store, Stored};
use crate::{
    Arrangement, Batch, ByteRows, Context, Edits, Errors, Graph, Output, Step, codec, col,
};

/// The most that one partition takes of one source in an epoch.
const MAX_SLICE_ENTRIES: u64 = 64 << 10;
const MAX_SLICE_BYTES: usize = 8 << 20;
/// Each later piece of a view that is measured for an exchange is as large as all before it.
const FIRST_MEASURED_ENTRIES: usize = 16;
/// Holds the first key that has not been read. `DONE` takes its place when there is none.
const CURSOR: &[u8] = b"cursor";
const DONE: &[u8] = b"done";

/// The first key that has not been read, unless all have been.
pub(crate) fn cursor_of(arrangement: &Arrangement) -> Result<Option<Vec<u8>>> {
    let mut cursor = Some(Vec::new());
    arrangement.get_many(&[CURSOR, DONE], |at, key| cursor = (at == 0).then(|| key.to_vec()))?;
    Ok(cursor)
}

pub(crate) fn move_cursor(arrangement: &mut Arrangement, next: Option<Vec<u8>>) {
    let mut edits = Edits::default();
    match next {
        Some(next) => edits.put(CURSOR, &next),
        None => {
            edits.delete(CURSOR);
            edits.put(DONE, &[]);
        }
    }
    arrangement.write(edits);
}

/// The changes that take the reader of one view to its successor, in this partition.
///
/// Both are read as the last epoch left them, when neither had a backlog. All that the successor
/// takes from then on, deferred rows included, comes as `changes`: now, or once its gate admits it.
pub(crate) fn exchange(
    (step, overlay): (&Step, &Overlay),
    [old, new]: [&Stored; 2],
    changes: Option<&Batch>,
) -> Result<Batch> {
    // The reader has had the rows that were deferred, which only the last plan can add in.
    let (stored, all) = ((overlay.unmirrored(), step.partitions), [KeyRange::all()]);
    let scan = |visit: &mut Visit| step.previous.scan(stored, old.state, &all, visit);
    let lost = old.scan(&overlay.arrangement(old.state).committed(), scan)?.negated();
    let gained = new.all_rows(&overlay.arrangement(new.state).committed())?;
    let all = [lost, gained].into_iter().chain(changes.cloned()).collect();
    Ok(Batch::concat(&new.mapper.types(), all).consolidated())
}

/// Why a view that is being filled cannot replace one under its readers, if this node lacks the
/// memory or the time for their [`exchange`]. Any epoch may be its fill's last, so each measures both views.
pub(crate) fn exchange_fault(
    (step, overlay): (&Step, &Overlay),
    (id, name, new): (RelationId, &str, &Stored),
) -> Result<Option<Error>> {
    let Some((_, old)) = step.plan.replacing.get(&id).and_then(|it| step.plan.relations.get(it))
    else {
        return Ok(None);
    };
    let refusal = |code: Code, lack: &str, remedy: &str| {
        Ok(Some(code.error(format!(
            "{lack} for replacing {name} under readers that have history, since one epoch must pass \
             on all its old and new rows; {remedy}, or drop those readers"
        ))))
    };
    let mut time = Duration::ZERO;
    for view in [new, &**old] {
        match exchange_time(step, &overlay.arrangement(view.state), view)? {
            Some(own) => time += own,
            None => {
                return refusal(
                    Code::OUT_OF_MEMORY,
                    "out of memory",
                    "give the nodes more --memory",
                );
            }
        }
    }
    match time > step.duties.limits.longest_step {
        true => refusal(Code::LIMIT_EXCEEDED, "too little time", "raise view_time_limit"),
        false => Ok(None),
    }
}

/// How long it takes to compute all of a view's rows, unless there is no memory to exchange them.
/// It computes them for a part of one task's time, and takes the rest to be like those.
fn exchange_time(step: &Step, stored: &Arrangement, view: &Stored) -> Result<Option<Duration>> {
    let (stopwatch, mut next) = (Stopwatch::start(), Some(Vec::new()));
    let (mut entries, mut bytes) = (0usize, 0);
    while let Some(start) =
        next.take_if(|_| entries == 0 || stopwatch.elapsed() < step.allowance.cpu() / 4)
    {
        let (last, mut fits) = (2 * entries + FIRST_MEASURED_ENTRIES, true);
        let scan = |visit: &mut Visit| {
            stored.scan(&[KeyRange { start, end: None }], |range, key, value| {
                if entries == last {
                    next = Some(key.to_vec());
                    return Next::Stop;
                }
                entries += 1;
                visit(range, key, value)
            })
        };
        view.scan_while(stored, scan, |rows| {
            let more = rows.size_bytes() + rows.len() * ROW_OVERHEAD_BYTES;
            (bytes, fits) = (bytes + more, step.allowance.may_exchange(more));
            fits
        })?;
        if !fits {
            return Ok(None);
        }
    }
    let (took, mut left) = (stopwatch.elapsed(), 0usize);
    if let Some(start) = next {
        stored.scan(&[KeyRange { start, end: None }], |_, _, _| (left += 1, Next::Continue).1)?;
    }
    let rest = left as f64 / entries.max(1) as f64;
    Ok(step
        .allowance
        .may_exchange((bytes as f64 * rest) as usize)
        .then(|| took.mul_f64(1.0 + rest)))
}

/// A source of a cohort that is filling. Its task's last input is the source's stored vertex.
#[derive(Debug)]
pub(crate) struct Import {
    stored: Arc<Stored>,
    /// Gives the source's columns, then those that its stored keys are made of.
    with_keys: Mapper,
}

impl Import {
    /// `view` is the source's graph and output, unless it is a table.
    pub fn new(stored: Arc<Stored>, view: Option<(&Graph, &Output)>) -> Result<Self> {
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
        Ok(Self { with_keys: Mapper::new(&types, filter, &columns)?, stored })
    }

    /// The changes that the cohort must see, and up to `entries` more of the source.
    pub fn run(
        &self,
        context: &mut Context,
        changes: Option<&Flow>,
        entries: u64,
    ) -> Result<Batch> {
        let (cursor, mut batches) = (cursor_of(&context.arrangement(0))?, Vec::new());
        if let Some(changes) = changes {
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
        mut entries: u64,
        batches: &mut Vec<Batch>,
    ) -> Result<Option<Vec<u8>>> {
        // All partitions' slices may be for one key.
        let limits = &context.meter.allowance().limits;
        let most_bytes = (limits.free_bytes + limits.bytes / 2).clamp(1, MAX_SLICE_BYTES);
        let (source, mut next, mut bytes) =
            (context.overlay.arrangement(self.stored.state), None, 0);
        batches.push(self.stored.scan(&source, |visit| {
            source.scan(&[KeyRange { start, end: None }], |range, key, value| {
                if entries == 0 || bytes >= most_bytes {
                    next = Some(key.to_vec());
                    return Next::Stop;
                }
                (entries, bytes) = (entries - 1, bytes + key.len() + value.len());
                visit(range, key, value)
            })
        })?);
        Ok(next)
    }
}
