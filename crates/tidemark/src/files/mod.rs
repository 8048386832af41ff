//! `load` and `export`, which move rows between files and a cluster as an ordinary SQL client.
//!
//! | module | job |
//! |---|---|
//! | `source` | the rows of a file, in the table's order of columns, whatever its format |
//! | `delimited`, `json`, `columnar` | CSV, JSON Lines and Parquet |
//! | `spelling` | numbers and dates as spreadsheets write them |
//! | `load` | checking a file, then saving it exactly once |
//! | `ledger`, `fingerprint` | what has been loaded, and whether a file has those rows |
//! | `export` | a query's result as a file |

mod columnar;
mod delimited;
pub mod export;
mod fingerprint;
mod json;
mod ledger;
pub mod load;
mod progress;
mod source;
mod spelling;
mod table;

use std::path::{Path, PathBuf};

use anyhow::{Context, anyhow};
use tokio_postgres::Client;

use crate::up::Layout;

#[derive(clap::Args)]
struct Server {
    /// A node's SQL address. A password is taken from its passfile, or from TIDEMARK_PASSWORD
    #[arg(long, value_name = "URL", env = "TIDEMARK_URL", hide_env_values = true)]
    #[arg(default_value = "postgresql://tidemark@127.0.0.1:5433/tidemark")]
    connect: String,
    /// The folder of a cluster that `tidemark up` runs, in place of a URL and a password
    #[arg(long)]
    dir: Option<PathBuf>,
}

impl Server {
    async fn connect(&self) -> anyhow::Result<Client> {
        let Some(dir) = &self.dir else { return connect(&self.connect).await };
        let mut outcome = Err(anyhow!("the cluster has no nodes"));
        for url in Layout::existing(dir)?.urls()? {
            outcome = connect(&url).await;
            if outcome.is_ok() {
                break;
            }
        }
        outcome
    }
}

async fn connect(url: &str) -> anyhow::Result<Client> {
    let server = tidemark_client::parse(url).context("--connect")?;
    let failure = match server.password() {
        Some(_) => "cannot connect",
        None => "cannot connect without a password (give the --dir of `tidemark up`)",
    };
    let (client, driver) = server.connect().await.map_err(explain).context(failure)?;
    tokio::spawn(driver);
    Ok(client)
}

/// The driver's own message for a refusal is only "db error".
fn explain(error: tokio_postgres::Error) -> anyhow::Error {
    match error.as_db_error() {
        Some(refusal) => anyhow!("{}", refusal.message()),
        None => error.into(),
    }
}

fn has_extension(path: &Path, extensions: &[&str]) -> bool {
    path.extension().is_some_and(|own| extensions.iter().any(|e| own.eq_ignore_ascii_case(e)))
}
