//! A node's part in the cold tier: its settings, its list of objects, and [`tending`] the regions
//! that this node leads. `storage` has the protocol.

mod claims;
mod place;
mod tending;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use arrow::array::{ArrayRef, BooleanArray, Int64Array, StringBuilder};
use bytes::Bytes;
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use tidemark_base::{
    Code, Epoch, Error, GroupId, NodeId, Position, RegionId, RelationId, Result, env,
};
use tidemark_catalog::{Change, ColdChange};
use tidemark_cluster::requests;
use tidemark_objects::Stores;
use tidemark_storage::Listing;

pub(crate) use self::claims::{Claims, forget_claims, keep_claiming};
pub(crate) use self::tending::keep_tending;
use crate::Node;
use crate::system::{numbers, texts};

/// The object by which a store is known. A node that lacks it writes nothing there, for its folder
/// may be a mount that is missing.
const MARKER: &str = "tidemark-cold-store";
const CATCH_UP_WITHIN: Duration = Duration::from_secs(1);

#[derive(Serialize, Deserialize)]
struct ReadMarker(String);

/// Asks a replica, once it has applied a position, whether its readers still hold some objects.
/// So may another cluster's, until its node has proven its [claim](claims) to their store.
#[derive(Clone, Serialize, Deserialize)]
struct HoldsAny {
    region: RegionId,
    position: Position,
    store: String,
    urls: Vec<String>,
}

#[derive(Serialize, Deserialize)]
struct ListObjects {
    epoch: Epoch,
    regions: Vec<RegionId>,
}

type Listings = Vec<(RelationId, RegionId, Listing)>;

requests! {
    ReadMarker => Bytes, 580, Control;
    HoldsAny => bool, 581, Bulk;
    ListObjects => Listings, 582, Bulk;
}

impl Node {
    pub(crate) fn serve_cold(self: &Arc<Self>) {
        self.net.serve_with(self, |node: Arc<Self>, _, ReadMarker(store)| async move {
            node.read_marker(&store).await
        });
        self.net
            .serve_with(self, |node: Arc<Self>, _, place::Identify| async move { node.identify() });
        self.net.serve_with(self, |node: Arc<Self>, _, asked| node.holds_any(asked));
        self.net.serve_with(self, |node: Arc<Self>, _, asked| node.list_own_objects(asked));
    }

    /// Each figure for monitoring, with its name and meaning.
    pub fn cold_metrics(&self) -> [(&'static str, &'static str, u64); 4] {
        let Stores { read_bytes, written_bytes, failures, .. } = &self.replicas.cache.stores;
        let [read, written, failed] =
            [read_bytes, written_bytes, failures].map(|it| it.load(Relaxed));
        let cached = self.replicas.cache.used_bytes();
        [
            ("tidemark_cold_read_bytes_total", "Bytes read from the cold store", read),
            ("tidemark_cold_written_bytes_total", "Bytes written to the cold store", written),
            ("tidemark_cold_failures_total", "Requests to the cold store that failed", failed),
            ("tidemark_cold_cache_bytes", "Bytes of cold objects on this node's disk", cached),
        ]
    }

    /// A store is taken only if every node that is up can read what this one writes there.
    pub async fn change_cold(&self, mut change: ColdChange) -> Result<()> {
        if let ColdChange::Store(Some(store)) = &mut change {
            *store = tidemark_objects::normalize(store)?;
            self.mark_store(store).await?;
        }
        self.take_effect(self.alter(Change::Cold(change)).await?).await
    }

    /// Where this cluster's objects are in a store. No other cluster's are there.
    fn own_folder(&self, store: &str) -> Result<String> {
        Ok(format!("{store}/cluster-{:016x}/", self.cluster()?.cluster_id().0))
    }

    async fn read_marker(&self, store: &str) -> Result<Bytes> {
        self.replicas.cache.stores.get(&format!("{store}/{MARKER}")).await
    }

