//! Reading a segment. A filter is tried against the segment's bounds, then its keys, then the
//! bounds of each zone, and only the pages of the zones that remain are read.

use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Int32Array, new_null_array};
use arrow::datatypes::{DataType, Int32Type};
use parquet::arrow::ProjectionMask;
use parquet::arrow::arrow_reader::{
    ArrowReaderOptions, ParquetRecordBatchReader, ParquetRecordBatchReaderBuilder, RowSelection,
    RowSelectionPolicy,
};
use parquet::file::metadata::{PageIndexPolicy, ParquetMetaData};
use tidemark_base::{Position, Result};
use tidemark_catalog::{Kind, Relation};

use super::checked::{Opened, Pages};
use super::keys::KeyFilter;
use super::numbering::Numbering;
use super::{ColumnInfo, Segment, WriteSpan, ZONE_ROWS, layout};
use crate::filter::{Bounds, Condition, Filter, Test};
use crate::rows::fixed::Fixed;
use crate::scan::{BATCH_BYTES, BATCH_ROWS, Batches, Output};

impl Segment {
    /// Whether the segment's bounds let any row pass. The columns from `width` on are hidden ones.
    pub fn may_match(&self, filter: &Filter, width: usize) -> bool {
        filter.conditions.iter().all(|Condition { column, test }| {
            self.column(*column, width).is_none_or(|column| test.may_match(&column.bounds))
        })
    }

    /// A visible column that the segment has. It may have fewer columns than the table, or more.
    fn column(&self, index: usize, width: usize) -> Option<&ColumnInfo> {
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
        let ranges = self.select(&opened, table, filter)?;
        if ranges.is_empty() {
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
            let selected = ranges.iter().flat_map(|range| &all[range.clone()]);
            counted = Some(selected.copied().collect::<Vec<_>>().into_iter());
        }
        let reader = Reader::new(self, opened, table, &columns, ranges)?;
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
        let all = std::iter::once(0..self.info.rows).collect();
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

    /// The rows of the zones that may match.
    fn select(
        &self,
        opened: &Opened,
        table: &Relation,
        filter: &Filter,
    ) -> Result<Vec<Range<usize>>> {
        let is_key = |column| table.kind == Kind::Stream { shard_by: Some(column) };
        let mut conditions: Vec<_> = filter.conditions.iter().collect();
        conditions.sort_by_key(|condition| !is_key(condition.column));

        let mut zones: Vec<_> = (0..self.info.rows.div_ceil(ZONE_ROWS)).collect();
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
        let rows = |zone: usize| zone * ZONE_ROWS..self.info.rows.min((zone + 1) * ZONE_ROWS);
        Ok(zones.into_iter().map(rows).collect())
    }

    /// A test of the key, without the values that the segment surely lacks.
    fn narrow(&self, opened: &Opened, test: &Test) -> Result<Option<Test>> {
        let Some((values, section)) = test.values().zip(self.info.keys) else { return Ok(None) };
        let keys: KeyFilter = opened.decode(section)?;
        Ok(Some(Test::OneOf(values.iter().filter(|v| keys.may_contain(v)).cloned().collect())))
    }
}

/// Decodes some columns of some rows into the table's own types.
struct Reader {
    parquet: ParquetRecordBatchReader,
    pages: Pages,
    /// For each column, its type, whether it is stored, and the shape of its decimals.
    types: Vec<(DataType, bool, Option<Fixed>)>,
}

impl Reader {
    /// `columns` and `ranges` ascend. The column after the table's last numbers the rows.
    fn new(
        segment: &Segment,
        opened: Opened,
        table: &Relation,
        columns: &[usize],
        ranges: Vec<Range<usize>>,
    ) -> Result<Self> {
        let (stored, width) = (&segment.info.columns, table.columns.len());
        let place = |index| {
            if index == width {
                Some(stored.len())
            } else {
                (index < stored.len()).then_some(index)
            }
        };
        let types = columns.iter().map(|&index| {
            let own = table.columns.get(index).map_or(DataType::Int32, |it| it.data_type.arrow());
            (own, place(index).is_some(), segment.column(index, width).and_then(|it| it.fixed))
        });
        let written = stored.iter().map(|it| (*it.definition).clone()).collect();
        let written = Relation::new("", written, Kind::Stream { shard_by: None });
        let options = ArrowReaderOptions::new()
            .with_schema(layout::schema(&written, |index| stored[index].fixed))
            .with_offset_index_policy(PageIndexPolicy::Required);
        let selection =
            RowSelection::from_consecutive_ranges(ranges.into_iter(), segment.info.rows);
        let pages = opened.into_pages()?;
        let row_bytes = segment.info.plain_bytes / segment.info.rows;
        let batch_rows = (BATCH_BYTES / row_bytes.max(1)).clamp(1, BATCH_ROWS);
        let builder = ParquetRecordBatchReaderBuilder::try_new_with_options(pages.clone(), options)
            .map_err(|error| pages.explain(error))?;
        let places = columns.iter().filter_map(|&it| place(it));
        if let Some(object) = &segment.object {
            let ranges = places.clone().flat_map(|it| pages_of(builder.metadata(), it, &selection));
            object.fetch(&Vec::from_iter(ranges))?;
        }
        let mask = ProjectionMask::roots(builder.parquet_schema(), places);
        let builder = builder.with_projection(mask).with_batch_size(batch_rows);
        let builder = builder.with_row_selection_policy(RowSelectionPolicy::Selectors);
        let parquet = builder.with_row_selection(selection).build();
        let parquet = parquet.map_err(|error| pages.explain(error))?;
        Ok(Self { parquet, pages, types: types.collect() })
    }
}

/// Where a column's dictionary lies, and the pages that hold some of its rows.
fn pages_of(file: &ParquetMetaData, column: usize, rows: &RowSelection) -> Vec<Range<u64>> {
    let pages = file.offset_index().map_or(&[][..], |it| it[0][column].page_locations());
    let start = file.row_group(0).column(column).byte_range().0;
    let dictionary = pages.first().map(|first| start..first.offset as u64);
    dictionary.into_iter().chain(rows.scan_ranges(pages)).collect()
}

impl Iterator for Reader {
    /// The arrays, and their number of rows.
    type Item = Result<(Vec<ArrayRef>, usize)>;

    fn next(&mut self) -> Option<Self::Item> {
        let batch = self.parquet.next()?.and_then(|batch| {
            let mut stored = batch.columns().iter();
            let arrays = self.types.iter().map(|(own, is_stored, fixed)| {
                match is_stored.then(|| stored.next()).flatten() {
                    Some(array) => layout::from_stored(array.clone(), own, *fixed),
                    None => Ok(new_null_array(own, batch.num_rows())),
                }
            });
            Ok((arrays.collect::<Result<_, _>>()?, batch.num_rows()))
        });
        Some(batch.map_err(|error| self.pages.explain(error)))
    }
}
