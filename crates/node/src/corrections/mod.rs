//! Saving a write that deletes rows of streams.
//!
//! ```text
//! intents ─► the regions that hold the rows       invisible so far
//! write   ─► the producer's region ─► its epoch   rejects, postpones or accepts it
//! ```
//! The write names its intents, so the one record that accepts it changes every region's scans and
//! every view together. Whoever stops halfway leaves only intents, which run out. A postponed write
//! is sent again, with what a [`rescan`] has found, or during a pause of the [`fills`].

mod expiring;
mod fills;
mod legacy;
mod moving;
mod reading;
mod rescan;
mod sparing;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use arrow::array::{ArrayRef, RecordBatch};
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use tidemark_base::{
    Code, Epoch, Error, GroupId, Homes, Map, Ordinals, RegionId, RelationId, Reservation, Result,
    RowSet, Timestamp, WriteAt, codec, env, stable_hash,
};
use tidemark_catalog::{Catalog, Relation};
use tidemark_dataflow::correct::{LONGEST_CORRECTION, Note};
use tidemark_epoch::compute_off_thread;
use tidemark_meta::PausedFills;
use tidemark_sql::batch::size_bytes;
use tidemark_storage::{Intent, Write, guests_of, identities, intend_entry, map_keys};
use tokio::time::{Instant, sleep};

pub(crate) use expiring::Expirer;
pub use legacy::Bequest;
pub(crate) use moving::run as move_strays;
pub use reading::note_of;
pub(crate) use reading::read_note;
pub(crate) use sparing::Spared;

use crate::{Cutoff, Node, Saved, Snapshot};

/// How long an intent waits for its write. It is logged again when half of that has passed.
const INTENT_LIFE: Duration = Duration::from_secs(60);
/// One intent lists at most this many runs of rows, which keeps its entry under a MiB.
const RUNS_AN_INTENT: usize = 32_768;
const INTENTS_AT_ONCE: usize = 256;
/// A correction whose rescans others keep overtaking counts as a conflict after this many.
const MAX_RESCANS: u32 = 3;
/// How often, and how long, a correction is sent again while a view of its stream cannot take it.
const RETRY_EVERY: Duration = Duration::from_millis(250);
const PATIENCE: Duration = Duration::from_secs(300);
/// How often it asks whether the fills have been paused.
const POLL_EVERY: Duration = Duration::from_millis(20);
/// What an epoch holds of a correction: this much for each row, and its values this many times over
/// if views only aggregate them, and for each time that they are passed on as they are.
const BYTES_PER_ROW: usize = 32;
const COPIES_WHEN_AGGREGATED: usize = 2;
const COPIES_WHEN_KEPT: usize = 8;

/// The rows of streams that a transaction deletes.
#[derive(Clone, Default)]
pub struct Deletions {
    /// The oldest epoch that was read. Holding it keeps the later ones readable too.
    read: Option<Arc<Snapshot>>,
    definitions: BTreeMap<RelationId, u64>,
    /// The same as they were read, if the transaction [alters](Self::redefine) a stream.
    unaltered: Option<BTreeMap<RelationId, u64>>,
    /// A row is listed where it was written, and at its homes, where it may have been moved.
    rows: BTreeMap<Place, Map<WriteAt, Vec<u32>>>,
    spared: Spared,
    /// For the epoch that takes them, which cannot do so in slices.
    memory: Vec<Arc<Reservation>>,
}

/// A stream or its guests, in one region.
type Place = (RelationId, RegionId);

/// A write's note as it is logged. What is [`Spared`] follows it, unless that is nothing.
#[derive(Clone, Serialize, Deserialize)]
struct Envelope {
    note: Note,
    /// The [`fingerprint`] that each stream had when it was read.
    definitions: BTreeMap<RelationId, u64>,
}

impl Envelope {
    /// Mixes the number of splits into the fingerprints, or takes it out again. A correction from
    /// before a split would miss the rows that have been moved to their new homes.
    fn mixed_with(mut self, homes: &Homes) -> Self {
        self.definitions.values_mut().for_each(|it| *it ^= u64::from(homes.split_count()) << 32);
        self
    }
}

