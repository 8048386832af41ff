//! Rows with one spelling for each value, whatever the format and the habits of their file.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray};
use arrow::datatypes::{DataType, IntervalMonthDayNano, IntervalMonthDayNanoType};
use bytes::BytesMut;
use tidemark_catalog::ColumnType;
use tidemark_sql::Zone;
use tidemark_sql::value::{
    ColumnReader, ColumnWriter, Format, MICROS_PER_SECOND, PlainNumber, PlainTime, SECONDS_PER_DAY,
};

use super::columnar;
use super::source::{Chunk, cells, unescape};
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

/// A cell that has to be read and written again.
struct Gap<'a> {
    /// Where it belongs in the text of the others.
    at: usize,
    column: usize,
    cell: &'a [u8],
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
    let reader = |column: &Column| Some(ColumnReader::new(column.data_type?, zone));
    let (mut text, mut line) = (Vec::new(), BytesMut::new());
    let (mut all_rows, mut rows, mut gaps) = (chunk.rows().peekable(), Vec::new(), Vec::new());
    while all_rows.peek().is_some() {
        let mut readers: Vec<_> = table.columns.iter().map(reader).collect();
        text.clear();
        for row in all_rows.by_ref().take(BATCH_ROWS) {
            for (column, (cell, reader)) in cells(row).zip(&mut readers).enumerate() {
                match reader.as_mut().filter(|_| cell != br"\N") {
                    None => text.extend_from_slice(cell),
                    Some(_)
                        if export.is_none()
                            && put_plain(&table.columns[column], cell, zone, &mut text) => {}
                    Some(reader) => {
                        let plain = cell.contains(&b'\\').then(|| unescape(cell)).flatten();
                        let value = plain.as_ref().map_or(cell, String::as_bytes);
                        reader.push_text(value).unwrap_or_else(|_| reader.push_null());
                        gaps.push(Gap { at: text.len(), column, cell });
                    }
                }
                text.push(b'\t');
            }
            rows.push((row, text.len() - 1));
        }
        let unify = if export.is_none() { in_days } else { std::convert::identity };
        let finish =
            |(it, of): (Option<ColumnReader>, &Column)| Some(unify(of.rounded(it?.finish())));
        let arrays: Vec<_> = readers.into_iter().zip(&table.columns).map(finish).collect();
        let spell = |array: &Option<ArrayRef>| {
            export.zip(array.as_ref()).map_or(Ok(None), |(export, it)| export.spell(it))
        };
        let spelled = arrays.iter().map(spell).collect::<anyhow::Result<Vec<_>>>()?;
        let writers = arrays.iter().map(|array| {
            array.as_ref().map(|it| ColumnWriter::new(it, Format::Text, Zone::UTC)).transpose()
        });
        let writers = writers.collect::<Result<Vec<_>, _>>()?;
        let (mut gaps, mut taken, mut from) =
            (gaps.drain(..).peekable(), vec![0; writers.len()], 0);
        for (row, end) in rows.drain(..) {
            line.clear();
            while let Some(Gap { at, column, cell }) = gaps.next_if(|gap| gap.at <= end) {
                line.extend_from_slice(&text[from..at]);
                let (start, index) = (line.len(), taken[column]);
                match (writers[column].as_ref().filter(|it| !it.is_null(index)), &spelled[column]) {
                    (Some(_), Some(texts)) => line.extend_from_slice(texts[index].as_bytes()),
                    (Some(writer), None) => writer.put(index, &mut line)?,
                    // What cannot be read keeps its spelling, as text does.
                    (None, _) => line.extend_from_slice(cell),
                }
                if table.columns[column].kind == Kind::Fraction && export.is_none() {
                    shorten(&mut line, start);
                }
                (from, taken[column]) = (at, index + 1);
            }
            if line.is_empty() {
                take(row, &text[from..end]);
            } else {
                line.extend_from_slice(&text[from..end]);
                take(row, &line);
            }
            from = end + 1;
        }
    }
    Ok(())
}

/// Writes a value's one spelling, and returns true, if its text shows what that is.
#[inline]
pub fn put_plain(column: &Column, cell: &[u8], zone: Zone, out: &mut Vec<u8>) -> bool {
    match (column.kind, column.data_type) {
        _ if column.digits.is_some() => None,
        (Kind::Integer | Kind::Fraction, of) => put_plain_number(of, cell, out),
        (_, Some(ColumnType::Timestamp)) => put_utc_time(cell, Zone::UTC, out),
        (_, Some(ColumnType::TimestampTz)) => {
            put_utc_time(cell, zone, out).map(|()| out.extend(b"+00"))
        }
        _ => None,
    }
    .is_some()
}

