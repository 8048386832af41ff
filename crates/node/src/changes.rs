//! What one epoch changed in a view, gathered from any replicas of the partitions.
//!
//! The cost follows the stored entries that changed. Only in the epoch in which a view moves to
//! other state, because it is replaced or filled again, are both versions read whole.
//! A view with a retention is also read whole in an epoch in which one of its rows may expire.

use std::sync::Arc;

use arrow::array::AsArray;
use arrow::compute::cast;
use arrow::datatypes::{DataType, Int64Type};
use bytes::Bytes;
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use tidemark_base::{
    Attempt, Code, Epoch, Error, GroupId, PartitionId, RelationId, Reservation, Result,
};
use tidemark_catalog::Relation;
use tidemark_cluster::requests;
use tidemark_dataflow::{Batch, ByteRows, Diff, Expiry, Side, codec};
use tidemark_epoch::compute_off_thread;
use tidemark_state::{KeyRange, Next, Store};

use crate::{Node, Snapshot};

/// Keys are compared this many at a time.
const KEYS_AT_ONCE: usize = 1024;
/// A reply ends once its rows take this much.
const PAGE_BYTES: usize = 4 << 20;
/// Rows are held encoded, decoded and consolidated.
const WORKING_PER_ENCODED_BYTE: usize = 3;

/// One view in two epochs that follow each other. The side that is absent has no rows.
type Sides = [Option<(Epoch, RelationId)>; 2];

#[derive(Serialize, Deserialize)]
struct Compare {
    sides: Sides,
    window: Option<Window>,
    /// Each partition, with the key to go on from.
    starts: Vec<(PartitionId, Vec<u8>)>,
}

#[derive(Default, Serialize, Deserialize)]
struct Page {
    /// Each is a row's weight, then its values.
    rows: Vec<Bytes>,
    unfinished: Vec<(PartitionId, Vec<u8>)>,
    /// The least time among the rows that are after the window.
    next_time: Option<i64>,
}

/// The rows that count, by their time column in its own units. A row without a time is the latest.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Window {
    column: usize,
    from: i64,
    until: Option<i64>,
}

impl Window {
    fn unexpired((snapshot, view): (&Snapshot, &Relation)) -> Option<Self> {
        let Expiry { column, oldest_kept } = Expiry::of(view, snapshot.expiry_time(view))?;
        Some(Self { column, from: oldest_kept, until: None })
    }

    fn times(self, rows: &Batch) -> Result<Vec<i64>> {
        let times = cast(&rows.columns[self.column], &DataType::Int64).map_err(Error::internal)?;
        Ok(times.as_primitive::<Int64Type>().iter().map(|time| time.unwrap_or(i64::MAX)).collect())
    }

    /// The rows inside, and the least time after it.
    fn apply(self, rows: &Batch) -> Result<(Batch, Option<i64>)> {
        let (times, is_after) =
            (self.times(rows)?, |time: &i64| self.until.is_some_and(|end| *time >= end));
        let inside = (0..).zip(&times).filter(|(_, time)| **time >= self.from && !is_after(time));
        Ok((
            rows.take(&inside.map(|(row, _)| row).collect::<Vec<_>>()),
            times.into_iter().filter(is_after).min(),
        ))
    }
}

/// The rows that a view lost and gained in one epoch, each listed once.
pub struct Changes {
    pub rows: Batch,
    pub memory: Reservation,
    /// If the view has a retention, none of its rows has an earlier time now.
    pub least_time: i64,
}

struct Pages {
    rows: Vec<Bytes>,
    memory: Reservation,
}

impl Pages {
    async fn into_changes(
        self,
        view: &Relation,
        window: Option<Window>,
        least_time: i64,
    ) -> Result<Changes> {
        let types: Vec<_> = view.columns.iter().map(|it| it.data_type.arrow()).collect();
        compute_off_thread(move || {
            let rows = decode(&types, &self.rows)?.consolidated();
            let times = window.map(|window| window.times(&rows)).transpose()?.unwrap_or_default();
            let gained = times.into_iter().zip(&rows.weights).filter(|(_, weight)| **weight > 0);
            let least_time = gained.map(|(time, _)| time).fold(least_time, i64::min);
            Ok(Changes { rows, memory: self.memory, least_time })
        })
        .await
    }
}

