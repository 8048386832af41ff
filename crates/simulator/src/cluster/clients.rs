//! What a node's clients do, and what they hold against the four promises.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidemark_base::{GroupId, NodeId, Pin, Position, RegionId, Result, WriteAt, codec};
use tidemark_cluster::{Cluster, Need, requests};
use tidemark_exchange::{Event, Exchange, ExchangeId, Flow, Pool};
use tidemark_meta::{Command, Commit, EpochRecord, OwnerReport, digest};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::intents::is_read;
use super::views::{Database, Tally};
use super::{Nodes, fills};
use crate::check::{self, ensure};
use crate::{one_in, pick, random_time};

/// A client gives up on a request after this long, and has this many open at most.
const PATIENCE: Duration = Duration::from_secs(5);
const MAX_OPEN_REQUESTS: usize = 6;
pub const CATCH_UP_WITHIN: Duration = Duration::from_millis(500);
const WRITES_PER_BLOCK: usize = 16;

/// Asks for a region's writes up to `end`, in numbered blocks over the exchange.
#[derive(Serialize, Deserialize)]
struct Scan {
    job: u64,
    region: RegionId,
    end: Position,
}

requests! {
    Scan => (), 600, Control;
}

pub fn entry(write: u64, padding_bytes: usize) -> bytes::Bytes {
    codec::to_vec(&(write, vec![0u8; padding_bytes])).into()
}

pub struct Client {
    pub nodes: Nodes,
    pub cluster: Arc<Cluster>,
    pub exchange: Exchange,
    pub database: Arc<Database>,
}

impl Client {
    pub async fn run(self: Arc<Self>) {
        let server = self.clone();
        self.cluster.net().serve(move |from, scan: Scan| server.clone().serve_scan(from, scan));
        let mut requests = JoinSet::new();
        loop {
            sleep(random_time(60, 1000)).await;
            while requests.try_join_next().is_some() {}
            if requests.len() < MAX_OPEN_REQUESTS {
                requests.spawn(timeout(PATIENCE, self.clone().request()));
            }
        }
    }

    async fn request(self: Arc<Self>) {
        let calms = self.nodes.shared.lock().calms;
        let (kind, result) = match fastrand::u32(..12) {
            11 => ("decisions", self.decide().await),
            10 => ("corrections", self.correct().await),
            9 => ("definitions", fills::define(&self.cluster).await),
            8 => ("stale commits sent", self.commit_stale().await),
            0 => ("flushes", self.flush().await),
            1 => ("queries", self.query().await),
            2 | 3 => ("view reads", self.read_views().await),
            _ => ("writes", self.write().await),
        };
        if result.is_ok() {
            check::note(kind, ());
            let shared = &mut *self.nodes.shared.lock();
            shared.served.extend((calms == shared.calms).then_some(kind));
        }
    }

    async fn write(&self) -> Result<()> {
        let regions =
            self.cluster.newest_known().map_or(self.nodes.regions, |it| it.record.homes().regions);
        let region = RegionId(fastrand::u32(..regions));
        let write = self.nodes.shared.lock().new_number();
        self.save(region, write).await.map(drop)
    }

    pub async fn save(&self, region: RegionId, write: u64) -> Result<WriteAt> {
        let entry = entry(write, pick(&[0, 100]));
        let proposed = self.cluster.propose(GroupId::Region(region), &[entry]).await;
        let applied = proposed.map_err(|why| {
            self.nodes.shared.lock().refused.extend((!why.in_doubt).then_some(write));
            why.cause
        })?;
        let at = WriteAt { region, position: codec::from_slice(&applied.reply)? };
        let is_there = self.nodes.logged_in(region, at.position).any(|it| it == write);
        ensure!(AnswerIsTrue, is_there, "write {write} is not at {at:?}");
        let acknowledged = &mut self.nodes.shared.lock().acknowledged;
        match acknowledged.iter_mut().find(|it| it.region == region) {
            Some(newest) => *newest = at.max(*newest),
            None => {
                acknowledged.push(at);
                check::note("added regions written to", region);
            }
        }
        Ok(at)
    }

