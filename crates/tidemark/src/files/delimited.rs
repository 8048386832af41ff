//! CSV. The table's columns are known, so the header is found rather than guessed: it is the first
//! line that names the most of them, and the delimiter is the one that makes it so.

use std::io::Read;

use anyhow::{Context, bail, ensure};
use csv::{ByteRecord, Reader, ReaderBuilder};

use super::source::{Source, Text, utf8};
use super::spelling::{Spelling, is_no_value};
use super::table::{Kind, Table};

const DELIMITERS: [u8; 4] = *b",;\t|";
/// The header is looked for in this much of the file, and among this many rows.
const HEAD_BYTES: u64 = 256 << 10;
const HEAD_ROWS: usize = 20;
/// A last row that is put behind the file. A quote that is never closed swallows it.
const END: &[u8] = b"\0end\0";

/// Records, each with the line on which it starts.
struct Records<R> {
    reader: Reader<R>,
    record: ByteRecord,
    line: u64,
    /// The reader counts an LF as it passes it, and stops before that of a CRLF.
    has_crlf: bool,
}

impl<R: Read> Records<R> {
    fn new(text: R, delimiter: u8, head: &[u8]) -> Self {
        let has_crlf = head.windows(2).any(|pair| pair == b"\r\n");
        let mut builder = ReaderBuilder::new();
        builder.delimiter(delimiter).has_headers(false).flexible(true);
        Self { reader: builder.from_reader(text), record: ByteRecord::new(), line: 0, has_crlf }
    }

    /// Moves to the next record that is not blank, if there is one.
    fn advance(&mut self) -> anyhow::Result<bool> {
        loop {
            let read = self.reader.read_byte_record(&mut self.record);
            if !read.with_context(|| format!("line {}", self.line + 1))? {
                return Ok(false);
            }
            let inner = self.record.as_slice().iter().filter(|byte| **byte == b'\n').count() as u64;
            let passed = inner + u64::from(!self.has_crlf);
            self.line = self.reader.position().line().saturating_sub(passed).max(self.line + 1);
            if self.record.iter().any(|field| !field.trim_ascii().is_empty()) {
                return Ok(true);
            }
        }
    }
}

/// The delimiter, and how many records stand before the header.
fn find_layout(head: &[u8], table: &Table, has_header: bool) -> anyhow::Result<(u8, usize)> {
    let mut best = (0, (DELIMITERS[0], 0));
    for delimiter in DELIMITERS {
        let mut records = Records::new(head, delimiter, head);
        for row in 0..if has_header { HEAD_ROWS } else { 1 } {
            if !records.advance()? {
                break;
            }
            let is_column = |name: &&[u8]| table.column(&String::from_utf8_lossy(name)).is_some();
            let score = match has_header {
                true => records.record.iter().filter(is_column).count(),
                false => usize::from(records.record.len() == table.columns.len()),
            };
            if score > best.0 {
                best = (score, (delimiter, row));
            }
        }
    }
    ensure!(
        best.0 > 0 || !has_header,
        "no line near the top names a column of {}; if there is no header, say --no-header",
        table.name
    );
    Ok(best.1)
}

/// For each field, the column that it fills. A field without a name must stay empty.
fn read_header(header: &ByteRecord, source: &mut Source) -> anyhow::Result<Vec<Field>> {
    let field = |name| {
        Ok(match utf8(name)?.trim() {
            "" if !source.options.skip_extra_columns => Field::Unnamed,
            name => match source.table.place(name, source.options.skip_extra_columns)? {
                Some(column) => Field::Column(column),
                None => Field::Skipped,
            },
        })
    };
    let fields: Vec<_> = header.iter().map(field).collect::<anyhow::Result<_>>()?;
    let place =
        |field: &Field| if let Field::Column(column) = field { Some(*column) } else { None };
    source.take_header(&fields.iter().map(place).collect::<Vec<_>>())?;
    Ok(fields)
}

