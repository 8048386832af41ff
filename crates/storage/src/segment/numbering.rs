//! From the numbers of a segment's rows to their identities, and to whether a scan sees them.

use std::ops::{Range, RangeInclusive};

use arrow::array::{BooleanArray, Int32Array, Int64Array, RecordBatch};
use arrow::buffer::BooleanBuffer;
use arrow::compute::filter_record_batch;
use tidemark_base::{Error, Position, Result};

use super::WriteSpan;
use crate::scan::Output;

pub(super) struct Numbering {
    spans: Vec<WriteSpan>,
    /// For each span, the number after its last row.
    ends: Vec<i32>,
    /// The rows with these numbers are in the scan, unless they are deleted.
    visible: Range<i32>,
    survivors: Option<BooleanBuffer>,
}

impl Numbering {
    pub fn new(
        spans: Vec<WriteSpan>,
        positions: RangeInclusive<Position>,
        output: &Output,
    ) -> Self {
        let (mut ends, mut next, mut visible) = (Vec::with_capacity(spans.len()), 0, 0..0);
        for span in &spans {
            next += span.rows as i32;
            ends.push(next);
            if span.position < *positions.start() {
                visible.start = next;
            }
            if span.position <= *positions.end() {
                visible.end = next;
            }
        }
        Self { survivors: output.survivors(&spans), spans, ends, visible }
    }

    /// The first number in each of these spans, which serves wherever only the write matters.
    pub fn firsts(&self, spans: &Int32Array) -> Int32Array {
        spans.unary(|span| self.ends[span as usize] - self.spans[span as usize].rows as i32)
    }

    fn span_of(&self, number: i32) -> usize {
        self.ends.partition_point(|&end| end <= number)
    }

    pub fn positions(&self, numbers: &Int32Array) -> Int64Array {
        numbers.unary(|number| self.spans[self.span_of(number)].position.0 as i64)
    }

    pub fn ordinals(&self, numbers: &Int32Array) -> Int32Array {
        numbers.unary(|number| {
            let index = self.span_of(number);
            let WriteSpan { first_ordinal, rows, .. } = self.spans[index];
            (first_ordinal + rows) as i32 - (self.ends[index] - number)
        })
    }

    pub fn keep_visible(&self, batch: RecordBatch, numbers: &Int32Array) -> Result<RecordBatch> {
        let visible = match &self.survivors {
            None => BooleanArray::from_unary(numbers, |number| self.visible.contains(&number)),
            Some(survivors) => BooleanArray::from_unary(numbers, |number| {
                self.visible.contains(&number) && survivors.value(number as usize)
            }),
        };
        filter_record_batch(&batch, &visible).map_err(Error::internal)
    }
}
