//! Deferring the stored form of a target, although later tasks see its every change.
//!
//! The latest row of each key is such a target: nearly all of it changes in every epoch. Its owner
//! holds a [`Mirror`], which takes each row at once and gives the later tasks their changes. The stored
//! form gets the row with the drain, like any other that is owed, and readers add the waiting rows to it.
//! A new owner makes the mirror in that same way.
//!
//! A correction mends groups in ways that no row repeats, so those are copied from the mirror to the
//! stored form. No rows of theirs wait, since their stripes are held.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use tidemark_base::{ArrangementId, Code, Result, env};
use tidemark_catalog::SUSPENDED;
use tidemark_state::KeyRange;

use crate::Step;
use crate::operators::arrangement::Mirror;
use crate::plan::deferral::{Deferral, Target};
use crate::plan::schedule::side_by_side;
use crate::row::mail::TaskId;
use crate::runtime::workspace::Workspace;

/// Each change drains a whole queue, so a target that could not have a mirror gets none for this long.
pub(super) const PAUSE: Duration = Duration::from_secs(300);
/// A mirror is copied in each epoch, so it takes at most this part of what its queue may.
const PART_OF_QUEUE: u64 = 16;
/// The stored size also counts entries that wait to be merged away.
const STORED_PART_OF_QUEUE: u64 = 2;

/// A mirror that an epoch needs.
pub(super) struct Needed {
    pub state: ArrangementId,
    pub task: TaskId,
    /// Whether rows wait after the epoch.
    pub lags: bool,
}

impl Deferral {
    /// The targets that need a mirror and cannot have one now.
    pub(super) fn without_mirrors<'a>(
        &'a self,
        step: &'a Step,
        workspace: &'a Workspace,
    ) -> impl Iterator<Item = &'a Target> {
        let (resident, bytes) = (&workspace.resident, step.duties.limits.deferral.bytes);
        let is_large = move |it: &Target| match resident.mirrors.get(&it.state) {
            Some(mirror) => mirror.size_bytes() as u64 > bytes / PART_OF_QUEUE,
            None => workspace.stored_bytes(it.state) > bytes / STORED_PART_OF_QUEUE,
        };
        let are_barred = step.now < resident.mirrorless_until;
        self.targets.iter().filter(move |it| it.needs_mirror && (are_barred || is_large(it)))
    }
}

/// Gives the overlay its mirrors, and makes those that are not remembered on up to so many threads.
pub(super) fn install(
    step: &Step,
    workspace: &mut Workspace,
    needed: Vec<Needed>,
    threads: usize,
) -> Result<()> {
    let mut known = std::mem::take(&mut workspace.resident.mirrors);
    let missing = Vec::from_iter(needed.iter().filter(|it| !known.contains_key(&it.state)));
    let mut made = Vec::from_iter((0..missing.len().clamp(1, threads)).map(|_| Vec::new()));
    let (missing, state) = (Mutex::new(missing), (workspace.committed(), step.partitions));
    side_by_side(&mut made, |made| {
        for it in std::iter::from_fn(|| missing.lock().pop()) {
            let make =
                || Mirror::of(|visit| step.plan.scan(state, it.state, &[KeyRange::all()], visit));
            made.push((it, env::contain(make)));
        }
    });
    for (it, mirror) in made.into_iter().flatten() {
        match mirror {
            Err(bug) if step.duties.isolates_bugs && bug.code == Code::INTERNAL => {
                workspace.deferrals.losses.push((it.task, SUSPENDED.error(bug.message)));
            }
            mirror => _ = known.insert(it.state, mirror?),
        }
    }
    let with_mirror = |it: &Needed| Some((it.state, (known.remove(&it.state)?, it.lags)));
    workspace.mirror(BTreeMap::from_iter(needed.iter().filter_map(with_mirror)));
    Ok(())
}
