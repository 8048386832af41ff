//! Bulk ingest: record batches straight into one write.

use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch};
use arrow::datatypes::{Field, Schema, SchemaRef};
use arrow_flight::sql::{CommandStatementIngest, TableExistsOption, TableNotExistOption};
use futures::{StreamExt, TryStreamExt, stream};
use tidemark_base::{Code, Error, Result};
use tidemark_catalog::names::TEMPORARY;
use tidemark_catalog::{Column, Relation};
use tidemark_ingest::arrays::{conform, fits, holding, is_exact, normalize};
use tidemark_ingest::defaults::rows_at_once;
use tidemark_sql::batch::batch_of;

use super::batches::Incoming;
use super::metadata::check_catalog;
use super::session::Call;
use tidemark_session::connection::{Block, WRONG_ROW_COUNT, offload};
use tidemark_sql::statement::{name_of_parts, quote, quote_written};

pub async fn run(
    call: &mut Call,
    mut command: CommandStatementIngest,
    mut batches: Incoming,
    header_rows: Result<Option<String>>,
) -> Result<i64> {
    let named = command.options.get("write_id").map_or(Ok(()), |name| call.overrule_header(name));
    call.connection().note_write(true);
    named?;
    command.catalog.as_deref().filter(|name| !name.is_empty()).map_or(Ok(()), check_catalog)?;
    let schema = command.schema.take().filter(|schema| !schema.is_empty());
    let schema = if command.temporary { Some(TEMPORARY.into()) } else { schema };
    command.table = name_of_parts(&Vec::from_iter(schema.into_iter().chain([command.table])))?;
    call.transaction().check_id(command.transaction_id.as_ref())?;
    call.check_writable()?;
    let has_commit = call.connection().block() != Block::None;
    let header_rows = header_rows?.filter(|it| !it.is_empty());
    let stated = stated_rows(command.options.get("rows").or(header_rows.as_ref()), has_commit)?;
    let first = batches.try_next().await?;
    let first = first.ok_or_else(|| Code::PROTOCOL_VIOLATION.error("an ingest needs a schema"))?;
    create_if_asked(call, &mut command, &first.schema()).await?;
    let names: Vec<_> = first.schema_ref().fields().iter().map(|it| it.name().clone()).collect();
    let table = match call.connection().table_to_write(&command.table, &names).await {
        Ok(table) => table,
        Err(error) => {
            Box::pin(call.connection().unless_repeat(error)).await?;
            return batches.try_for_each(async |_| Ok(())).await.map(|()| 0);
        }
    };
    let (mut batches, schema) = (stream::iter([Ok(first)]).chain(batches), table.schema());
    let (mut total, mut messages) = (0, 0);
    while let Some(batch) = batches.try_next().await? {
        let count = batch.num_rows() as u64;
        if let Err(error) = add(call, (&table, &schema), batch, total).await {
            Box::pin(call.connection().unless_repeat(error)).await?;
        }
        (total, messages) = (total + count, messages + 1);
    }
    call.connection().note_ingest(total, stated.is_some());
    match stated {
        Some(stated) if stated != total => Err(WRONG_ROW_COUNT
            .error(format!("the ingest has {total} rows, but its option rows says {stated}"))),
        None if messages == 1 => {
            call.connection().spare_name();
            Ok(0)
        }
        _ => Ok(total as i64),
    }
}

/// A client whose source fails may close the stream just as one that has finished, and so may a proxy
/// whose client has died. So an ingest must count its rows, or be followed by a commit.
fn stated_rows(rows: Option<&String>, has_commit: bool) -> Result<Option<u64>> {
    match rows.map(String::as_str) {
        None if has_commit => Ok(None),
        Some("any") => Ok(None),
        Some(rows) if let Ok(rows) = rows.parse() => Ok(Some(rows)),
        _ => Err(Code::INVALID_PARAMETER.error(
            "an ingest that is cut short looks like a whole one, so use a transaction, as ADBC does \
             unless autocommit=True, or give its count in the option or header rows; with rows set to any, whatever arrives is saved",
        )),
    }
}

async fn add(
    call: &mut Call,
    (table, schema): (&Arc<Relation>, &SchemaRef),
    batch: RecordBatch,
    earlier_rows: u64,
) -> Result<u64> {
    if is_exact(&batch, table) {
        // The client's schema may say NOT NULL, and the next ingest's rows may join these.
        let batch = batch_of(schema, batch.columns().to_vec(), batch.num_rows())?;
        return call.connection().insert(table, batch).await;
    }
    let (writer, total) = (call.connection().writer(), batch.num_rows());
    let is_omitted = |at: usize| batch.column_by_name(&table.columns[at].name).is_none();
    let at_once = rows_at_once(table, is_omitted, &writer);
    // A default that fails does so again below.
    let at_once = at_once.unwrap_or(1);
    let is_ready = |(array, column): (&ArrayRef, &Column)| fits(array, column.data_type);
    let is_quick = batch.columns().iter().zip(&table.columns).all(is_ready);
    for first in (0..total.max(1)).step_by(at_once) {
        let (target, writer) = (table.clone(), writer.clone());
        let piece = batch.slice(first, at_once.min(total - first));
        let conform =
            move || conform(&normalize(&piece)?, &target, &writer, earlier_rows + first as u64);
        match if is_quick { conform() } else { offload(conform).await } {
            Ok(rows) => call.connection().insert(table, rows).await?,
            Err(error) => return Err(call.connection().unless_outdated(error).await),
        };
    }
    Ok(total as u64)
}

async fn create_if_asked(
    call: &mut Call,
    command: &mut CommandStatementIngest,
    schema: &Schema,
) -> Result<()> {
    let options = command.table_definition_options.unwrap_or_default();
    let replaces = options.if_exists() == TableExistsOption::Replace;
    if replaces || options.if_not_exist() == TableNotExistOption::Create {
        let may_append = !replaces && options.if_exists() != TableExistsOption::Fail;
        command.table = call.connection().name_for_ingest(&command.table, may_append).await?;
    }
    let guard = match (options.if_not_exist(), options.if_exists()) {
        (_, TableExistsOption::Replace) => {
            call.connection().draft_definitions();
            if call.connection().settings().write_id.is_some() {
                // A repeat finds the table that its first try has made, and succeeds.
                match create(call, command, schema, "").await {
                    Err(error) if error.code == Code::DUPLICATE_TABLE => {}
                    outcome => return outcome,
                }
            }
            call.run_part(
                &format!("DROP TABLE IF EXISTS {}", quote_written(&command.table)),
                false,
            )
            .await?;
            ""
        }
        (TableNotExistOption::Create, TableExistsOption::Fail) => {
            call.connection().draft_definitions();
            ""
        }
        (_, TableExistsOption::Fail) => {
            return Err(Error::unsupported("ingest that can neither create nor append"));
        }
        (TableNotExistOption::Create, _) if !call.connection().knows(&command.table) => {
            "IF NOT EXISTS"
        }
        _ => return Ok(()),
    };
    create(call, command, schema, guard).await
}

async fn create(
    call: &mut Call,
    command: &CommandStatementIngest,
    schema: &Schema,
    guard: &str,
) -> Result<()> {
    let column = |field: &Arc<Field>| Ok(format!("{} {}", quote(field.name()), holding(field)?));
    let columns = schema.fields().iter().map(column).collect::<Result<Vec<_>>>()?.join(", ");
    call.run_part(
        &format!("CREATE TABLE {guard} {} ({columns})", quote_written(&command.table)),
        false,
    )
    .await
    .map(|_| ())
}
