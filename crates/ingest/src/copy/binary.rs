//! Reading COPY's binary format: a header, rows of a field count and each field's length and
//! bytes, and a count of -1.
//!
//! Where all columns have fixed widths, a row without NULLs has the same lengths in the same places
//! as any other, and is checked against that pattern in one go. Rows are laid side by side, with their
//! NULLs filled in, and then read a column at a time. Whatever is unusual about a row leaves it to the general decoder, which has the errors.

use tidemark_base::Result;

use super::{Progress, Target};

pub const SIGNATURE: &[u8; 11] = b"PGCOPY\n\xff\r\n\0";
/// The rows of a run stay in the processor's first cache while each column is read.
const RUN_BYTES: usize = 12 << 10;

/// As many bytes as are compared at once.
type Word = [u8; 16];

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
    let is_worth_it = input.len() > size_of::<Word>() && target.check_omitted().is_ok();
    let Some(shape) = is_worth_it.then(|| Shape::of(target)).flatten() else { return input };
    let likely_rows = input.len() / shape.bytes * 9 / 8 + 1;
    target.fields.iter_mut().for_each(|field| field.reader.reserve(likely_rows));
    let (words, stride) = (shape.pattern.len(), shape.pattern.len() * size_of::<Word>());
    let run_rows = (RUN_BYTES / stride).clamp(1, likely_rows);
    let (mut run, mut nulls) = (vec![Word::default(); run_rows * words], Vec::new());
    loop {
        let (mut rows, mut rest) = (0, input);
        while rows < run_rows {
            let whole = shape.copy_whole(rest, &mut run[rows * words..]);
            (rows, rest) = (rows + whole, &rest[whole * shape.bytes..]);
            let slot = run.get_mut(rows * words..(rows + 1) * words);
            let filled = slot.and_then(|slot| shape.copy_filling(rest, slot, rows, &mut nulls));
            let Some(bytes) = filled else { break };
            (rows, rest) = (rows + 1, &rest[bytes..]);
        }
        let laid = &run.as_flattened()[..rows * stride];
        let mut columns = target.fields.iter_mut().zip(&shape.values);
        if !columns.all(|(field, value)| field.reader.extend_binary(laid, stride, value.offset)) {
            target.fields.iter_mut().for_each(|field| field.reader.truncate(target.rows));
            return input;
        }
        for (row, field) in nulls.drain(..).filter(|(row, _)| *row < rows) {
            target.fields[field].reader.set_null(target.rows + row);
        }
        (target.rows, target.line, input) = (target.rows + rows, target.line + rows as u64, rest);
        if rows < run_rows {
            return input;
        }
    }
}

/// A row of fixed widths without NULLs.
struct Shape {
    bytes: usize,
    values: Vec<Value>,
    /// Its count and its lengths, and ones in their places.
    pattern: Vec<Word>,
    mask: Vec<Word>,
}

struct Value {
    offset: usize,
    width: usize,
    is_nullable: bool,
}

impl Shape {
    fn of(target: &Target) -> Option<Self> {
        let mut pattern = (target.fields.len() as u16).to_be_bytes().to_vec();
        let (mut mask, mut values) = (vec![u8::MAX; 2], Vec::with_capacity(target.fields.len()));
        for (index, field) in target.fields.iter().enumerate() {
            let (width, offset) = (field.reader.binary_width()?, pattern.len() + 4);
            values.push(Value { offset, width, is_nullable: target.column(index).nullable });
            pattern.extend((width as u32).to_be_bytes());
            mask.resize(offset, u8::MAX);
            pattern.resize(offset + width, 0);
            mask.resize(offset + width, 0);
        }
        let bytes = pattern.len();
        let [pattern, mask] = [pattern, mask].map(|mut row| {
            row.resize(bytes.next_multiple_of(size_of::<Word>()), 0);
            row.as_chunks().0.to_vec()
        });
        Some(Self { bytes, values, pattern, mask })
    }

    /// Copies the first rows that have this shape and a little more after them, and counts them.
    #[inline(never)]
    fn copy_whole(&self, mut input: &[u8], slots: &mut [Word]) -> usize {
        let (pattern, mut rows) = (&self.pattern[..], 0);
        let mask = &self.mask[..pattern.len()];
        for slot in slots.chunks_exact_mut(pattern.len()) {
            let Some(words) = input.as_chunks::<{ size_of::<Word>() }>().0.get(..pattern.len())
            else {
                break;
            };
            let mut unlike = 0;
            for index in 0..pattern.len() {
                slot[index] = words[index];
                let [word, pattern, mask] =
                    [words, pattern, mask].map(|it| u128::from_ne_bytes(it[index]));
                unlike |= (word ^ pattern) & mask;
            }
            if unlike != 0 {
                break;
            }
            (rows, input) = (rows + 1, &input[self.bytes..]);
        }
        rows
    }

    /// Copies the first row with zeros for its NULLs, and lists those. Returns its length.
    fn copy_filling(
        &self,
        input: &[u8],
        slot: &mut [Word],
        row: usize,
        nulls: &mut Vec<(usize, usize)>,
    ) -> Option<usize> {
        (*input.first_chunk()? == (self.values.len() as u16).to_be_bytes()).then_some(())?;
        let (slot, mut copied, mut missing) = (slot.as_flattened_mut(), 0, 0);
        for (field, &Value { offset, width, is_nullable }) in self.values.iter().enumerate() {
            let length = u32::from_be_bytes(*input.get(..offset - missing)?.last_chunk()?);
            if length != width as u32 {
                (length == u32::MAX && is_nullable).then_some(())?;
                slot[copied..offset].copy_from_slice(&input[copied - missing..offset - missing]);
                slot[offset..offset + width].fill(0);
                (copied, missing) = (offset + width, missing + width);
                nulls.push((row, field));
            }
        }
        let end = self.bytes - missing;
        slot[copied..self.bytes].copy_from_slice(input.get(copied - missing..end)?);
        Some(end)
    }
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
