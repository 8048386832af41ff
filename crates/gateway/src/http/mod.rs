//! The HTTP port: the console, its SQL endpoint, and monitoring.

mod console;
mod guard;
mod sql;

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use serde_json::json;
use tokio::net::TcpListener;

use crate::accept::{Acceptor, Socket};
use crate::{Shared, metrics};

const MAX_SOCKETS: usize = 1000;

/// Serves requests until the gateway closes.
pub async fn listen(listener: TcpListener, shared: Arc<Shared>) {
    let closing = shared.closing.clone().cancelled_owned();
    let routes = console::routes()
        .route("/sql", post(sql::post))
        .route("/healthz", get("alive\n"))
        .route("/readyz", get(ready))
        .route("/status", get(status))
        .route("/metrics", get(metrics))
        .with_state(shared);
    if let Err(error) = axum::serve(Acceptor::new(listener, MAX_SOCKETS), routes)
        .with_graceful_shutdown(closing)
        .await
    {
        tracing::error!(%error, "the HTTP server has stopped");
    }
}

impl axum::serve::Listener for Acceptor {
    type Io = Socket;
    type Addr = ();

    async fn accept(&mut self) -> (Socket, ()) {
        (self.next(()).await, ())
    }

    fn local_addr(&self) -> std::io::Result<()> {
        Ok(())
    }
}

async fn ready(State(shared): State<Arc<Shared>>) -> (StatusCode, &'static str) {
    match shared.is_ready() {
        true => (StatusCode::OK, "ready\n"),
        false => (StatusCode::SERVICE_UNAVAILABLE, "not ready\n"),
    }
}

async fn status(State(shared): State<Arc<Shared>>) -> Response {
    match shared.node.status().await {
        Ok(status) => Json(status).into_response(),
        Err(error) => {
            let body = json!({"code": error.code.as_str(), "error": error.message});
            (StatusCode::SERVICE_UNAVAILABLE, Json(body)).into_response()
        }
    }
}

async fn metrics(State(shared): State<Arc<Shared>>) -> impl IntoResponse {
    ([(CONTENT_TYPE, "text/plain; version=0.0.4")], metrics::render(&shared))
}