impl Snapshot {
    /// The view or keyed table of that name, unless its readers get an error.
    pub fn followable(&self, name: &str) -> Result<Arc<Relation>> {
        let view = self.catalog.find(name)?;
        view.check_followable()?;
        self.catalog.check_unfenced(view.id)?;
        self.view_error(view.id).map_or(Ok(view.clone()), Err)
    }
}

requests! {
    Compare => Page, 544, Bulk;
}

impl Node {
    pub(crate) fn serve_changes(self: &Arc<Self>) {
        self.net.serve_with(self, |node, _, request| node.compare(request));
    }

    /// Waits until this node hears of an epoch, without making it start early.
    pub async fn hear_of(&self, epoch: Epoch) -> Result<()> {
        let mut known = self.cluster()?.known();
        let heard = known
            .wait_for(|known| known.current.as_ref().is_some_and(|it| it.0.record.epoch >= epoch));
        heard.await.map(drop).map_err(|_| Code::SHUTTING_DOWN.error("this node is stopping"))
    }

    /// A view's changes from one epoch to the next. Both relations have the same columns.
    /// `least_time` is that of the epoch before, or `i64::MIN` if it is not known.
    pub async fn changes(
        &self,
        sides: [(&Snapshot, &Relation); 2],
        mut least_time: i64,
    ) -> Result<Changes> {
        let place = |(snapshot, view): (&Snapshot, &Relation)| {
            let diff = Diff::new(&*self.plan(snapshot)?, view.id);
            diff.map(|diff| (view.id, diff.arrangement(), view.time_column, view.retention))
        };
        let [before, after] = sides.map(|(snapshot, view)| Some((snapshot.epoch, view.id)));
        let [old, new] = sides.map(Window::unexpired);
        let mut pages = Pages { rows: Vec::new(), memory: self.budgets.queries.charge(0) };
        let [earlier, partitions] = sides.map(|(snapshot, _)| snapshot.partitions());
        // Rows show again if the clocks take a leap back.
        let has_gone_back = old.zip(new).is_some_and(|(old, new)| new.from < old.from);
        if has_gone_back || place(sides[0])? != place(sides[1])? {
            self.gather_pages(earlier, [before, None], old, &mut pages).await?;
            self.gather_pages(partitions, [None, after], new, &mut pages).await?;
            least_time = i64::MIN;
        } else {
            self.gather_pages(partitions, [before, after], new, &mut pages).await?;
            if let Some((old, new)) = old.zip(new).filter(|(_, new)| least_time < new.from) {
                let expiring = Some(Window { until: Some(new.from), ..old });
                least_time =
                    self.gather_pages(earlier, [before, None], expiring, &mut pages).await?;
            }
        }
        pages.into_changes(sides[1].1, new, least_time).await
    }

    /// A view's rows, as its changes since it had none.
    pub async fn rows_as_changes(&self, snapshot: &Snapshot, view: &Relation) -> Result<Changes> {
        let mut pages = Pages { rows: Vec::new(), memory: self.budgets.queries.charge(0) };
        let (sides, window) =
            ([None, Some((snapshot.epoch, view.id))], Window::unexpired((snapshot, view)));
        self.gather_pages(snapshot.partitions(), sides, window, &mut pages).await?;
        pages.into_changes(view, None, i64::MIN).await
    }

    /// Adds all partitions' rows, and returns the least time after the window.
    async fn gather_pages(
        &self,
        partitions: u32,
        sides: Sides,
        window: Option<Window>,
        pages: &mut Pages,
    ) -> Result<i64> {
        let take = |rows: Vec<Bytes>| {
            let bytes: usize = rows.iter().map(Bytes::len).sum();
            pages.memory.try_grow_or_overdraw(bytes * WORKING_PER_ENCODED_BYTE)?;
            pages.rows.extend(rows);
            Ok(())
        };
        self.read_pages(partitions, sides, window, take).await
    }

