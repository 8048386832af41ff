//! The statements of a life, which are printed if it fails.

use tokio_postgres::Client;

use crate::harness::rows;

pub struct Script(Vec<String>);

impl Script {
    pub fn of(seed: u64) -> Self {
        Self(vec![format!("-- seed {seed}")])
    }

    pub fn note(&mut self, remark: &str) {
        self.0.push(format!("-- {remark}"));
    }

    /// Returns false if the statement is refused with one of these codes.
    pub async fn run(&mut self, client: &Client, sql: &str, refusals: &[&str]) -> bool {
        self.0.push(format!("{sql};"));
        let Err(error) = ask(client, sql).await else { return true };
        self.note(&error);
        assert!(refusals.iter().any(|code| error.starts_with(code)), "{error}");
        false
    }
}

impl Drop for Script {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!("{}", self.0.join("\n"));
        }
    }
}

/// Sorted rows, or a SQLSTATE with its message.
pub async fn ask(client: &Client, sql: &str) -> Result<Vec<String>, String> {
    let mut found = rows(client, sql).await.map_err(|error| match error.as_db_error() {
        Some(error) => format!("{}: {}", error.code().code(), error.message()),
        None => format!("{error:?}"),
    })?;
    found.sort();
    Ok(found)
}