    async fn flush(&self) -> Result<()> {
        let saved = self.nodes.shared.lock().acknowledged.clone();
        let covering = self.cluster.read_indexes().await?;
        let epoch = self.cluster.await_epoch(Need { covering, ..Need::default() }, None).await?;
        let (record, ends) = (&epoch.record, &epoch.record.ends);
        let is_fresh = saved.iter().all(|&write| record.covers(write));
        ensure!(ReadIsFresh, is_fresh, "a flush ends at {ends:?}, after {saved:?} were saved");
        self.witness(record);
        self.check_views(record).await
    }

    pub async fn current(&self) -> Result<Arc<EpochRecord>> {
        let seen = self.nodes.shared.lock().epochs.keys().next_back().copied().unwrap_or_default();
        let record = self.cluster.current().await?.record.clone();
        let epoch = record.epoch;
        ensure!(EpochsInOrder, epoch >= seen, "epoch {epoch} is read after epoch {seen}");
        self.witness(&record);
        Ok(record)
    }

    /// Compares an epoch's record with what anybody else has seen of it, and with its neighbours.
    fn witness(&self, record: &Arc<EpochRecord>) {
        self.nodes.jobs.check(record);
        let epochs = &mut self.nodes.shared.lock().epochs;
        let known = epochs.entry(record.epoch).or_insert_with(|| {
            check::note("epochs seen", record);
            record.clone()
        });
        ensure!(EpochsInOrder, known == record, "{record:?} was also seen as {known:?}");
        let earlier = epochs.range(..record.epoch).next_back().map(|(_, it)| (it, record));
        let later = epochs.range(record.epoch.next()..).next().map(|(_, it)| (record, it));
        for (old, new) in earlier.into_iter().chain(later) {
            let goes_on = old.ends.iter().zip(&new.ends).all(|(old, new)| old <= new)
                && old.pinned_at <= new.pinned_at
                && old.attempt < new.attempt;
            ensure!(EpochsInOrder, goes_on, "{new:?} follows {old:?}");
        }
    }

    /// Plays a deposed coordinator, whose commit is right in all but its attempt. A real one
    /// notices that it is deposed, so it would hardly ever put the commit rule to the test.
    async fn commit_stale(&self) -> Result<()> {
        let last = self.current().await?;
        let empty = |(region, &end)| Pin { region: RegionId(region), start: end, end };
        let owner = OwnerReport { consumed: digest([]), ..OwnerReport::default() };
        let commit = Commit {
            epoch: last.epoch.next(),
            attempt: last.attempt,
            pins: (0..).zip(&last.ends).map(empty).collect(),
            owners: vec![owner; last.staged.len()],
            ..Commit::default()
        };
        let reply = self.cluster.command(&Command::Commit(commit)).await;
        ensure!(EpochsInOrder, reply.is_err(), "attempt {} has committed again", last.attempt);
        Ok(())
    }

    async fn read_views(&self) -> Result<()> {
        self.check_views(&*self.current().await?).await
    }

