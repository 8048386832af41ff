//! COPY's three formats, in and out.
//!
//! A [`Decoder`] is fed the client's bytes in pieces of any size, and turns the whole rows among
//! them straight into Arrow columns. How they were cut changes neither the rows nor the errors.

mod binary;
mod delimited;
mod encode;

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch};
use tidemark_base::{Code, Error, Result};
use tidemark_catalog::{Column, Relation};
use tidemark_sql::Writer;
use tidemark_sql::value::ColumnReader;

use crate::defaults::rows_at_once;
use crate::records::in_column;
use crate::rows::{check, complete, find_columns, may_omit, rounded, with_defaults};
use delimited::LineEnd;
pub use encode::Encoder;
pub use tidemark_sql::statement::copy::{Columns, Header, Layout, Options, is_utf8, read_options};

/// The longest row, as it is sent.
pub const MAX_ROW_BYTES: usize = 8 << 20;
/// How many new bytes are worth decoding before the end.
const CHUNK_BYTES: usize = 1 << 20;
/// A piece of binary data of this size is decoded where it lies. Smaller ones are gathered first.
const DIRECT_BYTES: usize = 16 << 10;
/// A row that is cut is completed with this much of the next piece.
const SEAM_BYTES: usize = 1 << 10;

pub struct Decoder {
    options: Arc<Options>,
    target: Target,
    /// Bytes that are not decoded yet. They begin at the start of a row.
    pending: Vec<u8>,
    /// How many of them were there after the last decoding.
    left_over_bytes: usize,
    /// What has gone straight into the columns since then, and the error that it met.
    direct_bytes: usize,
    failure: Option<Error>,
    progress: Progress,
    is_given_up: bool,
    /// What the last decoding has yet to give.
    rest: Option<Sent>,
    /// How many of its rows it has given.
    given_rows: usize,
}

/// Decoded rows that lack their defaults.
struct Sent {
    /// Each field's values, and the rows that are to have its default.
    fields: Vec<(ArrayRef, Vec<usize>)>,
    left: Range<usize>,
    at_once: usize,
}

#[derive(Clone, Copy, PartialEq)]
enum Progress {
    BeforeHeader,
    Rows,
    /// The data's end marker has been read.
    Ended,
}

/// The columns that are being filled.
struct Target {
    table: Arc<Relation>,
    writer: Writer,
    /// In the order in which they are sent.
    fields: Vec<Field>,
    rows: usize,
    /// Where the current row starts. In the binary format each row counts as a line.
    line: u64,
    /// A row of the batch and its line, for the first and for each that follows one of several lines.
    starts: Vec<(usize, u64)>,
    has_lines: bool,
    /// How the first line of delimited data ended.
    line_end: Option<LineEnd>,
    /// The first blank line. Only the end of the data may follow it.
    blank_line: Option<u64>,
    warning: Option<String>,
}

struct Field {
    reader: ColumnReader,
    column: usize,
    is_required: bool,
    /// The rows of the batch that are to have the default.
    defaulted: Vec<usize>,
    force_null: bool,
    force_not_null: bool,
}

impl Decoder {
    /// `names` are the columns that are sent, or none for all.
    pub fn new(
        table: Arc<Relation>,
        names: &[String],
        options: Arc<Options>,
        writer: Writer,
    ) -> Result<Self> {
        let columns = find_columns(&table, names)?;
        let sent = || columns.iter().map(|&column| &table.columns[column]);
        options.force_null.check(sent())?;
        options.force_not_null.check(sent())?;
        let fields =
            columns.iter().zip(sent()).map(|(&column, Column { name, data_type, .. })| Field {
                reader: ColumnReader::new(*data_type, writer.zone),
                column,
                is_required: table.is_required(column),
                defaulted: Vec::new(),
                force_null: options.force_null.contains(name),
                force_not_null: options.force_not_null.contains(name),
            });
        let target = Target {
            fields: fields.collect(),
            table,
            writer,
            rows: 0,
            line: 1,
            starts: Vec::new(),
            has_lines: true,
            line_end: None,
            blank_line: None,
            warning: None,
        };
        Ok(Self {
            options,
            target,
            pending: Vec::new(),
            left_over_bytes: 0,
            direct_bytes: 0,
            failure: None,
            progress: Progress::BeforeHeader,
            is_given_up: false,
            rest: None,
            given_rows: 0,
        })
    }

    pub fn table(&self) -> &Arc<Relation> {
        &self.target.table
    }

    pub fn options(&self) -> &Options {
        &self.options
    }

    pub fn field_count(&self) -> usize {
        self.target.fields.len()
    }

    /// Something in the data that is valid but unlikely to be meant.
    pub fn take_warning(&mut self) -> Option<String> {
        self.target.warning.take()
    }

