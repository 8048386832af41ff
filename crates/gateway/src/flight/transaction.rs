//! Flight's own transaction, as its client knows it.
//!
//! ADBC begins the next transaction only when the last has ended well, and its ingests and prepared
//! statements name none. After a failure they would be saved one by one, so they are refused.

use bytes::Bytes;
use tidemark_base::{Code, Result};

#[derive(Default)]
pub enum Transaction {
    /// Each call is a transaction.
    #[default]
    None,
    /// It is a block from its first statement on.
    Open(Bytes),
    /// A commit or a begin has failed, and the client may still expect to commit what it writes.
    Lost,
}

impl Transaction {
    pub fn is_open(&self) -> bool {
        matches!(self, Self::Open(_))
    }

    pub fn begin(&mut self, id: Bytes) -> Result<()> {
        if self.is_open() {
            let message = "there is already a transaction in progress";
            return Err(Code::ACTIVE_TRANSACTION.error(message));
        }
        *self = Self::Open(id);
        Ok(())
    }

    /// Refuses a command for a transaction that is not the open one.
    pub fn check_id(&self, id: Option<&Bytes>) -> Result<()> {
        match (id.filter(|id| !id.is_empty()), self) {
            (None, _) => Ok(()),
            (Some(id), Self::Open(own)) if id == own => Ok(()),
            _ => Err(Code(*b"25P01")
                .error("the transaction has ended, or belongs to another connection")),
        }
    }

    pub fn check_writable(&self) -> Result<()> {
        match self {
            Self::Lost => Err(Code::FAILED_TRANSACTION.error(
                "this connection's last transaction failed to commit or to begin, so this write \
                 would be saved outside one; begin a transaction, or connect again",
            )),
            _ => Ok(()),
        }
    }
}
