//! The little that a replica remembers of an object. The rest of its description is in the object.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidemark_base::{Epoch, Error, Position, Result};
use tidemark_catalog::{ColumnType, Relation};

use super::{List, ObjectFile, Objects};
use crate::filter::{Bounds, Condition, Filter, Value};
use crate::guests::{IDENTITY_COLUMNS, host_of};
use crate::segment::{Info, Segment, Trailer};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Name {
    /// An index into its list's folders.
    pub folder: u32,
    /// Random.
    pub id: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Object {
    pub name: Name,
    pub holds_guests: bool,
    pub first: Position,
    pub last: Position,
    pub rows: usize,
    pub plain_bytes: usize,
    pub width: u16,
    /// An index into its list's namings.
    pub naming: u32,
    /// It has no row that this epoch or an earlier one has deleted. A recovery takes that back.
    pub purged_through: Option<Epoch>,
    /// A number of regions with which all its rows are at home, or zero. No split changes that.
    pub is_home_among: u32,
    /// The greatest value of the time column, unless a row has none.
    pub newest: Option<i64>,
    pub bounds: Bounded,
    pub trailer: Trailer,
}

/// The least and greatest of the key, of each time and of guests' identities, by column.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Bounded(pub(super) Box<[(u16, i64, i64)]>);

impl Object {
    /// `table` is the one that its rows are stored as.
    pub fn new(name: Name, table: &Relation, info: &Info, trailer: Trailer) -> Self {
        use ColumnType::{Date, Timestamp, TimestampTz};
        let holds_guests = host_of(table.id).is_some();
        let is_kept = |&index: &usize| {
            matches!(table.columns[index].data_type, Date | Timestamp | TimestampTz)
                || table.shard_by() == Some(index)
                || holds_guests && index < IDENTITY_COLUMNS
        };
        let bounds = |index: usize| match info.columns[index].bounds {
            Bounds::Between(Value::Int(low), Value::Int(high)) => Some((index as u16, low, high)),
            _ => None,
        };
        let time = table.time_column.filter(|&index| !info.columns[index].has_nulls);
        Self {
            name,
            holds_guests,
            first: info.first,
            last: info.last,
            rows: info.rows,
            plain_bytes: info.plain_bytes,
            width: info.columns.len() as u16,
            naming: 0,
            purged_through: None,
            is_home_among: 0,
            newest: time.and_then(bounds).map(|(.., high)| high),
            bounds: Bounded((0..info.columns.len()).filter(is_kept).filter_map(bounds).collect()),
            trailer,
        }
    }

    /// How a step says that it is removed.
    pub fn key(&self) -> (Name, Position) {
        (self.name, self.first)
    }
}

impl Bounded {
    /// What holds for the rows of both.
    pub fn join(&self, other: &Self) -> Self {
        let join = |&(column, low, high): &(u16, i64, i64)| {
            other.of(column.into()).map(|other| (column, low.min(other.0), high.max(other.1)))
        };
        Self(self.0.iter().filter_map(join).collect())
    }

    pub fn of(&self, column: usize) -> Option<(i64, i64)> {
        self.0.iter().find(|it| usize::from(it.0) == column).map(|it| (it.1, it.2))
    }

    /// As [`Segment::may_match`].
    pub fn may_match(&self, filter: &Filter, width: usize) -> bool {
        filter.conditions.iter().all(|Condition { column, test }| {
            let bounds = self.of(*column).filter(|_| *column < width);
            bounds.is_none_or(|(low, high)| test.may_match(&Bounds::integers(low, high)))
        })
    }
}

/// An object that is being read. It is not deleted while its list is held.
#[derive(Clone, Debug)]
pub(crate) struct ColdPiece {
    pub object: Arc<Object>,
    pub(super) list: Arc<List>,
    pub(super) store: Option<Arc<dyn Objects>>,
    /// Present once all of it is at hand.
    pub(super) file: Option<Arc<dyn ObjectFile>>,
}

impl ColdPiece {
    fn file(&self) -> Result<Arc<dyn ObjectFile>> {
        let (url, bytes) = (self.list.url(self.object.name), self.object.trailer.object_bytes());
        match (&self.file, &self.store) {
            (Some(file), _) => Ok(file.clone()),
            (None, Some(store)) => store.open(&url, bytes),
            (None, None) => Err(Error::internal("the region was opened without its cold store")),
        }
    }

    /// As [`ObjectFile::poll`].
    pub fn poll(&mut self) -> Result<bool> {
        let file = self.file()?;
        self.file = file.poll()?.then_some(file);
        Ok(self.file.is_some())
    }

    /// Fetches all of it. Blocks.
    pub fn fetch(&mut self) -> Result<()> {
        let file = self.file()?;
        file.fetch(std::slice::from_ref(&(0..self.object.trailer.object_bytes())))?;
        self.file = Some(file);
        Ok(())
    }

    /// Blocks.
    pub fn open(&self) -> Result<Arc<Segment>> {
        Segment::of_object(&self.list.url(self.object.name), self.file()?, self.object.trailer)
    }
}