    async fn read_pages(
        &self,
        partitions: u32,
        sides: Sides,
        window: Option<Window>,
        mut take: impl FnMut(Vec<Bytes>) -> Result<()>,
    ) -> Result<i64> {
        let mut left: Vec<_> = (0..partitions).map(|id| (PartitionId(id), Vec::new())).collect();
        let mut next_time = i64::MAX;
        while !left.is_empty() {
            let (starts, group) = (std::mem::take(&mut left), |it: &(_, _)| GroupId::State(it.0));
            for page in
                self.ask_replicas(starts, group, |starts| Compare { sides, window, starts }).await?
            {
                take(page.rows)?;
                left.extend(page.unfinished);
                next_time = page.next_time.map_or(next_time, |time| time.min(next_time));
            }
        }
        Ok(next_time)
    }

    async fn compare(self: Arc<Self>, Compare { sides, window, starts }: Compare) -> Result<Page> {
        let (mut snapshots, mut page) = ([None, None], Page::default());
        for (snapshot, side) in snapshots.iter_mut().zip(sides) {
            if let Some((epoch, view)) = side {
                *snapshot = Some((self.snapshot_held(epoch).await?, view));
            }
        }
        let Some((newest, view)) = snapshots.iter().flatten().next_back() else { return Ok(page) };
        let diff = Arc::new(Diff::new(&*self.plan(newest)?, *view)?);
        if diff.is_deferred(&newest.record().queues) {
            self.note_whole_read(diff.arrangement(), starts.iter().map(|start| start.0));
        }
        let mut room_bytes = PAGE_BYTES;
        for (partition, start) in starts {
            if room_bytes == 0 {
                page.unfinished.push((partition, start));
                continue;
            }
            let Some(comparison) = self.comparison(&snapshots, (&diff, window), partition).await?
            else {
                continue;
            };
            let (shared, mut start) = (Arc::new(comparison), Some(start));
            while let Some(key) = start.take_if(|_| room_bytes > 0) {
                let (rows, next_time);
                let comparison = Arc::clone(&shared);
                let compared = compute_off_thread(move || comparison.from(key)).await;
                (rows, next_time, start) =
                    self.replicas.watch_for_damage(GroupId::State(partition), compared)?;
                page.next_time = page.next_time.into_iter().chain(next_time).min();
                room_bytes = room_bytes.saturating_sub(rows.len());
                page.rows.extend(Some(rows).filter(|rows| !rows.is_empty()));
            }
            page.unfinished.extend(start.map(|key| (partition, key)));
        }
        Ok(page)
    }

    /// Opens both sides in one partition, unless they are the same there.
    async fn comparison(
        &self,
        snapshots: &[Option<(Arc<Snapshot>, RelationId)>; 2],
        (diff, window): (&Arc<Diff>, Option<Window>),
        partition: PartitionId,
    ) -> Result<Option<Comparison>> {
        let versions = snapshots
            .each_ref()
            .map(|side| Some(side.as_ref()?.0.record().staged[partition.index()].version));
        if versions[0] == versions[1] {
            return Ok(None);
        }
        let counts = snapshots.iter().flatten().map(|(snapshot, _)| snapshot.partitions());
        let (mut sides, partitions) = ([None, None], counts.max().unwrap_or_default());
        let store = self.replicas.store(partition)?;
        for (side, snapshot) in sides.iter_mut().zip(snapshots) {
            let Some((snapshot, _)) = snapshot else { continue };
            let mut state = self.read_partition(snapshot, partition).await?;
            // The last epoch before a split has all its rows in the children too.
            if snapshot.partitions() < partitions {
                state = store.promoted(snapshot.record().staged[partition.index()].version)?;
            }
            let (diff, memory) = (diff.clone(), self.budgets.queries.clone());
            let opened = compute_off_thread(move || diff.open(state, partitions, &memory)).await;
            *side = Some(self.replicas.watch_for_damage(GroupId::State(partition), opened)?);
        }
        Ok(Some(Comparison { store, diff: diff.clone(), window, versions, sides }))
    }
}