/// Half a hash of a stream's definition, and then the number of the newest cohort.
fn fingerprint(catalog: &Catalog, stream: &Relation) -> u64 {
    let newest_cohort = catalog.cohorts.keys().next_back().map_or(0, |cohort| cohort.0);
    // The count rises in the very epoch of a `TRUNCATE` that is a correction.
    let stream = Relation { truncations: 0, ..stream.clone() };
    // A recovery abandons all intents, so no write that names some may outlast it.
    stable_hash(&codec::message(&(stream, catalog.version.era()))) << 32 | u64::from(newest_cohort)
}

/// The same for a write that takes no expired row, to which a hold's start or end makes no difference.
fn unheld_fingerprint(catalog: &Catalog, stream: &Relation) -> u64 {
    fingerprint(catalog, &Relation { hold: None, held_until: Default::default(), ..stream.clone() })
}

/// Whether the rows that were read under this fingerprint are still in the stream's views as they
/// were read. A cohort that came later has left out those that had expired by then.
fn is_as_read(catalog: &Catalog, stream: &Relation, read: u64) -> bool {
    let later = catalog.cohorts.iter().filter(|(id, _)| id.0 > read as u32);
    let mut views = later.flat_map(|(_, cohort)| &cohort.views);
    let reads_it = |view| catalog.relations[view].sources().contains(&stream.id);
    [fingerprint, unheld_fingerprint].iter().any(|of| of(catalog, stream) >> 32 == read >> 32)
        && !(stream.retention.is_some() && views.any(reads_it))
}

impl Deletions {
    pub fn is_empty(&self) -> bool {
        self.rows.is_empty()
    }

    /// Adds rows that were read at `snapshot`, given their columns and then their identities.
    pub fn add(
        &mut self,
        (snapshot, memory): (&Arc<Snapshot>, Reservation),
        stream: &Relation,
        columns: &[ArrayRef],
    ) -> Result<()> {
        self.memory.push(Arc::new(memory));
        // A `TRUNCATE` reads past the epoch that its transaction holds.
        if self.read.as_ref().is_none_or(|read| snapshot.epoch < read.epoch) {
            self.read = Some(snapshot.clone());
        }
        // Its transaction may have given it more columns.
        let stored = snapshot.catalog.get(stream.id)?;
        let unheld = unheld_fingerprint(&snapshot.catalog, stored);
        let read = self.definitions.entry(stream.id).or_insert(unheld);
        // Only the hold keeps an expired row on disk.
        if let Some(Cutoff { expiry, .. }) = Cutoff::under(stored, None, snapshot.pinned_at)
            && *read >> 32 == unheld >> 32
            && expiry.expired(&columns[expiry.column])?.count_set_bits() > 0
        {
            *read = fingerprint(&snapshot.catalog, stored) >> 32 << 32 | u64::from(*read as u32);
        }
        self.spared.add(&snapshot.catalog, stream, columns)?;
        let keys = stream.shard_by().map(|key| map_keys(&columns[key], |key| key)).transpose()?;
        let homes = snapshot.homes();
        for (row, (at, ordinal)) in identities(&columns[stream.columns.len()..]).enumerate() {
            let all = keys.iter().flat_map(|keys| homes.all_of(keys[row], stream.id)).dedup();
            let places =
                all.filter(|home| *home != at.region).map(|home| (guests_of(stream.id), home));
            for place in places.chain([(stream.id, at.region)]) {
                self.rows.entry(place).or_default().entry(at).or_default().push(ordinal);
            }
        }
        Ok(())
    }

    /// Has the write expect a stream as its own transaction alters it, from one catalog to the other.
    /// Fails with `40001` if the first is not the one that its rows were read by.
    pub fn redefine(
        &mut self,
        stream: RelationId,
        before: &Catalog,
        after: &Catalog,
    ) -> Result<()> {
        let Some(&read) = self.definitions.get(&stream) else { return Ok(()) };
        self.unaltered.get_or_insert_with(|| self.definitions.clone());
        let (old, new) = (before.get(stream)?, after.get(stream)?);
        let mut kinds = [unheld_fingerprint, fingerprint].into_iter();
        let of =
            kinds.find(|of| of(before, old) >> 32 == read >> 32).ok_or_else(Node::rejection)?;
        self.definitions.insert(stream, of(before, new) >> 32 << 32 | u64::from(read as u32));
        Ok(())
    }

    /// The identities of those of one stream.
    pub fn rows_of(&self, stream: RelationId) -> RowSet {
        let own = self.rows.iter().filter(|((id, _), _)| *id == stream).flat_map(|(_, rows)| rows);
        own.map(|(at, ordinals)| (*at, ordinals.iter().copied().collect())).collect()
    }

