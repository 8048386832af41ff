//! Parquet. Values pass through their text, so that they are checked and rounded as in COPY.
//! A type that has no such text is refused by name.

use std::fmt::Write;
use std::fs::File;
use std::sync::Arc;

use anyhow::{Context, bail, ensure};
use arrow::array::timezone::Tz;
use arrow::array::{Array, ArrayRef, AsArray};
use arrow::compute::{CastOptions, cast_with_options};
use arrow::datatypes::{
    DataType, Field, Float32Type, Int64Type, Schema, Time64MicrosecondType, TimeUnit,
};
use arrow::ipc::convert::try_schema_from_ipc_buffer;
use arrow::util::display::{ArrayFormatter, FormatOptions};
use base64::prelude::{BASE64_STANDARD, Engine};
use chrono::{DateTime, Datelike, NaiveDate, NaiveDateTime, Offset, TimeZone, Timelike};
use parquet::arrow::arrow_reader::{ArrowReaderMetadata, ParquetRecordBatchReaderBuilder};
use parquet::arrow::{ARROW_SCHEMA_META_KEY, ProjectionMask};
use parquet::basic::{ConvertedType, LogicalType, Type as Physical};
use parquet::file::metadata::{FileMetaData, ParquetMetaData};
use parquet::schema::types::{SchemaDescriptor, Type, TypePtr};
use tidemark_catalog::ColumnType;
use tidemark_ingest::arrays::check_means_itself;
use tidemark_sql::Zone;
use tidemark_sql::value::{JULIAN_DAY_OF_1970, MICROS_PER_DAY, MICROS_PER_SECOND, SECONDS_PER_DAY};

use super::shown::Shown;
use super::source::{Source, Written};
use super::table::Kind;

pub const NANOS_PER_SECOND: i64 = 1000 * MICROS_PER_SECOND;
const NO_DATE: &str = "the date is out of range, or stands for infinity";
const STRICT: CastOptions = CastOptions { safe: false, format_options: FormatOptions::new() };

/// How a column's values become text.
#[derive(Clone, Copy)]
pub enum Form {
    /// As Arrow shows them.
    Plain,
    /// A float for a column of integers. A short float's own text would lack its last digits.
    Whole,
    /// A short float for a wider column. Above 2^24 its shortest text is that of another integer.
    Short,
    /// Some writers store text without saying so.
    Bytes,
    Uuid,
    Date {
        units_per_day: i64,
    },
    Timestamp {
        units_per_second: i64,
        zone: Option<Tz>,
    },
    Duration {
        units_per_second: i64,
    },
    /// Nanoseconds of the day, then the Julian day.
    Int96 {
        zone: Option<Tz>,
    },
    /// Months, days and milliseconds.
    Interval,
}

