//! Arrow Flight SQL.
//!
//! A gRPC channel's socket is one SQL connection, whose calls run one at a time. gRPC reconnects
//! without telling its caller, so the token from a handshake is good on its own socket only, and
//! only a caller that sends one, or a transaction's id, may keep a block open between calls.

mod adbc;
mod batches;
mod guard;
mod ingest;
mod metadata;
mod metering;
mod receipt;
mod server;
mod session;
mod socket;
mod transaction;

use std::pin::Pin;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use arrow::ipc::writer::IpcWriteOptions;
use arrow_flight::encode::FlightDataEncoderBuilder;
use arrow_flight::flight_service_server::{FlightService, FlightServiceServer};
use arrow_flight::sql::server::{DoPutError, FlightSqlService, PeekableFlightDataStream};
use arrow_flight::sql::*;
use arrow_flight::{
    Action, FlightDescriptor, FlightEndpoint, FlightInfo, HandshakeRequest, HandshakeResponse,
    IpcMessage, SchemaAsIpc, Ticket,
};
use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use prost::Message;
use tidemark_base::{Code, Error, Result};
use tidemark_catalog::{Catalog, Column, ColumnType};
use tidemark_query::Rows;
use tidemark_tls::Protocol;
use tokio::net::TcpListener;
use tonic::{Request, Response, Status, Streaming};

use crate::Shared;
use crate::accept::Acceptor;
use crate::batching::Batching;
use guard::Guarded;
use receipt::{Receipt, WithReceipts};
use session::{Call, Outcome, Unfetched, name_in};
use socket::Peer;

/// The longest gRPC message, and so the largest record batch that a client may send.
const MAX_MESSAGE_BYTES: usize = 64 << 20;

type Reply<T> = Result<Response<T>, Status>;
type Batches = Request<PeekableFlightDataStream>;

struct Service;

/// Serves calls until the gateway closes.
pub async fn listen(listener: TcpListener, shared: Arc<Shared>) {
    let service = FlightServiceServer::new(Service).max_decoding_message_size(MAX_MESSAGE_BYTES);
    let memory = shared.node.connection_budget().clone();
    let service = Guarded(WithReceipts(service, memory));
    let max_sockets = shared.places.flight.max_sockets;
    let mut acceptor = Acceptor::new(listener, max_sockets, Protocol::Grpc, shared.tls.clone());
    while let Some(socket) = shared.closing.run_until_cancelled(acceptor.next()).await {
        Batching::spawn(&shared.batcher, |batching| {
            Box::pin(shared.track(server::serve(socket, batching, service.clone(), shared.clone())))
        });
    }
}

#[tonic::async_trait]
impl FlightSqlService for Service {
    type FlightService = Self;

    async fn do_handshake(
        &self,
        request: Request<Streaming<HandshakeRequest>>,
    ) -> Reply<Pin<Box<dyn Stream<Item = Result<HandshakeResponse, Status>> + Send>>> {
        let token = Peer::of(&request).map_err(status)?.token();
        let header =
            format!("Bearer {token}").parse().map_err(|error| status(Error::internal(error)))?;
        let reply = HandshakeResponse { protocol_version: 0, payload: token.into() };
        let mut response = Response::new(stream::iter([Ok(reply)]).boxed());
        response.metadata_mut().insert("authorization", header);
        Ok(response)
    }

    /// Statements run here rather than in `DoGet`, which a client may skip if it wants no rows.
    async fn get_flight_info_statement(
        &self,
        command: CommandStatementQuery,
        request: Request<FlightDescriptor>,
    ) -> Reply<FlightInfo> {
        let mut call = Call::begin(&request).await?;
        let outcome = async {
            call.check_text(&command.query, command.transaction_id.as_ref())?;
            call.run_text(&command.query).await
        };
        let outcome = outcome.await;
        let outcome = call.end_with_rows(outcome).await?;
        flight_info(&mut call, outcome, request)
    }

