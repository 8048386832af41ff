//! The calls that use their token's connection.
//!
//! Each is a plain function that returns a boxed future. Inside an `async_trait` method the
//! compiler proves anew that a connection is `Send`, which takes it seconds each time.

use std::sync::atomic::Ordering::SeqCst;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use arrow_flight::sql::*;
use arrow_flight::{Action, FlightDescriptor, FlightInfo, Ticket};
use bytes::Bytes;
use futures::future::BoxFuture;
use futures::{StreamExt, TryStreamExt, stream};
use tidemark_base::{Code, Error, Result};
use tidemark_catalog::Catalog;
use tidemark_query::Rows;
use tonic::{Request, Status};

use super::receipt::Receipt;
use super::session::{Call, Outcome, Unfetched, header_in, name_in, stage_of};
use super::socket::Peer;
use super::{
    Batches, Data, Reply, as_sent, batches, encode_schema, info_of, ingest, jdbc, schema_of, send,
    status,
};

/// Statements run here rather than in `DoGet`, which a client may skip if it wants no rows.
pub fn query(
    command: CommandStatementQuery,
    request: Request<FlightDescriptor>,
) -> BoxFuture<'static, Reply<FlightInfo>> {
    Box::pin(async move {
        let mut call = Call::begin(&request).await?;
        let outcome = async {
            call.transaction().check_id(command.transaction_id.as_ref())?;
            call.run_text(&command.query).await
        };
        let outcome = outcome.await;
        let outcome = call.end_with_rows(outcome).await?;
        flight_info(&mut call, outcome, request)
    })
}

pub fn query_prepared(
    command: CommandPreparedStatementQuery,
    request: Request<FlightDescriptor>,
) -> BoxFuture<'static, Reply<FlightInfo>> {
    Box::pin(async move {
        let mut call = Call::begin(&request).await?;
        let outcome = call.run_prepared(&command.prepared_statement_handle).await;
        let outcome = call.end_with_rows(outcome).await?;
        flight_info(&mut call, outcome, request)
    })
}

pub fn fetch(
    ticket: TicketStatementQuery,
    request: Request<Ticket>,
) -> BoxFuture<'static, Reply<Data>> {
    Box::pin(async move {
        let stage = stage_of(&ticket.statement_handle);
        let refusal = |error| status(stage.report(error));
        let peer = Peer::of(&request).map_err(refusal)?;
        let Unfetched { schema, rows, block } =
            peer.session().await.take_result(&ticket.statement_handle).map_err(refusal)?;
        let (own, sent) = (peer.clone(), schema.clone());
        let rows = rows.and_then(move |batch| {
            own.shared().sessions.counters.rows_returned.add(batch.num_rows() as u64);
            std::future::ready(as_sent(&batch, &sent))
        });
        let rows = rows.or_else(move |error| {
            let peer = peer.clone();
            async move {
                let Some(block) = block else { return Err(error) };
                Err(peer.session().await.fail_block(block, error))
            }
        });
        Ok(send(schema, rows.map_err(move |error| stage.report(error)).boxed()))
    })
}

pub fn update(
    command: CommandStatementUpdate,
    request: Batches,
) -> BoxFuture<'static, Result<i64, Status>> {
    Box::pin(async move {
        let mut call = Call::begin(&request).await?;
        let outcome = async {
            call.transaction().check_id(command.transaction_id.as_ref())?;
            call.run_text(&command.query).await?.count().await
        };
        let outcome = outcome.await;
        call.end(outcome).await
    })
}

pub fn ingest(
    command: CommandStatementIngest,
    request: Batches,
) -> BoxFuture<'static, Result<i64, Status>> {
    Box::pin(async move {
        Receipt::of(&request).map_err(status)?.note_ingest();
        let mut call = Call::begin(&request).await?;
        let rows = header_in(&request, "rows");
        let (interrupt, batches) = (call.interrupt.clone(), incoming(request)?);
        let outcome = interrupt.guard(ingest::run(&mut call, command, batches, rows)).await;
        call.end(outcome).await
    })
}

pub fn prepare(
    command: ActionCreatePreparedStatementRequest,
    request: Request<Action>,
) -> BoxFuture<'static, Result<ActionCreatePreparedStatementResult, Status>> {
    Box::pin(async move {
        let (name, mut call) = (name_in(&request), Call::resume(&request).await?);
        let outcome = async {
            call.transaction().check_id(command.transaction_id.as_ref())?;
            call.prepare(command.query).await
        };
        let outcome = outcome.await;
        let (handle, columns, parameters) = call.pause(outcome)?;
        call.expect_name(&handle, name);
        Ok(ActionCreatePreparedStatementResult {
            prepared_statement_handle: handle,
            dataset_schema: encode_schema(&schema_of(&columns))?,
            parameter_schema: encode_schema(&jdbc::parameters(
                schema_of(&parameters),
                request.metadata(),
            ))?,
        })
    })
}

