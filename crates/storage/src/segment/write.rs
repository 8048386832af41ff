//! Writing a segment: sort the row numbers once, then place and encode one column at a time.

use std::cell::OnceCell;
use std::path::Path;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, Int32Array, UInt32Array};
use arrow::compute::take;
use arrow::datatypes::Field;
use bytes::Bytes;
use parquet::arrow::ArrowWriter;
use parquet::arrow::arrow_writer::{ArrowColumnWriter, ArrowWriterOptions, compute_leaves};
use parquet::errors::ParquetError;
use parquet::file::writer::SerializedFileWriter;
use serde::Serialize;
use tidemark_base::direct::Aligned;
use tidemark_base::room::Room;
use tidemark_base::{Error, Result, codec};
use tidemark_catalog::{Column, ColumnType, Kind, Relation};

use super::checked::block_checksums;
use super::keys::KeyFilter;
use super::pages::{Placer, RowGroup};
use super::sort::{Order, sort};
use super::source::Slices;
use super::{ColumnInfo, EXTENSION, Info, Section, Segment, Source, WriteSpan, ZONE_ROWS, layout};
use crate::file::{Caching, OwnedFile};
use crate::filter::{Bounds, Value, rank_of};
use crate::rows::fixed::Fixed;
use crate::scan::BATCH_BYTES;

type FileWriter = SerializedFileWriter<Aligned>;

/// A column once it is in the row group.
struct Written {
    zones: Vec<Bounds>,
    has_nulls: bool,
    fixed: Option<Fixed>,
}

impl Segment {
    /// Writes and syncs a segment of at least one row. Also returns the file's contents.
    pub fn write(
        dir: &Path,
        table: &Relation,
        source: &dyn Source,
        caching: Caching,
    ) -> Result<(Self, Bytes)> {
        let (info, contents) = Draft::new(table, source, Doubles::AsDecimals)?.finish()?;
        Room::at(dir).check(contents.len() as u64)?;
        Ok((Self::new(info, OwnedFile::create(dir, EXTENSION, &contents, caching)?), contents))
    }
}

/// How a column of doubles is stored if all its values are short decimals.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Doubles {
    AsDecimals,
    Plain,
    /// As doubles, in as few bytes as that allows.
    Squeezed,
}

/// A segment's contents, up to its footer.
pub(super) struct Draft {
    file: FileWriter,
    pub info: Info,
}

impl Draft {
    pub fn new(table: &Relation, source: &dyn Source, doubles: Doubles) -> Result<Self> {
        let writes = source.writes()?;
        let rows = writes.iter().map(|span| span.rows as usize).sum();
        let sorted = Sorted::new(table, source, rows)?;
        let keys = sorted.key_filter()?;
        let has_spans = source.is_as_written() || sorted.keeps_order_within(&writes);
        let (mut file, written) =
            sorted.write_row_group(identities(&writes, has_spans), doubles)?;

        file.flush()?;
        let checksums = block_checksums(file.inner());
        let checksums = append(&mut file, &checksums)?;
        let mut columns = Vec::new();
        for (Written { zones, has_nulls, fixed }, column) in written.into_iter().zip(&table.columns)
        {
            let bounds = zones.iter().fold(Bounds::Empty, Bounds::join);
            columns.push(ColumnInfo {
                definition: Column { name: table.name_in_files(columns.len()), ..column.clone() }
                    .into(),
                bounds,
                has_nulls,
                fixed,
                zones: append(&mut file, &zones)?,
            });
        }
        let (first, last) = (writes[0].position, writes[writes.len() - 1].position);
        let writes = append(&mut file, &writes)?;
        let keys = keys.map(|keys| append(&mut file, &keys)).transpose()?;

        let (table, plain_bytes) = (table.id, source.plain_bytes());
        let info = Info {
            table,
            rows,
            plain_bytes,
            first,
            last,
            columns,
            has_spans,
            checksums,
            writes,
            keys,
            footer: Section::default(),
        };
        Ok(Self { file, info })
    }

    pub fn append(&mut self, value: &impl Serialize) -> Result<Section> {
        append(&mut self.file, value)
    }

    pub fn finish(self) -> Result<(Info, Bytes)> {
        let offset = self.file.bytes_written();
        let contents = Bytes::from(self.file.into_inner().map_err(Error::internal)?);
        Ok((Info { footer: Section::new(offset, &contents[offset..]), ..self.info }, contents))
    }
}

/// Format 5 keeps none.
fn stored_bounds_of_doubles(stored: &Bounds, fixed: Option<Fixed>) -> Bounds {
    match (stored, fixed.map(Fixed::to_float)) {
        _ if tidemark_base::release::in_force() < 6 => Bounds::Unknown,
        (&Bounds::Between(Value::Int(least), Value::Int(greatest)), Some(to_float)) => {
            Bounds::integers(rank_of(to_float(least)), rank_of(to_float(greatest)))
        }
        _ => stored.clone(),
    }
}

/// The index of each row's span, or else the row's number.
fn identities(spans: &[WriteSpan], has_spans: bool) -> Slices<'_> {
    let mut end = 0;
    Box::new((0..).zip(spans).map(move |(index, span)| {
        end += span.rows as i32;
        Ok(Arc::new(match has_spans {
            true => Int32Array::from_value(index, span.rows as usize),
            false => Int32Array::from_iter_values(end - span.rows as i32..end),
        }) as ArrayRef)
    }))
}

fn append(file: &mut FileWriter, value: &impl Serialize) -> Result<Section> {
    let contents = codec::to_vec(value);
    let section = Section::new(file.bytes_written(), &contents);
    file.write_all(&contents)?;
    Ok(section)
}

