//! How the fields of a record differ between two schemas, for some table.

use std::borrow::Cow;

use itertools::Itertools;
use tidemark_catalog::Relation;

use super::AvroSchemas;
use super::schema::{Field, Form, Type};
use crate::records::places::Places;

/// What a later schema has done to the fields of a record.
#[derive(Debug, PartialEq)]
pub struct Renaming {
    /// The earlier one's fields for columns that it leaves unfilled.
    pub lost: Vec<String>,
    /// Its fields that fill no column, and are new or have filled one.
    pub spare: Vec<String>,
}

/// The names that a record's fields go by. One without a column takes that of an alias, unless
/// another field has it.
pub(super) fn names<'a>(fields: &'a [Field], table: &'a Relation) -> Vec<&'a str> {
    let mut places = Places::new(table, false);
    let mut meant = |name: &'a str| places.meant(name.into()).to_vec();
    let mut taken = fields.iter().flat_map(|it| meant(&it.name)).collect_vec();
    let name = |field: &'a Field| {
        for alias in &field.aliases {
            if let ([], &[column]) = (&*meant(&field.name), &*meant(alias))
                && !taken.contains(&column)
            {
                taken.push(column);
                return &**alias;
            }
        }
        &*field.name
    };
    fields.iter().map(name).collect()
}

/// Each field's name, and the position of its column. Nothing if the names reject every such record.
fn columns<'a>(record: &'a Type, table: &'a Relation) -> Option<Vec<(&'a str, Option<usize>)>> {
    let Form::Record(fields) = &record.form else { return None };
    let mut places = Places::new(table, false);
    let named = names(fields, table).into_iter().map(|it| (Cow::from(it), ()));
    places.find(&named.collect_vec()).ok()?;
    Some(fields.iter().map(|it| &*it.name).zip(places.columns).collect())
}

impl AvroSchemas {
    /// The types that a schema's records can have.
    fn records(&self, id: u32) -> impl Iterator<Item = &Type> + Clone {
        self.0.get(&id).into_iter().flatten().flat_map(|schema| {
            let roots = match &schema[schema.root].form {
                Form::Union(branches) => branches,
                _ => std::slice::from_ref(&schema.root),
            };
            roots.iter().map(|it| &schema[*it]).filter(|it| matches!(it.form, Form::Record(_)))
        })
    }

    fn namesakes(&self, one: u32, other: u32) -> impl Iterator<Item = (&Type, &Type)> {
        let pairs = self.records(one).cartesian_product(self.records(other));
        pairs.filter(|(one, other)| one.names.iter().any(|it| other.names.contains(it)))
    }

    /// Whether both are known, and have a record of one name.
    pub fn are_versions(&self, one: u32, other: u32) -> bool {
        self.namesakes(one, other).next().is_some()
    }

    /// Whether there is an earlier schema for which this has a [`Renaming`].
    pub fn may_rename(&self, id: u32, table: &Relation) -> bool {
        self.records(id).filter_map(|it| columns(it, table)).any(|all| {
            let filled = all.iter().filter(|it| it.1.is_some()).count();
            filled < all.len() && filled < table.visible().len()
        })
    }

    /// Nothing unless it both loses a field and gains one.
    pub fn renaming(&self, (earlier, later): (u32, u32), table: &Relation) -> Option<Renaming> {
        self.namesakes(earlier, later).find_map(|(old, new)| {
            let (old, new) = (columns(old, table)?, columns(new, table)?);
            let lost =
                old.iter().filter(|it| it.1.is_some() && new.iter().all(|own| own.1 != it.1));
            let spare = new.iter().filter(|it| it.1.is_none() && !old.contains(it));
            let (lost, spare) = (
                lost.map(|it| it.0.into()).collect_vec(),
                spare.map(|it| it.0.into()).collect_vec(),
            );
            (!lost.is_empty() && !spare.is_empty()).then_some(Renaming { lost, spare })
        })
    }
}
