//! The connection of a `load` or an `export`.

use std::future::poll_fn;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};

use anyhow::{Context, anyhow};
use tokio_postgres::{AsyncMessage, Client};

use super::explain;

/// The notice of rows that had expired on arrival. Its text begins with their count.
const EXPIRED_ON_ARRIVAL: &str = "01T01";

/// Gives the URLs of the nodes that `tidemark up` runs in a folder.
pub type UrlsIn = fn(&Path) -> anyhow::Result<Vec<String>>;

#[derive(clap::Args)]
pub struct Server {
    /// A node's SQL address. A password is taken from its passfile, or from TIDEMARK_PASSWORD
    #[arg(long, value_name = "URL", env = "TIDEMARK_URL", hide_env_values = true)]
    #[arg(default_value = "postgresql://tidemark@127.0.0.1:5433/tidemark")]
    connect: String,
    /// The folder of a cluster that `tidemark up` runs, in place of a URL and a password
    #[arg(long)]
    dir: Option<PathBuf>,
}

pub struct Session {
    pub client: Client,
    expired_rows: Arc<AtomicI64>,
}

impl Server {
    pub async fn connect(&self, urls_in: UrlsIn) -> anyhow::Result<Session> {
        let Some(dir) = &self.dir else { return Session::open(&self.connect).await };
        let mut outcome = Err(anyhow!("the cluster has no nodes"));
        for url in urls_in(dir)? {
            outcome = Session::open(&url).await;
            if outcome.is_ok() {
                break;
            }
        }
        outcome
    }
}

impl Session {
    async fn open(url: &str) -> anyhow::Result<Self> {
        let server = tidemark_client::parse(url).context("--connect")?;
        let failure = match server.password() {
            Some(_) => "cannot connect",
            None => "cannot connect without a password (give the --dir of `tidemark up`)",
        };
        let (client, mut driver) = server.connect().await.map_err(explain).context(failure)?;
        let session = Self { client, expired_rows: Arc::default() };
        let expired_rows = session.expired_rows.clone();
        tokio::spawn(async move {
            while let Some(Ok(message)) = poll_fn(|cx| driver.poll_message(cx)).await {
                if let AsyncMessage::Notice(notice) = message
                    && notice.code().code() == EXPIRED_ON_ARRIVAL
                    && let Some(Ok(rows)) = notice.message().split(' ').next().map(str::parse)
                {
                    expired_rows.fetch_add(rows, Ordering::SeqCst);
                }
            }
        });
        Ok(session)
    }

    /// How many rows had expired on arrival, since this was last asked.
    pub fn take_expired_rows(&self) -> i64 {
        self.expired_rows.swap(0, Ordering::SeqCst)
    }
}