#[derive(Clone, Copy, PartialEq)]
enum Field {
    Column(usize),
    Skipped,
    Unnamed,
}

pub fn read(mut text: Text, source: &mut Source) -> anyhow::Result<()> {
    let (row_bytes, has_header, mut head) = (text.row_bytes, !source.options.no_header, Vec::new());
    text.by_ref().take(HEAD_BYTES).read_to_end(&mut head)?;
    if head.trim_ascii().is_empty() && (head.len() as u64) < HEAD_BYTES {
        return Ok(());
    }
    let (delimiter, titles) = find_layout(&head, source.table, has_header)?;
    let mut records =
        Records::new(head.as_slice().chain(text).chain(&b"\n"[..]).chain(END), delimiter, &head);
    let mut is_spaced = false;
    let mut fields: Vec<_> = (0..source.table.columns.len()).map(Field::Column).collect();
    if has_header {
        (0..=titles).try_for_each(|_| records.advance().map(drop))?;
        fields = read_header(&records.record, source).context(format!("line {}", records.line))?;
        let mut later_names = records.record.iter().skip(1);
        is_spaced = fields.len() > 1 && later_names.all(|name| name.starts_with(b" "));
        if titles > 0 {
            source.notes.push(format!("left out what is above the header, line {}", records.line));
        }
    }
    let mut spelling = Spelling::new(source.options.decimal, source.options.date_order);
    while records.advance()? {
        let (record, line) = (&records.record, records.line);
        match record.iter().next_back() {
            Some(END) => break,
            Some(last) if last.ends_with(END) => bail!("line {line}: a quote is not closed"),
            _ => row_bytes.set(0),
        }
        let unspaced = is_spaced.then(|| unspaced(record));
        read_row(unspaced.as_ref().unwrap_or(record), &fields, &mut spelling, source)
            .with_context(|| format!("line {line}"))?;
        source.end_row(line)?;
    }
    Ok(())
}

/// For a file whose header has a space behind each delimiter. Such a space hides a quote from the
/// reader, so the quotes are taken off here.
fn unspaced(record: &ByteRecord) -> ByteRecord {
    let plain = |(index, field): (usize, &[u8])| match field {
        [b' ', b'"', quoted @ .., b'"'] if index > 0 => match str::from_utf8(quoted) {
            Ok(text) => text.replace("\"\"", "\"").into_bytes(),
            Err(_) => quoted.to_vec(),
        },
        [b' ', rest @ ..] if index > 0 => rest.to_vec(),
        field => field.to_vec(),
    };
    record.iter().enumerate().map(plain).collect()
}

fn read_row(
    record: &ByteRecord,
    fields: &[Field],
    spelling: &mut Spelling,
    source: &mut Source,
) -> anyhow::Result<()> {
    let named = fields.iter().rposition(|field| *field != Field::Unnamed).map_or(0, |at| at + 1);
    ensure!(record.len() >= named, "there are only {} of {named} fields", record.len());
    for (index, value) in record.iter().enumerate() {
        let place = match fields.get(index).unwrap_or(&Field::Unnamed) {
            Field::Column(place) => *place,
            Field::Unnamed if !value.trim_ascii().is_empty() => {
                let value = String::from_utf8_lossy(value);
                let advice =
                    if index < named { "; --skip-extra-columns leaves it out" } else { "" };
                bail!("field {} belongs to no column, and holds {value:?}{advice}", index + 1)
            }
            _ => continue,
        };
        let column = &source.table.columns[place];
        let mut read = || {
            let value = utf8(value)?;
            if source.options.null.as_deref() == Some(value) {
                return Ok(());
            }
            if column.kind == Kind::Text {
                if column.is_required || !value.is_empty() {
                    source.set(place, value);
                }
            } else if !is_no_value(value) {
                source.set(place, &spelling.plain(column.kind, value.trim())?);
            }
            anyhow::Ok(())
        };
        read().with_context(|| format!("column {}", column.name))?;
    }
    Ok(())
}