    /// Drops the rest of the data, after an error that its client is not told.
    pub fn give_up(&mut self) {
        (self.pending, self.rest, self.is_given_up) = (Vec::new(), None, true);
    }

    pub fn is_given_up(&self) -> bool {
        self.is_given_up
    }

    pub fn feed(&mut self, bytes: &[u8]) {
        if self.is_given_up {
            return;
        }
        let is_direct = matches!(self.options.layout, Layout::Binary)
            && bytes.len() >= DIRECT_BYTES
            && self.pending.len() <= SEAM_BYTES
            && self.failure.is_none();
        match is_direct {
            true => self.failure = self.decode_directly(bytes).err(),
            false => self.pending.extend_from_slice(bytes),
        }
    }

    fn decode_directly(&mut self, bytes: &[u8]) -> Result<()> {
        let Self { target, pending, progress, .. } = self;
        let (earlier, mut start) = (pending.len(), 0);
        if earlier > 0 {
            pending.extend_from_slice(&bytes[..SEAM_BYTES]);
            let used = binary::decode(pending, false, progress, target)?;
            let Some(beyond) = used.checked_sub(earlier) else {
                pending.drain(..used);
                pending.extend_from_slice(&bytes[SEAM_BYTES..]);
                return Ok(());
            };
            start = beyond;
        }
        let end = start + binary::decode(&bytes[start..], false, progress, target)?;
        pending.clear();
        pending.extend_from_slice(&bytes[end..]);
        (self.direct_bytes, self.left_over_bytes) = (self.direct_bytes + end, 0);
        Ok(())
    }

    pub fn pending_bytes(&self) -> usize {
        self.pending.len()
    }

    /// About what it has in memory of the rows that have been fed.
    pub fn held_bytes(&self) -> usize {
        self.pending.capacity() + self.direct_bytes
    }

    pub fn shrink(&mut self) {
        self.pending.shrink_to_fit();
    }

    /// Whether [`Self::decode`] should be called before more is fed.
    pub fn is_full(&self) -> bool {
        self.pending.len() + self.direct_bytes >= self.left_over_bytes + CHUNK_BYTES
            || self.failure.is_some()
    }

    /// Whether [`Self::decode`] has given only some of its rows, and must be called again before more is fed.
    pub fn has_more(&self) -> bool {
        self.rest.is_some()
    }

    /// The whole rows that have been fed, with all the table's columns, or the [first](Self::has_more) of them.
    pub fn decode(&mut self, is_last: bool) -> Result<RecordBatch> {
        let mut sent = self.rest.take().map_or_else(|| self.decode_pending(is_last), Ok)?;
        let rows = self.target.next_piece(&mut sent)?;
        self.given_rows = sent.left.start;
        self.rest = (!sent.left.is_empty()).then_some(sent);
        Ok(rows)
    }

    fn decode_pending(&mut self, is_last: bool) -> Result<Sent> {
        self.failure.take().map_or(Ok(()), Err)?;
        self.direct_bytes = 0;
        let Self { options, target, pending, progress, .. } = self;
        let used = match options.layout {
            Layout::Binary => binary::decode(pending, is_last, progress, target)?,
            _ => delimited::decode(pending, is_last, options, progress, target)?,
        };
        pending.drain(..used);
        target.check_length(pending.len())?;
        self.left_over_bytes = pending.len();
        let at_once = target.rows_at_once()?;
        Ok(target.take(at_once))
    }

    /// Names the line, if the table's checks are why it has refused the rows that were last decoded.
    pub fn locate_refusal(&mut self, rows: &RecordBatch, error: Error) -> Error {
        let Target { table, writer, starts, line, .. } = &mut self.target;
        let refusal = |from: usize, end: usize| {
            check(table, &rounded(table, rows.slice(from, end - from)).ok()?, writer).err()
        };
        let (mut bad, mut end) = (0, rows.num_rows());
        if error.code != Code::CHECK_VIOLATION {
            return error;
        }
        while end - bad > 1 {
            let middle = bad.midpoint(end);
            if refusal(bad, middle).is_some() { end = middle } else { bad = middle }
        }
        let Some(error) = refusal(bad, end) else { return error };
        let total = self.rest.as_ref().map_or(self.given_rows, |it| it.left.end);
        let bad = self.given_rows - rows.num_rows() + bad;
        *line = match starts.iter().rfind(|(row, _)| *row <= bad) {
            Some((row, line)) => line + (bad - row) as u64,
            None => line.saturating_sub((total - bad) as u64),
        };
        self.target.locate(error, None)
    }

    /// The rows of records that each have exactly one. Any other is added to `rejects`, by its index.
    pub(crate) fn decode_each<'a>(
        mut self,
        records: impl Iterator<Item = Result<&'a [u8]>>,
        rejects: &mut Vec<(usize, Error)>,
    ) -> Result<RecordBatch> {
        self.target.has_lines = false;
        delimited::decode_each(records, &self.options, &mut self.target, rejects);
        self.target.finish()
    }
}

