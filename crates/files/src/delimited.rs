//! CSV. The table's columns are known, so the header is found rather than guessed: it is the first
//! line that names the most of them, and the delimiter is the one that makes it so.

use std::io::Read;

use anyhow::{Context, bail, ensure};
use itertools::Itertools;
use tidemark_sql::Zone;
use tidemark_sql::value::ColumnReader;

use super::joined_lines;
use super::records::{Field, Record, Records};
use super::source::{Source, Text, utf8};
use super::spelling::{DecimalMark, Spelling, is_no_value};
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

/// What the word of `--null` is in quotes: pandas writes NULL so, and R the text.
#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum QuotedNull {
    Null,
    Text,
}

/// Whether a file quotes only some values, and has the word of `--null` among them for a text.
#[derive(Default)]
struct Quoting {
    has_bare_value: bool,
    first_word: Option<u64>,
}

impl Quoting {
    fn check(
        &mut self,
        record: &Record,
        targets: &[Target],
        source: &Source,
    ) -> anyhow::Result<()> {
        let (Some(word), None) = (&source.options.null, source.options.quoted_null) else {
            return Ok(());
        };
        for (field, target) in record.fields().zip(targets) {
            let is_text = |at: usize| source.table.columns[at].kind == Kind::Text;
            self.has_bare_value |= !field.is_quoted && !field.bytes.trim_ascii().is_empty();
            if field.is_quoted
                && field.bytes == word.as_bytes()
                && target.column().is_some_and(is_text)
            {
                self.first_word.get_or_insert(record.line);
            }
        }
        match self.first_word.filter(|_| self.has_bare_value) {
            None => Ok(()),
            Some(line) => bail!(
                "line {line}: {word:?} is in quotes, as some values are not, and so may be that text; \
                 say --quoted-null text or --quoted-null null"
            ),
        }
    }
}

/// The delimiter, and how many records stand before the header.
fn find_header(head: &[u8], table: &Table, skips_extra: bool) -> anyhow::Result<(u8, usize)> {
    let (mut best, mut doubt) = ((0, (DELIMITERS[0], 0)), None);
    for delimiter in DELIMITERS {
        let mut records = Records::new(head, delimiter);
        // The widths and lines of those that could be the header, if their other names are left out.
        let mut headers = Vec::new();
        // The first line that is mostly names of columns, and so no title, however wide it is.
        let mut likely = None;
        for row in 0..HEAD_ROWS {
            // The head may end inside a quote.
            if !records.advance_to_text().unwrap_or(false) {
                break;
            }
            let record = &records.record;
            let is_column = |it: &Field| table.column(&String::from_utf8_lossy(it.bytes)).is_some();
            let score = record.fields().filter(is_column).count();
            // Such a first line is no title, whatever the values below it look like.
            if row == 0
                && score == record.len()
                && (score > 1 || in_order(table).len() == 1 && delimiter == b',')
            {
                return Ok((delimiter, 0));
            }
            if score > best.0 {
                best = (score, (delimiter, row));
                let rival = headers.iter().find(|(width, _)| *width == record.len());
                doubt = rival.map(|(_, line)| *line).or(likely).map(|line| (line, record.line));
            }
            let names = record.fields().filter(|it| !it.bytes.trim_ascii().is_empty()).count();
            likely = likely.or((score > 1 && 2 * score > names).then_some(record.line));
            if skips_extra && score > 0 && 2 * names > record.len() {
                headers.push((record.len(), record.line));
            }
        }
    }
    ensure!(
        best.0 > 0,
        "no line near the top names a column of {}; if there is no header, say --no-header",
        table.name
    );
    if let Some((first, second)) = doubt {
        bail!(
            "both line {first} and line {second} could be the header; remove the first if it is a \
             title, split the file if it has two parts, or else remove the columns that {} does not have",
            table.name
        );
    }
    Ok(best.1)
}

/// What the fields of a file without a header fill.
fn in_order(table: &Table) -> Vec<Target> {
    let present = table.columns.iter().positions(|it| it.id > 0);
    present.sorted_by_key(|at| table.columns[*at].id).map(Target::Column).collect()
}

