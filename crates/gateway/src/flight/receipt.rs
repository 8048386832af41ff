//! What the Flight SQL library cannot do for a `DoPut`, done around it.
//!
//! - The reply's header `last_write` tells the caller where its write stands, and `repeat` that it
//!   was one.
//! - Its headers `notice` carry what PostgreSQL's protocol would send as notices, each as a
//!   SQLSTATE, a colon and a text, in which bytes that a header cannot hold are escaped.
//! - A cancelled call's batches end in an error. Tonic would end them as if all had come, and the
//!   first part of a write would be saved under the name of the whole.

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll};

use http_body_util::BodyExt;
use parking_lot::Mutex;
use tidemark_base::{Budget, Error};
use tidemark_node::Saved;
use tonic::body::Body;
use tonic::codegen::{BoxFuture, Service, http};
use tonic::{Request, Status};

use super::metering::metered;
use crate::batching::Place;
use tidemark_session::connection::Notice;

/// Clients refuse a reply whose headers are large.
const MAX_NOTICES: usize = 8;

/// Comes with each request, for its call to fill in.
pub struct Receipt {
    pub saved: OnceLock<Saved>,
    pub notices: Mutex<Vec<Notice>>,
    /// Whether the call has left its session with a transaction, or settings that a new one would lack.
    pub has_state: AtomicBool,
    place: Arc<Place>,
    /// Whether the call has waited in its socket for a batch period to start.
    pub has_waited: bool,
    is_ingest: AtomicBool,
}

impl Receipt {
    pub fn new(place: Arc<Place>) -> Arc<Self> {
        let (saved, notices, has_state, is_ingest) = Default::default();
        Arc::new(Self {
            saved,
            notices,
            has_state,
            has_waited: place.is_batched(),
            place,
            is_ingest,
        })
    }

    pub fn of<T>(request: &Request<T>) -> Result<Arc<Self>, Error> {
        let receipt = request.extensions().get().cloned();
        receipt.ok_or_else(|| Error::internal("a call has no receipt"))
    }

    pub fn note_ingest(&self) {
        self.is_ingest.store(true, SeqCst);
    }

    pub fn is_ingest(&self) -> bool {
        self.is_ingest.load(SeqCst)
    }

    /// Only an ingest takes just as long as its bytes do, so any other call moves off a batch's thread.
    pub async fn find_place(&self) {
        if !self.is_ingest() && self.place.is_batched() {
            self.place.set(false);
            tokio::task::yield_now().await;
        }
    }
}

/// The budget is for the calls' messages.
#[derive(Clone)]
pub struct WithReceipts<S>(pub S, pub Budget);

impl<S, Out> Service<http::Request<Body>> for WithReceipts<S>
where
    S: Service<http::Request<Body>, Response = http::Response<Out>, Future: Send + 'static>,
{
    type Response = S::Response;
    type Error = S::Error;
    type Future = BoxFuture<S::Response, S::Error>;

    fn poll_ready(&mut self, context: &mut Context<'_>) -> Poll<Result<(), S::Error>> {
        self.0.poll_ready(context)
    }

    fn call(&mut self, request: http::Request<Body>) -> Self::Future {
        let receipt = request.extensions().get::<Arc<Receipt>>().cloned();
        let cut_short = |why: Status| Status::aborted(why.message());
        let request = request.map(|body| metered(Body::new(body.map_err(cut_short)), &self.1));
        let response = self.0.call(request);
        Box::pin(async move {
            let mut response = response.await?;
            let Some(receipt) = receipt else { return Ok(response) };
            let place =
                receipt.saved.get().map(|it| format!("{}/{}", it.at.region, it.at.position));
            if let Some(Ok(place)) = place.map(http::HeaderValue::try_from) {
                response.headers_mut().insert("last_write", place);
            }
            for Notice { code, message, .. } in receipt.notices.lock().iter().take(MAX_NOTICES) {
                let escape = |it: char| match it {
                    ' '..='~' => it.to_string(),
                    _ => it.escape_default().to_string(),
                };
                let text: String = message.chars().map(escape).collect();
                if let Ok(text) = http::HeaderValue::try_from(format!("{}: {text}", code.as_str()))
                {
                    response.headers_mut().append("notice", text);
                }
            }
            if receipt.saved.get().is_some_and(|saved| saved.is_repeat) {
                response.headers_mut().insert("repeat", http::HeaderValue::from_static("true"));
            }
            Ok(response)
        })
    }
}
