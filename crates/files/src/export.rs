//! `tidemark export`: a query's result, at one epoch, as a file that appears whole or not at all.

use std::io::{self, BufWriter, Seek, SeekFrom, Write};
use std::path::PathBuf;
use std::pin::pin;
use std::sync::Arc;

use anyhow::{Context, bail, ensure};
use arrow::array::{ArrayRef, RecordBatch, make_array};
use arrow::datatypes::{DataType, Field, Schema, SchemaRef, TimeUnit};
use futures::TryStreamExt;
use itertools::Itertools;
use parquet::arrow::ArrowWriter;
use parquet::basic::Compression;
use parquet::file::properties::WriterProperties;
use tempfile::NamedTempFile;
use tidemark_catalog::ColumnType;
use tidemark_sql::Zone;
use tidemark_sql::value::ColumnReader;
use tokio_postgres::error::SqlState;
use tokio_postgres::types::Type;
use tokio_postgres::{Client, Column, SimpleQueryMessage, SimpleQueryRow};

use super::joined_lines;
use super::location::{Credentials, Location};
use super::session::{Server, UrlsIn};
use super::source::Format;
use super::table::column_type;
use super::{explain, has_extension};
use tidemark_client::output::say;

/// How much of a result is gathered, as text, before it is turned into columns.
const BATCH_BYTES: usize = 4 << 20;
const ROW_GROUP_BYTES: usize = 128 << 20;

#[derive(clap::Args)]
pub struct Args {
    /// A query, or the name of a table or view
    query: String,
    /// A path, s3://BUCKET/KEY, or - for standard output. A file that exists is replaced
    file: PathBuf,
    /// [default: by the file's extension, or csv for standard output]
    #[arg(long, value_enum)]
    format: Option<Format>,
    #[command(flatten)]
    server: Server,
    #[command(flatten)]
    credentials: Credentials,
}

pub async fn run(
    Args { query, file, format, server, credentials }: Args,
    urls_in: UrlsIn,
) -> anyhow::Result<()> {
    let location = Location::of(&file, &credentials)?;
    let format = match format {
        Some(format) => format,
        None if has_extension(&file, &["csv"]) || matches!(location, Location::Standard) => {
            Format::Csv
        }
        None if has_extension(&file, &["jsonl"]) => Format::Jsonl,
        None if has_extension(&file, &["parquet"]) => Format::Parquet,
        None => bail!("{} must end in .csv, .jsonl or .parquet, or say --format", file.display()),
    };
    let query = match query.trim().trim_end_matches(';') {
        query if query.contains(char::is_whitespace) && !query.starts_with('"') => query.to_owned(),
        name => format!("SELECT * FROM {name}"),
    };
    let client = server.connect(urls_in).await?.client;
    let cannot_write = || format!("cannot write {}", file.display());
    let new_draft = || location.draft().with_context(cannot_write);
    hold_epoch(&client, &query).await?;
    let statement = client.prepare(&query).await.map_err(explain)?;
    let result = Rows { client: &client, query: &query, columns: statement.columns() };
    ensure!(!result.columns.is_empty(), "the statement gives no rows");
    let draft = match format {
        Format::Csv => result.write_csv(new_draft).await?,
        Format::Jsonl => result.write_json(new_draft()?).await?,
        Format::Parquet => result.write_parquet(new_draft()?).await?,
    };
    location.publish(draft).await.with_context(cannot_write)?;
    if !matches!(location, Location::Standard) {
        say(format_args!("wrote {}", file.display()));
    }
    Ok(())
}

/// Begins a transaction in which the query's description and its rows are of one epoch. Declaring
/// a cursor chooses the epoch as running the query would, and computes no row.
async fn hold_epoch(client: &Client, query: &str) -> anyhow::Result<()> {
    client.batch_execute("BEGIN ISOLATION LEVEL REPEATABLE READ").await.map_err(explain)?;
    let next = match client.execute(&format!("DECLARE export CURSOR FOR {query}"), &[]).await {
        Ok(_) => "CLOSE export",
        // Only a query can have a cursor. Any other statement runs by itself, and reports its own
        // mistakes.
        Err(error) if error.code() == Some(&SqlState::SYNTAX_ERROR) => "ROLLBACK",
        Err(error) => return Err(explain(error)),
    };
    client.batch_execute(next).await.map_err(explain)
}

struct Rows<'a> {
    client: &'a Client,
    query: &'a str,
    columns: &'a [Column],
}

