//! Definitions that are harmless one by one, and would lose history in one transaction.

use std::collections::BTreeSet;

use tidemark_base::{Code, RelationId, Result};
use tidemark_catalog::{Alteration, Catalog, Change};
use tidemark_meta::expired;

use crate::Node;

fn alterations(changes: &[Change]) -> impl Iterator<Item = &(RelationId, Alteration)> {
    changes.iter().flat_map(|change| match change {
        Change::Alter(alterations) => &alterations.steps[..],
        _ => &[],
    })
}

/// The views that go only because a materialized view is renamed and then dropped with `CASCADE`.
/// That is how tools replace a view, and their users have not asked to drop its readers.
fn swept_by_swaps(catalog: &Catalog, changes: &[Change]) -> BTreeSet<RelationId> {
    let is_renamed = |id: &RelationId| {
        alterations(changes).any(|step| matches!(step, (own, Alteration::Rename(_)) if own == id))
    };
    let dropped = changes.iter().flat_map(|change| match change {
        Change::Drop { ids, .. } => &ids[..],
        _ => &[],
    });
    let (swapped, others): (BTreeSet<_>, _) = dropped
        .copied()
        .partition(|id| is_renamed(id) && catalog.get(*id).is_ok_and(|it| it.is_materialized()));
    &(&catalog.with_dependents(swapped.clone()) - &swapped) - &catalog.with_dependents(others)
}

impl Node {
    /// Fails with `55000` if a transaction's changes would lose history that none of them asks to.
    pub(crate) async fn check_migration(&self, changes: &[Change]) -> Result<()> {
        if alterations(changes).next().is_none() {
            return Ok(());
        }
        let swept = swept_by_swaps(&*self.catalog().await?, changes);
        if swept.is_empty() {
            return Ok(());
        }
        let (epoch, stats) = self.cluster()?.census().await?;
        let snapshot = self.snapshot_held(epoch).await?;
        let catalog = &snapshot.catalog;
        let expired = expired(catalog, &stats, snapshot.pinned_at);
        let rests_on_history =
            |view| !catalog.losses(&catalog.with_sources([view]), &[].into(), &expired).is_empty();
        match catalog.live().find(|it| swept.contains(&it.id) && rests_on_history(it.id)) {
            Some(view) => Err(Code::WRONG_STATE.error(format!(
                "materialized view {} would be dropped, with what expired rows gave it, since a \
                 view that it reads is renamed and dropped; use CREATE OR REPLACE, or drop it first",
                view.name
            ))),
            None => Ok(()),
        }
    }
}
