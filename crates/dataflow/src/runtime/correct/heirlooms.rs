//! What an [heir](crate::plan::heritage) knows of the extremes in its history, which no summary has.
//!
//! The old view had the best of all its rows. If the rows that the heir was filled from have none as good,
//! that is the history's best. Otherwise it is only a bound.

use serde::{Deserialize, Serialize};
use tidemark_base::{ArrangementId, Result, codec as stored};

use crate::operators::aggregate::{Schema, Slot, States};
use crate::plan::contest::{Form, Site, Tally, best_in};

/// The arrangement of an aggregate that has each group's heirlooms.
pub(crate) fn heirlooms_of(state: ArrangementId) -> ArrangementId {
    ArrangementId(state.0 + 4)
}

/// The inherited rows of one contest.
#[derive(Serialize, Deserialize)]
pub(crate) struct Heirloom {
    slot: Slot,
    tally: Tally,
    is_exact: bool,
}

impl Heirloom {
    /// Those of a group, given its `history` and what the heir was `filled` with.
    pub fn all(schema: &Schema, [history, filled]: [&States; 2], group: usize) -> Vec<Self> {
        let heirloom = |(_, slot, count)| {
            let rows = u64::try_from(history.count(group, count)).ok().filter(|it| *it > 0)?;
            let best = best_in(history, group, slot);
            let is_exact = filled.count(group, count) == 0
                || best.first() < best_in(filled, group, slot).first();
            Some(Self { slot, tally: Tally { rows, best }, is_exact })
        };
        schema.layout.extremes().filter_map(heirloom).collect()
    }
}

/// For each of a site's contests, a group's exact heirloom and then its other one.
pub(super) fn by_contest(site: &Site, value: &[u8]) -> Result<Vec<Option<Tally>>> {
    let Form::Groups(_, extremes) = &site.form else { return Ok(Vec::new()) };
    let all: Vec<Heirloom> = stored::from_slice(value)?;
    let find = |kind| Some(all.iter().find(|it| (it.slot, it.is_exact) == kind)?.tally.clone());
    Ok(extremes.iter().flat_map(|it| [(it.slot, true), (it.slot, false)]).map(find).collect())
}
