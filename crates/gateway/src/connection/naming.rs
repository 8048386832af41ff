//! Which write gets a name. A connection refuses what could give it to another write, or leave the
//! write that it was meant for without one.
//!
//! A pooler hands a connection to another client between any two transactions, and the server is not
//! told. So only a name that is set in its write's own transaction is safe there.

use tidemark_base::{Code, Result};

use super::transaction::{NO_ACTIVE_TRANSACTION, Transaction};
use super::{Block, Connection};
use crate::value::excerpt;

#[derive(Default)]
pub struct Naming {
    /// The name of a write that got `40003`, until a named write is saved or `write_id` is reset.
    pub in_doubt: Option<String>,
    /// A name that ended unused with the block that set it, until the next write.
    ended: Option<String>,
    claim: Claim,
}

/// Whether another name may take the place of the one that waits for a write.
#[derive(Default, PartialEq)]
enum Claim {
    /// It may: a block, a definition or an error has come, after which a client may give its write up.
    #[default]
    Released,
    Held,
    /// Another name has been refused. Its client's errors and rollbacks must not release this one.
    Contested,
}

impl Naming {
    pub fn release(&mut self) {
        if self.claim == Claim::Held {
            self.claim = Claim::Released;
        }
    }
}

impl Connection {
    /// Checks the name that a SET gives. `ends_at_once` says that it is local, and that nothing follows.
    pub(super) fn check_new_name(&mut self, name: &str, ends_at_once: bool) -> Result<()> {
        if name.is_empty() {
            return Ok(());
        }
        if ends_at_once && self.block() == Block::None {
            return Err(NO_ACTIVE_TRANSACTION.error(
                "SET LOCAL write_id would name nothing here; send it after BEGIN, \
                 or in one text with its write",
            ));
        }
        let waiting = &self.transaction.settings_at_start.write_id;
        let is_held = self.naming.claim != Claim::Released && !self.is_writing();
        match waiting.as_ref().filter(|_| is_held && *waiting == self.settings.write_id) {
            Some(waiting) if waiting != name => {
                (self.naming.claim, self.transaction.was_refused_name) = (Claim::Contested, true);
                Err(Code::WRONG_STATE.error(format!(
                    "write_id {} is still waiting for its write; if clients share this connection \
                     through a pool, each must SET LOCAL write_id in its write's transaction; \
                     otherwise RESET write_id first",
                    excerpt(waiting)
                )))
            }
            _ => Ok(()),
        }
    }

    /// Ends the name of a transaction that has tried to write, unless that was refused it as another's.
    pub(super) fn use_up_name(&mut self) {
        if !self.transaction.was_refused_name {
            (self.settings.write_id, self.naming.claim) = (None, Claim::Released);
        }
    }

    /// Leaves the name that a transaction has set and not used for the next, unless it is a block.
    pub(super) fn leave_name(&mut self) {
        let is_new = self.settings.write_id != self.transaction.settings_at_start.write_id;
        let is_left = is_new && self.settings.write_id.is_some() && !self.is_writing();
        match (self.transaction.is_explicit, is_left) {
            (true, true) => self.naming.ended = self.settings.write_id.take(),
            (true, false) => self.naming.release(),
            (false, true) => self.naming.claim = Claim::Held,
            (false, false) => {}
        }
    }

    /// Uses the name up without saving it, for a transaction whose one write has brought nothing.
    pub fn spare_name(&mut self) {
        let Transaction { block, draft, repeat, .. } = &self.transaction;
        if *block == Block::None && draft.is_empty() && repeat.is_none() {
            self.transaction.unsaved = None;
        }
    }

    /// Refuses a write without a name if its client may take it to have one.
    pub(super) fn check_needs_no_name(&mut self) -> Result<()> {
        // After ROLLBACK TO, a transaction that was refused its own name writes under the waiting one.
        self.transaction.was_refused_name = false;
        let message = match (self.naming.ended.take(), &self.naming.in_doubt) {
            _ if self.settings.write_id.is_some() => return Ok(()),
            (None, None) => return Ok(()),
            (_, Some(name)) => format!(
                "the write {} may have been saved, and this write has no name; SET write_id again \
                 to repeat it, or RESET write_id to go on without a name",
                excerpt(name)
            ),
            (Some(name), None) => format!(
                "write_id {} ended with the block that set it, so this write has no name; \
                 SET LOCAL write_id in the write's own transaction",
                excerpt(&name)
            ),
        };
        Err(Code::WRONG_STATE.error(message))
    }
}