/// The delimiter of a file without a header, which is the one that gives its lines all the columns.
fn find_delimiter(head: &[u8], source: &Source) -> anyhow::Result<u8> {
    let columns = in_order(source.table).len();
    let widths = |delimiter, may_trail: bool| {
        let mut records = Records::new(head, delimiter);
        let width = |record: &Record| {
            let trails = record.fields().skip(columns).all(|it| it.bytes.trim_ascii().is_empty());
            if may_trail && trails { record.len().min(columns) } else { record.len() }
        };
        let next = || records.advance_to_text().ok()?.then(|| width(&records.record));
        let mut widths: Vec<_> = std::iter::from_fn(next).collect();
        if head.len() as u64 == HEAD_BYTES && widths.len() > 1 {
            // The head may end inside its last line.
            widths.pop();
        }
        widths
    };
    let fits_first = |it: &u8, may_trail| widths(*it, may_trail).first() == Some(&columns);
    // Rows may end with a delimiter. Without the flag that is refused, but for the right cause.
    let may_trail =
        source.options.skip_extra_columns || !DELIMITERS.iter().any(|it| fits_first(it, false));
    let mut fitting = DELIMITERS.to_vec();
    fitting.retain(|it| fits_first(it, may_trail));
    let first = *fitting.first().unwrap_or(&DELIMITERS[0]);
    if columns == 1 {
        return Ok(first);
    }
    fitting.retain(|it| widths(*it, may_trail).iter().all(|width| *width == columns));
    if fitting.len() > 1 && source.options.decimal == Some(DecimalMark::Comma) {
        fitting.retain(|it| *it != b',');
    }
    match fitting[..] {
        // Reading it will name the line that does not fit.
        [] => Ok(first),
        [only] => Ok(only),
        [one, other, ..] => bail!(
            "both {:?} and {:?} split its lines into {columns} fields; give it a header, or say \
             --decimal comma if its commas are decimal marks",
            char::from(one),
            char::from(other)
        ),
    }
}

/// For each field, the column that it fills. A field without a name must stay empty, unless it is
/// the index of a time series.
fn read_header(
    header: &Record,
    has_times: bool,
    source: &mut Source,
) -> anyhow::Result<Vec<Target>> {
    let names = || header.fields().map(|it| String::from_utf8_lossy(it.bytes.trim_ascii()));
    let target = |name: Field| {
        let name = utf8(name.bytes)?;
        let is_exact = source.table.columns.iter().any(|column| column.name == name);
        Ok(match if is_exact { name } else { name.trim() } {
            "" if !source.options.skip_extra_columns => Target::Unnamed,
            name => match source.table.place((name, names()), source.options.skip_extra_columns)? {
                Some(column) => Target::Column(column),
                None => Target::Skipped,
            },
        })
    };
    let mut targets: Vec<_> = header.fields().map(target).collect::<anyhow::Result<_>>()?;
    if let Ok(column) =
        source.table.columns.iter().positions(|it| it.kind == Kind::Date).exactly_one()
        && header.fields().next().is_some_and(|name| name.bytes.trim_ascii().is_empty())
        && !targets.contains(&Target::Column(column))
        && has_times
    {
        targets[0] = Target::Column(column);
        let name = &source.table.columns[column].name;
        source.notes.push(format!("the first field has no name, and its times fill {name}"));
    }
    source.take_header(&targets.iter().map(Target::column).collect::<Vec<_>>())?;
    Ok(targets)
}

/// Whether a record, counted from 0, begins with a date's three numbers.
fn begins_with_date(mut records: Records<&[u8]>, number: usize) -> bool {
    let is_date = |field: Field| {
        let parts = field.bytes.splitn(3, |byte| b"-./".contains(byte));
        parts.filter(|part| part.first().is_some_and(u8::is_ascii_digit)).count() == 3
    };
    (0..=number).all(|_| records.advance_to_text().unwrap_or(false))
        && records.record.fields().next().is_some_and(is_date)
}

#[derive(Clone, Copy, PartialEq)]
enum Target {
    Column(usize),
    Skipped,
    Unnamed,
}

impl Target {
    fn column(&self) -> Option<usize> {
        if let Self::Column(column) = self { Some(*column) } else { None }
    }
}