    async fn mark_store(&self, store: &str) -> Result<()> {
        let marker = &match self.read_marker(store).await {
            Err(error) if error.code == Code::LOST_OBJECT => {
                format!("{:016x}\n", env::random()).into()
            }
            marker => marker?,
        };
        self.replicas.cache.stores.put(&format!("{store}/{MARKER}"), marker.clone()).await?;
        let check = |node: NodeId| async move {
            match self.net.call(node, ReadMarker(store.into())).await {
                Ok(seen) if seen == *marker => Ok(()),
                Err(Error { code: Code::IO_ERROR, message }) => {
                    Err(Code::IO_ERROR.error(format!("on node {node}, {message}")))
                }
                Err(error) if error.code != Code::LOST_OBJECT => {
                    Err(Code::RETRY.error(format!("node {node} has not tried the store: {error}")))
                }
                _ => Err(Code::INVALID_PARAMETER.error(format!(
                    "node {node} does not see what node {} writes to {store}; all nodes must share it",
                    self.id()
                ))),
            }
        };
        try_join_all(self.live_nodes().into_iter().map(check)).await.map(drop)
    }

    async fn holds_any(self: Arc<Self>, asked: HoldsAny) -> Result<bool> {
        let HoldsAny { region, position, store, urls } = asked;
        if !self.claims.is_proven(&store) {
            return Ok(true);
        }
        self.cluster()?.reach(GroupId::Region(region), position, CATCH_UP_WITHIN).await?;
        let region = self.replicas.region(region)?;
        let is_held = env::blocking(move || region.holds_any(&urls)).await;
        Ok(is_held || !self.is_claim_intact(&store).await?)
    }

    /// The columns of `system.cold_objects`.
    pub(crate) async fn cold_objects(&self) -> Result<Vec<ArrayRef>> {
        let snapshot = self.snapshot(&[]).await?;
        let (epoch, all) = (snapshot.epoch, 0..snapshot.record().ends.len() as u32);
        let ask = |regions| ListObjects { epoch, regions };
        let all = Vec::from_iter(all.map(RegionId));
        let listings = self.ask_replicas(all, |id| GroupId::Region(*id), ask).await?;
        // An object may be newer than the first snapshot, and lack a column that it has.
        let catalog = self.snapshot(&[]).await?.catalog.clone();
        let (mut rows, mut select_lists) = (Vec::new(), StringBuilder::new());
        for (stream, region, Listing { namings, objects }) in listings.iter().flatten() {
            let Ok(stream) = catalog.get(*stream) else { continue };
            let lists = Vec::from_iter(namings.iter().map(|naming| naming.select_list(stream)));
            select_lists.extend(objects.iter().map(|object| Some(&lists[object.naming])));
            rows.extend(objects.iter().map(|object| (&stream.name, region, object)));
        }
        let times = rows.iter().map(|(.., object)| object.times);
        Ok(vec![
            texts(&rows, |(table, ..)| Some(table.to_string())),
            numbers(&rows, |(_, region, _)| region.0.into()),
            texts(&rows, |(.., object)| Some(object.url.clone())),
            numbers(&rows, |(.., object)| object.rows),
            numbers(&rows, |(.., object)| object.bytes),
            Arc::new(times.clone().map(|times| Some(times?.0.0)).collect::<Int64Array>()),
            Arc::new(times.map(|times| Some(times?.1.0)).collect::<Int64Array>()),
            Arc::new(rows.iter().map(|it| Some(it.2.has_deleted_rows)).collect::<BooleanArray>()),
            Arc::new(select_lists.finish()),
        ])
    }

    async fn list_own_objects(self: Arc<Self>, asked: ListObjects) -> Result<Listings> {
        let (snapshot, mut regions) = (self.snapshot_held(asked.epoch).await?, Vec::new());
        for id in asked.regions {
            let end = snapshot.record().cut(id).reach();
            self.cluster()?.reach(GroupId::Region(id), end, CATCH_UP_WITHIN).await?;
            regions.push((id, self.replicas.region(id)?));
        }
        Ok(env::blocking(move || {
            let streams = snapshot.catalog.live().filter(|table| table.is_stream());
            let all = streams.flat_map(|stream| regions.iter().map(move |region| (stream, region)));
            all.map(|(stream, (id, region))| {
                (stream.id, *id, region.cold_objects(stream, &snapshot.record().cut(*id)))
            })
            .filter(|(.., listing)| !listing.objects.is_empty())
            .collect()
        })
        .await)
    }
}
