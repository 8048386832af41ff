//! Keeping a deletion from the cohorts that never got its row.
//!
//! A view that is created while a stream's held rows are hidden goes without them. If another view
//! then fails, they can be corrected. A cohort that is [being filled](super::fills) lacks rows too.
//! A deleted row reaches the readers without its identity, so the writer lists those that each
//! cohort lacks, by their places among the rows that it deletes.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::array::{ArrayRef, BooleanArray, RecordBatch};
use arrow::compute::filter_record_batch;
use serde::{Deserialize, Serialize};
use tidemark_base::{
    Attempt, CohortId, Error, Ordinals, RelationId, Result, RowSet, WriteAt, codec,
};
use tidemark_catalog::{Catalog, Op, Relation};
use tidemark_storage::{SavedWrite, identities};

use crate::Cutoff;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Spared(BTreeMap<RelationId, OfStream>);

#[derive(Clone, Default, Serialize, Deserialize)]
struct OfStream {
    deleted: u32,
    lacking: BTreeMap<CohortId, Ordinals>,
    /// Only the writer has the deleted rows' identities. They are copied, so that the rows can go.
    #[serde(skip)]
    identities: Vec<Arc<[(WriteAt, u32)]>>,
}

impl OfStream {
    fn spare(&mut self, cohort: CohortId, places: Ordinals) {
        if places.count() > 0 {
            let known = self.lacking.entry(cohort).or_default();
            *known = known.union(&places);
        }
    }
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
            own.spare(cohort, lacked.set_indices().map(|row| own.deleted + row as u32).collect());
        }
        own.deleted += identity[0].len() as u32;
        own.identities.push(identities(identity).collect());
        Ok(())
    }

    /// Notes that a cohort has yet to be given these of a stream's deleted rows.
    pub fn add_unread(&mut self, cohort: CohortId, stream: RelationId, unread: &RowSet) {
        let own = self.0.entry(stream).or_default();
        let rows = (0..).zip(own.identities.iter().flat_map(|it| it.iter().copied()));
        let lacked =
            rows.filter(|(_, (at, row))| unread.get(at).is_some_and(|it| it.contains(*row)));
        own.spare(cohort, lacked.map(|(place, _)| place).collect());
    }

    /// What follows a note's envelope: this, and then the pause of the fills during which it is true
    /// of them, as far as those say anything.
    pub fn encode(&self, paused_since: Option<Attempt>) -> Vec<u8> {
        match paused_since {
            Some(since) => codec::to_vec(&(self, since)),
            None if self.0.values().all(|it| it.lacking.is_empty()) => Vec::new(),
            None => codec::to_vec(self),
        }
    }

    pub fn decode(bytes: &[u8]) -> Result<(Self, Option<Attempt>)> {
        let (spared, rest) =
            if bytes.is_empty() { Default::default() } else { codec::split(bytes)? };
        Ok((spared, (!rest.is_empty()).then(|| codec::from_slice(rest)).transpose()?))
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