    /// The write's note, and the rows that each region must bury.
    fn finish(self) -> (Envelope, BTreeMap<Place, RowSet>) {
        let set = |(place, rows): (Place, Map<WriteAt, Vec<u32>>)| {
            let rows = rows.into_iter().map(|(at, ordinals)| (at, ordinals.into_iter().collect()));
            (place, rows.collect())
        };
        let rows: BTreeMap<Place, RowSet> = self.rows.into_iter().map(set).collect();
        let read_at = self.read.map(|snapshot| snapshot.pinned_at).unwrap_or_default();
        let mut note = Note { id: env::random(), read_at, ..Note::default() };
        for ((stream, _), own) in
            rows.iter().filter(|((id, _), _)| self.definitions.contains_key(id))
        {
            Arc::make_mut(note.claims.entry(*stream).or_default()).extend(own.clone());
        }
        (Envelope { note, definitions: self.definitions }, rows)
    }
}

/// Intents to delete some rows in one region, each of which fits an entry.
fn intents_for(
    table: RelationId,
    region: RegionId,
    rows: &RowSet,
    &Note { read_at, deadline, .. }: &Note,
) -> Vec<(RegionId, Intent)> {
    let (mut shares, mut runs) = (Vec::<RowSet>::new(), RUNS_AN_INTENT);
    for (at, ordinals) in rows {
        for some in ordinals.runs().chunks(RUNS_AN_INTENT) {
            runs += some.len();
            if runs > RUNS_AN_INTENT {
                shares.push(RowSet::new());
                runs = some.len();
            }
            let last = shares.len() - 1;
            shares[last].insert(*at, Ordinals::of_runs(some.iter().cloned()));
        }
    }
    shares
        .into_iter()
        .map(|rows| (region, Intent { table, rows: Arc::new(rows), read_at, deadline }))
        .collect()
}

/// The error for a fault between two tries, after which the statement can simply be run again.
fn not_saved(error: Error) -> Error {
    let faults = [Code::CONNECTION_FAILURE, Code::EPOCH_TOO_OLD, Code::NOT_READY];
    if faults.contains(&error.code) { Code::RETRY.error(error.message) } else { error }
}

/// Sleeps before a correction's next try, unless it has waited for too long.
async fn wait(started: Instant, longest: Duration) -> Result<()> {
    if started.elapsed() > PATIENCE {
        let why = "a view of this table is still being filled, or is catching up";
        return Err(Code::RETRY.error(why));
    }
    sleep(longest.min(started.elapsed())).await;
    Ok(())
}

impl Node {
    /// Reserves what an epoch needs to take some old and new rows of a correction, or fails with `53200`.
    pub async fn reserve_correction(
        &self,
        (catalog, stream): (&Arc<Catalog>, RelationId),
        rows: &RecordBatch,
    ) -> Result<Reservation> {
        let (plans, catalog) = (self.plans.clone(), Arc::clone(catalog));
        let plan = compute_off_thread(move || plans.of(&catalog)).await?;
        let (bytes, overhead) = (size_bytes(rows), rows.num_rows() * BYTES_PER_ROW);
        let needed = match plan.copies_of(stream) {
            None => overhead,
            Some(0) => overhead + bytes * COPIES_WHEN_AGGREGATED,
            Some(times) => (overhead + bytes * COPIES_WHEN_KEPT) * times,
        };
        self.budgets
            .corrections
            .try_reserve(needed)
            .map_err(|error| error.code.error(format!("{}; use several statements", error.message)))
    }