pub fn read(mut text: Text, source: &mut Source) -> anyhow::Result<()> {
    let (row_bytes, options, mut head) = (text.row_bytes, source.options, Vec::new());
    text.by_ref().take(HEAD_BYTES).read_to_end(&mut head)?;
    let is_blank = head.trim_ascii().is_empty() && (head.len() as u64) < HEAD_BYTES;
    if is_blank && !options.no_header {
        return Ok(());
    }
    let (delimiter, titles) = match options.no_header {
        true => (find_delimiter(&head, source)?, 0),
        false => find_header(&head, source.table, options.skip_extra_columns)?,
    };
    let mut records = Records::new(head.as_slice().chain(text), delimiter);
    let first_end = head.iter().find(|byte| matches!(byte, b'\r' | b'\n'));
    let is_like_copy = delimiter == b',' && first_end != Some(&b'\r');
    let (mut is_spaced, mut empty_rows) = (false, options.empty_rows);
    let mut trusts_quotes = options.trust_quotes;
    let mut targets = in_order(source.table);
    if !options.no_header {
        (0..=titles).try_for_each(|_| records.advance_to_text().map(drop))?;
        let header = &records.record;
        let has_times = begins_with_date(Records::new(&head, delimiter), titles + 1);
        targets =
            read_header(header, has_times, source).context(format!("line {}", header.line))?;
        let has_space = |name: Field| !name.is_quoted && name.bytes.starts_with(b" ");
        is_spaced = targets.len() > 1 && header.fields().skip(1).all(has_space);
        if titles > 0 {
            source.notes.push(format!("left out what is above the header, line {}", header.line));
        }
        trusts_quotes |= header.fields().all(|name| name.is_quoted);
        // This is how `export` says that a file's empty rows are rows.
        if is_like_copy && header.line == 1 && header.fields().all(|name| name.is_quoted) {
            empty_rows = empty_rows.or(Some(EmptyRows::Keep));
        }
    }
    records.is_spaced = is_spaced;
    let (mut spelling, mut width) =
        (Spelling::new(options, delimiter != b','), Width::of(&targets));
    let mut quoting = Quoting::default();
    while records.advance()? {
        row_bytes.set(0);
        let record = &records.record;
        let at = || format!("line {}", record.line);
        if record.is_blank()
            && !(width.allows(record.len())
                && is_row(empty_rows, &targets, source.table).with_context(at)?)
        {
            continue;
        }
        check_quotes(record, &targets).with_context(at)?;
        if !trusts_quotes {
            check_joined(record, delimiter, &targets, source.table).with_context(at)?;
        }
        quoting.check(record, &targets, source)?;
        read_row(record, &targets, &mut spelling, source).with_context(at)?;
        width.check(record.len(), options.skip_extra_columns).with_context(at)?;
        source.end_row(record.line)?;
        source.last_column = targets.get(record.len() - 1).and_then(Target::column);
    }
    spelling.finish()
}

/// How many fields a row has. One too many, even an empty one, may be a value that was split in two
/// and has pushed the others along.
struct Width {
    /// Up to the last that has a name.
    named: usize,
    of_header: usize,
    of_first_row: Option<usize>,
}

impl Width {
    fn of(targets: &[Target]) -> Self {
        let named = targets.iter().rposition(|it| *it != Target::Unnamed).map_or(0, |at| at + 1);
        Self { named, of_header: targets.len(), of_first_row: None }
    }

    fn allows(&self, fields: usize) -> bool {
        self.of_first_row.map_or((self.named..=self.of_header).contains(&fields), |it| it == fields)
    }

    fn check(&mut self, fields: usize, skips_extra: bool) -> anyhow::Result<()> {
        let (of_header, first) = (self.of_header, *self.of_first_row.get_or_insert(fields));
        ensure!(fields == first, "there are {fields} fields, and {first} in the rows above");
        ensure!(
            fields <= of_header || skips_extra,
            "there are {fields} fields, not {of_header}; quote any value that holds the delimiter, \
             or say --skip-extra-columns if every row ends with one"
        );
        Ok(())
    }
}

/// Whether a line with a row's number of fields, all empty, is a row.
fn is_row(choice: Option<EmptyRows>, targets: &[Target], table: &Table) -> anyhow::Result<bool> {
    let would_be_refused = table.columns.iter().enumerate().any(|(at, it)| {
        let is_defaulted = it.default.is_some() && !targets.contains(&Target::Column(at));
        it.is_required && it.kind != Kind::Text && !is_defaulted
    });
    match choice {
        _ if would_be_refused => Ok(false),
        Some(choice) => Ok(choice == EmptyRows::Keep),
        None => bail!(
            "it has only empty fields, which may be a gap or a row of NULLs; \
             say --empty-rows skip or --empty-rows keep"
        ),
    }
}