    async fn get_flight_info_prepared_statement(
        &self,
        command: CommandPreparedStatementQuery,
        request: Request<FlightDescriptor>,
    ) -> Reply<FlightInfo> {
        let mut call = Call::begin(&request).await?;
        let outcome = call.run_prepared(&command.prepared_statement_handle).await;
        let outcome = call.end_with_rows(outcome).await?;
        flight_info(&mut call, outcome, request)
    }

    /// The ticket is the question itself, so that the answer needs no session and cannot fail.
    async fn get_flight_info_sql_info(
        &self,
        command: CommandGetSqlInfo,
        request: Request<FlightDescriptor>,
    ) -> Reply<FlightInfo> {
        let (ticket, answers) = (command.as_any(), adbc::answers(&command, request.metadata()));
        let mut reply = info_of(&metadata::server(command)?.schema(), ticket, request)?;
        let endpoints = &mut reply.get_mut().endpoint;
        *endpoints = vec![endpoints[0].clone(); answers];
        Ok(reply)
    }

    async fn get_flight_info_catalogs(
        &self,
        command: CommandGetCatalogs,
        request: Request<FlightDescriptor>,
    ) -> Reply<FlightInfo> {
        describe(request, |_| metadata::catalogs(command)).await
    }

    async fn get_flight_info_schemas(
        &self,
        command: CommandGetDbSchemas,
        request: Request<FlightDescriptor>,
    ) -> Reply<FlightInfo> {
        describe(request, |_| metadata::schemas(command)).await
    }

    async fn get_flight_info_table_types(
        &self,
        command: CommandGetTableTypes,
        request: Request<FlightDescriptor>,
    ) -> Reply<FlightInfo> {
        describe(request, |_| metadata::table_types(command)).await
    }

    async fn get_flight_info_tables(
        &self,
        command: CommandGetTables,
        request: Request<FlightDescriptor>,
    ) -> Reply<FlightInfo> {
        describe(request, |catalog| metadata::tables(command, catalog)).await
    }

    async fn do_get_statement(
        &self,
        ticket: TicketStatementQuery,
        request: Request<Ticket>,
    ) -> Reply<<Self as FlightService>::DoGetStream> {
        let peer = Peer::of(&request).map_err(status)?;
        let Unfetched { schema, rows, block } =
            peer.session().await.take_result(&ticket.statement_handle).map_err(status)?;
        let (own, sent) = (peer.clone(), schema.clone());
        let rows = rows.and_then(move |batch| {
            own.shared().metrics.rows_returned.add(batch.num_rows() as u64);
            std::future::ready(as_sent(&batch, &sent))
        });
        let rows = rows.or_else(move |error| {
            let peer = peer.clone();
            async move {
                let Some(block) = block else { return Err(error) };
                Err(peer.session().await.fail_block(block, error))
            }
        });
        Ok(send(schema, rows.boxed()))
    }

    async fn do_get_sql_info(
        &self,
        command: CommandGetSqlInfo,
        request: Request<Ticket>,
    ) -> Reply<<Self as FlightService>::DoGetStream> {
        let headers = adbc::answer_headers(&command, request.metadata());
        let rows = metadata::server(command)?;
        let mut reply = send(rows.schema(), stream::iter([Ok(rows)]).boxed());
        *reply.metadata_mut() = headers;
        Ok(reply)
    }

    async fn do_put_statement_update(
        &self,
        command: CommandStatementUpdate,
        request: Batches,
    ) -> Result<i64, Status> {
        let mut call = Call::begin(&request).await?;
        let outcome = async {
            call.check_text(&command.query, command.transaction_id.as_ref())?;
            call.run_text(&command.query).await?.count().await
        };
        let outcome = outcome.await;
        call.end(outcome).await
    }

