//! Decoding some zones of some columns into the table's own types.

use std::sync::Arc;

use arrow::array::{ArrayRef, new_null_array};
use arrow::datatypes::DataType;
use parquet::arrow::ProjectionMask;
use parquet::arrow::arrow_reader::{
    ArrowReaderMetadata, ArrowReaderOptions, ParquetRecordBatchReader,
    ParquetRecordBatchReaderBuilder, RowSelection, RowSelectionPolicy,
};
use parquet::errors::ParquetError;
use parquet::file::metadata::{PageIndexPolicy, ParquetMetaData, ParquetMetaDataReader};
use tidemark_base::Result;
use tidemark_catalog::{Kind, Relation};

use super::checked::{Opened, Pages};
use super::integers::Integers;
use super::{ColumnInfo, Info, Segment, ZONE_ROWS, layout};
use crate::filter::{Bounds, Value, of_rank};
use crate::rows::fixed::Fixed;
use crate::scan::{BATCH_BYTES, BATCH_ROWS};

pub struct Reader {
    pages: Pages,
    columns: Vec<Column>,
    /// For the columns that are [`Column::ByLibrary`], if any is.
    library: Option<ParquetRecordBatchReader>,
    zones: Vec<usize>,
    rows_given: usize,
    all_rows: usize,
    batch_rows: usize,
}

enum Column {
    /// It was added after the segment was written.
    Absent(DataType),
    Integers(Box<Integers>),
    ByLibrary(DataType, Option<Fixed>),
}

impl Reader {
    /// `columns` and `zones` ascend. The column after the table's last numbers the rows.
    pub fn new(
        segment: &Segment,
        opened: Opened,
        table: &Relation,
        columns: &[usize],
        zones: Vec<usize>,
    ) -> Result<Self> {
        let (info, pages) = (&segment.info, opened.into_pages()?);
        let place = |index| match index == table.columns.len() {
            true => Some(info.columns.len()),
            false => (index < info.columns.len()).then_some(index),
        };
        let file = ParquetMetaDataReader::new().with_offset_index_policy(PageIndexPolicy::Required);
        let file = file.parse_and_finish(&pages).map_err(|error| pages.explain(error))?;
        let ranges = zones.iter().map(|&zone| info.rows_of(zone));
        let selection = RowSelection::from_consecutive_ranges(ranges, info.rows);
        if let Some(object) = &segment.object {
            let places = columns.iter().filter_map(|&it| place(it));
            object.fetch(&Vec::from_iter(places.flat_map(|it| pages_of(&file, it, &selection))))?;
        }
        let own_type = |index: usize| {
            table.columns.get(index).map_or(DataType::Int32, |it| it.data_type.arrow())
        };
        let is_narrow =
            columns.iter().all(|&it| own_type(it).is_primitive()) && columns.len() <= 32;
        let row_bytes = if is_narrow { 1 } else { (info.plain_bytes / info.rows).max(1) };
        let batch_rows = (BATCH_BYTES / row_bytes).clamp(1, BATCH_ROWS);
        let mut by_library = Vec::new();
        let open = |&index: &usize| {
            let Some(place) = place(index) else { return Ok(Column::Absent(own_type(index))) };
            let (own, stored) = (own_type(index), info.columns.get(place));
            let fixed = stored.and_then(|it| it.fixed);
            if batch_rows < BATCH_ROWS || fixed.is_none() && !layout::is_integer(&own) {
                by_library.push(place);
                return Ok(Column::ByLibrary(own, fixed));
            }
            let shape = (own, fixed, stored.and_then(least_stored));
            Ok(Column::Integers(Integers::new((&pages, &file), place, &zones, shape)?.into()))
        };
        let columns = columns.iter().map(open).collect::<Result<_, ParquetError>>();
        let columns = columns.map_err(|error| pages.explain(error))?;
        let all_rows = selection.row_count();
        let library = (!by_library.is_empty())
            .then(|| library(info, (&pages, file), by_library, selection, batch_rows));
        let library = library.transpose().map_err(|error| pages.explain(error))?;
        Ok(Self { pages, columns, library, zones, rows_given: 0, all_rows, batch_rows })
    }

    /// Only a segment's last zone is short, so a full batch is of whole zones.
    fn read(&mut self, rows: usize) -> Result<Vec<ArrayRef>, ParquetError> {
        let zones = self.rows_given / ZONE_ROWS..(self.rows_given + rows).div_ceil(ZONE_ROWS);
        let batch = self.library.as_mut().and_then(Iterator::next).transpose()?;
        let mut by_library = batch.into_iter().flat_map(|batch| batch.into_parts().1);
        let read = |column: &mut Column| match column {
            Column::Absent(own) => Ok(new_null_array(own, rows)),
            Column::Integers(integers) => integers.read(&self.zones[zones.clone()]),
            Column::ByLibrary(own, fixed) => match by_library.next() {
                Some(stored) => Ok(layout::from_stored(stored, own, *fixed)?),
                None => Err(ParquetError::EOF("a column has too few rows".into())),
            },
        };
        self.columns.iter_mut().map(read).collect()
    }
}

impl Iterator for Reader {
    /// The arrays, and their number of rows.
    type Item = Result<(Vec<ArrayRef>, usize)>;

    fn next(&mut self) -> Option<Self::Item> {
        let rows =
            Some(self.batch_rows.min(self.all_rows - self.rows_given)).filter(|it| *it > 0)?;
        let arrays = self.read(rows);
        self.rows_given += rows;
        Some(arrays.map(|arrays| (arrays, rows)).map_err(|error| self.pages.explain(error)))
    }
}

/// Where a column's dictionary starts, if it has one.
fn least_stored(column: &ColumnInfo) -> Option<i64> {
    let Bounds::Between(Value::Int(least), _) = column.bounds else { return None };
    Some(column.fixed.map_or(least, |fixed| fixed.to_integer()(of_rank(least))))
}

fn library(
    info: &Info,
    (pages, file): (&Pages, ParquetMetaData),
    places: Vec<usize>,
    rows: RowSelection,
    batch_rows: usize,
) -> Result<ParquetRecordBatchReader, ParquetError> {
    let written = info.columns.iter().map(|it| (*it.definition).clone()).collect();
    let written = Relation::new("", written, Kind::Stream { shard_by: None });
    let schema = layout::schema(&written, |index| info.columns[index].fixed);
    let file = ArrowReaderMetadata::try_new(
        Arc::new(file),
        ArrowReaderOptions::new().with_schema(schema),
    )?;
    let builder = ParquetRecordBatchReaderBuilder::new_with_metadata(pages.clone(), file);
    let mask = ProjectionMask::roots(builder.parquet_schema(), places);
    let builder = builder.with_projection(mask).with_batch_size(batch_rows);
    builder
        .with_row_selection_policy(RowSelectionPolicy::Selectors)
        .with_row_selection(rows)
        .build()
}

/// Where a column's dictionary lies, and the pages that hold some of its rows.
fn pages_of(
    file: &ParquetMetaData,
    column: usize,
    rows: &RowSelection,
) -> Vec<std::ops::Range<u64>> {
    let pages = file.offset_index().map_or(&[][..], |it| it[0][column].page_locations());
    let start = file.row_group(0).column(column).byte_range().0;
    let dictionary = pages.first().map(|first| start..first.offset as u64);
    dictionary.into_iter().chain(rows.scan_ranges(pages)).collect()
}
