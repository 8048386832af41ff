//! The nodes' part in backups and restores: the calls that the two commands make.
//!
//! Nodes encode and decode the files, side by side, but only the command touches the place where a
//! backup is kept. It calls as a peer does, with the cluster's secret, so SQL has no way to it.
//!
//! | module | job |
//! |---|---|
//! | `holding` | keeping one epoch readable for as long as a backup takes |
//! | `dumping` | turning what is held into files |
//! | `files` | rows as Parquet, and back |
//! | `names` | the names of the writes that a backup has |
//! | `restoring` | saving each file's rows exactly once, then opening the cluster |
//! | `stretches` | telling which rows an earlier backup has |
//! | `one_table` | restoring a table into a running cluster |
//! | `views`, `loads` | that table's views, and the records of its loads |

mod dumping;
mod files;
mod holding;
mod loads;
mod names;
mod one_table;
mod restoring;
mod stretches;
mod views;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidemark_base::release::Since;
use tidemark_base::{
    BackupId, ClusterId, CohortId, Epoch, Error, GroupId, PartitionId, RegionId, RelationId,
    Timestamp,
};
use tidemark_catalog::{Catalog, Relation};
use tidemark_cluster::requests;

pub use files::newest_in;
use holding::Holds;
pub use holding::LEASE;
pub use stretches::Stretch;
pub use tidemark_storage::is_old;
pub use views::views_over;

use tidemark_node::Node;

/// All of a backup but its files.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Outline {
    pub id: BackupId,
    pub epoch: Epoch,
    pub pinned_at: Timestamp,
    /// How many shares the views' state is in.
    pub partitions: u32,
    pub settings: BTreeMap<String, Duration>,
    pub view_rows: BTreeMap<RelationId, i64>,
    /// The least time ever written to each stream that has a retention.
    pub oldest: BTreeMap<RelationId, Timestamp>,
    /// The least time that each cohort has been given of each source with a retention.
    #[serde(default, deserialize_with = "tidemark_base::codec::since_2")]
    pub oldest_in: BTreeMap<RelationId, BTreeMap<CohortId, Timestamp>>,
    pub catalog: Catalog,
    /// Whether the views' state has the extremes of the expired rows.
    #[serde(default, deserialize_with = "tidemark_base::codec::since_3")]
    pub has_remains: bool,
    /// The epoch's `now()`. Before format 4 that was always `pinned_at`.
    #[serde(default, deserialize_with = "tidemark_base::codec::since_4")]
    pub now: Option<Timestamp>,
    /// The cluster that it was taken of. Before format 4 none was named.
    #[serde(default, deserialize_with = "tidemark_base::codec::since_4")]
    pub cluster: Option<ClusterId>,
}

/// What one replica can turn into files. Any other of its group gives the same rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Share {
    Stream(RelationId, RegionId),
    Keyed(RelationId, PartitionId),
    State(PartitionId),
    Names(RegionId),
    /// A stream's held rows in one of the [tiers](Catalog::tiers). `Stream` has all its others.
    Tier(RelationId, RegionId, u32),
    /// The extremes of a stream's rows that the backup lacks, as more view state for a partition.
    Remains(RelationId, RegionId, PartitionId),
}

impl Share {
    pub fn group(self) -> GroupId {
        match self {
            Self::Stream(_, region)
            | Self::Names(region)
            | Self::Tier(_, region, _)
            | Self::Remains(_, region, _) => GroupId::Region(region),
            Self::Keyed(_, partition) | Self::State(partition) => GroupId::State(partition),
        }
    }

    pub fn contents(self) -> Contents {
        match self {
            Self::Stream(table, _) | Self::Keyed(table, _) => Contents::Table(table),
            Self::State(partition) | Self::Remains(.., partition) => Contents::State(partition),
            Self::Names(_) => Contents::Names,
            Self::Tier(table, _, tier) => Contents::Tier(table, tier),
        }
    }
}

/// What a file has some of.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Contents {
    Table(RelationId),
    State(PartitionId),
    /// The names of saved writes.
    Names,
    /// Rows of a table that are loaded after those of earlier tiers, and before all others.
    Tier(RelationId, u32),
}

/// Has the nodes hold an epoch that covers every write saved so far.
#[derive(Serialize, Deserialize)]
pub struct BeginBackup;

#[derive(Serialize, Deserialize)]
pub struct Begun {
    pub outline: Outline,
    /// The shares that may have rows, each with the addresses of the nodes that hold it.
    pub shares: BTreeMap<Share, Vec<String>>,
    /// Every node that holds something.
    pub nodes: Vec<String>,
}

/// Asks which of the stretches that an earlier backup has of a share, each with its rows, are unchanged.
#[derive(Serialize, Deserialize)]
pub struct Compare {
    pub backup: BackupId,
    pub share: Share,
    pub earlier: BackupId,
    /// Ascending.
    pub stretches: Vec<(Stretch, u64)>,
}

/// Asks for a share's files in turn. Number 0 starts it afresh.
#[derive(Serialize, Deserialize)]
pub struct NextFile {
    pub backup: BackupId,
    pub share: Share,
    pub number: u32,
    /// With number 0, the stretches to leave out.
    pub unchanged: Vec<Stretch>,
}

#[derive(Serialize, Deserialize)]
pub struct File {
    pub rows: u64,
    pub stretch: Option<Stretch>,
    pub parquet: Bytes,
    /// The greatest value of a stream's time column, in that column's units.
    #[serde(default, with = "tidemark_base::release::Added::<5>")]
    pub newest: Option<i64>,
}

/// Keeps a node's hold for another [`LEASE`].
#[derive(Clone, Serialize, Deserialize)]
pub struct Renew(pub BackupId);

#[derive(Clone, Serialize, Deserialize)]
pub struct Release(pub BackupId);

