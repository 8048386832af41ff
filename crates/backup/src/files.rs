//! Rows as plain Parquet files, and back again without loss.
//!
//! Parquet has no type for two of ours. An interval is a struct of months, days and nanoseconds, and
//! a numeric whose scale is outside its digits is stored unscaled.

use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, BinaryBuilder, Int32Array, Int64Array, IntervalMonthDayNanoArray,
    RecordBatch, StructArray, UInt64Builder, new_null_array,
};
use arrow::datatypes::{
    DataType, Decimal128Type, Field, Int32Type, Int64Type, IntervalMonthDayNano,
    IntervalMonthDayNanoType, UInt64Type,
};
use bytes::Bytes;
use parquet::arrow::ArrowWriter;
use parquet::arrow::arrow_reader::{ArrowReaderMetadata, ParquetRecordBatchReaderBuilder};
use parquet::basic::{Compression, Encoding};
use parquet::file::metadata::RowGroupMetaData;
use parquet::file::properties::{EnabledStatistics, WriterProperties};
use parquet::file::statistics::Statistics;
use parquet::schema::types::ColumnPath;
use tidemark_base::{ArrangementId, Code, Error, Result, Timestamp};
use tidemark_catalog::{ColumnType, Relation};
use tidemark_sql::value::array::map_elements;
use tidemark_sql::{Writer, Zone};
use tidemark_storage::{SavedNames, is_old, newest_of};

use super::{File, Stretch};

/// Rows are encoded in batches of at most this size, unless one row is larger.
pub const BATCH_BYTES: usize = 1 << 20;
/// A row group is closed once its rows measure this much. A restore saves it whole, so it must fit
/// the smallest node's memory for writes.
pub const GROUP_BYTES: usize = 4 << 20;
/// Each takes memory before it has a value, and a wider row group has too few rows to gain by one.
const MAX_DICTIONARIES: usize = 200;

fn malformed(error: impl std::fmt::Display) -> Error {
    Code::CORRUPTED.error(format!("the file is not as a backup writes it: {error}"))
}

/// How many bytes some rows take in the node that restores them.
pub type Measure = fn(&RecordBatch) -> usize;

/// Cuts rows into files, which it gives to `send`.
pub struct Encoder<'a> {
    file_bytes: usize,
    measure: Measure,
    send: &'a dyn Fn(File) -> Result<()>,
    /// The stretch that the open file is of.
    pub stretch: Option<Stretch>,
    /// The table, if the rows are one's.
    pub table: Option<Arc<Relation>>,
    writer: Option<ArrowWriter<Vec<u8>>>,
    rows: u64,
    newest: Option<i64>,
    now: Timestamp,
    group_bytes: usize,
}

impl<'a> Encoder<'a> {
    pub fn new(file_bytes: usize, measure: Measure, send: &'a dyn Fn(File) -> Result<()>) -> Self {
        let (stretch, table, writer, newest) = Default::default();
        let (rows, now, group_bytes) = (0, Timestamp::now(), 0);
        Self { file_bytes, measure, send, stretch, table, writer, rows, newest, now, group_bytes }
    }

    pub fn push(&mut self, batch: &RecordBatch) -> Result<()> {
        let (rows, bytes) = (batch.num_rows(), (self.measure)(batch));
        if rows == 0 {
            return Ok(());
        }
        if rows > 1 && bytes > BATCH_BYTES {
            self.push(&batch.slice(0, rows / 2))?;
            return self.push(&batch.slice(rows / 2, rows - rows / 2));
        }
        let stream = self.table.as_ref().filter(|it| it.is_stream());
        let newest = stream.and_then(|it| it.time_column).map(|at| newest_of(batch.column(at)));
        let newest = newest.transpose()?.flatten();
        let is_due = |newest| Some(is_old(stream?, newest?, self.now));
        // A restore saves the files of old rows first, so that those can go cold again.
        if is_due(self.newest) == Some(true) && is_due(newest) == Some(false) {
            self.finish()?;
        }
        if bytes > GROUP_BYTES {
            // A long row may need all of a message.
            self.finish()?;
        }
        let stored = self.table.as_ref().map_or(Ok(batch.clone()), |it| to_stored(batch, it))?;
        let writer = match &mut self.writer {
            Some(writer) => writer,
            none => none.insert(start_file(&stored)?),
        };
        writer.write(&stored).map_err(Error::internal)?;
        (self.rows, self.group_bytes) = (self.rows + rows as u64, self.group_bytes + bytes);
        self.newest = self.newest.max(newest);
        if self.group_bytes >= GROUP_BYTES {
            self.group_bytes = 0;
            writer.flush().map_err(Error::internal)?;
            if writer.bytes_written() >= self.file_bytes {
                self.finish()?;
            }
        }
        Ok(())
    }

