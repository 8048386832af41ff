//! Rows with one spelling for each value, whatever the format and the habits of their file.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray};
use arrow::datatypes::{DataType, IntervalMonthDayNano, IntervalMonthDayNanoType};
use bytes::BytesMut;
use itertools::izip;
use tidemark_catalog::ColumnType;
use tidemark_sql::Zone;
use tidemark_sql::value::{ColumnReader, ColumnWriter, Format, MICROS_PER_SECOND, SECONDS_PER_DAY};

use super::columnar;
use super::source::{Chunk, cells};
use super::table::{Column, Kind, Table};

/// So many rows are converted at a time.
const BATCH_ROWS: usize = 1024;

/// The formats of `export`, each of which gives `load` the same values in a spelling of its own.
#[derive(Clone, Copy, PartialEq)]
pub enum Export {
    Csv,
    Jsonl,
    Parquet,
}

impl Export {
    pub const ALL: [Self; 3] = [Self::Csv, Self::Jsonl, Self::Parquet];

    /// The values' texts, unless they are the server's.
    fn spell(self, array: &ArrayRef) -> anyhow::Result<Option<Vec<String>>> {
        let differs = match array.data_type() {
            DataType::Boolean => self != Self::Csv,
            DataType::Timestamp(..) | DataType::Float32 | DataType::Float64 => {
                self == Self::Parquet
            }
            _ => false,
        };
        differs.then(|| columnar::texts_of(array)).transpose()
    }
}

/// Hands `take` each of a chunk's lines, and the same line as the server would write it in UTC, or
/// as it would come from an export.
pub fn for_each_row(
    chunk: &Chunk,
    table: &Table,
    zone: Zone,
    export: Option<Export>,
    mut take: impl FnMut(&[u8], &[u8]),
) -> anyhow::Result<()> {
    let reader = |column: &Column| {
        let unscaled = (column.kind == Kind::Fraction).then_some(ColumnType::AnyNumeric);
        Some(ColumnReader::new(column.data_type.or(unscaled)?, zone))
    };
    let mut line = BytesMut::new();
    for rows in chunk.rows().collect::<Vec<_>>().chunks(BATCH_ROWS) {
        let mut readers: Vec<_> = table.columns.iter().map(reader).collect();
        for row in rows {
            for (cell, reader) in cells(row).zip(&mut readers) {
                // What cannot be read keeps its spelling, as text does.
                if let Some(reader) = reader
                    && (cell == br"\N" || reader.push_text(cell).is_err())
                {
                    reader.push_null();
                }
            }
        }
        let unify = if export.is_none() { in_days } else { std::convert::identity };
        let arrays: Vec<_> = readers.into_iter().map(|it| Some(unify(it?.finish()))).collect();
        let spell = |array: &Option<ArrayRef>| {
            export.zip(array.as_ref()).map_or(Ok(None), |(export, it)| export.spell(it))
        };
        let spelled = arrays.iter().map(spell).collect::<anyhow::Result<Vec<_>>>()?;
        let writers = arrays.iter().map(|array| {
            array.as_ref().map(|it| ColumnWriter::new(it, Format::Text, Zone::UTC)).transpose()
        });
        let writers = writers.collect::<Result<Vec<_>, _>>()?;
        for (index, row) in rows.iter().enumerate() {
            line.clear();
            for (cell, writer, texts, column) in
                izip!(cells(row), &writers, &spelled, &table.columns)
            {
                let start = line.len();
                match (writer.as_ref().filter(|it| !it.is_null(index)), texts) {
                    (Some(_), Some(texts)) => line.extend_from_slice(texts[index].as_bytes()),
                    (Some(writer), None) => writer.put(index, &mut line)?,
                    (None, _) => line.extend_from_slice(cell),
                }
                if column.kind == Kind::Fraction && export.is_none() {
                    shorten(&mut line, start);
                }
                line.extend_from_slice(b"\t");
            }
            take(row, &line[..line.len().saturating_sub(1)]);
        }
    }
    Ok(())
}

/// Gives equal intervals one form, such as `1 day` and the `24:00:00` of Parquet's durations.
fn in_days(array: ArrayRef) -> ArrayRef {
    const NANOS_PER_DAY: i64 = 1000 * MICROS_PER_SECOND * SECONDS_PER_DAY;
    let Some(intervals) = array.as_primitive_opt::<IntervalMonthDayNanoType>() else {
        return array;
    };
    Arc::new(intervals.unary::<_, IntervalMonthDayNanoType>(|it| {
        let days = it.days.checked_add(it.nanoseconds.div_euclid(NANOS_PER_DAY) as i32);
        let nanoseconds = it.nanoseconds.rem_euclid(NANOS_PER_DAY);
        days.map_or(it, |days| IntervalMonthDayNano { days, nanoseconds, ..it })
    }))
}

/// A line of CSV as release 0.1.0 read it, which took `""` for NULL.
pub fn without_empty_texts(line: &[u8], table: &Table) -> Vec<u8> {
    let cells = cells(line).zip(&table.columns);
    let cells =
        cells.map(|(cell, of)| if cell.is_empty() && !of.is_required { br"\N" } else { cell });
    cells.collect::<Vec<_>>().join(&b'\t')
}

/// Gives the number from `start` on one spelling with those that are equal, such as `1.50` and
/// `1.5`, or `-0` and `0`.
pub fn shorten(text: &mut BytesMut, start: usize) {
    let mut number = &text[start..];
    if number.contains(&b'.') && !number.contains(&b'e') {
        while let Some(shorter) = number.strip_suffix(b"0") {
            number = shorter;
        }
        number = number.strip_suffix(b".").unwrap_or(number);
    }
    let (is_minus_zero, end) = (number == b"-0", start + number.len());
    text.truncate(if is_minus_zero { start } else { end });
    if is_minus_zero {
        text.extend_from_slice(b"0");
    }
}
