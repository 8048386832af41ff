//! Turning a committed spool's pieces into writes, in the regions that this node leads.
//!
//! A piece's number is its write's offset, as a source has them. So each is applied once, whoever
//! stops or takes over.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, Weak};
use std::time::Duration;

use tidemark_base::{Code, Error, GroupId, RegionId, Result, WriteAt, env};
use tidemark_catalog::{Change, Relation, Spool, TransactionStep};
use tidemark_cluster::Cluster;
use tidemark_storage::{Advance, OffsetStep, SpoolPiece, Write};
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use super::PAUSE;
use super::pacing::Pacer;
use crate::Node;

const LOOK_EVERY: Duration = Duration::from_millis(500);
/// A row counts at least this much towards an epoch's width.
const LEAST_ROW_BYTES: usize = 6;

pub(crate) async fn keep_applying(node: Weak<Node>, cluster: Arc<Cluster>) {
    let (mut known, mut running) = (cluster.known(), BTreeMap::new());
    loop {
        _ = timeout(LOOK_EVERY, known.changed()).await;
        let Some(node) = node.upgrade() else { return };
        let mut earlier = std::mem::take(&mut running);
        for spool in node.known_catalog().transactions.spools.values() {
            for region in node.led_regions().into_iter().filter(|it| spool.pieces.contains_key(it))
            {
                let start = || {
                    AbortOnDropHandle::new(tokio::spawn(run(node.clone(), spool.clone(), region)))
                };
                let key = (spool.id, region);
                running.insert(key, earlier.remove(&key).unwrap_or_else(start));
            }
        }
    }
}

async fn run(node: Arc<Node>, spool: Spool, region: RegionId) {
    while let Err(error) = apply(&node, &spool, region).await {
        if error.code != Code::RETRY {
            tracing::warn!(%region, %error, "cannot apply a large transaction");
            sleep(10 * PAUSE).await;
        }
        sleep(PAUSE).await;
    }
}

async fn apply(node: &Node, spool: &Spool, region: RegionId) -> Result<()> {
    let (replica, ranges) = (node.replicas.region(region)?, &spool.pieces[&region]);
    let mut saved = node.offsets_in(region, spool.id)?.remove(&0);
    let first = saved.map_or(0, |it| it.next);
    let mut pieces = replica.spooled(spool.id, first)?;
    let mut pacer = Pacer::new(node.write_budget(), spool.pieces.len());
    for number in ranges.clone().into_iter().flat_map(|Range { start, end }| start.max(first)..end)
    {
        let catalog = node.known_catalog();
        if spool.tables.values().all(|table| catalog.was_dropped(*table)) {
            break;
        }
        let is_due = move |it: &Result<SpoolPiece>| !matches!(it, Ok(it) if it.number != number);
        let piece;
        (piece, pieces) = env::blocking(move || (pieces.find(is_due), pieces)).await;
        // A new leader may have yet to apply it.
        let piece = piece.ok_or_else(|| Code::RETRY.error("a piece of a spool is missing"))?;
        let piece = node.replicas.watch_for_damage(GroupId::Region(region), piece)?;
        let Some(Ok(table)) = spool.tables.get(&piece.label).map(|id| catalog.get(*id)) else {
            continue;
        };
        let (mut write, to) = (Write::of_parts(&piece.parts, table)?, (number + 1).into());
        let steps = vec![OffsetStep { partition: 0, from: saved.replace(to), to }];
        write.advance = Some(Advance { source: spool.id, steps });
        let bytes = write.encoded_bytes().max(write.rows() as usize * LEAST_ROW_BYTES);
        pacer.note(node, save(node, (region, table), write).await?, bytes).await?;
    }
    // This replica may trail the one that has answered the last write.
    let covering = pacer.into_lasts().chain([WriteAt { region, position: replica.applied() }]);
    node.snapshot(&Vec::from_iter(covering)).await?;
    node.alter(Change::Transaction(TransactionStep::Applied(spool.id, region))).await.map(drop)
}

async fn save(
    node: &Node,
    (region, table): (RegionId, &Relation),
    mut write: Write,
) -> Result<WriteAt> {
    let _memory = node.write_budget().charge(2 * write.encoded_bytes());
    let ticket = match node.bulk_lateness(table, write.rows()) {
        Some(lateness) => node.admit(lateness).await,
        None => None,
    };
    // A recovery that loses this epoch may lose other pieces, and so fences the table.
    let epoch = node.known_epoch().ok_or_else(|| Error::internal("a spool has no epoch"))?;
    write.misses.insert((table.id, epoch));
    (write.ticket, write.has_waited) = (ticket.as_ref().map(|it| it.id()), true);
    let at = node.save_in(region, write).await?;
    ticket.into_iter().for_each(|it| it.spend());
    Ok(at)
}