/// Two versions of a view in one partition.
struct Comparison {
    store: Arc<Store>,
    diff: Arc<Diff>,
    window: Option<Window>,
    versions: [Option<Attempt>; 2],
    sides: [Option<Side>; 2],
}

/// Ascending keys to compare, and one more if there is one, so that it is known where to go on.
#[derive(Default)]
struct Keys {
    keys: ByteRows,
    is_cut: bool,
}

impl Keys {
    /// Returns whether there is room for more.
    fn take(&mut self, key: &[u8]) -> bool {
        self.keys.push(key);
        self.is_cut = self.keys.len() > KEYS_AT_ONCE
            || self.keys.len() > 1 && self.keys.size_bytes() >= PAGE_BYTES;
        !self.is_cut
    }

    /// The first key that is left for later.
    fn end(&self) -> Option<&[u8]> {
        self.keys.iter().next_back().filter(|_| self.is_cut)
    }
}

impl Comparison {
    /// The changes under some keys from `start` on, the least time after the window, and the key to
    /// go on from if there are more.
    fn from(&self, start: Vec<u8>) -> Result<(Bytes, Option<i64>, Option<Vec<u8>>)> {
        let ([mut stored, mut others, mut deleted], arrangement) =
            (<[Keys; 3]>::default(), self.diff.arrangement());
        match (self.versions, self.sides.iter().flatten().next_back()) {
            ([Some(base), Some(version)], Some(after)) => {
                let changed = |id, start: &[u8], visit: &mut dyn FnMut(&[u8]) -> bool| {
                    self.store.changed_keys([base, version], id, start, visit)
                };
                changed(arrangement, &start, &mut |key| stored.take(key))?;
                // The delete of a sealed key hides nothing in the store, so a merge may drop it.
                let tombstones = tidemark_sealed::tombstones(arrangement);
                if after.state().stored_bytes(tombstones..tombstones.next()) > 0 {
                    changed(tombstones, &start, &mut |key| deleted.take(key))?;
                }
                self.diff.keys_changed_elsewhere(changed, (after, &start), &mut |key| {
                    others.take(key)
                })?;
            }
            (_, Some(only)) => {
                let visit = &mut |_, key: &[u8], _: &[u8]| {
                    if stored.take(key) { Next::Continue } else { Next::Stop }
                };
                let rest = KeyRange { start: start.clone(), end: None };
                only.state().scan(arrangement, &[rest], visit)?
            }
            _ => {}
        }
        let end = [&stored, &others, &deleted].into_iter().filter_map(Keys::end).min();
        let [before, after] =
            self.sides.each_ref().map(|side| side.iter().flat_map(|it| it.deferred_keys(&start)));
        let stored = stored.keys.iter().merge(others.keys.iter()).merge(deleted.keys.iter());
        let mut all = stored.merge(before.merge(after)).dedup().peekable();
        let keys: ByteRows =
            all.peeking_take_while(|key| Some(*key) != end).take(KEYS_AT_ONCE).collect();
        let next = all.next().map(Vec::from);
        let rows = self.diff.changes(self.sides.each_ref().map(Option::as_ref), &keys)?;
        let (rows, next_time) =
            self.window.map(|it| it.apply(&rows)).unwrap_or(Ok((rows, None)))?;
        Ok((encode(&rows), next_time, next))
    }
}

pub(crate) fn encode(rows: &Batch) -> Bytes {
    let mut bytes = Vec::new();
    for (row, weight) in codec::encode_values(&rows.columns, rows.len()).iter().zip(&rows.weights) {
        codec::put_varint(&mut bytes, *weight);
        codec::put_bytes(&mut bytes, row);
    }
    bytes.into()
}

pub(crate) fn decode(types: &[DataType], encoded: &[Bytes]) -> Result<Batch> {
    let (mut rows, mut weights) = (Vec::new(), Vec::new());
    for mut rest in encoded.iter().map(|bytes| &bytes[..]) {
        while !rest.is_empty() {
            weights.push(codec::take_varint(&mut rest)?);
            rows.push(codec::take_bytes(&mut rest)?);
        }
    }
    Ok(Batch::new(codec::decode_values(types, &mut rows)?, weights))
}
