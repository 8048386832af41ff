//! The rows that go into a new segment. They are handed over a column at a time, so that writing
//! needs the memory of a few columns, however wide the table is.

use std::sync::Arc;

use arrow::array::{ArrayRef, UInt32Array};
use arrow::compute::{concat, take};
use tidemark_base::{Code, Error, Result};
use tidemark_catalog::Relation;

use super::{Segment, WriteSpan, layout};
use crate::rows::fixed::Fixed;
use crate::rows::{Part, decode_column, decode_scaled, fixed_of};

/// A slice ends with the part that brings it to this many rows, and so stays in the cache.
const SLICE_ROWS: usize = 8 << 10;

/// A column's values, some rows at a time.
pub type Slices<'a> = Box<dyn Iterator<Item = Result<ArrayRef>> + 'a>;

pub trait Source {
    /// Which writes the rows are from, in log order.
    fn writes(&self) -> Result<Vec<WriteSpan>>;

    /// Whether each span's rows come as they arrived, and not in the order of their ordinals.
    fn is_as_written(&self) -> bool {
        false
    }

    fn plain_bytes(&self) -> usize;

    /// The decimal shape that holds every value of a column of floats, if there is one.
    fn fixed(&self, index: usize) -> Option<Fixed>;

    /// The values of a column, in log order.
    fn column(&self, table: &Relation, index: usize) -> Result<ArrayRef>;

    /// The same in slices, and for doubles that have a shape as its decimals.
    fn slices<'a>(&'a self, table: &'a Relation, index: usize, fixed: Option<Fixed>) -> Slices<'a> {
        let values = self.column(table, index);
        Box::new(std::iter::once(match fixed {
            Some(fixed) => values.map(|doubles| layout::to_decimals(&doubles, fixed)),
            None => values,
        }))
    }
}

/// Parts from the tail.
#[derive(Default)]
pub struct Unflushed {
    parts: Vec<Part>,
    writes: Vec<WriteSpan>,
    rows: usize,
    plain_bytes: usize,
}

impl Unflushed {
    pub fn push(&mut self, span: WriteSpan, part: &Part) {
        self.writes.push(span);
        self.rows += part.rows as usize;
        self.plain_bytes += part.plain_bytes();
        self.parts.push(part.clone());
    }

    pub fn rows(&self) -> usize {
        self.rows
    }
}

impl Source for Unflushed {
    fn writes(&self) -> Result<Vec<WriteSpan>> {
        Ok(self.writes.clone())
    }

    fn is_as_written(&self) -> bool {
        true
    }

    fn plain_bytes(&self) -> usize {
        self.plain_bytes
    }

    fn fixed(&self, index: usize) -> Option<Fixed> {
        fixed_of(self.parts.iter(), index)
    }

    fn column(&self, table: &Relation, index: usize) -> Result<ArrayRef> {
        decode_column(self.parts.iter(), index, table.columns[index].data_type)
    }

    fn slices<'a>(&'a self, table: &'a Relation, index: usize, fixed: Option<Fixed>) -> Slices<'a> {
        let mut rows = 0;
        let is_last = move |part: &Part| {
            rows = if rows >= SLICE_ROWS { 0 } else { rows } + part.rows as usize;
            rows >= SLICE_ROWS
        };
        Box::new(self.parts.split_inclusive(is_last).map(move |parts| match fixed {
            Some(fixed) => decode_scaled(parts.iter(), index, fixed),
            None => decode_column(parts.iter(), index, table.columns[index].data_type),
        }))
    }
}

/// Segments that follow each other in the log.
pub struct Merged<'a> {
    segments: &'a [Arc<Segment>],
    /// For each row in log order, where it lies when the segments are read one after the other.
    places: UInt32Array,
}

impl<'a> Merged<'a> {
    pub fn new(table: &Relation, segments: &'a [Arc<Segment>]) -> Result<Self> {
        if segments.iter().any(|segment| segment.info.columns.len() > table.columns.len()) {
            return Err(
                Code::RETRY.error("this node has yet to hear of a column that a segment has")
            );
        }
        let mut places = vec![0; segments.iter().map(|segment| segment.info.rows).sum()];
        let mut place = 0;
        for segment in segments {
            let first = place as usize;
            for number in segment.read_numbers(table)? {
                places[first + number as usize] = place;
                place += 1;
            }
        }
        Ok(Self { segments, places: places.into() })
    }
}

impl Source for Merged<'_> {
    fn writes(&self) -> Result<Vec<WriteSpan>> {
        let writes = self.segments.iter().map(Segment::read_writes);
        Ok(writes.collect::<Result<Vec<_>>>()?.concat())
    }

    fn plain_bytes(&self) -> usize {
        self.segments.iter().map(|segment| segment.info.plain_bytes).sum()
    }

    fn fixed(&self, index: usize) -> Option<Fixed> {
        let mut columns = self.segments.iter().map(|segment| segment.info.columns.get(index));
        columns.try_fold(Fixed::default(), |all, column| all.join(column?.fixed?))
    }

    fn column(&self, table: &Relation, index: usize) -> Result<ArrayRef> {
        let mut arrays = Vec::new();
        for segment in self.segments {
            arrays.extend(segment.read_column(table, index)?);
        }
        let all = concat(&arrays.iter().map(AsRef::as_ref).collect::<Vec<_>>());
        drop(arrays);
        all.and_then(|all| take(&all, &self.places, None)).map_err(Error::internal)
    }
}
