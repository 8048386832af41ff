//! The entries of a region's log, and the replies to them.
//!
//! An entry is a sealed [`Entry`], followed inside the seal by a stretch of the write's encoded
//! parts, if it has one. A small write is one `Write` entry. A large one is cut anywhere into
//! `Chunk`s, which the `Write` closes: only that entry saves anything, and its position is the write's.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidemark_base::{
    BackupId, CatalogVersion, Decision, Epoch, Error, Position, RelationId, Result, Timestamp,
    codec,
};

use crate::cold::Step;
use crate::intents::Intent;
use crate::name_tables::Tables;
use crate::names::SavedNames;
use crate::tail::{Advance, Heritage, Rewind};

/// The longest name of a write.
pub const MAX_NAME_BYTES: usize = 512;
/// So many of the longest names fit a log entry.
pub const NAMES_PER_ENTRY: usize = 1024;

/// New kinds go at the end, because the index of each is stored.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Entry {
    Chunk {
        token: Token,
        index: u32,
    },
    Write {
        header: Header,
        chunks: u32,
    },
    Settle {
        through: Position,
        rejected: Vec<Position>,
    },
    DropTables(Vec<RelationId>),
    Intend(Intent),
    Decide(Decision),
    Outdate {
        tables: Vec<RelationId>,
        before: CatalogVersion,
    },
    FindName {
        name: String,
        tables: Tables,
        #[serde(default, deserialize_with = "tidemark_base::codec::since_4")]
        splits: Option<u32>,
    },
    WatchNames,
    AdoptNames {
        names: Vec<SavedNames>,
        logged_at: Timestamp,
    },
    Halt {
        recovery: u64,
        whole_through: Option<Position>,
    },
    Rewind(Rewind),
    RaiseRetention {
        to: Duration,
        logged_at: Timestamp,
    },
    LowerRetention {
        to: Duration,
        logged_at: Timestamp,
    },
    Cold {
        stream: RelationId,
        version: Position,
        at: Timestamp,
        step: Step,
    },
    NoteBackup(BackupId),
    Split(Heritage),
}

impl Entry {
    pub fn seal(&self, payload: &[u8]) -> Bytes {
        codec::encode_with(self, |bytes| {
            // The spare bytes take the seal's trailer without a second copy.
            bytes.reserve_exact(payload.len() + 8);
            bytes.extend_from_slice(payload);
        })
    }
}

/// What lets a region recognize a repeat.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Header {
    /// The client's `write_id`.
    pub name: Option<String>,
    pub token: Token,
    /// The gateway's clock, by which names and tokens expire.
    pub logged_at: Timestamp,
    pub name_retention: Duration,
    /// The tables that its statements name, whether or not it has rows for them.
    #[serde(default, deserialize_with = "tidemark_base::codec::since_2")]
    pub tables: Tables,
    /// The newest catalog in which its gateway has found them as it took them to be.
    #[serde(default, deserialize_with = "tidemark_base::codec::since_2")]
    pub catalog: CatalogVersion,
    /// Its gateway will send the region no token again whose sequence is below this.
    #[serde(default, deserialize_with = "tidemark_base::codec::since_2")]
    pub oldest_open: u64,
    /// For a write to a keyed table, the newest epoch that had committed before it. A recovery that
    /// has lost the epochs' records orders such writes by it.
    #[serde(default, deserialize_with = "tidemark_base::codec::since_3")]
    pub follows: Epoch,
    #[serde(default, deserialize_with = "tidemark_base::codec::since_4")]
    pub misses: Misses,
    #[serde(default, deserialize_with = "tidemark_base::codec::since_4")]
    pub advance: Option<Advance>,
    /// The number of splits by which its gateway has found its producer to be at home here, if it has.
    #[serde(default, deserialize_with = "tidemark_base::codec::since_4")]
    pub splits: Option<u32>,
}

/// The tables in which a write's statements found no row to change, each with the epoch that was
/// read. No part shows those, and a recovery that loses the epoch may bring such a row back.
pub type Misses = BTreeSet<(RelationId, Epoch)>;

/// Marks a gateway's own retries of one write. `source` is random for each process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Token {
    pub source: u64,
    pub sequence: u64,
}

/// A write's name that equals none from another scope, but has the same producer.
pub fn scoped_name(scope: &str, name: &str) -> String {
    format!("{scope}\0{name}")
}

pub(crate) fn unscoped(name: &str) -> &str {
    name.split_once('\0').map_or(name, |(_scope, name)| name)
}

/// The producer of a named write: the text before the last `:`, or the whole name.
pub fn producer_of(name: &str) -> &str {
    let name = unscoped(name);
    name.rsplit_once(':').map_or(name, |(producer, _)| producer)
}

