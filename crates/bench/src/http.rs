//! Asking a node for `/metrics` and `/readyz`.

use std::time::Duration;

use tidemark_client::Server;

const LIMIT: Duration = Duration::from_secs(1);

/// The page of the node at `url`, if it comes in time and its status is 200.
pub async fn get(server: &Server, url: &str, path: &str) -> Option<String> {
    tokio::time::timeout(LIMIT, server.get(url, path)).await.ok()?.ok()
}
