//! Arrow Flight SQL.
//!
//! A token is one SQL connection, whose calls run one at a time. gRPC reconnects without telling its
//! caller, so a token is good on its own socket only. A proxy may put several clients on one socket,
//! so only a caller that sends a token may keep a transaction or settings between calls.

mod adbc;
mod batches;
mod calls;
mod guard;
mod ingest;
mod jdbc;
mod metadata;
mod metering;
mod parameters;
mod receipt;
mod server;
mod session;
mod socket;
mod tokens;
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
use tidemark_catalog::{Column, ColumnType};
use tidemark_query::Rows;
use tidemark_tls::Protocol;
use tokio::net::TcpListener;
use tonic::{Request, Response, Status, Streaming};

use crate::Shared;
use crate::accept::Acceptor;
use crate::batching::Batching;
use guard::Guarded;
use receipt::WithReceipts;
use socket::Peer;

/// The longest gRPC message, and so the largest record batch that a client may send.
const MAX_MESSAGE_BYTES: usize = 64 << 20;

type Reply<T> = Result<Response<T>, Status>;
type Data = <Service as FlightService>::DoGetStream;
type Batches = Request<PeekableFlightDataStream>;

struct Service;

/// Serves calls until the gateway closes.
pub async fn listen(listener: TcpListener, shared: Arc<Shared>) {
    let service = FlightServiceServer::new(Service).max_decoding_message_size(MAX_MESSAGE_BYTES);
    let memory = shared.sessions.node.connection_budget().clone();
    let service = Guarded(WithReceipts(service, memory));
    let max_sockets = shared.sessions.places.flight.max_sockets;
    let mut acceptor = Acceptor::new(listener, max_sockets, Protocol::Grpc, shared.tls.clone());
    while let Some(socket) = shared.sessions.closing.run_until_cancelled(acceptor.next()).await {
        Batching::spawn(&shared.batcher, |batching| {
            Box::pin(shared.sessions.track(server::serve(
                socket,
                batching,
                service.clone(),
                shared.clone(),
            )))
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

    async fn get_flight_info_statement(
        &self,
        command: CommandStatementQuery,
        request: Request<FlightDescriptor>,
    ) -> Reply<FlightInfo> {
        calls::query(command, request).await
    }

    async fn get_flight_info_prepared_statement(
        &self,
        command: CommandPreparedStatementQuery,
        request: Request<FlightDescriptor>,
    ) -> Reply<FlightInfo> {
        calls::query_prepared(command, request).await
    }

    /// The ticket is the question itself, so that the answer needs no session and cannot fail.
    async fn get_flight_info_sql_info(
        &self,
        command: CommandGetSqlInfo,
        request: Request<FlightDescriptor>,
    ) -> Reply<FlightInfo> {
        let (ticket, answers) = (command.as_any(), adbc::answers(&command, request.metadata()));
        let mut reply =
            info_of(&metadata::server(command, request.metadata())?.schema(), ticket, request)?;
        let endpoints = &mut reply.get_mut().endpoint;
        *endpoints = vec![endpoints[0].clone(); answers];
        Ok(reply)
    }

    async fn get_flight_info_catalogs(
        &self,
        command: CommandGetCatalogs,
        request: Request<FlightDescriptor>,
    ) -> Reply<FlightInfo> {
        calls::describe(request, move |_| metadata::catalogs(command)).await
    }

    async fn get_flight_info_schemas(
        &self,
        command: CommandGetDbSchemas,
        request: Request<FlightDescriptor>,
    ) -> Reply<FlightInfo> {
        calls::describe(request, move |catalog| metadata::schemas(command, catalog)).await
    }

    async fn get_flight_info_table_types(
        &self,
        command: CommandGetTableTypes,
        request: Request<FlightDescriptor>,
    ) -> Reply<FlightInfo> {
        calls::describe(request, move |_| metadata::table_types(command)).await
    }

    async fn get_flight_info_tables(
        &self,
        command: CommandGetTables,
        request: Request<FlightDescriptor>,
    ) -> Reply<FlightInfo> {
        calls::describe(request, move |catalog| metadata::tables(command, catalog)).await
    }

    async fn do_get_statement(
        &self,
        ticket: TicketStatementQuery,
        request: Request<Ticket>,
    ) -> Reply<Data> {
        calls::fetch(ticket, request).await
    }

    async fn do_get_sql_info(
        &self,
        command: CommandGetSqlInfo,
        request: Request<Ticket>,
    ) -> Reply<Data> {
        let headers = adbc::answer_headers(&command, request.metadata());
        let rows = metadata::server(command, request.metadata())?;
        let mut reply = send(rows.schema(), stream::iter([Ok(rows)]).boxed());
        *reply.metadata_mut() = headers;
        Ok(reply)
    }

    async fn do_put_statement_update(
        &self,
        command: CommandStatementUpdate,
        request: Batches,
    ) -> Result<i64, Status> {
        calls::update(command, request).await
    }

    async fn do_put_statement_ingest(
        &self,
        command: CommandStatementIngest,
        request: Batches,
    ) -> Result<i64, Status> {
        calls::ingest(command, request).await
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
        calls::prepare(command, request).await
    }

    async fn do_action_close_prepared_statement(
        &self,
        command: ActionClosePreparedStatementRequest,
        request: Request<Action>,
    ) -> Result<(), Status> {
        calls::close_prepared(command, request).await
    }

    async fn do_put_prepared_statement_query(
        &self,
        command: CommandPreparedStatementQuery,
        request: Batches,
    ) -> Result<DoPutPreparedStatementResult, Status> {
        calls::bind(command, request).await
    }

    async fn do_put_prepared_statement_update(
        &self,
        command: CommandPreparedStatementUpdate,
        request: Batches,
    ) -> Result<i64, Status> {
        calls::update_prepared(command, request).await
    }

    async fn do_action_begin_transaction(
        &self,
        _: ActionBeginTransactionRequest,
        request: Request<Action>,
    ) -> Result<ActionBeginTransactionResult, Status> {
        calls::begin_transaction(request).await
    }

    async fn do_action_end_transaction(
        &self,
        command: ActionEndTransactionRequest,
        request: Request<Action>,
    ) -> Result<(), Status> {
        calls::end_transaction(command, request).await
    }

    async fn register_sql_info(&self, _id: i32, _info: &SqlInfo) {}
}

fn info_of(schema: &Schema, ticket: Any, request: Request<FlightDescriptor>) -> Reply<FlightInfo> {
    let mut info = FlightInfo::new().with_descriptor(request.into_inner());
    info.schema = encode_schema(schema)?;
    let endpoint = FlightEndpoint::new().with_ticket(Ticket::new(ticket.encode_to_vec()));
    Ok(Response::new(info.with_endpoint(endpoint)))
}

fn send(schema: SchemaRef, rows: Rows) -> Response<Data> {
    let encoder = FlightDataEncoderBuilder::new().with_schema(schema);
    let data = encoder.build(rows.map_err(|error| status(error).into()));
    Response::new(data.map_err(Status::from).boxed())
}

/// No type of Arrow's holds a document, or a numeric without a scale. So those are sent as text.
fn schema_of(columns: &[Column]) -> Schema {
    let sent = |of: ColumnType| {
        if of == ColumnType::AnyNumeric || of.is_json() { DataType::Utf8 } else { of.arrow() }
    };
    let field = |Column { name, data_type, .. }: &Column| match data_type.element() {
        Some(element) => Field::new(name, DataType::new_list(sent(element), true), true),
        None => Field::new(name, sent(*data_type), true),
    };
    Schema::new(columns.iter().map(field).collect::<Vec<_>>())
}

fn as_sent(batch: &RecordBatch, schema: &SchemaRef) -> Result<RecordBatch> {
    let columns = batch.columns().iter().zip(schema.fields()).map(|(column, field)| {
        match (column.data_type(), field.data_type()) {
            (DataType::Binary | DataType::Struct(_), DataType::Utf8) => {
                tidemark_sql::as_texts(column)
            }
            (own @ DataType::List(_), sent) if own != sent => {
                tidemark_sql::value::array::map_elements(column, tidemark_sql::as_texts)
            }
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