    /// Sends the open file, if there is one.
    pub fn finish(&mut self) -> Result<()> {
        let Some(writer) = self.writer.take() else { return Ok(()) };
        self.group_bytes = 0;
        let parquet = writer.into_inner().map_err(Error::internal)?.into();
        let (rows, newest) = (std::mem::take(&mut self.rows), self.newest.take());
        (self.send)(File { rows, stretch: self.stretch, parquet, newest })
    }
}

/// The greatest value of a file's time column, as its statistics have it.
pub fn newest_in(parquet: Bytes, column: usize) -> Option<i64> {
    let metadata = Decoder::new(parquet).ok()?.metadata;
    let schema = metadata.parquet_schema();
    let leaf = (0..schema.num_columns()).find(|at| schema.get_column_root_idx(*at) == column)?;
    let newest = |group: &RowGroupMetaData| match group.column(leaf).statistics()? {
        Statistics::Int32(days) => days.max_opt().copied().map(i64::from),
        Statistics::Int64(micros) => micros.max_opt().copied(),
        _ => None,
    };
    metadata.metadata().row_groups().iter().filter_map(newest).max()
}

fn start_file(rows: &RecordBatch) -> Result<ArrowWriter<Vec<u8>>> {
    let mut properties = WriterProperties::builder()
        .set_compression(Compression::ZSTD(Default::default()))
        .set_dictionary_enabled(rows.num_columns() <= MAX_DICTIONARIES)
        .set_statistics_enabled(EnabledStatistics::Chunk);
    for field in rows.schema_ref().fields() {
        let path = || ColumnPath::from(field.name().as_str());
        properties = match field.data_type() {
            DataType::Binary => properties.set_column_dictionary_enabled(path(), false),
            kind if kind.is_integer() || matches!(kind, DataType::Timestamp(..)) => properties
                .set_column_dictionary_enabled(path(), false)
                .set_column_encoding(path(), Encoding::DELTA_BINARY_PACKED),
            _ => properties,
        };
    }
    ArrowWriter::try_new(Vec::new(), rows.schema(), Some(properties.build()))
        .map_err(Error::internal)
}

/// A dropped column has only what a new row would.
fn to_stored(batch: &RecordBatch, table: &Relation) -> Result<RecordBatch> {
    let (mut columns, rows) = (batch.columns().to_vec(), batch.num_rows());
    for at in table.dropped_positions() {
        columns[at] = match table.default_at(at) {
            Some(_) => Writer::new(Default::default(), Zone::UTC, "").defaults(table, at, rows)?,
            None => new_null_array(columns[at].data_type(), rows),
        };
    }
    let named = |(at, column)| (table.name_in_files(at), stored_column(column), true);
    RecordBatch::try_from_iter_with_nullable(columns.iter().enumerate().map(named))
        .map_err(Error::internal)
}

fn stored_column(column: &ArrayRef) -> ArrayRef {
    match *column.data_type() {
        DataType::Decimal128(precision, scale) if !(0..=precision as i8).contains(&scale) => {
            let unscaled = DataType::Decimal128(precision, 0);
            Arc::new(column.as_primitive::<Decimal128Type>().clone().with_data_type(unscaled))
        }
        DataType::Interval(_) => {
            let values = column.as_primitive::<IntervalMonthDayNanoType>().values();
            let months = Int32Array::from_iter_values(values.iter().map(|it| it.months));
            let days = Int32Array::from_iter_values(values.iter().map(|it| it.days));
            let nanoseconds = Int64Array::from_iter_values(values.iter().map(|it| it.nanoseconds));
            let parts: Vec<ArrayRef> =
                vec![Arc::new(months), Arc::new(days), Arc::new(nanoseconds)];
            let names = ["months", "days", "nanoseconds"].into_iter().zip(&parts);
            let fields =
                names.map(|(name, part)| Field::new(name, part.data_type().clone(), false));
            Arc::new(StructArray::new(fields.collect(), parts, column.nulls().cloned()))
        }
        DataType::List(_) => {
            map_elements(column, |it| Ok(stored_column(it))).expect("it cannot fail")
        }
        _ => column.clone(),
    }
}

