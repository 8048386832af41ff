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
    /// In the extended protocol only a long batch is split. No other driver asks a write for one row.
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

    /// In the simple protocol each statement of a batch is a text, and runs even if the one before has
    /// failed. So it is the name that is refused, if it ends its text and would wait for the next.
    pub(super) fn check_last_of_text(&self, statement: &Statement) -> Result<()> {
        let Statement::Set { values, is_local: false } = statement else { return Ok(()) };
        let mut names = values.iter().filter(|it| it.0 == "write_id").flat_map(|it| &it.1);
        if names.any(|name| !name.is_empty())
            && self.connection.block() == Block::None
            && self.is_jdbc()?
        {
            return Err(split("any batch, under this preferQueryMode,"));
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