/// A quote that its writer meant as text would be dropped, or join all the lines up to the next one.
fn check_quotes(record: &Record, targets: &[Target]) -> anyhow::Result<()> {
    for (index, field) in record.fields().enumerate().filter(|(_, it)| it.has_stray_quote) {
        let joins_lines = field.bytes.iter().any(|byte| matches!(byte, b'\r' | b'\n'));
        ensure!(
            !joins_lines && targets.get(index) == Some(&Target::Skipped),
            "field {} begins with a quote that is closed {}in the middle of its text; \
             put the whole value in quotes, and double each quote inside it",
            index + 1,
            if joins_lines { "on a later line, " } else { "" }
        );
    }
    Ok(())
}

/// Two stray quotes can make well-formed CSV. Text seldom has a row's fields on each of its lines,
/// with numbers and dates just where the table has them.
fn check_joined(
    record: &Record,
    delimiter: u8,
    targets: &[Target],
    table: &Table,
) -> anyhow::Result<()> {
    let fits = |&(place, value): &(usize, &[u8])| {
        let Some(Target::Column(column)) = targets.get(place) else { return None };
        let (column, value) = (&table.columns[*column], String::from_utf8_lossy(value));
        let is_figure =
            value.contains(|c: char| c.is_ascii_digit()) && !value.contains(char::is_alphabetic);
        let is_read =
            |of| ColumnReader::new(of, Zone::UTC).push_text(value.trim().as_bytes()).is_ok();
        (column.kind != Kind::Text && !is_no_value(column, &value))
            .then(|| is_figure || column.data_type.is_some_and(is_read))
    };
    for (index, cells) in joined_lines::find(record, delimiter) {
        ensure!(
            cells.iter().filter_map(fits).min() == Some(false),
            "field {} is in quotes and has several lines, each of which looks like a row; \
             say --trust-quotes if it is one value, or else quote each value that has a quote, \
             and double that one",
            index + 1
        );
    }
    Ok(())
}

fn read_row(
    record: &Record,
    targets: &[Target],
    spelling: &mut Spelling,
    source: &mut Source,
) -> anyhow::Result<()> {
    let named = Width::of(targets).named;
    ensure!(record.len() >= named, "there are only {} of {named} fields", record.len());
    for (index, Field { bytes, is_quoted, .. }) in record.fields().enumerate() {
        let place = match targets.get(index).unwrap_or(&Target::Unnamed) {
            Target::Column(place) => *place,
            Target::Unnamed if !bytes.trim_ascii().is_empty() => {
                let value = String::from_utf8_lossy(bytes);
                let advice = if index < named {
                    "; name it in the header, or --skip-extra-columns leaves it out"
                } else {
                    ""
                };
                bail!("field {} belongs to no column, and holds {value:?}{advice}", index + 1)
            }
            _ => continue,
        };
        let column = &source.table.columns[place];
        let mut read = || {
            let value = utf8(bytes)?;
            let is_bare =
                [bytes.first(), bytes.last()].into_iter().flatten().all(u8::is_ascii_graphic);
            let trimmed = if is_bare { value } else { value.trim() };
            let opens_quote = trimmed.starts_with('"') && !is_quoted;
            ensure!(
                !opens_quote || value.matches('"').count() % 2 == 0,
                "{value:?} has a space before its quote, and was cut at a delimiter"
            );
            let is_value = match column.kind {
                Kind::Text => column.is_required || is_quoted || !value.is_empty(),
                _ => !is_no_value(column, value),
            };
            if !is_value {
                return Ok(());
            }
            let is_null_word = |word| word == value || column.kind != Kind::Text && word == trimmed;
            let is_text = is_quoted
                && column.kind == Kind::Text
                && source.options.quoted_null == Some(QuotedNull::Text);
            if !is_text && source.options.null.as_deref().is_some_and(is_null_word) {
                let is_padded = source.options.null.as_deref() != Some(value);
                source.set_null_word(place, &spelling.peek(column, value), is_padded);
            } else if column.kind == Kind::Text || column.sql_type == "json" {
                source.set(place, value);
            } else {
                source.set(place, &spelling.plain(column, trimmed, record.line)?);
            }
            source.note_text(place, trimmed);
            anyhow::Ok(())
        };
        read().with_context(|| format!("column {}", column.name))?;
    }
    Ok(())
}