    /// Compares this node's partitions with the view worked out from the regions' true histories.
    async fn check_views(&self, record: &EpochRecord) -> Result<()> {
        let catalog = self.cluster.catalog_at(record.catalog).await?;
        fills::check_homes(&catalog);
        self.check_corrections(record).await?;
        let of_region =
            |(region, end): (u32, &Position)| self.nodes.writes_in(RegionId(region), *end);
        let writes: Vec<_> = (0..).zip(&record.ends).flat_map(of_region).collect();
        let starts =
            (0..record.homes().regions).map(|id| (id, fills::start_in(&catalog, RegionId(id))));
        let truncated: BTreeSet<_> =
            starts.flat_map(|(id, start)| of_region((id, &start))).collect();
        let kept: Vec<_> = writes.iter().filter(|it| !truncated.contains(it)).copied().collect();
        for partition in self.cluster.topology().partition_ids() {
            let (group, staged) = (GroupId::State(partition), record.staged[partition.index()]);
            if self.cluster.host().status(group).is_some() {
                self.cluster.reach(group, staged.position, CATCH_UP_WITHIN).await?;
                let tallies = self.database.tallies(partition, staged)?;
                let found = tallies.as_ref().map(|tallies| tallies.all);
                let expected = Tally::of(&writes, partition, self.nodes.partitions);
                ensure!(
                    ExactlyOnce,
                    found == Some(expected),
                    "{group} has {found:?} instead of {expected:?} in {record:?}"
                );
                check::note("partitions compared", found);
                let expected = Tally::of(&kept, partition, self.nodes.partitions);
                for id in catalog.cohorts.keys().filter(|id| catalog.filling(**id).is_none()) {
                    let found = tallies.as_ref().and_then(|tallies| tallies.cohorts.get(id));
                    let is_right = found == Some(&expected);
                    ensure!(
                        ExactlyOnce,
                        is_right,
                        "cohort {id} has {found:?} in {group}, not {expected:?}"
                    );
                    check::note("cohorts compared", found);
                }
            }
        }
        Ok(())
    }

    async fn query(&self) -> Result<()> {
        let (record, region) =
            (self.current().await?, RegionId(fastrand::u32(..self.nodes.regions)));
        let (job, end) = (self.nodes.shared.lock().new_number(), record.ends[region.index()]);
        let node = pick(self.cluster.topology().replicas(GroupId::Region(region)));
        let mut input = self.exchange.input(Pool::Query, ExchangeId { job, edge: 0 }, &[node]);
        self.cluster.net().call(node, Scan { job, region, end }).await?;
        let (mut next_block, mut found) = (0, Vec::new());
        while let Some(event) = input.next().await? {
            if let Event::Block { payload, .. } = event {
                let (block, writes): (usize, Vec<u64>) = codec::from_slice(&payload)?;
                ensure!(QueryIsWhole, block == next_block, "block {block} is not {next_block}");
                next_block += 1;
                found.extend(writes);
            }
            if one_in(8) {
                sleep(random_time(1, 500)).await;
            }
        }
        let expected = self.nodes.writes_in(region, end);
        let is_whole = found.iter().eq(&expected);
        ensure!(QueryIsWhole, is_whole, "a scan gave {found:?} instead of {expected:?}");
        Ok(())
    }

    /// It answers before it produces, so that only the exchange can tell how the scan ended.
    async fn serve_scan(
        self: Arc<Self>,
        from: NodeId,
        Scan { job, region, end }: Scan,
    ) -> Result<()> {
        let mut output = self.exchange.output(Pool::Query, ExchangeId { job, edge: 0 }, from);
        tokio::spawn(timeout(PATIENCE, async move {
            self.cluster.reach(GroupId::Region(region), end, CATCH_UP_WITHIN).await?;
            for block in
                self.database.scan(region, Position(0), end)?.chunks(WRITES_PER_BLOCK).enumerate()
            {
                let (payload, rows) = (codec::to_vec(&block).into(), block.1.len() as u64);
                // Now and then the producer dies.
                if one_in(20) || output.send(payload, rows).await? == Flow::Closed {
                    return Ok(());
                }
            }
            output.finish(<_>::default()).await
        }));
        Ok(())
    }
}

impl Nodes {
    /// The distinct writes in a region's true history, up to `end`.
    pub fn writes_in(&self, region: RegionId, end: Position) -> BTreeSet<u64> {
        self.logged_in(region, end).filter(is_read).collect()
    }

    fn logged_in(&self, region: RegionId, end: Position) -> impl Iterator<Item = u64> {
        let entries = self.histories.entries(GroupId::Region(region), end);
        entries.into_iter().map(|(_, entry)| codec::from_slice(&entry).expect("it is a write"))
    }
}