    async fn do_put_statement_ingest(
        &self,
        command: CommandStatementIngest,
        request: Batches,
    ) -> Result<i64, Status> {
        Receipt::of(&request).map_err(status)?.note_ingest();
        let mut call = Call::begin(&request).await?;
        let (interrupt, batches) = (call.interrupt.clone(), incoming(request)?);
        let outcome = interrupt.guard(ingest::run(&mut call, command, batches)).await;
        call.end(outcome).await
    }

    /// ADBC sends an ingest's command with its first batch, so without one not even the table is known.
    async fn do_put_error_callback(
        &self,
        _: Batches,
        _: DoPutError,
    ) -> Reply<<Self as FlightService>::DoPutStream> {
        Err(status(Code::PROTOCOL_VIOLATION.error(
            "the call has no command, so nothing was done; ADBC sends none for an ingest without \
             batches, such as an empty table, so give it a record batch with no rows instead",
        )))
    }

    async fn do_action_create_prepared_statement(
        &self,
        command: ActionCreatePreparedStatementRequest,
        request: Request<Action>,
    ) -> Result<ActionCreatePreparedStatementResult, Status> {
        let (name, mut call) = (name_in(&request), Call::resume(&request).await?);
        let outcome = async {
            call.check_text(&command.query, command.transaction_id.as_ref())?;
            call.prepare(command.query).await
        };
        let outcome = outcome.await;
        let (handle, columns, parameters) = call.pause(outcome)?;
        call.expect_name(&handle, name);
        Ok(ActionCreatePreparedStatementResult {
            prepared_statement_handle: handle,
            dataset_schema: encode_schema(&schema_of(&columns))?,
            parameter_schema: encode_schema(&schema_of(&parameters))?,
        })
    }

    async fn do_action_close_prepared_statement(
        &self,
        command: ActionClosePreparedStatementRequest,
        request: Request<Action>,
    ) -> Result<(), Status> {
        let peer = Peer::of(&request).map_err(status)?;
        peer.session().await.forget(&command.prepared_statement_handle);
        Ok(())
    }

    async fn do_put_prepared_statement_query(
        &self,
        command: CommandPreparedStatementQuery,
        request: Batches,
    ) -> Result<DoPutPreparedStatementResult, Status> {
        let (mut call, handle) = (Call::resume(&request).await?, command.prepared_statement_handle);
        call.expect_name(&handle, name_in(&request));
        let outcome = call.bind(&handle, incoming(request)?).await;
        call.pause(outcome)?;
        Ok(DoPutPreparedStatementResult { prepared_statement_handle: Some(handle) })
    }

    async fn do_put_prepared_statement_update(
        &self,
        command: CommandPreparedStatementUpdate,
        request: Batches,
    ) -> Result<i64, Status> {
        let (mut call, handle) = (Call::begin(&request).await?, command.prepared_statement_handle);
        let batches = incoming(request)?;
        let outcome = async {
            call.bind(&handle, batches).await?;
            call.run_prepared(&handle).await?.count().await
        };
        let outcome = outcome.await;
        call.end(outcome).await
    }

    async fn do_action_begin_transaction(
        &self,
        _: ActionBeginTransactionRequest,
        request: Request<Action>,
    ) -> Result<ActionBeginTransactionResult, Status> {
        let transaction_id = match request.extensions().get::<Peer>() {
            Some(peer) => peer.session().await.begin_transaction().map_err(status)?,
            // The caller's connection is gone, as its next call will be told.
            None => Bytes::from_static(b"gone"),
        };
        Ok(ActionBeginTransactionResult { transaction_id })
    }

    async fn do_action_end_transaction(
        &self,
        command: ActionEndTransactionRequest,
        request: Request<Action>,
    ) -> Result<(), Status> {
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
    }

