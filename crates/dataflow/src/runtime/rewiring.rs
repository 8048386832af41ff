//! Taking the readers of one view to the view that replaces it.

use std::time::Duration;

use tidemark_base::{Code, Error, RelationId, Result};
use tidemark_state::{KeyRange, Next, Visit};

use crate::operators::arrangement::Overlay;
use crate::operators::stored::Stored;
use crate::row::cpu::Stopwatch;
use crate::row::limits::ROW_OVERHEAD_BYTES;
use crate::{Arrangement, Batch, Step};

/// Each later piece of a view that is measured for an exchange is as large as all before it.
const FIRST_MEASURED_ENTRIES: usize = 16;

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
    let Some((_, old)) =
        step.plan.imports.replacing.get(&id).and_then(|it| step.plan.relations.get(it))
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
