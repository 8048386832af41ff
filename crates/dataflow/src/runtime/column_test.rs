//! A condition on any column of a view or keyed table, as a test that the store's sketches answer.

use arrow::array::ArrayRef;
use tidemark_base::{RelationId, Result, stable_hash};
use tidemark_state::{Reading, Visit, Wanted};

use crate::operators::aggregate::groups;
use crate::operators::arrangement::{Chunk, scan_chunks};
use crate::operators::flow::Flow;
use crate::operators::stored::{Store, Stored};
use crate::row::codec;
use crate::row::conditions::Limits;

#[derive(Debug)]
pub(crate) struct ColumnTest {
    column: usize,
    pub name: u64,
    pub wanted: Wanted,
}

impl ColumnTest {
    /// `None` if any value will do.
    pub fn new(relation: RelationId, column: usize, limits: Limits) -> Option<Self> {
        let wanted = match limits {
            Limits { values: Some(values), .. } => Wanted::one_of(values.iter().map(|it| hash(it))),
            Limits { least: None, greatest: None, .. } => return None,
            Limits { least, greatest, .. } => {
                let end = |value: Option<Vec<u8>>, open| value.map_or(open, |it| rank(&it));
                Wanted::Between(end(least, 0)..=end(greatest, u128::MAX))
            }
        };
        Some(Self { column, name: u64::from(relation.0) << 32 | column as u64, wanted })
    }

    /// Equalities rule out the most, and then ranges with two ends.
    pub fn looseness(&self) -> u8 {
        match &self.wanted {
            Wanted::Hashes(_) => 0,
            Wanted::Between(it) => 1 + u8::from(*it.start() == 0 || *it.end() == u128::MAX),
        }
    }

    /// A [`tidemark_state::Measure`].
    pub fn measure(
        &self,
        stored: &Stored,
        scan: &mut dyn FnMut(&mut Visit) -> Result<()>,
        readings: &mut Vec<Reading>,
    ) -> Result<()> {
        scan_chunks(scan, |chunk| {
            let counts = row_counts(&stored.store, &chunk)?;
            let (column, mut row) = (self.values(stored, chunk)?, 0);
            let values = codec::encode_keys(std::slice::from_ref(&column), column.len());
            for count in counts {
                readings.push(match (count, &self.wanted) {
                    (1, Wanted::Hashes(_)) => Reading::Value(hash(values.get(row))),
                    (1, _) if values.get(row)[0] != codec::PRESENT => Reading::Nothing,
                    (1, _) => Reading::Value(rank(values.get(row))),
                    _ => Reading::Anything,
                });
                row += count;
            }
            Ok(true)
        })
    }

    /// The column for every stored row. One that is not the view's, or that fails, may have any value.
    fn values(&self, Stored { store, mapper, .. }: &Stored, chunk: Chunk) -> Result<ArrayRef> {
        Ok(match store.decode(chunk)? {
            Flow::Groups(all) => {
                let versions = (0..all.keys.len()).map(|group| groups::new(group) as u32);
                let versions: Vec<_> = versions.collect();
                let input = all.columns(&mapper.reads_of(self.column), &versions)?;
                mapper.column(self.column, &input, versions.len())
            }
            flow => mapper.column(self.column, &flow.rows().columns, flow.rows().len()),
        })
    }
}

/// How many rows each entry decodes to.
fn row_counts(store: &Store, chunk: &Chunk) -> Result<Vec<usize>> {
    let ranked = |mut value: &[u8]| {
        let mut rows = 0;
        while !value.is_empty() {
            rows += codec::take_bytes(&mut value).map(|_| 1)?;
        }
        Ok(rows)
    };
    match store {
        Store::Top(_) => chunk.values.iter().map(ranked).collect(),
        _ => Ok(vec![1; chunk.keys.len()]),
    }
}

fn hash(encoded: &[u8]) -> u128 {
    stable_hash(encoded).into()
}

/// A number that never falls as an encoded value rises.
fn rank(encoded: &[u8]) -> u128 {
    let (mut bytes, value) = ([0; 16], &encoded[1..encoded.len().min(17)]);
    bytes[..value.len()].copy_from_slice(value);
    u128::from_be_bytes(bytes)
}