    async fn register_sql_info(&self, _id: i32, _info: &SqlInfo) {}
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

/// Answers a question about the server or its tables.
async fn describe(
    request: Request<FlightDescriptor>,
    answer: impl FnOnce(&Catalog) -> arrow_flight::error::Result<RecordBatch>,
) -> Reply<FlightInfo> {
    let mut call = Call::resume(&request).await?;
    let catalog = call.connection().catalog().await;
    let rows = call.pause(catalog.and_then(|catalog| answer(&catalog).map_err(Error::internal)))?;
    offer(&mut call, rows.schema(), stream::iter([Ok(rows)]).boxed(), request)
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

fn info_of(schema: &Schema, ticket: Any, request: Request<FlightDescriptor>) -> Reply<FlightInfo> {
    let mut info = FlightInfo::new().with_descriptor(request.into_inner());
    info.schema = encode_schema(schema)?;
    let endpoint = FlightEndpoint::new().with_ticket(Ticket::new(ticket.encode_to_vec()));
    Ok(Response::new(info.with_endpoint(endpoint)))
}

fn send(schema: SchemaRef, rows: Rows) -> Response<<Service as FlightService>::DoGetStream> {
    let encoder = FlightDataEncoderBuilder::new().with_schema(schema);
    let data = encoder.build(rows.map_err(|error| status(error).into()));
    Response::new(data.map_err(Status::from).boxed())
}

fn incoming(request: Batches) -> Result<batches::Incoming, Status> {
    let queue = Peer::of(&request).map_err(status)?.queue();
    Ok(batches::decode(request.into_inner(), queue))
}

/// No decimal type of Arrow's holds a numeric without a scale, so it is sent as text.
fn schema_of(columns: &[Column]) -> Schema {
    let field = |column: &Column| match column.data_type {
        ColumnType::AnyNumeric => Field::new(&column.name, DataType::Utf8, true),
        other => Field::new(&column.name, other.arrow(), true),
    };
    Schema::new(columns.iter().map(field).collect::<Vec<_>>())
}

fn as_sent(batch: &RecordBatch, schema: &SchemaRef) -> Result<RecordBatch> {
    let columns = batch.columns().iter().zip(schema.fields()).map(|(column, field)| {
        match (column.data_type(), field.data_type()) {
            (DataType::Binary, DataType::Utf8) => tidemark_sql::numerics_as_text(column),
            _ => Ok(column.clone()),
        }
    });
    RecordBatch::try_new(schema.clone(), columns.collect::<Result<_>>()?).map_err(Error::internal)
}

fn encode_schema(schema: &Schema) -> Result<Bytes, Status> {
    let encoded = IpcMessage::try_from(SchemaAsIpc::new(schema, &IpcWriteOptions::default()));
    encoded.map(|message| message.0).map_err(|error| status(Error::internal(error)))
}

/// The nearest gRPC status. The SQLSTATE opens its message, and is its `sqlstate` trailer.
fn status(error: Error) -> Status {
    use tonic::Code as Grpc;
    let kind = match (error.code, &error.code.0[..2]) {
        (Code::OUTCOME_UNKNOWN, _) => Grpc::Unknown,
        (Code::RETRY | Code::CONNECTION_FAILURE, _) => Grpc::Aborted,
        (Code::CANCELED, _) => Grpc::Cancelled,
        (Code::UNDEFINED_TABLE, _) => Grpc::NotFound,
        (Code::DUPLICATE_TABLE, _) => Grpc::AlreadyExists,
        (Code::INSUFFICIENT_PRIVILEGE, _) => Grpc::PermissionDenied,
        (_, b"28") => Grpc::Unauthenticated,
        (_, b"53") => Grpc::ResourceExhausted,
        (_, b"57") => Grpc::Unavailable,
        (_, b"58" | b"XX") => Grpc::Internal,
        // Not `Unimplemented` for 0A000: drivers take that to mean that the call is unknown.
        _ => Grpc::InvalidArgument,
    };
    let mut status = Status::new(kind, format!("{}: {error}", error.code.as_str()));
    if let Ok(code) = error.code.as_str().parse() {
        status.metadata_mut().insert("sqlstate", code);
    }
    status
}
