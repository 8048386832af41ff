//! A region as the node sees it: entries in, ranges and scans out, with real files.

mod cold;
mod columns;
mod damage;
mod deletes;
mod encoding;
mod expiry;
mod guests;
mod history;
mod names;
mod offsets;
mod pruning;
mod replies;
mod rewinding;
mod shipping;

use std::sync::Arc;
use std::time::Duration;

use arrow::array::{AsArray, Int32Array, Int64Array, RecordBatch, TimestampMicrosecondArray};
use arrow::datatypes::Int64Type;
use bytes::Bytes;
use tempfile::TempDir;
use tidemark_base::machine::{Checkpoint, StateMachine};
use tidemark_base::{Budget, Cut, Epoch, Position, RegionId, Result, Timestamp};
use tidemark_catalog::{Catalog, Change, Column, ColumnType, Kind, Op, Relation, UTC};
use tidemark_storage::{Filter, Header, Oldest, Outcome, Region, Token, Write, WriteBuilder};

const REGION: RegionId = RegionId(3);
const HOUR: Duration = Duration::from_secs(3600);
/// The projection of `events.id` and `_position`.
const ID_AND_POSITION: [usize; 2] = [2, 4];

/// The stream `events (at, key, id)` and the keyed table `owners (id)`.
fn catalog() -> Catalog {
    let columns = vec![
        Column::new("at", ColumnType::TimestampTz, true),
        Column::new("key", ColumnType::Int, false),
        Column::new("id", ColumnType::BigInt, false),
    ];
    let mut events = Relation::new("events", columns, Kind::Stream { shard_by: Some(1) });
    (events.time_column, events.retention) = (Some(0), Some(HOUR.into()));
    let id = vec![Column::new("id", ColumnType::BigInt, false)];
    let owners = Relation::new("owners", id, Kind::Keyed { primary_key: vec![0] });
    create(&create(&Catalog::default(), events), owners)
}

fn create(catalog: &Catalog, table: Relation) -> Catalog {
    catalog.with(Change::Create(table), |_| true).unwrap()
}

/// Rows of `events`, as `(at, key, id)`.
fn events(rows: impl Iterator<Item = (Option<i64>, i32, i64)>) -> WriteBuilder {
    let table = catalog().find("events").unwrap().clone();
    let (times, keys, ids): (Vec<_>, Vec<_>, Vec<_>) = rows.collect();
    let times = TimestampMicrosecondArray::from(times).with_timezone(UTC);
    let (keys, ids) = (Int32Array::from(keys), Int64Array::from(ids));
    let batch =
        RecordBatch::try_new(table.schema(), vec![Arc::new(times), Arc::new(keys), Arc::new(ids)]);
    let mut builder = WriteBuilder::new();
    builder.push(&table, Op::Insert, &batch.unwrap()).unwrap();
    builder
}

/// A write of `events` with these ids, and scattered keys and times.
fn numbered(ids: std::ops::Range<i64>) -> WriteBuilder {
    events(ids.map(|id| (Some(time_of(id)), key_of(id), id)))
}

fn time_of(id: i64) -> i64 {
    id * 7919 % 1_000_003
}

fn key_of(id: i64) -> i32 {
    (id * 31 % 17) as i32
}

/// For tests in which it matters only when the oldest readable epoch was pinned.
fn pinned(pinned_at: Timestamp) -> Oldest {
    Oldest { epoch: Epoch(0), pinned_at }
}

/// Makes a write guarded.
fn guarded(mut builder: WriteBuilder) -> WriteBuilder {
    let table = catalog().find("owners").unwrap().clone();
    let batch = RecordBatch::try_new(table.schema(), vec![Arc::new(Int64Array::from(vec![1]))]);
    builder.push(&table, Op::Delete { read_at: Epoch(1) }, &batch.unwrap()).unwrap();
    builder
}

