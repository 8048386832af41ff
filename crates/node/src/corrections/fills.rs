//! Correcting a stream while views are being filled from it.
//!
//! A filling cohort has the rows above some position of each region, and must take the deletion of
//! just those. The others are gone by the time that it would have read them. So the writer has the
//! fills paused, asks the regions which of its rows lie below, and [spares](super::sparing) the
//! cohort those. Only an attempt of the same pause accepts the write.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidemark_base::{
    CohortId, Epoch, GroupId, Map, Position, RegionId, RelationId, Result, RowSet, WriteAt,
};
use tidemark_catalog::Relation;
use tidemark_cluster::{Cluster, requests};
use tidemark_epoch::compute_off_thread;
use tidemark_meta::{Command, FILL_PAUSE_LEASE, PausedFills};
use tidemark_storage::{
    Condition, Filter, IDENTITY_COLUMNS, Piece, Test, Value, guests_of, identities,
};
use tokio::sync::oneshot;
use tokio::time::timeout;

use super::{Place, Spared};
use crate::Node;

const RENEW_EVERY: Duration = FILL_PAUSE_LEASE.checked_div(5).unwrap();

/// Asks which of some rows each region stores at or below a position.
#[derive(Serialize, Deserialize)]
struct FindUnread {
    epoch: Epoch,
    stream: RelationId,
    regions: Vec<(RegionId, Position, RowSet)>,
}

requests! {
    FindUnread => Vec<RowSet>, 539, Bulk;
}

/// Keeps asking for a pause of the fills, until it is dropped.
pub(super) struct Lease {
    _is_held: oneshot::Sender<()>,
}

impl Lease {
    pub fn take(cluster: Arc<Cluster>, correction: u64) -> Self {
        let (_is_held, mut dropped) = oneshot::channel();
        tokio::spawn(async move {
            // A command that fails only ends a pause early, or late.
            loop {
                _ = cluster.command(&Command::PauseFills(correction)).await;
                if timeout(RENEW_EVERY, &mut dropped).await.is_ok() {
                    return cluster.command(&Command::ResumeFills(correction)).await;
                }
            }
        });
        Self { _is_held }
    }
}

/// The last position of a region that a cohort has not been given.
pub(super) fn unread_in(
    fills: Option<&PausedFills>,
    cohort: CohortId,
    region: RegionId,
) -> Position {
    let unread = fills.and_then(|it| it.unread.get(&cohort)?.get(region.index()));
    unread.copied().unwrap_or_default()
}

impl Node {
    pub(super) fn serve_unread_rows(self: &Arc<Self>) {
        self.net.serve_with(self, |node, _, ask| node.find_unread(ask));
    }

    /// Adds to what is `spared` those of a correction's rows that the fills have yet to read.
    pub(super) async fn spare_fills(
        &self,
        fills: &PausedFills,
        rows: &BTreeMap<Place, RowSet>,
        mut spared: Spared,
    ) -> Result<Spared> {
        // A pause begins after a commit, so the current epoch has all its fills.
        let snapshot = self.snapshot(&[]).await?;
        for &cohort in fills.unread.keys() {
            for stream in snapshot.catalog.history_of(cohort) {
                let own =
                    rows.iter().filter(|((id, _), _)| [stream, guests_of(stream)].contains(id));
                let own =
                    own.map(|(&(_, id), rows)| (id, unread_in(Some(fills), cohort, id), rows));
                let regions =
                    own.filter(|it| it.1 > Position(0)).map(|it| (it.0, it.1, it.2.clone()));
                let ask = |regions| FindUnread { epoch: snapshot.epoch, stream, regions };
                let regions = Vec::from_iter(regions);
                let found = self.ask_replicas(regions, |it| GroupId::Region(it.0), ask).await?;
                let mut unread = RowSet::new();
                for (at, more) in found.into_iter().flatten().flatten() {
                    unread.entry(at).and_modify(|it| *it = it.union(&more)).or_insert(more);
                }
                spared.add_unread(cohort, stream, &unread);
            }
        }
        Ok(spared)
    }

    async fn find_unread(self: Arc<Self>, ask: FindUnread) -> Result<Vec<RowSet>> {
        let (snapshot, mut found) = (self.snapshot_held(ask.epoch).await?, Vec::new());
        for (region, end, wanted) in ask.regions {
            let (stream, filter) =
                snapshot.catalog.get(ask.stream).map(|it| (it.clone(), bounds_of(it, &wanted)))?;
            let pieces = self.scan_region_where(&snapshot, region, &stream, &filter).await?;
            let unread = pieces.into_iter().filter_map(move |it| it.within(Position(0), end));
            found.push(
                compute_off_thread(move || among(unread, (&stream, &filter), &wanted)).await?,
            );
        }
        Ok(found)
    }
}

/// A filter that the identities of all these rows pass.
fn bounds_of(stream: &Relation, rows: &RowSet) -> Filter {
    let parts: [fn(&WriteAt) -> i64; 2] = [|at| at.region.0.into(), |at| at.position.0 as i64];
    let bounds = |(column, part)| {
        let values = || rows.keys().map(part).map(Value::Int);
        Condition { column, test: Test::Between { low: values().min(), high: values().max() } }
    };
    Filter { conditions: (stream.columns.len()..).zip(parts).map(bounds).collect() }
}

/// Those of the wanted rows that the pieces have. An identity does not tell where a moved row lies.
fn among(
    pieces: impl Iterator<Item = Piece>,
    (stream, filter): (&Relation, &Filter),
    wanted: &RowSet,
) -> Result<RowSet> {
    let columns = Vec::from_iter((stream.columns.len()..).take(IDENTITY_COLUMNS));
    let mut found = Map::<WriteAt, Vec<u32>>::default();
    for rows in pieces.flat_map(|piece| piece.read(stream, &columns, filter)) {
        for (at, ordinal) in identities(rows?.columns()) {
            if wanted.get(&at).is_some_and(|it| it.contains(ordinal)) {
                found.entry(at).or_default().push(ordinal);
            }
        }
    }
    Ok(found.into_iter().map(|(at, ordinals)| (at, ordinals.into_iter().collect())).collect())
}
