//! CSV. The table's columns are known, so the header is found rather than guessed: it is the first
//! line that names the most of them, and the delimiter is the one that makes it so.

use std::io::Read;

use anyhow::{Context, bail, ensure};

use super::records::{Field, Record, Records};
use super::source::{Source, Text, utf8};
use super::spelling::{Spelling, is_no_value};
use super::table::{Kind, Table};

const DELIMITERS: [u8; 4] = *b",;\t|";
/// The header is looked for in this much of the file, and among this many rows.
const HEAD_BYTES: u64 = 256 << 10;
const HEAD_ROWS: usize = 20;

/// What a line such as `,,` is: a spreadsheet's gap, or a database's row of NULLs.
#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum EmptyRows {
    Skip,
    Keep,
}

/// The delimiter, and how many records stand before the header.
fn find_layout(head: &[u8], table: &Table, has_header: bool) -> anyhow::Result<(u8, usize)> {
    let mut best = (0, (DELIMITERS[0], 0));
    for delimiter in DELIMITERS {
        let mut records = Records::new(head, delimiter);
        for row in 0..if has_header { HEAD_ROWS } else { 1 } {
            // The head may end inside a quote.
            if !records.advance_to_text().unwrap_or(false) {
                break;
            }
            let record = &records.record;
            let is_column = |it: &Field| table.column(&String::from_utf8_lossy(it.bytes)).is_some();
            let score = match has_header {
                true => record.fields().filter(is_column).count(),
                false => usize::from(record.len() == table.columns.len()),
            };
            // Such a first line is no title, whatever the values below it look like.
            if row == 0
                && score == record.len()
                && (score > 1 || table.columns.len() == 1 && delimiter == b',')
            {
                return Ok((delimiter, 0));
            }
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
fn read_header(header: &Record, source: &mut Source) -> anyhow::Result<Vec<Target>> {
    let target = |name: Field| {
        let name = utf8(name.bytes)?;
        let is_exact = source.table.columns.iter().any(|column| column.name == name);
        Ok(match if is_exact { name } else { name.trim() } {
            "" if !source.options.skip_extra_columns => Target::Unnamed,
            name => match source.table.place(name, source.options.skip_extra_columns)? {
                Some(column) => Target::Column(column),
                None => Target::Skipped,
            },
        })
    };
    let targets: Vec<_> = header.fields().map(target).collect::<anyhow::Result<_>>()?;
    let place = |it: &Target| if let Target::Column(column) = it { Some(*column) } else { None };
    source.take_header(&targets.iter().map(place).collect::<Vec<_>>())?;
    Ok(targets)
}

#[derive(Clone, Copy, PartialEq)]
enum Target {
    Column(usize),
    Skipped,
    Unnamed,
}

pub fn read(mut text: Text, source: &mut Source) -> anyhow::Result<()> {
    let (row_bytes, options, mut head) = (text.row_bytes, source.options, Vec::new());
    text.by_ref().take(HEAD_BYTES).read_to_end(&mut head)?;
    let is_blank = head.trim_ascii().is_empty() && (head.len() as u64) < HEAD_BYTES;
    if is_blank && !options.no_header {
        return Ok(());
    }
    let (delimiter, titles) = find_layout(&head, source.table, !options.no_header)?;
    let mut records = Records::new(head.as_slice().chain(text), delimiter);
    let first_end = head.iter().find(|byte| matches!(byte, b'\r' | b'\n'));
    let is_like_copy = delimiter == b',' && first_end != Some(&b'\r');
    let (mut is_spaced, mut empty_rows) = (false, options.empty_rows);
    let mut targets: Vec<_> = (0..source.table.columns.len()).map(Target::Column).collect();
    if !options.no_header {
        (0..=titles).try_for_each(|_| records.advance_to_text().map(drop))?;
        let header = &records.record;
        targets = read_header(header, source).context(format!("line {}", header.line))?;
        let has_space = |name: Field| !name.is_quoted && name.bytes.starts_with(b" ");
        is_spaced = targets.len() > 1 && header.fields().skip(1).all(has_space);
        if titles > 0 {
            source.notes.push(format!("left out what is above the header, line {}", header.line));
        }
        // This is how `export` says that a file's empty rows are rows.
        if is_like_copy && header.line == 1 && header.fields().all(|name| name.is_quoted) {
            empty_rows = empty_rows.or(Some(EmptyRows::Keep));
        }
    }
    let mut spelling = Spelling::new(options, delimiter != b',');
    while records.advance()? {
        row_bytes.set(0);
        let unspaced = is_spaced.then(|| records.record.unspaced());
        let record = unspaced.as_ref().unwrap_or(&records.record);
        let at = || format!("line {}", record.line);
        if record.is_blank() {
            let choice = empty_rows.or((!is_like_copy).then_some(EmptyRows::Skip));
            if !is_row(record, targets.len(), choice, source.table).with_context(at)? {
                continue;
            }
        }
        read_row(record, &targets, &mut spelling, source).with_context(at)?;
        source.end_row(record.line)?;
    }
    spelling.finish()
}

/// Whether a blank record is a row.
fn is_row(
    record: &Record,
    width: usize,
    choice: Option<EmptyRows>,
    table: &Table,
) -> anyhow::Result<bool> {
    let needs_value = table.columns.iter().any(|it| it.is_required && it.kind != Kind::Text);
    let is_bare_line = record.len() == 1 && !record.fields().any(|field| field.is_quoted);
    match choice {
        _ if needs_value || record.len() != width => Ok(false),
        Some(choice) => Ok(choice == EmptyRows::Keep),
        None if is_bare_line => Ok(false),
        None => bail!(
            "it has only empty fields, which may be a gap or a row of NULLs; \
             say --empty-rows skip or --empty-rows keep"
        ),
    }
}

fn read_row(
    record: &Record,
    targets: &[Target],
    spelling: &mut Spelling,
    source: &mut Source,
) -> anyhow::Result<()> {
    let named = targets.iter().rposition(|it| *it != Target::Unnamed).map_or(0, |at| at + 1);
    ensure!(record.len() >= named, "there are only {} of {named} fields", record.len());
    for (index, Field { bytes, is_quoted }) in record.fields().enumerate() {
        let place = match targets.get(index).unwrap_or(&Target::Unnamed) {
            Target::Column(place) => *place,
            Target::Unnamed if !bytes.trim_ascii().is_empty() => {
                let value = String::from_utf8_lossy(bytes);
                let advice =
                    if index < named { "; --skip-extra-columns leaves it out" } else { "" };
                bail!("field {} belongs to no column, and holds {value:?}{advice}", index + 1)
            }
            _ => continue,
        };
        let column = &source.table.columns[place];
        let mut read = || {
            let value = utf8(bytes)?;
            if source.options.null.as_deref() == Some(value) {
                return Ok(());
            }
            if column.kind == Kind::Text {
                if column.is_required || is_quoted || !value.is_empty() {
                    source.set(place, value);
                }
            } else if !is_no_value(value) {
                source.set(place, &spelling.plain(column, value.trim(), record.line)?);
            }
            anyhow::Ok(())
        };
        read().with_context(|| format!("column {}", column.name))?;
    }
    Ok(())
}
