//! The columns that SQL sees of a table, and what new rows must have in them.
//!
//! A stored column keeps its position, its Arrow type and whether it can be NULL for good, so no
//! stored byte ever changes its meaning. A column is changed by hiding positions and adding new ones:
//!
//! | change | what is stored from then on |
//! |---|---|
//! | Drop | A filler, at the hidden position |
//! | Another type, or NULL allowed | The same, and the values at a new position with a [`Fallback`] |
//! | Add with a default | The values at a new position with a fallback |
//!
//! A column's *id* is its first position.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tidemark_base::{Code, Error, Result};

use crate::{Column, ColumnType, Relation};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Design {
    /// Positions.
    pub hidden: BTreeSet<usize>,
    /// By position. The next one is a hidden *marker*, which is NULL in the rows that were written
    /// without these two, and true in all others.
    pub fallbacks: BTreeMap<usize, Fallback>,
    /// SQL, by column id. It is read in its writer's time zone.
    pub defaults: BTreeMap<usize, String>,
    /// The ids of the columns that are `NOT NULL`, though they are stored as if they were not.
    pub required: BTreeSet<usize>,
    pub checks: Vec<Check>,
    /// Renamed columns' ids. A source's records may still have these names.
    pub former_names: BTreeMap<String, usize>,
    /// By column id, the digits of a second to which a `timestamp(p)` or a `time(p)` is rounded.
    pub digits: BTreeMap<usize, u8>,
    /// What its primary key was declared as.
    #[serde(default, with = "tidemark_base::release::Added::<5>")]
    pub key_name: Option<String>,
    /// Earlier formats dropped that name, so their keys may have had any.
    #[serde(default, with = "tidemark_base::release::Added::<5>")]
    pub knows_key_name: bool,
}

/// A column's value in the rows that were written without its position.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Fallback {
    Position(usize),
    /// As text.
    Value(String),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Check {
    pub name: String,
    pub sql: String,
    /// The zone in which that is read, unless it is UTC.
    pub time_zone: Option<String>,
    /// The id of the column that each name in it means.
    pub columns: BTreeMap<String, usize>,
    /// False if it was added `NOT VALID`, so that earlier rows may fail it.
    pub is_valid: bool,
}

/// A source's columns as a view's query knows them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SeenColumns {
    pub columns: Vec<Column>,
    pub design: Design,
}

impl Design {
    /// The id of the column that is, or was, at a position.
    pub fn id_at(&self, mut position: usize) -> usize {
        while let Some(Fallback::Position(earlier)) = self.fallbacks.get(&position) {
            position = *earlier;
        }
        position
    }
}

impl Relation {
    /// The positions of the columns that SQL sees, in its order.
    pub fn visible(&self) -> Vec<usize> {
        let mut positions = Vec::from_iter(0..self.columns.len());
        if !self.design.hidden.is_empty() {
            positions.retain(|position| !self.design.hidden.contains(position));
            positions.sort_by_key(|position| self.design.id_at(*position));
        }
        positions
    }

    /// The positions that no column takes its values from, as theirs has been dropped.
    pub fn dropped_positions(&self) -> impl Iterator<Item = usize> {
        let Design { hidden, fallbacks, .. } = &*self.design;
        hidden.iter().copied().filter(|&at| {
            let is_marker = at > 0 && fallbacks.contains_key(&(at - 1));
            !is_marker && hidden.contains(&self.position_of_id(self.design.id_at(at)))
        })
    }

    /// The id of each column that has been dropped, and the name that it had then.
    pub fn dropped_columns(&self) -> impl Iterator<Item = (usize, &str)> {
        let is_last = |at: &usize| self.position_of_id(self.design.id_at(*at)) == *at;
        self.dropped_positions().filter(is_last).filter_map(|at| {
            let hidden = self.columns[at].name.trim_end_matches('\'');
            Some((self.design.id_at(at), hidden.strip_prefix('(')?.strip_suffix(" before)")?))
        })
    }

    /// The names that a column has had, unless another has them now, or a newer one was dropped with them.
    pub fn former_names_of(&self, id: usize) -> Vec<&str> {
        let is_taken = |name: &str| {
            self.position_of(name).is_ok()
                || self.dropped_columns().any(|(other, own)| other > id && own == name)
        };
        let names = self.design.former_names.iter().filter(|it| *it.1 == id);
        names.map(|it| &**it.0).filter(|name| !is_taken(name)).collect()
    }

    /// The types as which a column has been stored, the oldest first. Each is with the position that
    /// took its place, and those rise with the table's changes.
    pub fn former_types_of(&self, id: usize) -> Vec<(usize, ColumnType)> {
        let (mut types, mut at) = (Vec::new(), self.position_of_id(id));
        while let Some(&Fallback::Position(earlier)) = self.design.fallbacks.get(&at) {
            let of = self.columns[earlier].data_type;
            types.extend((of != self.columns[at].data_type).then_some((at, of)));
            at = earlier;
        }
        types.reverse();
        types
    }