/// Undoes [`stored_column`]. A column that is not as expected is left for the caller to refuse.
fn restored_column(column: &ArrayRef, wanted: ColumnType) -> Option<ArrayRef> {
    Some(match wanted {
        ColumnType::Numeric { .. } => {
            let values = column.as_primitive_opt::<Decimal128Type>()?;
            Arc::new(values.clone().with_data_type(wanted.arrow()))
        }
        ColumnType::Array(element) => {
            let restored = |it: &_| {
                restored_column(it, element.column_type()).ok_or_else(|| malformed("a wrong type"))
            };
            map_elements(column.as_list_opt::<i32>()?, restored).ok()?
        }
        ColumnType::Interval => {
            let [months, days, nanoseconds] = column.as_struct_opt()?.columns() else {
                return None;
            };
            let months = months.as_primitive_opt::<Int32Type>()?.values().iter();
            let days = days.as_primitive_opt::<Int32Type>()?.values().iter();
            let nanoseconds = nanoseconds.as_primitive_opt::<Int64Type>()?.values().iter();
            let values = itertools::izip!(months, days, nanoseconds)
                .map(|(months, days, nanos)| IntervalMonthDayNano::new(*months, *days, *nanos));
            Arc::new(IntervalMonthDayNanoArray::new(values.collect(), column.nulls().cloned()))
        }
        _ => column.clone(),
    })
}

/// A file, read a row group at a time.
#[derive(Clone)]
pub struct Decoder {
    parquet: Bytes,
    metadata: ArrowReaderMetadata,
}

impl Decoder {
    pub fn new(parquet: Bytes) -> Result<Self> {
        let metadata = ArrowReaderMetadata::load(&parquet, Default::default());
        Ok(Self { metadata: metadata.map_err(malformed)?, parquet })
    }

    pub fn groups(&self) -> usize {
        self.metadata.metadata().num_row_groups()
    }

    fn group(&self, group: usize) -> Result<RecordBatch> {
        let (parquet, metadata) = (self.parquet.clone(), self.metadata.clone());
        let rows = metadata.metadata().row_group(group).num_rows() as usize;
        let reader = ParquetRecordBatchReaderBuilder::new_with_metadata(parquet, metadata);
        let reader = reader.with_row_groups(vec![group]).with_batch_size(rows).build();
        let batch = reader.map_err(malformed)?.next();
        batch.ok_or_else(|| malformed("a row group is empty"))?.map_err(malformed)
    }

    pub fn rows(&self, group: usize, table: &Relation) -> Result<RecordBatch> {
        let stored = self.group(group)?;
        let columns = stored.columns().iter().zip(&table.columns);
        let columns = columns.map(|(stored, column)| restored_column(stored, column.data_type));
        let columns = columns.collect::<Option<_>>().ok_or_else(|| malformed("a wrong type"))?;
        RecordBatch::try_new(table.schema(), columns).map_err(malformed)
    }

    pub fn names(&self, group: usize) -> Result<Vec<SavedNames>> {
        let names = super::names::from_rows(&self.group(group)?);
        names.ok_or_else(|| malformed("it does not hold the names of writes"))
    }

    pub fn state(&self, group: usize) -> Result<Vec<(ArrangementId, Bytes, Bytes)>> {
        let stored = self.group(group)?;
        let entries = || {
            let [arrangements, keys, values] = stored.columns() else { return None };
            let arrangements = arrangements.as_primitive_opt::<UInt64Type>()?.values();
            let (keys, values) = (keys.as_binary_opt::<i32>()?, values.as_binary_opt::<i32>()?);
            let entry = |row: usize| {
                let [key, value] = [keys, values].map(|it| Bytes::copy_from_slice(it.value(row)));
                (ArrangementId(arrangements[row]), key, value)
            };
            Some((0..stored.num_rows()).map(entry).collect())
        };
        entries().ok_or_else(|| malformed("it does not hold view state"))
    }
}

/// View state, as rows of `arrangement, key, value`.
#[derive(Default)]
pub struct StateRows {
    arrangements: UInt64Builder,
    keys: BinaryBuilder,
    values: BinaryBuilder,
}

impl StateRows {
    /// Returns how many bytes have been gathered.
    pub fn push(&mut self, arrangement: ArrangementId, key: &[u8], value: &[u8]) -> usize {
        self.arrangements.append_value(arrangement.0);
        self.keys.append_value(key);
        self.values.append_value(value);
        self.keys.values_slice().len() + self.values.values_slice().len()
    }

    pub fn take(&mut self) -> Result<RecordBatch> {
        RecordBatch::try_from_iter([
            ("arrangement", Arc::new(self.arrangements.finish()) as ArrayRef),
            ("key", Arc::new(self.keys.finish())),
            ("value", Arc::new(self.values.finish())),
        ])
        .map_err(Error::internal)
    }
}
