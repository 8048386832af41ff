//! `tidemark export`: a query's result, at one epoch, as a file that appears whole or not at all.

use std::fs::File;
use std::io::{BufWriter, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::sync::Arc;

use anyhow::{Context, ensure};
use arrow::array::{RecordBatch, StringBuilder};
use arrow::compute::{CastOptions, cast_with_options};
use arrow::datatypes::{DataType, Field, Schema, SchemaRef, TimeUnit};
use futures::TryStreamExt;
use parquet::arrow::ArrowWriter;
use parquet::basic::Compression;
use parquet::file::properties::WriterProperties;
use tokio_postgres::types::Type;
use tokio_postgres::{Client, Column, SimpleQueryMessage};

use super::{Server, explain, has_extension};
use crate::process::say;

/// How much of a result is gathered, as text, before it is turned into columns.
const BATCH_BYTES: usize = 4 << 20;
const ROW_GROUP_BYTES: usize = 128 << 20;

#[derive(clap::Args)]
pub struct Args {
    /// A query, or the name of a table or view
    query: String,
    /// Its extension, .csv or .parquet, gives the format. A file that exists is replaced
    file: PathBuf,
    #[command(flatten)]
    server: Server,
}

pub async fn run(Args { query, file, server }: Args) -> anyhow::Result<()> {
    let is_csv = has_extension(&file, &["csv"]);
    let is_known = is_csv || has_extension(&file, &["parquet"]);
    ensure!(is_known, "{} must end in .csv or .parquet", file.display());
    let query = match query.trim().trim_end_matches(';') {
        query if query.contains(char::is_whitespace) && !query.starts_with('"') => query.to_owned(),
        name => format!("SELECT * FROM {name}"),
    };
    let client = server.connect().await?;
    let folder = file.parent().filter(|folder| *folder != Path::new("")).unwrap_or(Path::new("."));
    let cannot_write = || format!("cannot write {}", file.display());
    // The user's umask applies to these permissions, as for any new file.
    let draft =
        tempfile::Builder::new().permissions(PermissionsExt::from_mode(0o666)).tempfile_in(folder);
    let draft = draft.with_context(cannot_write)?;
    match is_csv {
        true => write_csv(&client, &query, draft.as_file()).await?,
        false => write_parquet(&client, &query, draft.as_file()).await?,
    }
    draft.as_file().sync_all().with_context(cannot_write)?;
    draft.persist(&file).with_context(cannot_write)?;
    tidemark_base::fs::sync_parent(&file).with_context(cannot_write)?;
    say(format_args!("wrote {}", file.display()));
    Ok(())
}

async fn write_csv(client: &Client, query: &str, file: &File) -> anyhow::Result<()> {
    // The new line ends any comment at the query's end.
    let sql = format!("COPY ({query}\n) TO STDOUT (FORMAT csv, HEADER)");
    let (mut data, mut file) =
        (pin!(client.copy_out(&sql).await.map_err(explain)?), BufWriter::new(file));
    while let Some(bytes) = data.try_next().await.map_err(explain)? {
        file.write_all(&bytes)?;
    }
    Ok(file.flush()?)
}

async fn write_parquet(client: &Client, query: &str, file: &File) -> anyhow::Result<()> {
    let statement = client.prepare(query).await.map_err(explain)?;
    ensure!(!statement.columns().is_empty(), "the statement gives no rows");
    let schema = Arc::new(Schema::new(statement.columns().iter().map(field).collect::<Vec<_>>()));
    let properties =
        WriterProperties::builder().set_compression(Compression::ZSTD(Default::default()));
    let mut writer = ArrowWriter::try_new(file, schema.clone(), Some(properties.build()))?;
    let mut columns: Vec<_> = schema.fields().iter().map(|_| StringBuilder::new()).collect();
    let mut messages = pin!(client.simple_query_raw(query).await.map_err(explain)?);
    let mut bytes = 0;
    while let Some(message) = messages.try_next().await.map_err(explain)? {
        let SimpleQueryMessage::Row(row) = message else { continue };
        for (index, column) in columns.iter_mut().enumerate() {
            let text = row.try_get(index)?;
            bytes += size_of::<i32>() + text.map_or(0, str::len);
            column.append_option(text);
        }
        if bytes >= BATCH_BYTES {
            bytes = 0;
            writer.write(&typed(&mut columns, &schema)?)?;
            if writer.memory_size() >= ROW_GROUP_BYTES {
                writer.flush()?;
            }
        }
    }
    writer.write(&typed(&mut columns, &schema)?)?;
    writer.close()?;
    Ok(())
}

/// Intervals, lists and numerics without a stated scale stay text, which loses nothing.
fn field(column: &Column) -> Field {
    let data_type = match (column.type_().clone(), column.type_modifier() - 4) {
        (Type::BOOL, _) => DataType::Boolean,
        (Type::INT2, _) => DataType::Int16,
        (Type::INT4, _) => DataType::Int32,
        (Type::INT8, _) => DataType::Int64,
        (Type::FLOAT4, _) => DataType::Float32,
        (Type::FLOAT8, _) => DataType::Float64,
        (Type::NUMERIC, digits @ 0..) => DataType::Decimal128((digits >> 16) as u8, digits as i8),
        (Type::DATE, _) => DataType::Date32,
        (Type::TIMESTAMP, _) => DataType::Timestamp(TimeUnit::Microsecond, None),
        (Type::TIMESTAMPTZ, _) => DataType::Timestamp(TimeUnit::Microsecond, Some("UTC".into())),
        _ => DataType::Utf8,
    };
    Field::new(column.name(), data_type, true)
}

fn typed(columns: &mut [StringBuilder], schema: &SchemaRef) -> anyhow::Result<RecordBatch> {
    let strict = CastOptions { safe: false, ..Default::default() };
    let cast = |(texts, field): (&mut StringBuilder, &Arc<Field>)| {
        let cast = cast_with_options(&texts.finish(), field.data_type(), &strict);
        cast.with_context(|| format!("column {}", field.name()))
    };
    let arrays =
        columns.iter_mut().zip(schema.fields()).map(cast).collect::<anyhow::Result<_>>()?;
    Ok(RecordBatch::try_new(schema.clone(), arrays)?)
}
