//! Moving rows to the home regions of their keys, in the background.
//!
//! A region's leader reads some of its strays at an epoch. It logs them in their homes, where they
//! are hidden, and an intent to delete them where they are. One write names all of those, so the
//! epoch that accepts it swaps them everywhere. The write has no rows, so views see nothing.
//!
//! - Two moves of one region claim the same token, so the later is rejected.
//! - A correction buries a row both where it was written and at its home, so it needs no conflict
//!   with a move, and is right whichever comes first.
//! - A move costs about as much as writing its rows did. So bulk loads, which unbalance the
//!   cluster, move at once but within a share of the load, and the rest waits for a quiet time.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use tidemark_base::{
    Epoch, GroupId, Homes, Ordinals, Position, RegionId, RelationId, Result, RowSet, Timestamp,
    WriteAt, codec, env,
};
use tidemark_catalog::Relation;
use tidemark_cluster::{Cluster, Committed};
use tidemark_dataflow::correct::Note;
use tidemark_epoch::compute_off_thread;
use tidemark_meta::Setting;
use tidemark_storage::{Departure, MOVE_LIFE, Piece, WriteBuilder, guests_of};
use tokio::time::{Instant, sleep};

use super::{Envelope, INTENTS_AT_ONCE, fingerprint, intents_for};
use crate::{Cutoff, Node, Snapshot};

const LOOK_EVERY: Duration = Duration::from_secs(1);
/// Under this many new rows a second for each node, the cluster is quiet, and moves are not paced.
const QUIET_ROWS_PER_S: f64 = 1000.0;
/// Otherwise a node moves this share of the rows that it takes in,
const SHARE_OF_LOAD: f64 = 0.02;
/// or this many a second if that is more.
const LEAST_ROWS_PER_S: f64 = 20_000.0;
/// Rows are a bulk load if their log has this many for each entry.
const BULK_ROWS_PER_ENTRY: u64 = 20_000;
/// One move holds at most this much, and this share of the memory for queries.
const MAX_MOVE_BYTES: usize = 96 << 20;
const MOVES_PER_BUDGET: usize = 16;
/// Rows stay where they are if they would go to more homes than this, with fewer rows than this each.
const SLIVERS: (usize, u64) = (256, 32);
/// The wait before slivers are looked at again doubles at most this often.
const MAX_DOUBLINGS: u32 = 5;
/// A region is reported free of strays only once it has had no new one for so many epochs.
const SETTLED_EPOCHS: u64 = 2;
/// After a failure, the mover waits this long.
const SETBACK: Duration = Duration::from_secs(2);

/// How far a region's rows of one stream have been dealt with. It is lost with the process, which
/// costs reading their keys again.
#[derive(Clone, Copy, Default)]
struct Progress {
    all: Position,
    bulk: Position,
    slivers: Option<Slivers>,
    /// How often in a row they have been looked at in vain.
    vain_looks: u32,
}

/// Strays that were passed over, because they were not worth moving.
#[derive(Clone, Copy)]
struct Slivers {
    after: Position,
    found_at: Instant,
}

impl Progress {
    /// Goes back to the slivers once they have waited `delay`, doubled for each look in vain. By then
    /// they may be gone, or have company enough.
    fn revisit(&mut self, delay: Duration) {
        let pause = delay.max(LOOK_EVERY) * (1 << self.vain_looks.min(MAX_DOUBLINGS));
        if let Some(slivers) = self.slivers.take_if(|it| it.found_at.elapsed() >= pause) {
            (self.all, self.vain_looks) = (slivers.after, self.vain_looks + 1);
        }
    }
}

struct Mover {
    progress: BTreeMap<(RelationId, RegionId), Progress>,
    /// That of the epochs which `progress` is of. A recovery may have undone moves.
    era: u64,
    /// How many rows had been written to streams, and when.
    written: (u64, Instant),
    busy_at: Instant,
    /// The rows that were moved beyond this node's share.
    debt: f64,
}

