//! Keeping a deletion from the cohorts that never got its row.
//!
//! A view that is created while a stream's held rows are hidden goes without them. If another view
//! then fails, they can be corrected. A deleted row reaches the readers without its identity, so the
//! writer lists those that each cohort lacks, by their places among the rows that it deletes.

use std::collections::BTreeMap;

use arrow::array::{ArrayRef, BooleanArray, RecordBatch};
use arrow::compute::filter_record_batch;
use serde::{Deserialize, Serialize};
use tidemark_base::{CohortId, Error, Ordinals, RelationId, Result};
use tidemark_catalog::{Catalog, Op, Relation};
use tidemark_storage::SavedWrite;

use crate::Cutoff;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Spared(BTreeMap<RelationId, OfStream>);

#[derive(Clone, Default, Serialize, Deserialize)]
struct OfStream {
    deleted: u32,
    lacking: BTreeMap<CohortId, Ordinals>,
}

impl Spared {
    /// Takes the next rows that are deleted from a stream, as their columns and then their identities.
    pub fn add(
        &mut self,
        catalog: &Catalog,
        stream: &Relation,
        columns: &[ArrayRef],
    ) -> Result<()> {
        let (own, identity) =
            (self.0.entry(stream.id).or_default(), &columns[stream.columns.len()..]);
        for (cohort, omitted) in catalog.lacking_held_rows(stream) {
            let Some(cutoff) = Cutoff::of_omission(stream, omitted) else { continue };
            let lacked = cutoff.covered(&columns[cutoff.expiry.column], identity)?;
            let more: Ordinals = lacked.set_indices().map(|row| own.deleted + row as u32).collect();
            if more.count() > 0 {
                let known = own.lacking.entry(cohort).or_default();
                *known = known.union(&more);
            }
        }
        own.deleted += identity[0].len() as u32;
        Ok(())
    }

    pub fn is_empty(&self) -> bool {
        self.0.values().all(|it| it.lacking.is_empty())
    }

    /// Those of the `rows` of a write's part that a cohort takes, unless that is all of them.
    pub fn taken_by(
        &self,
        cohort: CohortId,
        (write, part): (&SavedWrite, usize),
        rows: &RecordBatch,
    ) -> Result<Option<RecordBatch>> {
        let (table, deletes) = (write.parts[part].table, |op| matches!(op, Op::Delete { .. }));
        let lacking = self.0.get(&table).and_then(|it| it.lacking.get(&cohort));
        let Some(lacking) = lacking.filter(|_| deletes(write.parts[part].op)) else {
            return Ok(None);
        };
        let earlier = write.parts[..part].iter().filter(|it| it.table == table && deletes(it.op));
        let places = (earlier.map(|it| it.rows).sum::<u32>()..).take(rows.num_rows());
        let taken: BooleanArray = places.map(|place| Some(!lacking.contains(place))).collect();
        filter_record_batch(rows, &taken).map(Some).map_err(Error::internal)
    }

    /// The cohorts that take only some of the rows of a write's part, each with those.
    pub fn shares(
        &self,
        (write, part): (&SavedWrite, usize),
        rows: &RecordBatch,
    ) -> Result<BTreeMap<CohortId, RecordBatch>> {
        let mut shares = BTreeMap::new();
        for &cohort in self.0.get(&write.parts[part].table).iter().flat_map(|it| it.lacking.keys())
        {
            shares.extend(self.taken_by(cohort, (write, part), rows)?.map(|it| (cohort, it)));
        }
        Ok(shares)
    }
}
