//! Reading a segment. A filter is tried against the segment's bounds, then its keys, then the
//! bounds of each zone, and only the pages of the zones that remain are read.

use std::ops::RangeInclusive;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Int32Array};
use arrow::datatypes::Int32Type;
use tidemark_base::{Position, Result};
use tidemark_catalog::{Kind, Relation};

use super::checked::Opened;
use super::keys::KeyFilter;
use super::numbering::Numbering;
use super::reader::Reader;
use super::{ColumnInfo, Segment, WriteSpan};
use crate::filter::{Bounds, Condition, Filter, Test};
use crate::scan::{Batches, Output};

impl Segment {
    /// Whether the segment's bounds let any row pass. The columns from `width` on are hidden ones.
    pub fn may_match(&self, filter: &Filter, width: usize) -> bool {
        filter.conditions.iter().all(|Condition { column, test }| {
            self.column(*column, width).is_none_or(|column| test.may_match(&column.bounds))
        })
    }

    /// A visible column that the segment has. It may have fewer columns than the table, or more.
    pub(crate) fn column(&self, index: usize, width: usize) -> Option<&ColumnInfo> {
        self.info.columns.get(index).filter(|_| index < width)
    }

    /// The rows of the writes at these positions.
    pub fn scan(
        self: &Arc<Self>,
        table: &Relation,
        positions: RangeInclusive<Position>,
        output: Output,
        filter: &Filter,
    ) -> Result<Batches> {
        let opened = Opened::new(self)?;
        let zones = self.select(&opened, table, filter)?;
        if zones.is_empty() {
            return Ok(Box::new(std::iter::empty()));
        }
        let mut columns = output.visible_columns();
        let (mut numbering, mut counted) = (None, None);
        let is_whole = [self.info.first, self.info.last].iter().all(|at| positions.contains(at));
        if !is_whole || output.needs_identities() {
            numbering = Some(Numbering::new(opened.decode(self.info.writes)?, positions, &output));
            columns.push(table.columns.len());
        }
        let has_spans = self.info.has_spans;
        if has_spans && output.needs_ordinals() {
            let all = self.read_numbers(table)?;
            let selected = zones.iter().flat_map(|&zone| &all[self.info.rows_of(zone)]);
            counted = Some(selected.copied().collect::<Vec<_>>().into_iter());
        }
        let reader = Reader::new(self, opened, table, &columns, zones)?;
        Ok(Box::new(reader.map(move |batch| {
            let (arrays, rows) = batch?;
            let find = |index| Ok(arrays[columns.partition_point(|&c| c < index)].clone());
            let Some((numbering, numbers)) = numbering.as_ref().zip(arrays.last()) else {
                return output.batch(rows, find, || unreachable!(), || unreachable!());
            };
            let numbers = &match &mut counted {
                Some(counted) => Int32Array::from(counted.take(rows).collect::<Vec<_>>()),
                None if has_spans => numbering.firsts(numbers.as_primitive()),
                None => numbers.as_primitive().clone(),
            };
            let (positions, ordinals) =
                (|| numbering.positions(numbers), || numbering.ordinals(numbers));
            numbering.keep_visible(output.batch(rows, find, positions, ordinals)?, numbers)
        })))
    }

    /// A whole column, in stored order.
    pub(super) fn read_column(
        self: &Arc<Self>,
        table: &Relation,
        index: usize,
    ) -> Result<Vec<ArrayRef>> {
        let all = self.info.zones().collect();
        let reader = Reader::new(self, Opened::new(self)?, table, &[index], all)?;
        reader.map(|batch| batch.map(|(mut arrays, _)| arrays.remove(0))).collect()
    }

    /// Every row's number in log order, in stored order.
    pub(super) fn read_numbers(self: &Arc<Self>, table: &Relation) -> Result<Vec<i32>> {
        let mut numbers = Vec::with_capacity(self.info.rows);
        for array in self.read_column(table, table.columns.len())? {
            numbers.extend_from_slice(array.as_primitive::<Int32Type>().values());
        }
        if self.info.has_spans {
            let start = |next: &mut i32, span: WriteSpan| {
                Some(std::mem::replace(next, *next + span.rows as i32))
            };
            let mut next: Vec<_> = self.read_writes()?.into_iter().scan(0, start).collect();
            for number in &mut numbers {
                let next = &mut next[*number as usize];
                (*number, *next) = (*next, *next + 1);
            }
        }
        Ok(numbers)
    }

    pub fn read_writes(self: &Arc<Self>) -> Result<Vec<WriteSpan>> {
        Opened::new(self)?.decode(self.info.writes)
    }

    /// The zones that may match.
    fn select(&self, opened: &Opened, table: &Relation, filter: &Filter) -> Result<Vec<usize>> {
        let is_key = |column| table.kind == Kind::Stream { shard_by: Some(column) };
        let mut conditions: Vec<_> = filter.conditions.iter().collect();
        conditions.sort_by_key(|condition| !is_key(condition.column));

        let mut zones: Vec<_> = self.info.zones().collect();
        for Condition { column, test } in conditions {
            let Some(info) = self.column(*column, table.columns.len()) else { continue };
            let narrowed = if is_key(*column) { self.narrow(opened, test)? } else { None };
            let test = narrowed.as_ref().unwrap_or(test);
            if zones.is_empty() || !test.may_match(&info.bounds) {
                return Ok(Vec::new());
            }
            let bounds: Vec<Bounds> = opened.decode(info.zones)?;
            zones.retain(|&zone| bounds.get(zone).is_none_or(|bounds| test.may_match(bounds)));
        }
        Ok(zones)
    }

    /// A test of the key, without the values that the segment surely lacks.
    fn narrow(&self, opened: &Opened, test: &Test) -> Result<Option<Test>> {
        let Some((values, section)) = test.values().zip(self.info.keys) else { return Ok(None) };
        let keys: KeyFilter = opened.decode(section)?;
        Ok(Some(Test::OneOf(values.iter().filter(|v| keys.may_contain(v)).cloned().collect())))
    }
}