pub(crate) async fn run(node: Weak<Node>, cluster: Arc<Cluster>) {
    let now = Instant::now();
    let mut mover = Mover {
        progress: BTreeMap::new(),
        era: 0,
        written: (u64::MAX, now),
        busy_at: now,
        debt: 0.0,
    };
    loop {
        sleep(LOOK_EVERY).await;
        let Some(node) = node.upgrade() else { return };
        if let Err(error) = mover.round(&node, &cluster).await {
            tracing::debug!(%error, "a move was given up");
            sleep(SETBACK).await;
        }
    }
}

impl Mover {
    /// Makes at most one move for each stream and region that this node leads.
    async fn round(&mut self, node: &Node, cluster: &Cluster) -> Result<()> {
        let Some(known) = cluster.newest_known() else { return Ok(()) };
        self.progress.retain(|(stream, _), _| known.catalog.get(*stream).is_ok());
        let leads =
            |id: &RegionId| cluster.host().status(GroupId::Region(*id)).is_some_and(|it| it.leads);
        let held = node.replicas.all().into_iter().filter_map(|(group, _)| match group {
            GroupId::Region(id) => Some(id),
            _ => None,
        });
        let led: Vec<RegionId> = held.filter(leads).collect();
        let streams = known.catalog.live().filter(|it| it.shard_by().is_some()).map(|it| it.id);
        let mut work: Vec<_> =
            streams.flat_map(|id| led.iter().map(move |region| (id, *region))).collect();
        work.retain(|&(stream, region)| known.record.strays.has(stream, region));
        // A round may end early, and must not always end before the same regions.
        let first = env::random() as usize % work.len().max(1);
        work.rotate_left(first);
        self.watch_load(&known, node.live_nodes().len());
        drop(known);
        for (stream, region) in work {
            let Some(known) = cluster.newest_known() else { break };
            if std::mem::replace(&mut self.era, known.record.epoch.era()) != self.era {
                self.progress.clear();
            }
            self.watch_load(&known, node.live_nodes().len());
            if self.debt > 0.0 {
                break;
            }
            if known.catalog.is_frozen(stream) {
                continue;
            }
            let delay = cluster.news().settings.get(Setting::CompactionDelay);
            let takes_all = self.busy_at.elapsed() + LOOK_EVERY >= delay;
            if takes_all {
                self.progress.entry((stream, region)).or_default().revisit(delay);
            }
            self.advance(node, &Snapshot::of(known), (stream, region), takes_all).await?;
        }
        Ok(())
    }

    fn watch_load(&mut self, known: &Committed, nodes: usize) {
        let elapsed = self.written.1.elapsed();
        if elapsed < LOOK_EVERY {
            return;
        }
        let streams = known.catalog.live().filter(|relation| relation.is_stream());
        let written: u64 = streams.filter_map(|stream| known.rows.get(&stream.id)).sum();
        let rows = written.saturating_sub(self.written.0) as f64 / nodes.max(1) as f64;
        self.written = (written, Instant::now());
        if rows < QUIET_ROWS_PER_S * elapsed.as_secs_f64() {
            self.debt = 0.0;
            return;
        }
        let share = (rows * SHARE_OF_LOAD).max(LEAST_ROWS_PER_S * elapsed.as_secs_f64());
        (self.busy_at, self.debt) = (Instant::now(), (self.debt - share).max(0.0));
    }