pub fn read(file: File, source: &mut Source) -> anyhow::Result<()> {
    let described = ArrowReaderMetadata::load(&file, Default::default())?;
    let (table, skips_extra) = (source.table, source.options.skip_extra_columns);
    let fields = described.schema().fields();
    let names = fields.iter().map(|field| field.name());
    let places = names.clone().map(|name| table.place((name, names.clone()), skips_extra));
    let places: Vec<_> = places.collect::<anyhow::Result<_>>()?;
    source.take_header(&places)?;
    if let Some(name) = unstored_index(described.metadata()) {
        ensure!(
            table.column(&name).is_none_or(|column| places.contains(&Some(column))),
            "pandas has not stored its index {name:?} as a column; write it with index=True"
        );
    }
    let written = written_schema(described.metadata());
    let (stored, mut columns) = (described.parquet_schema().root_schema().get_fields(), Vec::new());
    for ((field, stored), place) in fields.iter().zip(stored).zip(&places) {
        let Some(place) = *place else { continue };
        let column = &table.columns[place];
        check_means_itself(field)?;
        let form = match written.as_ref().and_then(|it| zoned_as_written(field, it)) {
            Some(own) if column.data_type != Some(ColumnType::TimestampTz) => {
                Form::of(stored, &own)
            }
            _ if is_int96(stored)
                && written.is_none()
                && column.data_type == Some(ColumnType::TimestampTz)
                && source.options.time_zone != Zone::UTC =>
            {
                zone_of_int96(described.metadata()).map(|zone| Form::Int96 { zone })
            }
            _ if column.kind == Kind::Integer && field.data_type().is_floating() => Ok(Form::Whole),
            _ if column.kind == Kind::Fraction
                && column.data_type != Some(ColumnType::Real)
                && is_short_float(field.data_type()) =>
            {
                Ok(Form::Short)
            }
            _ => Form::of(stored, field.data_type()),
        };
        columns.push((place, form.with_context(|| format!("column {}", field.name()))?));
    }
    let raw = with_raw_times(described.metadata())?;
    let used = (0..places.len()).filter(|index| places[*index].is_some());
    let used = ProjectionMask::roots(raw.parquet_schema(), used);
    let rows = raw.metadata().file_metadata().num_rows() as u64;
    let reader = ParquetRecordBatchReaderBuilder::new_with_metadata(file, raw);
    let mut number = 0;
    for batch in reader.with_projection(used).build()? {
        let (batch, mut arrays) = (batch?, Vec::new());
        for (array, (place, form)) in batch.columns().iter().zip(&columns) {
            let at = || format!("column {}", table.columns[*place].name);
            arrays.push(form.prepare(array).with_context(at)?);
        }
        let mut shown = Vec::from_iter(table.columns.iter().map(|_| None));
        for (array, &(place, form)) in arrays.iter().zip(&columns) {
            shown[place] = Some(Shown::new(array, form, table.columns[place].kind)?);
        }
        for row in 0..batch.num_rows() {
            number += 1;
            source.add_row(number, |place, out| {
                let Some(values) = &mut shown[place] else { return Ok(Written::Nothing) };
                let at = || format!("row {number}: column {}", table.columns[place].name);
                values.write(row, out).map_err(|error| error.context(at()))
            })?;
        }
        source.progress.show(number, rows);
    }
    ensure!(number == rows, "it is damaged: {number} of its {rows} rows can be read");
    Ok(())
}

/// What [`read`] would make of these values, had `export` written them. NULLs give any text.
pub fn texts_of(array: &ArrayRef) -> anyhow::Result<Vec<String>> {
    let form = match array.data_type() {
        DataType::Timestamp(_, zone) => {
            let zone = zone.as_ref().map(|_| "+00:00".parse()).transpose()?;
            Form::Timestamp { units_per_second: MICROS_PER_SECOND, zone }
        }
        _ => Form::Plain,
    };
    let array = form.prepare(array)?;
    let formatter = ArrayFormatter::try_new(&array, &FormatOptions::new())?;
    let text = |row| {
        let mut text = String::new();
        // No file that was loaded had a value that cannot be written.
        _ = form.write(&array, &formatter, row, &mut text);
        text
    };
    Ok((0..array.len()).map(text).collect())
}

/// The zone of INT96 in a file without Arrow's schema. The type itself does not say if it has one.
fn zone_of_int96(metadata: &ParquetMetaData) -> anyhow::Result<Option<Tz>> {
    match metadata.file_metadata().created_by().unwrap_or_default() {
        writer if writer.starts_with("impala") => Ok(None),
        // Spark and Hive.
        writer if writer.starts_with("parquet-mr") => Ok(Some("+00:00".parse()?)),
        _ => bail!(
            "its type, INT96, does not say whether its times are UTC or local; \
             leave out --time-zone if they are UTC, or else write them as TIMESTAMP"
        ),
    }
}

/// The name of an index of evenly spaced numbers, which pandas only describes in its metadata.
fn unstored_index(metadata: &ParquetMetaData) -> Option<String> {
    let pairs = metadata.file_metadata().key_value_metadata()?;
    let text = pairs.iter().find(|it| it.key == "pandas")?.value.as_ref()?;
    let frame: serde_json::Value = serde_json::from_str(text).ok()?;
    frame["index_columns"][0]["name"].as_str().map(String::from)
}

