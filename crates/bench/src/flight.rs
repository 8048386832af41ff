//! Named writes of Arrow columns, by Flight SQL's bulk ingest.

use anyhow::Context;
use arrow::array::{AsArray, RecordBatch};
use arrow_flight::FlightDescriptor;
use arrow_flight::encode::FlightDataEncoderBuilder;
use arrow_flight::error::FlightError;
use arrow_flight::sql::client::FlightSqlServiceClient;
use arrow_flight::sql::{CommandStatementIngest, ProstMessageExt};
use futures::{TryStreamExt, stream};
use hyper_util::rt::TokioIo;
use prost::Message;
use tidemark_client::Server;
use tonic::transport::{Channel, Endpoint};

use crate::client::{Connection, Failure, Place, Request};

/// The way to one node's Flight port. It connects when it is first used.
pub struct Flight {
    url: String,
    login: Server,
    client: Option<FlightSqlServiceClient<Channel>>,
}

impl Flight {
    /// `login` is the same node's SQL address, which holds the user, the password and the trust.
    pub fn new(url: &str, login: &Server) -> Self {
        Self { url: url.into(), login: login.clone(), client: None }
    }

    async fn open(&self) -> anyhow::Result<FlightSqlServiceClient<Channel>> {
        let (url, login) = (self.url.clone(), self.login.clone());
        let dial = tower::service_fn(move |_| {
            let (url, login) = (url.clone(), login.clone());
            async move { login.open(&url).await.map(TokioIo::new) }
        });
        // The library sees only a socket that is ready, and so must not look for TLS itself.
        let (_, address) = self.url.split_once("://").context("a Flight URL has no scheme")?;
        let endpoint = Endpoint::from_shared(format!("http://{address}"))?;
        let channel = endpoint.connect_with_connector(dial).await?;
        let mut client = FlightSqlServiceClient::new(channel);
        let password = String::from_utf8_lossy(self.login.password().unwrap_or_default());
        client.handshake(self.login.user(), &password).await?;
        Ok(client)
    }

    async fn client(&mut self) -> Result<&mut FlightSqlServiceClient<Channel>, Failure> {
        let client = match self.client.take() {
            Some(client) => client,
            None => self.open().await.map_err(silent)?,
        };
        Ok(self.client.insert(client))
    }
}

fn silent(error: anyhow::Error) -> Failure {
    Failure::Silent(format!("{error:#}"))
}

impl From<tonic::Status> for Failure {
    fn from(status: tonic::Status) -> Self {
        let message = status.message().to_owned();
        match status.metadata().get("sqlstate").and_then(|code| code.to_str().ok()) {
            // 28000 is a token from before gRPC reconnected by itself.
            Some(code) if code != "28000" => Self::Refused { code: code.into(), message },
            _ => Self::Silent(message),
        }
    }
}

/// A named write in one call.
pub struct Ingest<'a> {
    pub name: &'a str,
    pub table: &'a str,
    pub rows: RecordBatch,
}

impl Request for Ingest<'_> {
    type Reply = Place;

    async fn send(&self, connection: &mut Connection) -> Result<Place, Failure> {
        let no_address = || Failure::Malformed("the node's Flight address is unknown".into());
        let client = connection.flight.as_mut().ok_or_else(no_address)?.client().await?;
        let command = CommandStatementIngest {
            table: self.table.into(),
            options: [
                ("write_id".into(), self.name.into()),
                ("rows".into(), self.rows.num_rows().to_string()),
            ]
            .into(),
            ..Default::default()
        };
        let descriptor = FlightDescriptor::new_cmd(command.as_any().encode_to_vec());
        let encoder = FlightDataEncoderBuilder::new().with_flight_descriptor(Some(descriptor));
        let data = encoder.build(stream::iter([Ok(self.rows.clone())])).try_collect::<Vec<_>>();
        let data = data.await.map_err(|error| Failure::Malformed(error.to_string()))?;
        // The library's own ingest call would drop the reply's headers.
        let mut request = tonic::Request::new(stream::iter(data));
        if let Some(token) = client.token().and_then(|token| format!("Bearer {token}").parse().ok())
        {
            request.metadata_mut().insert("authorization", token);
        }
        let (headers, mut replies, _) = client.inner_mut().do_put(request).await?.into_parts();
        while replies.message().await?.is_some() {}
        let place = match headers.get("last_write").and_then(|place| place.to_str().ok()) {
            Some(place) => place.to_owned(),
            // The write itself has succeeded, so a refusal here must not pass for "not saved".
            None => last_write(client).await.map_err(silent)?,
        };
        Place::parse(&place).ok_or_else(|| Failure::Malformed(format!("last_write is {place:?}")))
    }
}

async fn last_write(client: &mut FlightSqlServiceClient<Channel>) -> anyhow::Result<String> {
    let mut info = client.execute("SHOW last_write".into(), None).await?;
    let ticket = info.endpoint.pop().and_then(|endpoint| endpoint.ticket).context("no ticket")?;
    let batches: Result<Vec<_>, FlightError> = client.do_get(ticket).await?.try_collect().await;
    let text = |batch: &RecordBatch| {
        let column = arrow::compute::cast(batch.column(0), &arrow::datatypes::DataType::Utf8);
        column.ok()?.as_string::<i32>().iter().next()?.map(str::to_owned)
    };
    batches?.iter().find_map(text).context("SHOW last_write gave no row")
}
