//! What one epoch changed in a view, gathered from any replicas of the partitions.
//!
//! The cost follows the stored entries that changed. Only in the epoch in which a view moves to
//! other state, because it is replaced or filled again, are both versions read whole.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidemark_base::{Code, Epoch, GroupId, PartitionId, RelationId, Reservation, Result};
use tidemark_catalog::Relation;
use tidemark_cluster::requests;
use tidemark_dataflow::{Batch, ByteRows, Diff, codec};
use tidemark_epoch::compute_off_thread;
use tidemark_state::{KeyRange, Next};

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
    /// Each partition, with the key to go on from.
    starts: Vec<(PartitionId, Vec<u8>)>,
}

#[derive(Default, Serialize, Deserialize)]
struct Page {
    /// Each is a row's weight, then its values.
    rows: Vec<Bytes>,
    unfinished: Vec<(PartitionId, Vec<u8>)>,
}

requests! {
    Compare => Page, 544, Bulk;
}

impl Node {
    pub(crate) fn serve_changes(self: &Arc<Self>) {
        let node = self.clone();
        self.net.serve(move |_, request| node.clone().compare(request));
    }

    /// Waits until this node hears of an epoch, without making it start early.
    pub async fn hear_of(&self, epoch: Epoch) -> Result<()> {
        let mut known = self.cluster()?.known();
        let heard = known
            .wait_for(|known| known.current.as_ref().is_some_and(|it| it.0.record.epoch >= epoch));
        heard.await.map(drop).map_err(|_| Code::SHUTTING_DOWN.error("this node is stopping"))
    }

    /// The rows that a view lost and gained from one epoch to the next, each listed once, and the
    /// memory that they take. Both relations have the same columns.
    pub async fn changes(
        &self,
        sides: [(&Snapshot, &Relation); 2],
    ) -> Result<(Batch, Reservation)> {
        let place = |(snapshot, view): (&Snapshot, &Relation)| {
            Diff::new(&*self.plan(snapshot)?, view.id).map(|diff| (view.id, diff.arrangement()))
        };
        let [before, after] = sides.map(|(snapshot, view)| Some((snapshot.epoch, view.id)));
        let comparisons = match place(sides[0])? == place(sides[1])? {
            true => vec![[before, after]],
            false => vec![[before, None], [None, after]],
        };
        let (mut rows, mut memory) = (Vec::new(), self.budgets.queries.charge(0));
        for sides in comparisons {
            let mut left: Vec<_> =
                (0..self.partitions()).map(|id| (PartitionId(id), Vec::new())).collect();
            while !left.is_empty() {
                let (starts, group) =
                    (std::mem::take(&mut left), |it: &(_, _)| GroupId::State(it.0));
                for page in
                    self.ask_replicas(starts, group, |starts| Compare { sides, starts }).await?
                {
                    memory.try_grow(
                        page.rows.iter().map(Bytes::len).sum::<usize>() * WORKING_PER_ENCODED_BYTE,
                    )?;
                    rows.extend(page.rows);
                    left.extend(page.unfinished);
                }
            }
        }
        let types: Vec<_> =
            sides[1].1.columns.iter().map(|column| column.data_type.arrow()).collect();
        compute_off_thread(move || Ok((decode(&types, &rows)?.consolidated(), memory))).await
    }

    async fn compare(self: Arc<Self>, Compare { sides, starts }: Compare) -> Result<Page> {
        let (mut snapshots, mut page) = ([None, None], Page::default());
        for (snapshot, side) in snapshots.iter_mut().zip(sides) {
            if let Some((epoch, view)) = side {
                *snapshot = Some((self.snapshot_held(epoch).await?, view));
            }
        }
        let Some((newest, view)) = snapshots.iter().flatten().next_back() else { return Ok(page) };
        let diff = Arc::new(Diff::new(&*self.plan(newest)?, *view)?);
        let mut room_bytes = PAGE_BYTES;
        for (partition, start) in starts {
            let mut start = Some(start);
            while let Some(key) = start.take_if(|_| room_bytes > 0) {
                let rows;
                (rows, start) = self.compare_from(&snapshots, &diff, partition, key).await?;
                room_bytes = room_bytes.saturating_sub(rows.len());
                page.rows.extend(Some(rows).filter(|rows| !rows.is_empty()));
            }
            page.unfinished.extend(start.map(|key| (partition, key)));
        }
        Ok(page)
    }

    /// The changes under some keys from `start` on, and the key to go on from if there are more.
    async fn compare_from(
        &self,
        sides: &[Option<(Arc<Snapshot>, RelationId)>; 2],
        diff: &Arc<Diff>,
        partition: PartitionId,
        start: Vec<u8>,
    ) -> Result<(Bytes, Option<Vec<u8>>)> {
        let versions = sides
            .each_ref()
            .map(|side| Some(side.as_ref()?.0.record().staged[partition.index()].version));
        if versions[0] == versions[1] {
            return Ok(Default::default());
        }
        let mut states = [None, None];
        for (state, side) in states.iter_mut().zip(sides) {
            if let Some((snapshot, _)) = side {
                *state = Some(self.read_partition(snapshot, partition).await?);
            }
        }
        let (store, diff) = (self.replicas.store(partition)?, diff.clone());
        let compared = compute_off_thread(move || {
            let (mut keys, mut next) = (ByteRows::default(), None);
            let mut take = |key: &[u8]| {
                match keys.len() < KEYS_AT_ONCE {
                    true => keys.push(key),
                    false => next = Some(key.to_vec()),
                }
                next.is_none()
            };
            match (versions, states.iter().flatten().next()) {
                ([Some(base), Some(version)], _) => {
                    store.changed_keys([base, version], diff.arrangement(), &start, &mut take)?
                }
                (_, Some(only)) => {
                    let visit = &mut |_, key: &[u8], _: &[u8]| {
                        if take(key) { Next::Continue } else { Next::Stop }
                    };
                    only.scan(diff.arrangement(), &[KeyRange { start, end: None }], visit)?
                }
                _ => {}
            }
            Ok((encode(&diff.changes(states.each_ref().map(Option::as_deref), &keys)?), next))
        });
        self.replicas.watch_for_damage(GroupId::State(partition), compared.await)
    }
}

fn encode(rows: &Batch) -> Bytes {
    let mut bytes = Vec::new();
    for (row, weight) in codec::encode_values(&rows.columns, rows.len()).iter().zip(&rows.weights) {
        codec::put_varint(&mut bytes, *weight);
        codec::put_bytes(&mut bytes, row);
    }
    bytes.into()
}

fn decode(types: &[arrow::datatypes::DataType], encoded: &[Bytes]) -> Result<Batch> {
    let (mut rows, mut weights) = (Vec::new(), Vec::new());
    for mut rest in encoded.iter().map(|bytes| &bytes[..]) {
        while !rest.is_empty() {
            weights.push(codec::take_varint(&mut rest)?);
            rows.push(codec::take_bytes(&mut rest)?);
        }
    }
    Ok(Batch::new(codec::decode_values(types, &mut rows)?, weights))
}