impl Rows<'_> {
    /// A line of empty fields looks like a spreadsheet's gap, and a value's lines may look like rows.
    /// Then every name in the header is quoted, which settles it for `load` and means nothing to others.
    async fn write_csv(
        &self,
        new_draft: impl Fn() -> anyhow::Result<NamedTempFile>,
    ) -> anyhow::Result<NamedTempFile> {
        // The new line ends any comment at the query's end.
        let sql = format!("COPY ({}\n) TO STDOUT (FORMAT csv)", self.query);
        let mut data = pin!(self.client.copy_out(&sql).await.map_err(explain)?);
        let (mut file, header) = (BufWriter::new(new_draft()?), self.header(false));
        file.write_all(header.as_bytes())?;
        let is_blank =
            |line: &[u8]| line.iter().all(|it| b",\"".contains(it) || it.is_ascii_whitespace());
        let mut has_doubt = false;
        while let Some(rows) = data.try_next().await.map_err(explain)? {
            has_doubt = has_doubt
                || rows.split_inclusive(|byte| *byte == b'\n').any(is_blank)
                || joined_lines::is_in(&rows)?;
            file.write_all(&rows)?;
        }
        let mut draft = file.into_inner()?;
        if !has_doubt {
            return Ok(draft);
        }
        let mut marked = new_draft()?;
        marked.write_all(self.header(true).as_bytes())?;
        draft.seek(SeekFrom::Start(header.len() as u64))?;
        io::copy(draft.as_file_mut(), marked.as_file_mut())?;
        Ok(marked)
    }

    fn header(&self, quotes_all: bool) -> String {
        let name = |column: &Column| match column.name() {
            name if quotes_all
                || name.contains([',', '"', '\r', '\n'])
                || name.starts_with(' ') =>
            {
                format!("\"{}\"", name.replace('"', "\"\""))
            }
            name => name.to_owned(),
        };
        self.columns.iter().map(name).collect::<Vec<_>>().join(",") + "\n"
    }

    /// Numbers keep their digits. What JSON has no form for, such as NaN, is a string.
    async fn write_json(&self, draft: NamedTempFile) -> anyhow::Result<NamedTempFile> {
        const NUMBERS: [Type; 6] =
            [Type::INT2, Type::INT4, Type::INT8, Type::FLOAT4, Type::FLOAT8, Type::NUMERIC];
        if let Some(name) = self.columns.iter().map(Column::name).duplicates().next() {
            bail!(
                "two columns are named {name:?}, and JSON would keep only one; rename one with AS"
            );
        }
        let mut file = BufWriter::new(draft);
        self.for_each(|row| {
            for (index, column) in self.columns.iter().enumerate() {
                file.write_all(if index == 0 { b"{" } else { b"," })?;
                serde_json::to_writer(&mut file, column.name())?;
                let is_finite = |text: &str| text.ends_with(|c: char| c.is_ascii_digit());
                match (row.try_get(index)?, column.type_()) {
                    (None, _) => write!(file, ":null")?,
                    (Some(text), &Type::BOOL) => write!(file, ":{}", text == "t")?,
                    (Some(text), of) if NUMBERS.contains(of) && is_finite(text) => {
                        write!(file, ":{text}")?
                    }
                    (Some(text), _) => write!(file, ":{}", serde_json::Value::from(text))?,
                }
            }
            Ok(file.write_all(b"}\n")?)
        })
        .await?;
        Ok(file.into_inner()?)
    }

    async fn write_parquet(&self, draft: NamedTempFile) -> anyhow::Result<NamedTempFile> {
        let types: Vec<_> = self.columns.iter().map(parquet_type).collect();
        let field = |(column, of): (&Column, &ColumnType)| match of {
            ColumnType::TimestampTz => {
                let instant = DataType::Timestamp(TimeUnit::Microsecond, Some("UTC".into()));
                Field::new(column.name(), instant, true)
            }
            of => Field::new(column.name(), of.arrow(), true),
        };
        let fields: Vec<_> = self.columns.iter().zip(&types).map(field).collect();
        let schema = Arc::new(Schema::new(fields));
        let properties =
            WriterProperties::builder().set_compression(Compression::ZSTD(Default::default()));
        let mut writer = ArrowWriter::try_new(draft, schema.clone(), Some(properties.build()))?;
        let mut readers: Vec<_> =
            types.iter().map(|of| ColumnReader::new(*of, Zone::UTC)).collect();
        let mut bytes = 0;
        self.for_each(|row| {
            for (index, reader) in readers.iter_mut().enumerate() {
                let text = row.try_get(index)?;
                bytes += size_of::<i64>() + text.map_or(0, str::len);
                match text {
                    Some(text) => reader.push_text(text.as_bytes())?,
                    None => reader.push_null(),
                }
            }
            if bytes >= BATCH_BYTES {
                bytes = 0;
                writer.write(&batch(&mut readers, &schema)?)?;
                if writer.memory_size() >= ROW_GROUP_BYTES {
                    writer.flush()?;
                }
            }
            Ok(())
        })
        .await?;
        writer.write(&batch(&mut readers, &schema)?)?;
        Ok(writer.into_inner()?)
    }

    async fn for_each(
        &self,
        mut take: impl FnMut(SimpleQueryRow) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let mut messages = pin!(self.client.simple_query_raw(self.query).await.map_err(explain)?);
        while let Some(message) = messages.try_next().await.map_err(explain)? {
            if let SimpleQueryMessage::Row(row) = message {
                take(row)?;
            }
        }
        Ok(())
    }
}

/// Intervals, uuids, JSON, lists and numerics without a stated scale stay text, which loses nothing.
fn parquet_type(column: &Column) -> ColumnType {
    use ColumnType::{AnyNumeric, Array, Interval, Jsonb, Text, Uuid};
    let of = column_type(column.type_(), column.type_modifier());
    of.filter(|of| !matches!(of, Interval | AnyNumeric | Uuid | Jsonb | Array(_))).unwrap_or(Text)
}

fn batch(readers: &mut [ColumnReader], schema: &SchemaRef) -> anyhow::Result<RecordBatch> {
    let finish = |(reader, field): (&mut ColumnReader, &Arc<Field>)| -> anyhow::Result<ArrayRef> {
        let data = reader.finish().to_data().into_builder();
        Ok(make_array(data.data_type(field.data_type().clone()).build()?))
    };
    let arrays = readers.iter_mut().zip(schema.fields()).map(finish).collect::<Result<_, _>>()?;
    Ok(RecordBatch::try_new(schema.clone(), arrays)?)
}