/// The Arrow schema that the file's writer had, if it says.
fn written_schema(metadata: &ParquetMetaData) -> Option<Schema> {
    let pairs = metadata.file_metadata().key_value_metadata()?;
    let text = pairs.iter().find(|it| it.key == ARROW_SCHEMA_META_KEY)?.value.as_ref()?;
    try_schema_from_ipc_buffer(&BASE64_STANDARD.decode(text).ok()?).ok()
}

/// A timestamp's type with its writer's zone, which the library forgets if the unit was changed.
fn zoned_as_written(field: &Field, written: &Schema) -> Option<DataType> {
    match (field.data_type(), written.field_with_name(field.name()).ok()?.data_type()) {
        (DataType::Timestamp(unit, _), DataType::Timestamp(_, zone @ Some(_))) => {
            Some(DataType::Timestamp(*unit, zone.clone()))
        }
        _ => None,
    }
}

fn is_short_float(data_type: &DataType) -> bool {
    match data_type {
        DataType::Dictionary(_, values) => is_short_float(values),
        other => *other == DataType::Float32,
    }
}

fn is_int96(stored: &Type) -> bool {
    stored.is_primitive() && stored.get_physical_type() == Physical::INT96
}

fn is_interval(stored: &Type) -> bool {
    stored.get_basic_info().converted_type() == ConvertedType::INTERVAL
}

/// Declares INT96 and INTERVAL as the twelve bytes that they are. The library would wrap the first
/// around outside the years 1677 to 2262, and drop the months of the second.
fn with_raw_times(metadata: &ParquetMetaData) -> anyhow::Result<ArrowReaderMetadata> {
    let file = metadata.file_metadata();
    let raw = |field: &TypePtr| {
        if !is_int96(field) && !is_interval(field) {
            return Ok(field.clone());
        }
        let bytes = Type::primitive_type_builder(field.name(), Physical::FIXED_LEN_BYTE_ARRAY);
        let bytes = bytes.with_length(12).with_repetition(field.get_basic_info().repetition());
        bytes.build().map(Arc::new)
    };
    let fields = file.schema().get_fields().iter().map(raw).collect::<Result<_, _>>()?;
    let root = Type::group_type_builder(file.schema().name()).with_fields(fields).build()?;
    let file = FileMetaData::new(
        file.version(),
        // The library reads no more at a time than the footer's total, which some writers leave at 0.
        metadata.row_groups().iter().map(|group| group.num_rows()).sum(),
        None,
        file.key_value_metadata().cloned(),
        Arc::new(SchemaDescriptor::new(Arc::new(root))),
        None,
    );
    let metadata = ParquetMetaData::new(file, metadata.row_groups().to_vec());
    Ok(ArrowReaderMetadata::try_new(Arc::new(metadata), Default::default())?)
}

impl Form {
    fn of(stored: &Type, data_type: &DataType) -> anyhow::Result<Self> {
        let zone = |name: &Option<Arc<str>>| name.as_deref().map(str::parse::<Tz>).transpose();
        let per_second = |unit: &TimeUnit| match unit {
            TimeUnit::Second => 1,
            TimeUnit::Millisecond => 1_000,
            TimeUnit::Microsecond => MICROS_PER_SECOND,
            TimeUnit::Nanosecond => NANOS_PER_SECOND,
        };
        let refuse = |name: &dyn std::fmt::Display| {
            bail!("its type, {name}, cannot be loaded; write it as text, or leave it out")
        };
        Ok(match data_type {
            DataType::Dictionary(_, values) => Self::of(stored, values)?,
            nested if nested.is_nested() => return refuse(nested),
            DataType::Timestamp(_, name) if is_int96(stored) => Self::Int96 { zone: zone(name)? },
            DataType::Timestamp(unit, name) => {
                Self::Timestamp { units_per_second: per_second(unit), zone: zone(name)? }
            }
            DataType::Date32 => Self::Date { units_per_day: 1 },
            DataType::Date64 => Self::Date { units_per_day: SECONDS_PER_DAY * 1_000 },
            DataType::Duration(unit) => Self::Duration { units_per_second: per_second(unit) },
            DataType::Interval(_) => Self::Interval,
            bytes if bytes.is_binary() => match stored.get_basic_info().logical_type_ref() {
                Some(LogicalType::Uuid) => Self::Uuid,
                None | Some(LogicalType::Enum | LogicalType::Json | LogicalType::String) => {
                    Self::Bytes
                }
                Some(other) => return refuse(&format_args!("{other:?}")),
            },
            _ => Self::Plain,
        })
    }