fn put_plain_number(of: Option<ColumnType>, cell: &[u8], out: &mut Vec<u8>) -> Option<()> {
    let PlainNumber { is_negative, digits, places } = PlainNumber::read(cell)?;
    let unsigned = &cell[is_negative.into()..];
    // A float gives back so many digits as they came. Below 0.0001 it is written with an exponent.
    let fits_float = |most: u32| digits < 10i64.pow(most) && !unsigned.starts_with(b"0.0000");
    let keeps_digits = match of {
        Some(ColumnType::Real) => fits_float(f32::DIGITS),
        Some(ColumnType::Double) => fits_float(f64::DIGITS),
        Some(ColumnType::Numeric { scale, .. }) => places as i8 <= scale,
        Some(ColumnType::AnyNumeric) | None => true,
        Some(_) => places == 0,
    };
    let is_padded = matches!(unsigned, [b'0', b'0'..=b'9', ..]) || is_negative && digits == 0;
    (keeps_digits && !is_padded)
        .then(|| out.extend_from_slice(if places > 0 { without_last_zeros(cell) } else { cell }))
}

fn put_utc_time(cell: &[u8], zone: Zone, out: &mut Vec<u8>) -> Option<()> {
    let (time, own_zone) = cell.split_at(PlainTime::read(cell)?.length);
    let is_utc = matches!(own_zone, b"Z" | b"+00" | b"+00:00");
    (is_utc || own_zone.is_empty() && zone == Zone::UTC).then(|| {
        let (start, has_fraction) = (out.len(), time.len() > "2027-01-31 23:59:00".len());
        out.extend_from_slice(if has_fraction { without_last_zeros(time) } else { time });
        out[start + "2027-01-31".len()] = b' ';
    })
}

/// Takes a text that ends with a fraction.
fn without_last_zeros(mut text: &[u8]) -> &[u8] {
    while let Some(shorter) = text.strip_suffix(b"0") {
        text = shorter;
    }
    text.strip_suffix(b".").unwrap_or(text)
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
        number = without_last_zeros(number);
    }
    let (is_minus_zero, end) = (number == b"-0", start + number.len());
    text.truncate(if is_minus_zero { start } else { end });
    if is_minus_zero {
        text.extend_from_slice(b"0");
    }
}

#[cfg(test)]
pub mod tests {
    use itertools::iproduct;

    use super::*;

    /// Numbers of many lengths, with many zeros.
    pub fn numbers() -> impl Iterator<Item = String> {
        let mut random = fastrand::Rng::with_seed(1);
        iproduct!(["", "-"], 1..=17, 0..=17, 0..20).map(move |(sign, before, after, _)| {
            let mut digits = |count| {
                String::from_iter(
                    (0..count).filter_map(|_| random.choice(['0', '0', '0', '1', '5', '9'])),
                )
            };
            format!("{sign}{}.{}", digits(before), digits(after)).trim_end_matches('.').into()
        })
    }

    /// Checks each text that takes the shortcut against reading and writing it.
    fn check(kind: Kind, data_type: Option<ColumnType>, zone: Zone, texts: &[String]) {
        let column = Column { kind, data_type, ..Column::default() };
        let mut checked = 0;
        for text in texts {
            let (mut quick, mut general) = (Vec::new(), BytesMut::new());
            if !put_plain(&column, text.as_bytes(), zone, &mut quick) {
                assert!(quick.is_empty());
                continue;
            }
            let mut reader = ColumnReader::new(data_type.unwrap_or(ColumnType::AnyNumeric), zone);
            match reader.push_text(text.as_bytes()).map(|()| reader.finish()) {
                Ok(array) => {
                    let writer = ColumnWriter::new(&array, Format::Text, Zone::UTC).unwrap();
                    writer.put(0, &mut general).unwrap();
                }
                Err(_) => general.extend(text.bytes()),
            }
            if kind == Kind::Fraction {
                shorten(&mut general, 0);
            }
            assert_eq!(general, quick, "{text} as {data_type:?}");
            checked += 1;
        }
        assert!(checked > 20, "{data_type:?}");
    }

    #[test]
    fn plain_values_are_spelled_as_if_read_and_written() {
        use ColumnType::*;
        let (numbers, numeric) =
            (Vec::from_iter(numbers()), |scale| Numeric { precision: 9, scale });
        for of in [SmallInt, BigInt] {
            check(Kind::Integer, Some(of), Zone::UTC, &numbers);
        }
        for of in [Some(Real), Some(Double), Some(numeric(0)), Some(numeric(3)), None] {
            check(Kind::Fraction, of, Zone::UTC, &numbers);
        }
        let times = iproduct!(
            ["0000-01-01 ", "0001-01-01T", "2024-02-29T", "2027-02-29T", "9999-12-31 "],
            ["00:00:00", "23:59:50", "23:59:60", "24:00:00"],
            ["", ".", ".000", ".50", ".000001", ".9999999"],
            ["", "Z", "+00", "+00:00", "+01", " BC"]
        );
        let times = Vec::from_iter(times.map(|parts| <[_; 4]>::from(parts).concat()));
        for (of, seconds_east) in iproduct!([Timestamp, TimestampTz], [0, 3600]) {
            check(Kind::Date, Some(of), Zone::Fixed { seconds_east }, &times);
        }
    }
}
