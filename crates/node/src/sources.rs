//! What a node does for the readers of sources, which are in the crate `kafka`.

use std::sync::Arc;

use arrow::array::{ArrayRef, UInt64Array};
use serde::{Deserialize, Serialize};
use tidemark_base::{GroupId, RegionId, RelationId, Result};
use tidemark_catalog::{Change, Offsets, SourceChange};
use tidemark_cluster::requests;
use tidemark_storage::{SourceOffsets, drop_tables_entry};

use crate::Node;
use crate::replicas::Machine;
use crate::system::texts;

/// Asks a node for the rows of `system.sources`.
#[derive(Serialize, Deserialize)]
pub struct ListSources;

#[derive(Serialize, Deserialize)]
pub struct SourceRow {
    pub name: String,
    pub state: String,
    pub lag_records: Option<u64>,
    pub error: Option<String>,
    pub table: String,
    pub offsets: String,
    pub options: String,
}

requests! {
    ListSources => Vec<SourceRow>, 650, Control;
}

impl Node {
    /// After a source has been dropped, no write of it is saved.
    pub async fn change_source(&self, change: SourceChange) -> Result<()> {
        let version = self.alter(Change::Source(change.clone())).await?;
        self.take_effect(version).await.map_err(crate::writes::in_doubt)?;
        let SourceChange::Drop(id) = change else { return Ok(()) };
        self.tell_regions(drop_tables_entry(&[id])).await.map_err(crate::writes::in_doubt)
    }

    pub(crate) async fn list_sources(&self) -> Result<Vec<ArrayRef>> {
        let rows = &self.net.call(self.id(), ListSources).await?;
        Ok(vec![
            texts(rows, |it| Some(it.name.clone())),
            texts(rows, |it| Some(it.state.clone())),
            Arc::new(UInt64Array::from_iter(rows.iter().map(|it| it.lag_records))),
            texts(rows, |it| it.error.clone()),
            texts(rows, |it| Some(it.table.clone())),
            texts(rows, |it| Some(it.offsets.clone())),
            texts(rows, |it| Some(it.options.clone())),
        ])
    }

    pub fn led_regions(&self) -> Vec<RegionId> {
        let Ok(cluster) = self.cluster() else { return Vec::new() };
        let led = |(group, _)| match group {
            GroupId::Region(id) if cluster.host().status(group)?.leads => Some(id),
            _ => None,
        };
        self.replicas.all().into_iter().filter_map(led).collect()
    }

    /// A source's offsets in this node's replica of a region, which may be behind.
    pub fn offsets_in(&self, region: RegionId, source: RelationId) -> Result<Offsets> {
        Ok(self.replicas.region(region)?.offsets()?.remove(&source).unwrap_or_default())
    }

    /// The offsets in each of this node's replicas that has some.
    pub fn offsets(&self) -> Vec<SourceOffsets> {
        let all = self.replicas.all().into_iter().filter_map(|(_, it)| match &it.machine {
            Machine::Region(_, region) => region.offsets().ok(),
            Machine::State(..) => None,
        });
        all.filter(|offsets| !offsets.is_empty()).collect()
    }
}