    /// The array as [`Self::write`] takes it.
    fn prepare(self, array: &ArrayRef) -> anyhow::Result<ArrayRef> {
        let cast = |array: &ArrayRef, to: &DataType| cast_with_options(array, to, &STRICT);
        let array = match array.data_type() {
            DataType::Dictionary(_, values) => cast(array, values)?,
            _ => array.clone(),
        };
        Ok(match self {
            Self::Bytes => cast(&cast(&array, &DataType::Binary)?, &DataType::Utf8)
                .context("it holds bytes that are not text")?,
            Self::Whole => cast(&array, &DataType::Float64)?,
            Self::Date { .. } | Self::Timestamp { .. } | Self::Duration { .. } => {
                cast(&array, &DataType::Int64)?
            }
            Self::Plain if array.data_type().is_signed_integer() => cast(&array, &DataType::Int64)?,
            Self::Plain | Self::Short | Self::Uuid | Self::Int96 { .. } | Self::Interval => array,
        })
    }

    pub fn write(
        self,
        array: &ArrayRef,
        formatter: &ArrayFormatter,
        row: usize,
        out: &mut String,
    ) -> anyhow::Result<()> {
        let number = || array.as_primitive::<Int64Type>().value(row);
        let bytes = || array.as_fixed_size_binary().value(row);
        let clock = || array.as_primitive_opt::<Time64MicrosecondType>().map(|it| it.value(row));
        match self {
            Self::Plain if clock() == Some(MICROS_PER_DAY) => out.push_str("24:00:00"),
            Self::Date { units_per_day: 1 }
                if let Some(word) = infinity(number(), i32::MAX.into()) =>
            {
                out.push_str(word)
            }
            Self::Timestamp { units_per_second: MICROS_PER_SECOND, .. }
                if let Some(word) = infinity(number(), i64::MAX) =>
            {
                out.push_str(word)
            }
            Self::Plain | Self::Whole | Self::Bytes => formatter.value(row).write(out)?,
            Self::Short => match array.as_primitive::<Float32Type>().value(row) {
                whole if whole.abs() > 2f32.powi(24) => write!(out, "{whole:.0}")?,
                _ => formatter.value(row).write(out)?,
            },
            Self::Uuid => {
                let parts = [0..4, 4..6, 6..8, 8..10, 10..16].map(|at| hex::encode(&bytes()[at]));
                out.push_str(&parts.join("-"));
            }
            Self::Date { units_per_day } => {
                let seconds = number().div_euclid(units_per_day) * SECONDS_PER_DAY;
                let era = write_day(time_at(seconds, 0)?.date(), out);
                out.push_str(era);
            }
            Self::Timestamp { units_per_second, zone } => {
                anyhow::ensure!(number().unsigned_abs() < i64::MAX as u64, NO_DATE);
                let nanos = number().rem_euclid(units_per_second);
                let nanos = nanos * (NANOS_PER_SECOND / units_per_second);
                write_time(time_at(number().div_euclid(units_per_second), nanos)?, zone, out)?;
            }
            Self::Int96 { zone } => {
                let nanos = i64::from_le_bytes(bytes()[..8].try_into()?);
                let day = i64::from(i32::from_le_bytes(bytes()[8..].try_into()?));
                let seconds = (day - i64::from(JULIAN_DAY_OF_1970)) * SECONDS_PER_DAY
                    + nanos.div_euclid(NANOS_PER_SECOND);
                write_time(time_at(seconds, nanos.rem_euclid(NANOS_PER_SECOND))?, zone, out)?;
            }
            Self::Duration { units_per_second } => write_span(number(), units_per_second, out)?,
            Self::Interval => {
                // The format calls them unsigned, but writers that have negative ones wrap them.
                let part = |at: usize| i32::from_le_bytes(bytes().as_chunks().0[at]);
                write!(out, "{} months {} days ", part(0), part(1))?;
                write_span(part(2).into(), 1_000, out)?;
            }
        }
        Ok(())
    }
}