fn entries(write: &Write, name: Option<&str>, sequence: u64) -> Vec<Bytes> {
    let (name, token) = (name.map(String::from), Token { source: 1, sequence });
    write.entries(&Header {
        name,
        token,
        logged_at: Timestamp(1),
        name_retention: HOUR,
        tables: Default::default(),
        catalog: Default::default(),
        oldest_open: 0,
        follows: Default::default(),
        advance: write.advance.clone(),
        misses: write.misses.clone(),
        splits: None,
    })
}

/// A region, and the log that a host would keep for it.
struct Replica {
    dir: TempDir,
    budget: Budget,
    region: Region,
    catalog: Catalog,
    log: Vec<Bytes>,
}

impl Replica {
    fn new() -> Self {
        let (dir, budget) = (TempDir::new().unwrap(), Budget::new("tails", 1 << 30));
        let region = Region::open(dir.path(), REGION, budget.clone()).unwrap();
        Self { dir, budget, region, catalog: catalog(), log: Vec::new() }
    }

    fn applied(&self) -> Position {
        Position(self.log.len() as u64)
    }

    fn apply(&mut self, entry: Bytes) -> Bytes {
        self.log.push(entry.clone());
        self.region.apply(self.applied(), entry)
    }

    fn propose(&mut self, entries: &[Bytes]) -> Result<Outcome> {
        let replies: Vec<_> = entries.iter().map(|entry| self.apply(entry.clone())).collect();
        Outcome::decode(replies.last().unwrap())
    }

    /// Proposes a write under a fresh token.
    fn save(&mut self, write: WriteBuilder, name: Option<&str>) -> Outcome {
        self.propose(&entries(&write.finish(), name, 1000 + self.log.len() as u64)).unwrap()
    }

    fn flush(&self) {
        self.region.flush(self.applied(), &self.catalog).unwrap();
    }

    fn replay(&self) {
        for index in self.region.durable_position().index()..self.log.len() {
            self.region.apply(Position(index as u64 + 1), self.log[index].clone());
        }
    }

    fn restart(&mut self) {
        self.region = Region::open(self.dir.path(), REGION, self.budget.clone()).unwrap();
        self.replay();
    }

    fn table(&self) -> Arc<Relation> {
        catalog().find("events").unwrap().clone()
    }

    fn read(
        &self,
        table: &Relation,
        projection: &[usize],
        filter: &Filter,
    ) -> Result<Vec<RecordBatch>> {
        let pieces = self.region.scan(table, &Cut::through(self.applied()))?;
        pieces.iter().flat_map(|piece| piece.read(table, projection, filter)).collect()
    }

    /// The ids of `events`, ascending.
    fn ids(&self) -> Vec<i64> {
        let batches = self.read(&self.table(), &ID_AND_POSITION, &Filter::default()).unwrap();
        pairs(&batches).into_iter().map(|(id, _)| id).collect()
    }

    fn files(&self, extension: &str) -> Vec<std::path::PathBuf> {
        let paths = self.dir.path().read_dir().unwrap().map(|entry| entry.unwrap().path());
        paths.filter(|path| path.extension().is_some_and(|own| own == extension)).collect()
    }
}

/// The rows of two `bigint` columns, ascending.
fn pairs(batches: &[RecordBatch]) -> Vec<(i64, i64)> {
    let column = |batch: &RecordBatch, index: usize| {
        batch.column(index).as_primitive::<Int64Type>().values().to_vec()
    };
    let mut rows: Vec<_> =
        batches.iter().flat_map(|b| column(b, 0).into_iter().zip(column(b, 1))).collect();
    rows.sort_unstable();
    rows
}

/// A checkpoint as it arrives at another node, with its files copied into `scratch`.
fn send(from: &Region, scratch: &TempDir) -> Checkpoint {
    carry(from.checkpoint().unwrap(), scratch)
}

fn carry(mut checkpoint: Checkpoint, scratch: &TempDir) -> Checkpoint {
    for path in &mut checkpoint.files {
        let copy = scratch.path().join(path.file_name().unwrap());
        std::fs::copy(&path, &copy).unwrap();
        *path = copy;
    }
    checkpoint.hold = None;
    checkpoint
}