#[derive(Serialize, Deserialize)]
pub struct BeginRestore {
    pub outline: Outline,
    /// Whether views may lose what expired rows gave them, so that the cluster keeps its partitions.
    pub may_forget: bool,
}

#[derive(Serialize, Deserialize)]
pub struct Restoring {
    /// The addresses of the nodes that are up.
    pub nodes: Vec<String>,
    pub carries_state: bool,
    /// An earlier run has loaded every file.
    pub is_loaded: bool,
}

/// Asks how many bytes of files a node may be sent at a time. A larger file goes alone.
#[derive(Serialize, Deserialize)]
pub struct RoomForFiles;

#[derive(Serialize, Deserialize)]
pub struct LoadFile {
    pub backup: BackupId,
    /// Its place in the backup's list, which names its writes.
    pub number: u32,
    pub contents: Contents,
    /// Its table is one that [`BeginTable`] has made.
    pub is_alone: bool,
    pub parquet: Bytes,
}

/// Says that every file of this tier has been loaded.
#[derive(Serialize, Deserialize)]
pub struct EndTier(pub BackupId, pub u32);

/// Opens the cluster if each table has these many rows, and waits until its views can be read.
#[derive(Serialize, Deserialize)]
pub struct FinishRestore {
    pub backup: BackupId,
    pub rows: BTreeMap<RelationId, u64>,
    pub settings: BTreeMap<String, Duration>,
}

/// Creates a table like one of a backup's, in place of any that an earlier try has left. The reply
/// also has the addresses of the nodes that are up.
#[derive(Serialize, Deserialize)]
pub struct BeginTable {
    pub outline: Outline,
    pub table: RelationId,
    pub name: String,
    /// It fails if filling the table's views anew would lose what expired rows gave them.
    pub keeps_history: bool,
}

/// Opens that table to readers, and perhaps creates its views. The reply says why any has failed.
#[derive(Serialize, Deserialize)]
pub struct FinishTable {
    pub outline: Outline,
    pub old: RelationId,
    pub new: RelationId,
    pub with_views: bool,
    /// How many the backup has.
    #[serde(default, with = "tidemark_base::release::Added::<5>")]
    pub rows: Option<u64>,
    /// As in [`BeginTable`].
    #[serde(default, with = "tidemark_base::release::Added::<5>")]
    pub keeps_history: bool,
}

/// Replies as [`BeginTable`] does if an earlier run has restored the table, and it lacks some views.
#[derive(Serialize, Deserialize)]
pub struct FindRestored {
    pub outline: Outline,
    pub table: RelationId,
    pub since: Since<5>,
}

/// Gives a table of [`BeginTable`] its records in one file of the backup's `tidemark_loads`.
#[derive(Serialize, Deserialize)]
pub struct AdoptLoads {
    pub backup: BackupId,
    pub number: u32,
    pub ledger: Relation,
    /// What those records call the table.
    pub load_id: String,
    pub table: RelationId,
    pub parquet: Bytes,
    pub since: Since<5>,
}

requests! {
    BeginBackup => Begun, 560, Bulk;
    NextFile => Option<File>, 561, Bulk;
    Renew => (), 562, Control;
    Release => (), 563, Control;
    holding::Hold => holding::Holding, 564, Bulk;
    BeginRestore => Restoring, 565, Bulk;
    LoadFile => (), 566, Bulk;
    FinishRestore => (), 567, Control;
    restoring::FoundGroups => (), 568, Control;
    EndTier => (), 569, Control;
    RoomForFiles => u64, 579, Control;
    Compare => Vec<Stretch>, 583, Bulk;
    BeginTable => (RelationId, Vec<String>), 584, Bulk;
    FinishTable => Vec<Error>, 585, Bulk;
    FindRestored => Option<(RelationId, Vec<String>)>, 696, Bulk;
    AdoptLoads => (), 697, Bulk;
}

/// One node's part in backups and restores.
pub struct Backups {
    node: Arc<Node>,
    holds: Holds,
}

impl Backups {
    /// Answers the commands' calls for as long as the node runs.
    pub fn start(node: Arc<Node>) -> Arc<Self> {
        let backups = Arc::new(Self { node, holds: Holds::default() });
        backups.serve_calls();
        tokio::spawn(restoring::keep_founding(Arc::downgrade(&backups)));
        backups
    }

    fn serve_calls(self: &Arc<Self>) {
        self.serve(|own, BeginBackup| own.begin_backup());
        self.serve(Self::hold);
        self.serve(Self::compare_stretches);
        self.serve(Self::next_file);
        self.serve(|own, Renew(backup)| async move { own.holds.renew(backup).map(drop) });
        self.serve(|own, Release(backup)| async move {
            own.holds.release(backup);
            Ok(())
        });
        self.serve(Self::begin_restore);
        self.serve(Self::found_groups);
        // A file is held as it arrived, and as part of its request.
        self.serve(|own, RoomForFiles| async move {
            Ok(own.node.budgets.connections.limit_bytes() as u64 / 2)
        });
        self.serve(|own, file: LoadFile| async move {
            let _memory = own.node.budgets.connections.charge(file.parquet.len());
            own.load_file(file).await
        });
        self.serve(Self::end_tier);
        self.serve(Self::finish_restore);
        self.serve(Self::begin_table);
        self.serve(Self::finish_table);
        self.serve(Self::find_restored);
        self.serve(Self::adopt_loads);
    }

    fn serve<R: tidemark_net::Request, F>(self: &Arc<Self>, answer: fn(Arc<Self>, R) -> F)
    where
        F: Future<Output = tidemark_base::Result<R::Reply>> + Send + 'static,
    {
        let own = self.clone();
        self.node.net().serve(move |_, request| answer(own.clone(), request));
    }
}