    /// The column at a visible position, as SQL sees it.
    pub fn declared(&self, position: usize) -> Column {
        Column { nullable: !self.is_required(position), ..self.columns[position].clone() }
    }

    /// All of those, each with its `attnum`.
    pub fn declared_columns(&self) -> impl Iterator<Item = (i32, Column)> {
        self.visible().into_iter().map(|at| (self.design.id_at(at) as i32 + 1, self.declared(at)))
    }

    pub(crate) fn attnum_of(&self, name: &str) -> Result<i32> {
        Ok(self.design.id_at(self.position_of(name)?) as i32 + 1)
    }

    pub(crate) fn has_attnum(&self, attnum: i32) -> bool {
        let position = self.position_of_id(attnum as usize - 1);
        position < self.columns.len() && !self.design.hidden.contains(&position)
    }

    /// The position of the visible column of this name, or `42703`.
    pub fn position_of(&self, name: &str) -> Result<usize> {
        let position = self.columns.iter().position(|column| column.name == name);
        position.filter(|position| !self.design.hidden.contains(position)).ok_or_else(|| {
            let message = format!("column \"{name}\" of relation \"{}\" does not exist", self.name);
            Code::UNDEFINED_COLUMN.error(message)
        })
    }

    /// A position's name in Parquet files. One that lacks earlier rows' values must not pass for its column.
    pub fn name_in_files(&self, position: usize) -> String {
        match self.design.fallbacks.contains_key(&position)
            && !self.design.hidden.contains(&position)
        {
            true => self.hidden_name(position, "after"),
            false => self.columns[position].name.clone(),
        }
    }

    /// The position that a column has now.
    pub fn position_of_id(&self, id: usize) -> usize {
        let mut later = self.design.fallbacks.keys().copied();
        later.rfind(|position| self.design.id_at(*position) == id).unwrap_or(id)
    }

    /// Whether a new row must not have NULL at a position.
    pub fn is_required(&self, position: usize) -> bool {
        let Design { required, hidden, .. } = &*self.design;
        !self.columns[position].nullable
            || required.contains(&self.design.id_at(position)) && !hidden.contains(&position)
    }

    /// The digits of a second that a position keeps, if they are fewer than six.
    pub fn digits_at(&self, position: usize) -> Option<u8> {
        self.design.digits.get(&self.design.id_at(position)).copied()
    }

    pub fn too_altered_to_follow(&self) -> Error {
        Code::NOT_SUPPORTED.error(format!(
            "cannot follow the changes of \"{}\", since its columns have been altered; \
             use a materialized view of it",
            self.name
        ))
    }

    pub fn null_violation(&self, position: usize) -> Error {
        Code::NOT_NULL_VIOLATION.error(format!(
            "null value in column \"{}\" of relation \"{}\" violates not-null constraint",
            self.columns[position].name, self.name
        ))
    }

    /// The SQL for what a new row has at a position that its writer leaves out, unless that is NULL.
    pub fn default_at(&self, position: usize) -> Option<&str> {
        let (design, column) = (&*self.design, &self.columns[position]);
        if !design.hidden.contains(&position) {
            return design.defaults.get(&design.id_at(position)).map(String::as_str);
        }
        match column.data_type {
            _ if position > 0 && design.fallbacks.contains_key(&(position - 1)) => Some("true"),
            _ if column.nullable => None,
            of => Some(of.filler()),
        }
    }
}

impl ColumnType {
    /// The SQL for what is stored at a hidden position that cannot be NULL.
    fn filler(self) -> &'static str {
        use ColumnType::*;
        match self {
            Boolean | SmallInt | Int | BigInt | Real | Double | Numeric { .. } | AnyNumeric => {
                "'0'"
            }
            Text | Varchar { .. } | Interval | Json | Jsonb => "'0'",
            Date | Timestamp | TimestampTz => "'2000-01-01'",
            Time => "'00:00'",
            Uuid => "'00000000-0000-0000-0000-000000000000'",
            Array(_) => "'{}'",
        }
    }

    /// Whether another type holds each value of this one exactly.
    pub fn widens_to(self, other: Self) -> bool {
        use ColumnType::*;
        // Before and after the point.
        let digits = |of| match of {
            SmallInt => Some((5, 0)),
            Int => Some((10, 0)),
            BigInt => Some((19, 0)),
            Numeric { precision, scale } => Some((i32::from(precision) - i32::from(scale), scale)),
            _ => None,
        };
        match (self, other) {
            (Text | Varchar { .. }, Text | Varchar { max_chars: None }) => true,
            (Varchar { max_chars: Some(own) }, Varchar { max_chars: Some(wider) }) => own <= wider,
            (SmallInt, Int | Real) | (SmallInt | Int, BigInt | Double) | (Real, Double) => true,
            (Date, Timestamp) => true,
            (_, AnyNumeric) if digits(self).is_some() => true,
            (_, Numeric { .. }) => {
                digits(self).zip(digits(other)).is_some_and(|(a, b)| a.0 <= b.0 && a.1 <= b.1)
            }
            _ => self == other,
        }
    }
}