/// A source, and the order in which its rows are stored.
struct Sorted<'a> {
    table: &'a Relation,
    source: &'a dyn Source,
    order: Order,
    /// What only the library's encoders need of it.
    sorted_rows: OnceCell<UInt32Array>,
    /// The columns that gave the order, with their indexes, so that they are decoded once.
    key: Option<(usize, ArrayRef)>,
    time: Option<(usize, ArrayRef)>,
}

impl<'a> Sorted<'a> {
    fn new(table: &'a Relation, source: &'a dyn Source, rows: usize) -> Result<Self> {
        let Kind::Stream { shard_by } = table.kind else {
            return Err(Error::internal("only streams have segments"));
        };
        let load = |index| source.column(table, index).map(|array| (index, array));
        let key = shard_by.map(load).transpose()?;
        let time = table.time_column.map(load).transpose()?;
        let [keys, times] = [&key, &time].map(|column| column.as_ref().map(|c| c.1.as_ref()));
        let order = sort(rows, keys, times).map_err(Error::internal)?;
        Ok(Self { table, source, order, sorted_rows: OnceCell::new(), key, time })
    }

    fn keeps_order_within(&self, spans: &[WriteSpan]) -> bool {
        let mut places = &self.order.places[..];
        spans
            .iter()
            .all(|span| places.split_off(..span.rows as usize).is_some_and(<[_]>::is_sorted))
    }

    fn key_filter(&self) -> Result<Option<KeyFilter>> {
        let Some((_, keys)) = &self.key else { return Ok(None) };
        Ok(KeyFilter::new(&take(keys, &self.order.distinct, None).map_err(Error::internal)?))
    }

    fn decoded(&self, index: usize) -> Option<ArrayRef> {
        self.key.iter().chain(&self.time).find(|it| it.0 == index).map(|it| it.1.clone())
    }

    fn slices(&self, index: usize, fixed: Option<Fixed>) -> Slices<'a> {
        match self.decoded(index).filter(|_| fixed.is_none()) {
            Some(values) => Box::new(std::iter::once(Ok(values))),
            None => self.source.slices(self.table, index, fixed),
        }
    }

    fn write_row_group(
        &self,
        identities: Slices,
        doubles: Doubles,
    ) -> Result<(FileWriter, Vec<Written>)> {
        let may_be_fixed = |index: usize| {
            doubles == Doubles::AsDecimals
                && self.table.columns[index].data_type == ColumnType::Double
        };
        let fixed: Vec<_> = (0..self.table.columns.len())
            .map(|index| may_be_fixed(index).then(|| self.source.fixed(index)).flatten())
            .collect();
        let schema = layout::schema(self.table, |index| fixed[index]);
        let options = ArrowWriterOptions::new()
            .with_properties(layout::properties(&schema, doubles == Doubles::Squeezed))
            .with_skip_arrow_metadata(true);
        let contents = Aligned::with_capacity(self.source.plain_bytes() / 4);
        let (mut file, factory) =
            ArrowWriter::try_new_with_options(contents, schema.clone(), options)
                .and_then(ArrowWriter::into_serialized_writer)
                .map_err(Error::internal)?;
        let writers = factory.create_column_writers(0).map_err(Error::internal)?;
        let columns = file.schema_descr().columns().to_vec();

        let mut group = file.next_row_group().map_err(Error::internal)?;
        let (mut placer, mut written) = (Placer::new(&self.order.places), Vec::new());
        for (index, (writer, fixed)) in writers.into_iter().zip(fixed).enumerate() {
            let field = schema.field(index);
            let (mut zones, has_nulls) = if layout::is_integer(field.data_type()) {
                placer.write(&columns[index], self.slices(index, fixed), &mut group)?
            } else {
                let values = self
                    .decoded(index)
                    .map_or_else(|| self.source.column(self.table, index), Ok)?;
                let zones = self.write_by_library(writer, field, &values, &mut group);
                (zones.map_err(Error::internal)?, values.null_count() > 0)
            };
            if self.table.columns[index].data_type == ColumnType::Double {
                zones.iter_mut().for_each(|zone| *zone = stored_bounds_of_doubles(zone, fixed));
            }
            written.push(Written { zones, has_nulls, fixed });
        }
        placer.write(&columns[written.len()], identities, &mut group)?;
        group.close().map_err(Error::internal)?;
        Ok((file, written))
    }

    /// Returns the bounds of each zone.
    fn write_by_library(
        &self,
        mut writer: ArrowColumnWriter,
        field: &Field,
        values: &dyn Array,
        group: &mut RowGroup,
    ) -> Result<Vec<Bounds>, ParquetError> {
        let (rows, mut zones) = (self.sorted_rows.get_or_init(|| self.order.rows()), Vec::new());
        for start in (0..rows.len()).step_by(ZONE_ROWS) {
            let zone = take(values, &rows.slice(start, ZONE_ROWS.min(rows.len() - start)), None)?;
            zones.push(Bounds::of(&zone));
            // The library ends a large page only between calls, and a reader decodes a page whole.
            let step = zone.len().div_ceil(zone.get_buffer_memory_size() / BATCH_BYTES + 1);
            let zone = layout::relabel(zone, field.data_type())?;
            for start in (0..zone.len()).step_by(step) {
                let leaves =
                    compute_leaves(field, &zone.slice(start, step.min(zone.len() - start)))?;
                leaves.iter().try_for_each(|leaf| writer.write(leaf))?;
            }
        }
        writer.close()?.append_to_row_group(group).map(|()| zones)
    }
}