/// A region's reply to the last entry of a write.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    /// Saved at this position, now or by an earlier try with the same token.
    Saved(Position),
    /// Another write has saved the name.
    Duplicate,
    /// An unsettled guarded write holds the name, or the source's offsets. Nothing was saved: ask again shortly.
    Undecided,
    /// One of the tables was dropped. Nothing was saved.
    TableDropped,
    /// Another write has saved the name, and was for these tables, which lack one of this write's.
    DuplicateFor(Vec<RelationId>),
    /// Its gateway has missed a change to one of the tables. Nothing was saved.
    Outdated,
    /// No write has the name that was asked about.
    NameIsFree,
    /// One of the two kinds of duplicate, where the name was saved with a count of rows.
    Counted { duplicate: Box<Outcome>, rows: u32 },
    /// It does not begin at the offsets where its source's last write ended. Nothing was saved.
    OutOfSequence,
    /// The region has had this many splits, and its gateway went by another number. Nothing was saved.
    Misrouted { splits: u32 },
    /// A write to one of the tables has saved the name, which has since expired. Nothing was saved.
    Lapsed(tidemark_base::release::Since<5>),
}

impl Outcome {
    /// An error means that the entries were malformed or incomplete, and this try saved nothing.
    pub fn decode(reply: &[u8]) -> Result<Self> {
        codec::decode::<Result<Self>>(reply)?
    }

    pub(crate) fn encode(outcome: &Result<Self>) -> Bytes {
        codec::encode(outcome)
    }
}

/// Gives the verdict on every guarded write up to `through` that has none yet.
pub fn settle_entry(through: Position, rejected: &[Position]) -> Bytes {
    Entry::Settle { through, rejected: rejected.to_vec() }.seal(&[])
}

/// Logs an intent, which is known by this entry's position.
pub fn intend_entry(intent: Intent) -> Bytes {
    Entry::Intend(intent).seal(&[])
}

/// Enacts and abandons intents. A pin gives it as a write that is not guarded, whose note lists
/// the positions of those that it enacts.
pub fn decide_entry(decision: Decision) -> Bytes {
    Entry::Decide(decision).seal(&[])
}

/// Refuses later writes to these tables, and lets their rows be deleted.
pub fn drop_tables_entry(tables: &[RelationId]) -> Bytes {
    Entry::DropTables(tables.to_vec()).seal(&[])
}

/// Refuses later writes to these tables from gateways whose catalog is older than `before`.
pub fn outdate_entry(tables: &[RelationId], before: CatalogVersion) -> Bytes {
    Entry::Outdate { tables: tables.to_vec(), before }.seal(&[])
}

/// Asks whether a write of this name, to these tables, would be a repeat.
pub fn find_name_entry(name: &str, tables: Tables, splits: Option<u32>) -> Bytes {
    Entry::FindName { name: name.into(), tables, splits }.seal(&[])
}

/// Readies the region to give its names as of a later epoch, for a backup.
pub fn watch_names_entry() -> Bytes {
    Entry::WatchNames.seal(&[])
}

/// Says that a backup's epoch lies before this entry.
pub fn note_backup_entry(backup: BackupId) -> Bytes {
    Entry::NoteBackup(backup).seal(&[])
}

/// Saves names from a backup, or from the region that this one was split from.
pub fn adopt_names_entry(names: Vec<SavedNames>, logged_at: Timestamp) -> Bytes {
    Entry::AdoptNames { names, logged_at }.seal(&[])
}

/// Keeps the names that the region has for at least this long from now.
pub fn raise_retention_entry(to: Duration, logged_at: Timestamp) -> Bytes {
    Entry::RaiseRetention { to, logged_at }.seal(&[])
}

/// Takes back what earlier raises have given the names beyond this long from now.
pub fn lower_retention_entry(to: Duration, logged_at: Timestamp) -> Bytes {
    Entry::LowerRetention { to, logged_at }.seal(&[])
}

/// Has the region stand still for a recovery. A log that was cut short says how far it is whole.
pub fn halt_entry(recovery: u64, whole_through: Option<Position>) -> Bytes {
    Entry::Halt { recovery, whole_through }.seal(&[])
}

/// Ends a halt.
pub fn rewind_entry(rewind: Rewind) -> Bytes {
    Entry::Rewind(rewind).seal(&[])
}

/// Has the region take only the writes that are routed by this many splits, unless it has had more.
pub fn split_entry(heritage: Heritage) -> Bytes {
    Entry::Split(heritage).seal(&[])
}

/// An entry of a write, for another region.
pub fn rerouted_entry(
    entry: &[u8],
    (token, oldest_open): (Token, u64),
    splits: Option<u32>,
) -> Result<Bytes> {
    let (entry, payload) = codec::Payload::of(entry)?.split()?;
    let entry = match entry {
        Entry::Chunk { index, .. } => Entry::Chunk { token, index },
        Entry::Write { header, chunks } => {
            Entry::Write { header: Header { token, oldest_open, splits, ..header }, chunks }
        }
        _ => return Err(Error::internal("the entry is of no write")),
    };
    Ok(entry.seal(payload))
}

/// A write's last entry, for a gateway that has checked the write against a newer catalog.
pub fn rechecked_entry(last: &[u8], catalog: CatalogVersion) -> Result<Bytes> {
    let (Entry::Write { header, chunks }, payload) = codec::Payload::of(last)?.split()? else {
        return Err(Error::internal("the entry closes no write"));
    };
    Ok(Entry::Write { header: Header { catalog, ..header }, chunks }.seal(payload))
}