pub fn close_prepared(
    command: ActionClosePreparedStatementRequest,
    request: Request<Action>,
) -> BoxFuture<'static, Result<(), Status>> {
    Box::pin(async move {
        let peer = Peer::of(&request).map_err(status)?;
        peer.session().await.forget(&command.prepared_statement_handle);
        Ok(())
    })
}

pub fn bind(
    command: CommandPreparedStatementQuery,
    request: Batches,
) -> BoxFuture<'static, Result<DoPutPreparedStatementResult, Status>> {
    Box::pin(async move {
        let (mut call, handle) = (Call::resume(&request).await?, command.prepared_statement_handle);
        call.expect_name(&handle, name_in(&request));
        let outcome = call.bind(&handle, incoming(request)?).await;
        call.pause(outcome)?;
        Ok(DoPutPreparedStatementResult { prepared_statement_handle: Some(handle) })
    })
}

pub fn update_prepared(
    command: CommandPreparedStatementUpdate,
    request: Batches,
) -> BoxFuture<'static, Result<i64, Status>> {
    Box::pin(async move {
        let (mut call, handle) = (Call::begin(&request).await?, command.prepared_statement_handle);
        let batches = incoming(request)?;
        let outcome = async {
            call.bind(&handle, batches).await?;
            call.check_parameters_are_whole(&handle)?;
            call.run_prepared(&handle).await?.count().await
        };
        let outcome = outcome.await;
        call.end(outcome).await
    })
}

pub fn begin_transaction(
    request: Request<Action>,
) -> BoxFuture<'static, Result<ActionBeginTransactionResult, Status>> {
    Box::pin(async move {
        let transaction_id = match request.extensions().get::<Peer>() {
            Some(peer) => {
                let mut session = peer.session().await;
                session.let_in(peer).map_err(status)?;
                Receipt::of(&request).map_err(status)?.has_state.store(true, SeqCst);
                session.begin_transaction().map_err(status)?
            }
            // The caller's connection is gone, as its next call will be told.
            None => Bytes::from_static(b"gone"),
        };
        Ok(ActionBeginTransactionResult { transaction_id })
    })
}

pub fn end_transaction(
    command: ActionEndTransactionRequest,
    request: Request<Action>,
) -> BoxFuture<'static, Result<(), Status>> {
    Box::pin(async move {
        let mut call = Call::resume(&request).await?;
        let outcome = match command.action() {
            EndTransaction::Unspecified => {
                Err(Code::PROTOCOL_VIOLATION.error("a transaction ends by a commit or a rollback"))
            }
            action => {
                let (commits, name) = (action == EndTransaction::Commit, name_in(&request));
                call.end_transaction(&command.transaction_id, commits, name).await
            }
        };
        call.pause(outcome)
    })
}

/// Answers a question about the server or its tables.
pub fn describe(
    request: Request<FlightDescriptor>,
    answer: impl FnOnce(&Catalog) -> arrow_flight::error::Result<RecordBatch> + Send + 'static,
) -> BoxFuture<'static, Reply<FlightInfo>> {
    Box::pin(async move {
        let mut call = Call::resume(&request).await?;
        let catalog = call.connection().catalog().await;
        let rows =
            call.pause(catalog.and_then(|catalog| answer(&catalog).map_err(Error::internal)))?;
        offer(&mut call, rows.schema(), stream::iter([Ok(rows)]).boxed(), request)
    })
}

fn flight_info(
    call: &mut Call,
    outcome: Outcome,
    request: Request<FlightDescriptor>,
) -> Reply<FlightInfo> {
    let (columns, rows) = match outcome {
        Outcome::Rows(output) => (output.columns, output.rows),
        Outcome::Count(_) => (Vec::new(), stream::empty().boxed()),
    };
    offer(call, schema_of(&columns).into(), rows, request)
}

/// Keeps rows until the client fetches them, and tells it how.
fn offer(
    call: &mut Call,
    schema: SchemaRef,
    rows: Rows,
    request: Request<FlightDescriptor>,
) -> Reply<FlightInfo> {
    let ticket = TicketStatementQuery { statement_handle: call.keep_result(schema.clone(), rows) };
    info_of(&schema, ticket.as_any(), request)
}

fn incoming(request: Batches) -> Result<batches::Incoming, Status> {
    let queue = Peer::of(&request).map_err(status)?.queue();
    Ok(batches::decode(request.into_inner(), queue))
}
