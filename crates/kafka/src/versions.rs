//! Whether a new version of an Avro schema has renamed a field.
//!
//! Each partition saves which schemas its records last had, one for each name of a record. A record
//! with another version is compared with that one, as the table's columns are now. A partition's
//! first is compared with the newest earlier version that the others have come to.

use std::collections::BTreeSet;

use itertools::Itertools;
use tidemark_base::Result;
use tidemark_catalog::{Relation, SourceStop};
use tidemark_ingest::records::{AvroSchemas, Reading, Renaming, schema_id};

use crate::habits::{AllHabits, RENAMED, habits_in};
use crate::progress::Reports;
use crate::registry::Registry;
use crate::running::Context;
use crate::topic::Record;

/// What one reader knows of all partitions.
#[derive(Default)]
pub struct Versions {
    seen: BTreeSet<u32>,
    /// The schemas at which it has asked the other nodes.
    asked_at: BTreeSet<u32>,
}

/// The first of some records at which a partition goes from one schema to another.
pub struct Step {
    index: usize,
    from: Option<u32>,
    to: u32,
}

fn schemas_in(habits: &AllHabits) -> Vec<u32> {
    habits.values().flat_map(|it| it.schemas.ids()).collect()
}

/// Takes up some records' schemas.
pub fn follow(schemas: &AvroSchemas, records: &[Record], habits: &mut AllHabits) -> Vec<Step> {
    let ids = records.iter().enumerate().filter_map(|(index, record)| {
        Some((index, (record.partition as u32, schema_id(record.value.as_ref()?)?)))
    });
    let steps = ids.dedup_by(|one, next| one.1 == next.1).filter_map(|(index, (partition, to))| {
        let last = &mut habits.entry(partition).or_default().schemas;
        let is_new = !last.ids().contains(&to) && schemas.are_versions(to, to);
        is_new.then(|| Step { index, from: last.put(to, |it| schemas.are_versions(it, to)), to })
    });
    steps.unique_by(|it| (it.from, it.to)).collect()
}

impl Versions {
    /// The index of the first record that stops the source, given the habits before them all.
    pub async fn first_stop(
        &mut self,
        (Context { node, source, .. }, reading): (&Context, &Reading),
        registry: &mut Registry,
        (records, mut habits): (&[Record], AllHabits),
    ) -> Result<Option<(usize, SourceStop)>> {
        self.learn(schemas_in(&habits), registry, reading).await?;
        let steps = follow(&registry.schemas, records, &mut habits);
        self.seen.extend(steps.iter().map(|it| it.to));
        let table = node.known_catalog().get(source.table)?.clone();
        for Step { index, from, to } in steps {
            if source.accepted_schemas.contains(&to) || !registry.schemas.may_rename(to, &table) {
                continue;
            } else if from.is_none() && self.asked_at.insert(to) {
                let places = Reports::of_live_nodes(node).await.offsets(source);
                self.learn(schemas_in(&habits_in(&places)), registry, reading).await?;
            }
            let schemas = &registry.schemas;
            let newest =
                || self.seen.range(..to).copied().rfind(|it| schemas.are_versions(*it, to));
            let Some(from) = from.or_else(newest) else { continue };
            let renaming = |table: &Relation| schemas.renaming((from, to), table);
            // This node may have yet to hear that the column is renamed too.
            if renaming(&table).is_some()
                && let Some(found) = renaming(node.catalog().await?.get(source.table)?)
            {
                return Ok(Some((index, stop_at(&records[index], (from, to), found))));
            }
        }
        Ok(None)
    }

    async fn learn(
        &mut self,
        ids: Vec<u32>,
        registry: &mut Registry,
        reading: &Reading,
    ) -> Result<()> {
        let new = ids.into_iter().filter(|it| self.seen.insert(*it) && !registry.schemas.has(*it));
        registry.fetch(new.collect(), reading).await.map(drop)
    }
}

fn stop_at(record: &Record, (from, to): (u32, u32), found: Renaming) -> SourceStop {
    let (lost, spare) = (found.lost.join(", "), found.spare.join(", "));
    let cause = match found.lost.iter().find(|it| found.spare.contains(it)) {
        Some(name) => format!("the alias by which {name} filled a column in the schema {from}"),
        None => format!("{lost} of the schema {from}, and no column takes its new {spare}"),
    };
    let error = RENAMED.error(format!(
        "the producer seems to have renamed a field at offset {} of partition {}, since the schema \
         {to} lacks {cause}. If so, rename the table's column too. ALTER SOURCE ... ACCEPT goes on",
        record.offset, record.partition,
    ));
    SourceStop { schema: Some(to), ..SourceStop::new(error, Default::default()) }
}
