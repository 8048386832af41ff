//! With autocommit on, JDBC can send one batch as several transactions. A name would cover only the
//! first, and a retry would double the others. So that is refused before anything is saved.

use tidemark_base::{Code, Error, Result};

use super::Client;
use tidemark_session::connection::Block;
use tidemark_sql::statement::Statement;

/// The driver sends a Sync after about 255.
const MAX_NAMED_STATEMENTS: usize = 250;
const APPLICATION_NAME: &str = "PostgreSQL JDBC Driver";

/// Whether a connection starts as that driver's do, whatever its application is called.
pub fn has_sent(parameters: &[(String, String)]) -> bool {
    let sent: Vec<_> = parameters.iter().map(|(name, value)| (&**name, &**value)).collect();
    sent.windows(3).any(|it| {
        matches!(it, [("client_encoding", "UTF8"), ("DateStyle", "ISO"), ("TimeZone", _)])
    })
}

impl Client {
    /// No other driver asks a write for one row.
    pub(super) fn check_not_split(&mut self, statement: &Statement, limit: u64) -> Result<()> {
        self.executed += 1;
        if self.executed > MAX_NAMED_STATEMENTS
            && self.connection.settings().write_id.is_some()
            && self.connection.block() == Block::None
            && (limit == 1 && statement.is_write() || self.is_jdbc()?)
        {
            return Err(split(&format!("a batch of over {MAX_NAMED_STATEMENTS} statements")));
        }
        Ok(())
    }

    /// A pooler passes on only the application's name.
    fn is_jdbc(&self) -> Result<bool> {
        Ok(self.began_as_jdbc
            || self.connection.settings().get("application_name")? == APPLICATION_NAME)
    }
}

fn split(batch: &str) -> Error {
    Code(*b"25P01").error(format!(
        "JDBC would save {batch} in parts, of which write_id names only the first; \
         call setAutoCommit(false)"
    ))
}