/// The infinities are the ends of a type's integers. DuckDB's least is the opposite of its greatest.
fn infinity(number: i64, greatest: i64) -> Option<&'static str> {
    match number {
        _ if number == greatest => Some("infinity"),
        _ => (number <= -greatest).then_some("-infinity"),
    }
}

fn time_at(seconds: i64, nanos: i64) -> anyhow::Result<NaiveDateTime> {
    let time = DateTime::from_timestamp(seconds, nanos as u32);
    Ok(time.context(NO_DATE)?.naive_utc())
}

/// Fills a text with a number's last digits. `write!` takes several times as long.
#[inline]
fn fill_digits(text: &mut [u8], mut number: u32) {
    for digit in text.iter_mut().rev() {
        (*digit, number) = (b'0' + (number % 10) as u8, number / 10);
    }
}

/// Returns the suffix for its era.
pub fn write_day(date: NaiveDate, out: &mut String) -> &'static str {
    let ((is_common_era, year), mut text) = (date.year_ce(), *b"000000-00-00");
    fill_digits(&mut text[..6], year);
    fill_digits(&mut text[7..9], date.month());
    fill_digits(&mut text[10..], date.day());
    let start = usize::from(year < 100_000) + usize::from(year < 10_000);
    out.extend(text[start..].iter().copied().map(char::from));
    if is_common_era { "" } else { " BC" }
}

/// The time so far into a day, as it follows a date, with 0, 3, 6 or 9 places.
#[inline]
pub fn clock_text(nanos: u64, text: &mut [u8; 19]) -> &[u8] {
    let per_second = NANOS_PER_SECOND as u64;
    let (seconds, mut rest) = ((nanos / per_second) as u32, (nanos % per_second) as u32);
    *text = *b"T00:00:00.000000000";
    fill_digits(&mut text[1..3], seconds / 3600);
    fill_digits(&mut text[4..6], seconds / 60 % 60);
    fill_digits(&mut text[7..9], seconds % 60);
    let mut end = if rest == 0 { 9 } else { 10 };
    while rest > 0 {
        fill_digits(&mut text[end..end + 3], rest / 1_000_000);
        (rest, end) = (rest % 1_000_000 * 1000, end + 3);
    }
    &text[..end]
}

/// With a zone the time is an instant, and is shown as that zone's clocks show it.
fn write_time(time: NaiveDateTime, zone: Option<Tz>, out: &mut String) -> anyhow::Result<()> {
    let offset = zone.map(|zone| zone.offset_from_utc_datetime(&time).fix());
    let local = offset.map_or(Some(time), |offset| time.checked_add_offset(offset));
    let local = local.context("the date is out of range")?;
    let era = write_day(local.date(), out);
    let nanos = u64::from(local.num_seconds_from_midnight()) * NANOS_PER_SECOND as u64
        + u64::from(local.nanosecond());
    out.extend(clock_text(nanos, &mut [0; _]).iter().copied().map(char::from));
    match offset {
        Some(offset) if offset.local_minus_utc() == 0 => out.push('Z'),
        Some(offset) => write!(out, "{offset}")?,
        None => {}
    }
    out.push_str(era);
    Ok(())
}

fn write_span(units: i64, units_per_second: i64, out: &mut String) -> std::fmt::Result {
    let (sign, size) = (if units < 0 { '-' } else { '+' }, units.unsigned_abs());
    let (seconds, rest) = (size / units_per_second as u64, size % units_per_second as u64);
    let nanos = rest * (NANOS_PER_SECOND / units_per_second) as u64;
    write!(out, "{sign}{}:{:02}:{:02}.{nanos:09}", seconds / 3600, seconds / 60 % 60, seconds % 60)
}
