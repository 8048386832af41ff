//! Definitions that are harmless one by one, and would lose history in one transaction.

use std::collections::BTreeSet;
use std::time::Duration;

use tidemark_base::{Code, RelationId, Result, release};
use tidemark_catalog::{Alteration, Catalog, Change, Relation};
use tidemark_meta::expired;

use crate::Node;

/// Rows that expire this soon count as history already, since they may do so before the commit.
const COMMIT_WITHIN: Duration = Duration::from_secs(600);

fn alterations(changes: &[Change]) -> impl Iterator<Item = &(RelationId, Alteration)> {
    changes.iter().flat_map(|change| match change {
        Change::Alter(alterations) => &alterations.steps[..],
        _ => &[],
    })
}

fn created(changes: &[Change]) -> impl Iterator<Item = &Relation> {
    changes.iter().filter_map(|it| if let Change::Create(new) = it { Some(new) } else { None })
}

/// The views that go only because a materialized view is dropped with `CASCADE` to make way for another
/// of its name. That is how tools replace a view, and their users have not asked to drop its readers.
fn swept_by_swaps(catalog: &Catalog, changes: &[Change]) -> BTreeSet<RelationId> {
    let renamed = alterations(changes).filter_map(|step| match step {
        (_, Alteration::Rename(name)) => Some(name),
        _ => None,
    });
    let new_names: BTreeSet<_> = created(changes).map(|it| &it.name).chain(renamed).collect();
    let is_made_again = |id: &RelationId| {
        catalog.get(*id).is_ok_and(|it| it.is_materialized() && new_names.contains(&it.name))
    };
    let dropped = changes.iter().flat_map(|change| match change {
        Change::Drop { ids, .. } => &ids[..],
        _ => &[],
    });
    let (swapped, others) = dropped.copied().partition(is_made_again);
    let mut swept = &catalog.with_dependents(swapped) - &catalog.with_dependents(others);
    swept.retain(|id| !is_made_again(id));
    swept
}

impl Node {
    /// Fails with `55000` if a transaction's changes would lose history that none of them asks to.
    pub(crate) async fn check_migration(&self, changes: &[Change]) -> Result<()> {
        for (stream, step) in alterations(changes) {
            if matches!(step, Alteration::SetRetention(_))
                && created(changes).any(|view| view.sources().contains(stream))
            {
                release::require(5, "creating a view together with a change of retention")?;
            }
        }
        if !changes.iter().any(|it| matches!(it, Change::Drop { cascade: true, .. })) {
            return Ok(());
        }
        let swept = swept_by_swaps(&*self.catalog().await?, changes);
        if swept.is_empty() {
            return Ok(());
        }
        let (epoch, stats) = self.cluster()?.census().await?;
        let snapshot = self.snapshot_held(epoch).await?;
        let catalog = &snapshot.catalog;
        let expired = expired(catalog, &stats, snapshot.pinned_at + COMMIT_WITHIN);
        let rests_on_history =
            |view| !catalog.losses(&catalog.with_sources([view]), &[].into(), &expired).is_empty();
        match catalog.live().find(|it| swept.contains(&it.id) && rests_on_history(it.id)) {
            Some(view) => Err(Code::WRONG_STATE.error(format!(
                "materialized view {} would be dropped, with what expired rows gave it, since a \
                 view that it reads is dropped and made again; use CREATE OR REPLACE, or drop it first",
                view.name
            ))),
            None => Ok(()),
        }
    }
}
