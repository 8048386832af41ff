//! Definitions of tables and views. A [`Catalog`] is a plain value: the meta group changes it, and
//! each epoch names the version that it was computed under.

mod change;
mod types;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use arrow_schema::{Field, Schema, SchemaRef};
use serde::{Deserialize, Serialize};
use tidemark_base::{CatalogVersion, Code, CohortId, Epoch, RelationId, Result};

pub use change::Change;
pub use types::{ColumnType, UTC};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Catalog {
    pub version: CatalogVersion,
    /// Includes the dropped relations that a cohort's plan still rests on.
    pub relations: BTreeMap<RelationId, Arc<Relation>>,
    /// A view reads only tables and the views of its own or an earlier cohort.
    pub cohorts: BTreeMap<CohortId, Cohort>,
    last_relation: RelationId,
    last_cohort: CohortId,
}

/// Views that are planned together and share state.
///
/// A cohort's members never change, so neither does the layout of its state. It starts empty and
/// is filled from its sources by the first epoch whose catalog has it. A view joins the newest
/// cohort by replacing it with a new one, which is done only while that is cheap.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Cohort {
    /// In order of creation, dropped ones included.
    pub views: Vec<RelationId>,
    /// The [`Cohort::LAYOUT`] that it was created under.
    pub layout: u32,
}

impl Cohort {
    /// The version of the rules that turn views into stored state. It rises whenever the planner
    /// would give existing views another graph, or an operator would store other bytes.
    pub const LAYOUT: u32 = 1;
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Relation {
    /// Assigned when the relation is created.
    pub id: RelationId,
    pub name: String,
    pub columns: Vec<Column>,
    pub kind: Kind,
    pub time_column: Option<usize>,
    pub retention: Option<Duration>,
    pub dropped: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Kind {
    /// A table without a primary key. Its rows live in the regions.
    Stream { shard_by: Option<usize> },
    /// A table with a primary key. Its writes pass through the regions into view state.
    Keyed { primary_key: Vec<usize> },
    /// A materialized view, with what each name in its query meant when it was created.
    View { query: String, sources: BTreeMap<String, RelationId> },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Column {
    pub name: String,
    pub data_type: ColumnType,
    pub nullable: bool,
}

impl Catalog {
    /// The relations that users can see, in order of creation.
    pub fn live(&self) -> impl Iterator<Item = &Arc<Relation>> {
        self.relations.values().filter(|relation| !relation.dropped)
    }

    /// The live relation of that name, or `42P01`.
    pub fn find(&self, name: &str) -> Result<&Arc<Relation>> {
        self.live().find(|relation| relation.name == name).ok_or_else(|| {
            Code::UNDEFINED_TABLE.error(format!("relation \"{name}\" does not exist"))
        })
    }

    /// Whether a relation is gone for good, as opposed to live or not yet created.
    pub fn was_dropped(&self, id: RelationId) -> bool {
        id <= self.last_relation && self.get(id).is_err()
    }

    /// The live relation with that id, or `42P01`.
    pub fn get(&self, id: RelationId) -> Result<&Arc<Relation>> {
        let relation = self.relations.get(&id).filter(|relation| !relation.dropped);
        relation.ok_or_else(|| Code::UNDEFINED_TABLE.error(format!("relation {id} was dropped")))
    }
}

impl Relation {
    pub fn new(name: impl Into<String>, columns: Vec<Column>, kind: Kind) -> Self {
        let (id, name) = (RelationId(0), name.into());
        Self { id, name, columns, kind, time_column: None, retention: None, dropped: false }
    }

    /// The visible columns.
    pub fn schema(&self) -> SchemaRef {
        Arc::new(Schema::new(self.columns.iter().map(Column::field).collect::<Vec<_>>()))
    }

    pub fn is_stream(&self) -> bool {
        matches!(self.kind, Kind::Stream { .. })
    }

    pub fn is_view(&self) -> bool {
        matches!(self.kind, Kind::View { .. })
    }

    /// The relations that a view's query names. A table has none.
    pub fn sources(&self) -> Vec<RelationId> {
        match &self.kind {
            Kind::View { sources, .. } => sources.values().copied().collect(),
            _ => Vec::new(),
        }
    }
}

impl Column {
    pub fn new(name: impl Into<String>, data_type: ColumnType, nullable: bool) -> Self {
        Self { name: name.into(), data_type, nullable }
    }

    pub fn field(&self) -> Field {
        Field::new(&self.name, self.data_type.arrow(), self.nullable)
    }
}

/// What a part of a write does with its rows.
///
/// A write with a `Replace` or `Delete` is *guarded*: its epoch rejects all of it if one of those
/// rows changed after `read_at`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Op {
    /// Appends to a stream, or replaces whatever has the row's primary key.
    Insert,
    Replace {
        read_at: Epoch,
    },
    Delete {
        read_at: Epoch,
    },
    /// Not rows, but what the epoch needs to know of a write that changes a stream's stored rows.
    Note,
}
