//! What a node does for sources and sinks, which run in the crate `kafka`.

use arrow::array::ArrayRef;
use serde::{Deserialize, Serialize};
use tidemark_base::{GroupId, RegionId, RelationId, Result, WriteAt};
use tidemark_catalog::{Change, Offsets, SinkChange, SourceChange};
use tidemark_cluster::requests;
use tidemark_storage::{SourceOffsets, drop_tables_entry};

use crate::Node;
use crate::replicas::Machine;
use crate::system::texts;

/// Asks a node for the rows of `system.sources`.
#[derive(Serialize, Deserialize)]
pub struct ListSources;

/// The same for `system.sinks`.
#[derive(Serialize, Deserialize)]
pub struct ListSinks;

/// The values of a row of either.
pub type TextRow = [Option<String>; 7];

requests! {
    ListSources => Vec<TextRow>, 650, Control;
    ListSinks => Vec<TextRow>, 652, Control;
}

pub(crate) fn columns_of(rows: Vec<TextRow>) -> Vec<ArrayRef> {
    (0..TextRow::default().len()).map(|at| texts(&rows, |row| row[at].clone())).collect()
}

impl Node {
    pub async fn change_sink(&self, change: SinkChange) -> Result<()> {
        let version = self.alter(Change::Sink(change)).await?;
        self.take_effect(version).await.map_err(crate::writes::in_doubt)
    }

    /// After a source has been dropped, no write of it is saved.
    pub async fn change_source(&self, change: SourceChange) -> Result<()> {
        let version = self.alter(Change::Source(change.clone())).await?;
        self.take_effect(version).await.map_err(crate::writes::in_doubt)?;
        let SourceChange::Drop(id) = change else { return Ok(()) };
        self.tell_regions(drop_tables_entry(&[id])).await.map_err(crate::writes::in_doubt)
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

    /// Whether this node's replica lacks the verdict on a write.
    pub fn lacks_verdict(&self, at: WriteAt) -> Result<bool> {
        Ok(self.replicas.region(at.region)?.needs_settling(at.position))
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