impl Target {
    fn column(&self, field: usize) -> &Column {
        &self.table.columns[self.fields[field].column]
    }

    fn push_null(&mut self, field: usize) -> Result<()> {
        if self.fields[field].is_required {
            return Err(self.null_violation(self.column(field)));
        }
        self.fields[field].reader.push_null();
        Ok(())
    }

    fn push_default(&mut self, field: usize) -> Result<()> {
        let Field { column, reader, defaulted, .. } = &mut self.fields[field];
        if self.table.default_at(*column).is_none() {
            return self.push_null(field);
        }
        reader.push_null();
        defaulted.push(self.rows);
        Ok(())
    }

    /// Checks, once for each batch, that the columns which are not sent may be null.
    fn check_omitted(&self) -> Result<()> {
        if self.fields.len() == self.table.columns.len() {
            return Ok(());
        }
        let is_sent = |index| self.fields.iter().any(|field| field.column == index);
        let mut columns = self.table.columns.iter().enumerate();
        let required = columns.find(|&(index, _)| !may_omit(&self.table, index) && !is_sent(index));
        required.map_or(Ok(()), |(_, column)| Err(self.null_violation(column)))
    }

    #[inline]
    fn note_start(&mut self) {
        if self.rows == 0 {
            self.starts.clear();
        }
        if self.starts.last().is_none_or(|(row, line)| line + (self.rows - row) as u64 != self.line)
        {
            self.starts.push((self.rows, self.line));
        }
    }

    #[inline]
    fn end_row(&mut self, length: usize) -> Result<()> {
        if self.rows == 0 {
            self.check_omitted()?;
        }
        self.rows += 1;
        self.check_length(length)
    }

    #[inline]
    fn check_length(&self, row_bytes: usize) -> Result<()> {
        if row_bytes > MAX_ROW_BYTES {
            let message = format!("a row is longer than {MAX_ROW_BYTES} bytes");
            return Err(self.locate(Code::LIMIT_EXCEEDED.error(message), None));
        }
        Ok(())
    }

    fn finish(&mut self) -> Result<RecordBatch> {
        let mut sent = self.take(usize::MAX);
        self.next_piece(&mut sent)
    }

    fn rows_at_once(&self) -> Result<usize> {
        if self.rows <= 1 || self.table.design.defaults.is_empty() {
            return Ok(usize::MAX);
        }
        let is_sent = |at| self.fields.iter().any(|it| it.column == at && it.defaulted.is_empty());
        rows_at_once(&self.table, |at| !is_sent(at), &self.writer)
    }

    fn take(&mut self, at_once: usize) -> Sent {
        let taken = |it: &mut Field| (it.reader.finish(), std::mem::take(&mut it.defaulted));
        let fields = self.fields.iter_mut().map(taken).collect();
        Sent { fields, left: 0..std::mem::take(&mut self.rows), at_once }
    }

    fn next_piece(&self, Sent { fields, left, at_once }: &mut Sent) -> Result<RecordBatch> {
        let (first, rows) = (left.start, left.len().min(*at_once));
        left.start += rows;
        let sent =
            self.fields.iter().zip(fields).map(|(Field { column, .. }, (all, defaulted))| {
                let [from, to] =
                    [first, first + rows].map(|row| defaulted.partition_point(|&it| it < row));
                let defaulted = Vec::from_iter(defaulted[from..to].iter().map(|row| row - first));
                let array = all.slice(first, rows);
                Ok((
                    *column,
                    with_defaults((&self.table, *column), array, &defaulted, &self.writer)?,
                ))
            });
        let sent = sent.collect::<Result<Vec<_>>>()?;
        let arrays = complete(&self.table, sent, rows, &self.writer)?;
        RecordBatch::try_new(self.table.schema(), arrays).map_err(Error::internal)
    }

    #[cold]
    fn null_violation(&self, column: &Column) -> Error {
        let message =
            format!("null value in column \"{}\" violates not-null constraint", column.name);
        self.locate(Code::NOT_NULL_VIOLATION.error(message), Some(column))
    }

    #[cold]
    fn malformed(&self, message: impl Into<String>) -> Error {
        self.locate(Code::BAD_COPY_FORMAT.error(message), None)
    }

    /// Says where in the data an error arose.
    #[cold]
    fn locate(&self, error: Error, column: Option<&Column>) -> Error {
        if !self.has_lines {
            return column.into_iter().fold(error, |error, column| in_column(column, error));
        }
        let (table, line) = (&self.table.name, self.line);
        let column = column.map(|column| format!(", column {}", column.name)).unwrap_or_default();
        error.code.error(format!("COPY {table}, line {line}{column}: {error}"))
    }
}

#[cfg(test)]
mod tests;
