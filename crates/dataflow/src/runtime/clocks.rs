//! The time by which each vertex lets rows expire.
//!
//! The operator that ends a view's retention has that view's [clock](tidemark_catalog::RetentionClock),
//! and a stored vertex the earliest of its views' clocks. While that stands still the vertex keeps its
//! cutoff too, so that a row which fails a view can be corrected even if the retention is made shorter.
//!
//! Invariant: no vertex's cutoff goes back over a change that it has dropped.

use std::collections::BTreeMap;

use serde::Serialize;
use serde::de::DeserializeOwned;
use tidemark_base::{ArrangementId, Result, Timestamp, codec as stored};

use crate::operators::arrangement::Overlay;
use crate::operators::ids::{clocks_of, cohort_of};
use crate::{Edits, Step};

/// The vertices that count by an earlier time than the plan has, by their first arrangements.
#[derive(Default)]
pub(crate) struct Clocks(BTreeMap<ArrangementId, Timestamp>);

impl Clocks {
    pub fn load(step: &Step, overlay: &Overlay) -> Result<Self> {
        let (mut clocks, previous) = (Self::default(), &step.previous);
        for (&state, sweep) in &step.plan.retentions.sweeps {
            let last_cutoff = || {
                let cohort = cohort_of(state);
                if !previous.cohorts.contains(&cohort) || previous.unplanned.contains_key(&cohort) {
                    return sweep.retention().cutoff(step.plan.clock(state, step.now));
                }
                let (last, time) = (
                    previous.retentions.sweeps.get(&state),
                    previous.clock(state, step.previous_now),
                );
                last.map_or(Timestamp(i64::MIN), |it| it.retention().cutoff(time))
            };
            let is_stopped = step.plan.retentions.stopped_clocks.contains_key(&state);
            let next =
                |kept: Option<Timestamp>| is_stopped.then(|| kept.unwrap_or_else(last_cutoff));
            if let Some(cutoff) = keep(overlay, state, next)? {
                clocks.set_back(state, sweep.retention().live_until(cutoff));
            }
        }
        Ok(clocks)
    }

    pub fn set_back(&mut self, state: ArrangementId, time: Timestamp) {
        self.0.entry(state).and_modify(|own| *own = time.min(*own)).or_insert(time);
    }

    pub fn of(&self, step: &Step, state: ArrangementId) -> Timestamp {
        let usual = step.plan.clock(state, step.now);
        self.0.get(&state).map_or(usual, |own| usual.min(*own))
    }
}

/// Stores where a vertex stands still in this epoch, which `next` makes of where it did in the last.
pub(crate) fn keep<T: Copy + PartialEq + Serialize + DeserializeOwned>(
    overlay: &Overlay,
    vertex: ArrangementId,
    next: impl FnOnce(Option<T>) -> Option<T>,
) -> Result<Option<T>> {
    let mut all = overlay.arrangement(clocks_of(cohort_of(vertex)));
    let (key, mut kept, mut edits) = (vertex.0.to_be_bytes(), None, Edits::default());
    all.get_many(&[&key], |_, value| kept = Some(stored::from_slice::<T>(value)))?;
    let kept = kept.transpose()?;
    let next = next(kept);
    match &next {
        _ if next == kept => {}
        Some(value) => edits.put(&key, &stored::to_vec(value)),
        None => edits.delete(&key),
    }
    all.write(edits);
    Ok(next)
}
