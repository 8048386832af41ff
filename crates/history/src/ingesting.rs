//! One attempt at a write by Flight SQL's bulk ingest, on a connection of its own.

use std::sync::Arc;
use std::time::Duration;

use arrow::array::{ArrayRef, Int64Array, RecordBatch};
use arrow_flight::error::FlightError;
use arrow_flight::sql::CommandStatementIngest;
use arrow_flight::sql::client::FlightSqlServiceClient;
use futures::{StreamExt, stream};
use hyper_util::rt::TokioIo;
use tokio::task::JoinSet;
use tokio::time::timeout;
use tonic::transport::{Channel, Endpoint};

use crate::connection::Connection;
use crate::record::{Action, Failure, Saved};
use crate::schema::{Row, STREAMS, Write};

const PIPE_BYTES: usize = 64 << 10;
/// So that there is a first part, which could be taken for the whole.
const BATCHES: usize = 3;
/// How long the server gets to take in an ingest that is then cut off.
const CUT_DELAY: Duration = Duration::from_millis(30);

impl From<FlightError> for Failure {
    fn from(error: FlightError) -> Self {
        if let FlightError::Tonic(status) = &error
            && let Some(Ok(code)) = status.metadata().get("sqlstate").map(|code| code.to_str())
        {
            return Self::Error(code.to_owned(), status.message().to_owned());
        }
        Self::NoAnswer(error.to_string())
    }
}

fn batch(id: u64, rows: &[Row]) -> Result<RecordBatch, FlightError> {
    let column = |value: &dyn Fn(&Row) -> i64| -> ArrayRef {
        Arc::new(Int64Array::from_iter_values(rows.iter().map(value)))
    };
    // Columns are matched by name, so they are not in the table's order.
    Ok(RecordBatch::try_from_iter([
        ("v", column(&|row| row[2])),
        ("w", column(&|_| id as i64)),
        ("n", column(&|row| row[0])),
        ("k", column(&|row| row[1])),
    ])?)
}

impl Connection {
    /// Makes and records one attempt on this connection's node, with the rows of one stream.
    pub async fn ingest(
        &self,
        url: &str,
        write: &Write,
        stream: usize,
        is_cut: bool,
    ) -> Result<(), Failure> {
        let (start_us, mut socket) = (self.now_us(), JoinSet::new());
        let opened = timeout(self.timeout, self.open_flight(url, &mut socket)).await;
        let Ok(Ok(mut client)) = opened else {
            return Err(Failure::Abandoned("Flight does not connect".into()));
        };
        let rows: Vec<_> = write.rows_of(stream).collect();
        let name = write.name.iter().map(|name| ("write_id".into(), name.clone()));
        let command = CommandStatementIngest {
            table: STREAMS[stream].into(),
            options: name.chain([("rows".into(), rows.len().to_string())]).collect(),
            ..Default::default()
        };
        let parts = rows.chunks(rows.len().div_ceil(BATCHES));
        let batches = stream::iter(parts.map(|rows| batch(write.id, rows)).collect::<Vec<_>>());
        let (batches, wait) = match is_cut {
            true => (batches.take(BATCHES - 1).chain(stream::pending()).boxed(), CUT_DELAY),
            false => (batches.boxed(), self.timeout),
        };
        let result = match timeout(wait, client.execute_ingest(command, batches)).await {
            Ok(Ok(count)) => Ok(Saved { count: count as u64, ..Saved::default() }),
            Ok(Err(error)) => Err(error.into()),
            Err(_) if is_cut => Err(Failure::Abandoned("disconnected".into())),
            Err(_) => Err(Failure::NoAnswer("timed out".into())),
        };
        socket.shutdown().await;
        let outcome = result.as_ref().map(drop).map_err(Failure::clone);
        let action = Action::Write(write.clone(), result);
        self.shared.recorder.push(start_us, self.shared.next_id(), self.node, action);
        outcome
    }

    /// The library keeps a socket open under a call that is still sending. So it gets a pipe, and
    /// the socket stays with a task that the caller can end.
    async fn open_flight(
        &self,
        url: &str,
        task: &mut JoinSet<std::io::Result<(u64, u64)>>,
    ) -> anyhow::Result<FlightSqlServiceClient<Channel>> {
        let mut socket = self.server.open(url).await?;
        let (near, mut far) = tokio::io::duplex(PIPE_BYTES);
        task.spawn(async move { tokio::io::copy_bidirectional(&mut socket, &mut far).await });
        let mut pipe = Some(TokioIo::new(near));
        let once =
            tower::service_fn(move |_| std::future::ready(pipe.take().ok_or("it is closed")));
        let channel = Endpoint::from_static("http://node").connect_with_connector(once).await?;
        let mut client = FlightSqlServiceClient::new(channel);
        let password = String::from_utf8_lossy(self.server.password().unwrap_or_default());
        client.handshake(self.server.user(), &password).await?;
        Ok(client)
    }
}