    async fn advance(
        &mut self,
        node: &Node,
        snapshot: &Snapshot,
        (id, region): (RelationId, RegionId),
        takes_all: bool,
    ) -> Result<()> {
        let (stream, end) = (snapshot.catalog.get(id)?.clone(), snapshot.record().end(region));
        // A move passes over expired strays, which a hold shows and lookups must still find.
        if stream.hold.is_some() || snapshot.lacks_holds() {
            return Ok(());
        }
        let progress = self.progress.entry((id, region)).or_default();
        let start = if takes_all { progress.all } else { progress.bulk };
        let own = node
            .scan_region(snapshot, region, &stream)
            .await?
            .into_iter()
            .filter(|it| !it.holds_guests());
        let mut pieces: Vec<Piece> = own.filter_map(|piece| piece.within(start, end)).collect();
        let count = pieces.len();
        pieces.retain(|piece| takes_all || piece.rows_per_entry() >= BULK_ROWS_PER_ENTRY);
        let is_thorough = start == progress.all && pieces.len() == count;

        let deadline = Timestamp(snapshot.pinned_at.0.saturating_add(MOVE_LIFE.as_micros() as i64));
        let cutoff = Cutoff::under(&stream, None, snapshot.pinned_at);
        let mut departure = node
            .gather((region, snapshot.homes()), (stream.clone(), cutoff), pieces, deadline)
            .await?;
        let homes = departure.arrivals.len();
        if homes > SLIVERS.0 && departure.count() < homes as u64 * SLIVERS.1 {
            departure = Departure::default();
            progress
                .slivers
                .get_or_insert(Slivers { after: progress.all, found_at: Instant::now() });
        } else if progress.slivers.is_none() && departure.count() > 0 {
            progress.vain_looks = 0;
        }
        let through = departure.rest_from.map_or(end, |first| Position(first.0 - 1));
        let is_last = is_thorough && departure.rest_from.is_none() && progress.slivers.is_none();
        let settled = Epoch(snapshot.epoch.0.saturating_sub(SETTLED_EPOCHS));
        let is_settled = snapshot.record().strays.has_none_after(id, region, settled);
        if departure.count() > 0 || is_last && is_settled {
            self.debt += departure.count() as f64;
            let homed = is_last.then_some((id, snapshot.epoch));
            let note = Note {
                id: env::random(),
                read_at: snapshot.pinned_at,
                deadline,
                homed,
                ..Note::default()
            };
            let definitions = [(id, fingerprint(&snapshot.catalog, &stream))].into();
            node.make_move(
                (id, region),
                departure,
                Envelope { note, definitions }.mixed_with(&snapshot.homes()),
            )
            .await?;
        }
        progress.bulk = through.max(progress.bulk);
        progress.all = if is_thorough { through } else { progress.all };
        Ok(())
    }
}

impl Node {
    /// How many rows this process has moved to their homes.
    pub fn moved_rows(&self) -> u64 {
        self.moved_rows.load(Relaxed)
    }

    async fn gather(
        &self,
        (region, homes): (RegionId, Homes),
        (stream, cutoff): (Arc<Relation>, Option<Cutoff>),
        pieces: Vec<Piece>,
        deadline: Timestamp,
    ) -> Result<Departure> {
        if pieces.is_empty() {
            return Ok(Departure::default());
        }
        let budget = &self.budgets.queries;
        let max_bytes = MAX_MOVE_BYTES.min(budget.limit_bytes() / MOVES_PER_BUDGET);
        let mut memory = budget.charge(0);
        memory.try_grow(max_bytes)?;
        let gather = move || {
            let has_expired = |time, at| cutoff.as_ref().is_some_and(|it| it.covers(time, at));
            Departure::gather((&stream, has_expired), &pieces, &homes, max_bytes, deadline)
        };
        self.replicas.watch_for_damage(GroupId::Region(region), compute_off_thread(gather).await)
    }

    async fn make_move(
        &self,
        (stream, region): (RelationId, RegionId),
        departure: Departure,
        mut envelope: Envelope,
    ) -> Result<()> {
        let (note, rows) = (&mut envelope.note, departure.count());
        let arrive = |(home, write)| self.save_in(home, write);
        let arrivals =
            stream::iter(departure.arrivals).map(arrive).buffer_unordered(INTENTS_AT_ONCE);
        note.intents = arrivals.try_collect().await?;
        // A view is filled from positions up to an epoch's ends, which must include the arrivals.
        self.snapshot(&note.intents).await?;
        let departures = intents_for(stream, region, &departure.rows, note);
        note.intents.extend(self.log_intents(departures).await?);
        let token = RowSet::from([(WriteAt { region, position: Position(0) }, Ordinals::all())]);
        note.claims.insert(guests_of(stream), Arc::new(token));
        let write = WriteBuilder::new().finish().with_note(codec::to_vec(&envelope).into())?;
        self.save_in(region, write).await?;
        self.moved_rows.fetch_add(rows, Relaxed);
        Ok(())
    }
}
