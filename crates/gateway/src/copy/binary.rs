//! Reading COPY's binary format: a header, rows of a field count and each field's length and
//! bytes, and a count of -1.
//!
//! Where all columns have fixed widths, runs of rows are first only walked, and then read a column
//! at a time. Whatever is unusual about a row leaves it to the general decoder, which has the errors.

use tidemark_base::Result;

use super::{Progress, Target};

pub const SIGNATURE: &[u8; 11] = b"PGCOPY\n\xff\r\n\0";
/// The rows of a run stay in the processor's first cache while each column is read.
const RUN_ROWS: usize = 128;

/// Decodes the whole rows at the start of `input`, and returns how many bytes they take.
pub fn decode(
    input: &[u8],
    is_last: bool,
    progress: &mut Progress,
    target: &mut Target,
) -> Result<usize> {
    let mut rest = input;
    if *progress == Progress::BeforeHeader {
        match after_header(input, target)? {
            Some(rows) => (rest, *progress) = (rows, Progress::Rows),
            None if is_last => return Err(target.malformed("the binary header is incomplete")),
            None => return Ok(0),
        }
    }
    if *progress == Progress::Rows {
        rest = decode_runs(rest, target);
    }
    Ok(input.len() - rest.len() + decode_singly(rest, is_last, progress, target)?)
}

/// As [`decode`], after the header and a row at a time.
pub fn decode_singly(
    input: &[u8],
    is_last: bool,
    progress: &mut Progress,
    target: &mut Target,
) -> Result<usize> {
    let mut rest = input;
    while *progress == Progress::Rows
        && let Some((count, fields)) = rest.split_first_chunk()
    {
        let count = i16::from_be_bytes(*count);
        if count == -1 {
            (rest, *progress) = (fields, Progress::Ended);
            break;
        }
        if count as usize != target.fields.len() {
            let expected = target.fields.len();
            return Err(
                target.malformed(format!("row field count is {count}, expected {expected}"))
            );
        }
        let Some(after) = decode_row(fields, target)? else {
            target.fields.iter_mut().for_each(|field| field.reader.truncate(target.rows));
            break;
        };
        let length = rest.len() - after.len();
        target.end_row(length)?;
        if target.rows == 1 {
            // Rows are mostly alike, so this saves the columns from growing step by step.
            let more_rows = after.len() / length * 9 / 8;
            target.fields.iter_mut().for_each(|field| field.reader.reserve(more_rows));
        }
        target.line += 1;
        rest = after;
    }
    match *progress {
        _ if rest.is_empty() => Ok(input.len()),
        Progress::Ended => Err(target.malformed("data follows the end marker")),
        _ if is_last => Err(target.malformed("the data ends inside a row")),
        _ => Ok(input.len() - rest.len()),
    }
}

/// Decodes the ordinary rows at the start of `input`, and returns what follows them.
fn decode_runs<'a>(mut input: &'a [u8], target: &mut Target) -> &'a [u8] {
    let shape = |field: usize| {
        Some((target.fields[field].reader.binary_width()?, target.column(field).nullable))
    };
    let shapes: Option<Vec<_>> = (0..target.fields.len()).map(shape).collect();
    let Some(shapes) = shapes.filter(|_| target.check_omitted().is_ok()) else { return input };
    let row_bytes = 2 + shapes.iter().map(|(width, _)| 4 + width).sum::<usize>();
    let likely_rows = input.len() / row_bytes * 9 / 8;
    target.fields.iter_mut().for_each(|field| field.reader.reserve(likely_rows));
    let mut starts = vec![[0; RUN_ROWS]; shapes.len()];
    loop {
        let (rows, bytes) = walk(input, &shapes, &mut starts);
        let mut columns = target.fields.iter_mut().zip(&starts);
        if !columns.all(|(field, starts)| field.reader.extend_binary(input, &starts[..rows])) {
            target.fields.iter_mut().for_each(|field| field.reader.truncate(target.rows));
            return input;
        }
        (target.rows, target.line) = (target.rows + rows, target.line + rows as u64);
        input = &input[bytes..];
        if rows < RUN_ROWS {
            return input;
        }
    }
}

/// Notes where each value of a run of rows starts, or zero for a NULL. `shapes` has each field's
/// width and whether it may be NULL. Returns the number of rows and their length.
fn walk(input: &[u8], shapes: &[(usize, bool)], starts: &mut [[u32; RUN_ROWS]]) -> (usize, usize) {
    let count = (shapes.len() as u16).to_be_bytes();
    let mut walk_row = |row: usize, mut at: usize| {
        (input.get(at..at + 2)? == count).then_some(())?;
        at += 2;
        for (&(width, is_nullable), starts) in shapes.iter().zip(&mut *starts) {
            let length = u32::from_be_bytes(*input.get(at..at + 4)?.first_chunk()?);
            at += 4;
            if length == width as u32 {
                (starts[row], at) = (at as u32, at + width);
            } else {
                starts[row] = (length == u32::MAX && is_nullable).then_some(0)?;
            }
        }
        (at <= input.len()).then_some(at)
    };
    let mut bytes = 0;
    for row in 0..RUN_ROWS {
        let Some(end) = walk_row(row, bytes) else { return (row, bytes) };
        bytes = end;
    }
    (RUN_ROWS, bytes)
}

/// Returns what follows the row, or `None` if the input ends inside it.
#[inline]
fn decode_row<'a>(mut input: &'a [u8], target: &mut Target) -> Result<Option<&'a [u8]>> {
    for index in 0..target.fields.len() {
        let Some((length, rest)) = input.split_first_chunk() else { return Ok(None) };
        let length = i32::from_be_bytes(*length);
        input = rest;
        if let Some((value, rest)) = rest.split_at_checked(length as usize) {
            input = rest;
            if let Err(error) = target.fields[index].reader.push_binary(value) {
                return Err(target.locate(error, Some(target.column(index))));
            }
        } else if length == -1 {
            target.push_null(index)?;
        } else if length < 0 {
            return Err(target.malformed(format!("invalid field size {length}")));
        } else {
            return Ok(None);
        }
    }
    Ok(Some(input))
}

fn after_header<'a>(input: &'a [u8], target: &Target) -> Result<Option<&'a [u8]>> {
    if input.iter().zip(SIGNATURE).any(|(sent, expected)| sent != expected) {
        return Err(target.malformed("COPY file signature not recognized"));
    }
    let Some((words, rest)) = input.get(SIGNATURE.len()..).and_then(<[u8]>::split_first_chunk)
    else {
        return Ok(None);
    };
    let words = u64::from_be_bytes(*words);
    let (critical_flags, extension_bytes) = (words >> 48, words as u32);
    if critical_flags != 0 {
        return Err(target.malformed("unrecognized critical flags in COPY file header"));
    }
    Ok(rest.get(extension_bytes as usize..))
}