    /// As [`Node::save`], for a write whose parts of `Op::Delete` for streams are these rows.
    pub async fn save_correction(
        &self,
        write: Write,
        deletions: Deletions,
        name: Option<String>,
        connection_producer: &str,
    ) -> Result<Saved> {
        let _held = (deletions.read.clone(), deletions.memory.clone());
        let omitted = deletions.spared.clone();
        let (mut spared, mut lease, mut fills) = (omitted.encode(None), None, None);
        let homes = deletions.read.as_ref().map(|read| read.homes()).unwrap_or_default();
        let (unaltered, (envelope, rows)) = (deletions.unaltered.clone(), deletions.finish());
        let mut envelope = envelope.mixed_with(&homes);
        let (started, mut intended, mut postponed_in, mut rescans) =
            (Instant::now(), None, Epoch(0), 0);
        loop {
            if intended.is_none_or(|at: Instant| at.elapsed() > INTENT_LIFE / 2) {
                intended = Some(Instant::now());
                self.intend(&mut envelope.note, &rows).await?;
            }
            // An epoch that rejects the write is run again without its transaction's definitions. So
            // it postpones only a copy that expects the streams as they were, which it cannot accept.
            let copy = unaltered.clone().map(|definitions| {
                Envelope { note: envelope.note.clone(), definitions }.mixed_with(&homes)
            });
            let (mut refusal, mut postponement) = (Self::rejection(), None);
            for sent in [Some(&envelope), copy.as_ref()].into_iter().flatten() {
                let noted = write.with_note([&codec::to_vec(sent)[..], &spared].concat().into())?;
                refusal = match self.save(noted, name.clone(), connection_producer).await {
                    Err(error) if error.code == Code::RETRY => error,
                    outcome => return outcome,
                };
                postponement = self.postponement(envelope.note.id).await.map_err(not_saved)?;
                postponement.take_if(|it| it.0.epoch <= postponed_in);
                if postponement.is_some() {
                    break;
                }
            }
            let Some((snapshot, inquiries)) = postponement else { return Err(refusal) };
            postponed_in = snapshot.epoch;
            if inquiries.is_empty() {
                self.check_correctable(&snapshot, envelope.definitions.keys())?;
                fills =
                    self.pause_fills((&snapshot.catalog, &envelope), &mut lease, started).await?;
                spared = match &fills {
                    Some(it) => self
                        .spare_fills(it, &rows, omitted.clone())
                        .await
                        .map_err(not_saved)?
                        .encode(Some(it.since)),
                    None => omitted.encode(None),
                };
            } else if rescans < MAX_RESCANS {
                rescans += 1;
                let mends =
                    self.rescan(&snapshot, inquiries, (&envelope.note, fills.as_ref())).await;
                envelope.note.mends = mends.map_err(not_saved)?;
            } else {
                return Err(refusal);
            }
        }
    }

    /// For a correction that was postponed, and has nothing to look for: has the fills paused if that
    /// helps, and otherwise only waits.
    async fn pause_fills(
        &self,
        (catalog, envelope): (&Catalog, &Envelope),
        lease: &mut Option<fills::Lease>,
        started: Instant,
    ) -> Result<Option<PausedFills>> {
        let (cluster, streams) = (self.cluster()?, || envelope.definitions.keys());
        if !streams().any(|id| catalog.is_frozen(*id))
            || !streams().all(|id| catalog.is_correctable_in_pause(*id))
        {
            *lease = None;
            return wait(started, RETRY_EVERY).await.map(|()| None);
        }
        match lease {
            Some(_) => wait(started, RETRY_EVERY).await?,
            None => *lease = Some(fills::Lease::take(cluster.clone(), envelope.note.id)),
        }
        loop {
            wait(started, POLL_EVERY).await?;
            if let Some(fills) = cluster.paused_fills(envelope.note.id).await.map_err(not_saved)? {
                return Ok(Some(fills));
            }
        }
    }

    /// Logs a note's intents, and lists them in it.
    async fn intend(&self, note: &mut Note, rows: &BTreeMap<Place, RowSet>) -> Result<()> {
        let now = self.cluster()?.time_of_day().unwrap_or(note.read_at);
        let after = |time: Timestamp, span: Duration| {
            Timestamp(time.0.saturating_add(span.as_micros() as i64))
        };
        note.deadline = after(now, INTENT_LIFE).min(after(note.read_at, LONGEST_CORRECTION));
        let intents =
            rows.iter().flat_map(|(&(id, region), own)| intents_for(id, region, own, note));
        let intents = intents.collect();
        note.intents = self.log_intents(intents).await?;
        Ok(())
    }

    /// An intent that is logged twice, or in spite of an error, runs out unused.
    async fn log_intents(&self, intents: Vec<(RegionId, Intent)>) -> Result<Vec<WriteAt>> {
        let cluster = self.cluster()?;
        let log = |(region, intent)| async move {
            match cluster.propose(GroupId::Region(region), &[intend_entry(intent)]).await {
                Ok(applied) => Ok(WriteAt { region, position: applied.position }),
                Err(why) => Err(tidemark_cluster::Unanswered { in_doubt: false, ..why }.of_write()),
            }
        };
        stream::iter(intents).map(log).buffer_unordered(INTENTS_AT_ONCE).try_collect().await
    }
}
