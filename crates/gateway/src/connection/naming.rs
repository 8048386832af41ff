//! What a write's name does for its connection: a repeat succeeds and says so, and a write in doubt
//! is not sent again without its name.

use tidemark_base::{Code, Error, Result};
use tidemark_node::Saved;
use tidemark_storage::Bindings;

use super::draft::is_provisional;
use super::{Connection, NOTICE};
use crate::value::excerpt;

/// What the definition of a relation, a column or a role gets if it has been made before, and
/// what a DROP IF EXISTS before it then gets for the views that were made too.
pub const DUPLICATES: [Code; 4] =
    [Code::DUPLICATE_TABLE, Code::DUPLICATE_COLUMN, Code(*b"42710"), Code::DEPENDENT_OBJECTS];

/// What has shown that a transaction's name is saved.
#[derive(Clone)]
pub struct Repeat {
    saved: Saved,
    /// The error of a statement, which its client has not been told.
    excused: Error,
}

impl Connection {
    /// The name was used up by the write in doubt, so its client's next try would be a second write.
    pub(super) fn check_not_in_doubt(&self) -> Result<()> {
        match self.name_in_doubt.as_ref().filter(|_| self.settings.write_id.is_none()) {
            Some(name) => Err(Code::WRONG_STATE.error(format!(
                "the write {} may have been saved, and this write has no name; SET write_id again \
                 to repeat it, or RESET write_id to go on without a name",
                excerpt(name)
            ))),
            None => Ok(()),
        }
    }

    /// A repeat's statements run against what the first try has changed, and may fail for that.
    /// Returns the error, unless the transaction is a repeat.
    pub(super) async fn unless_repeat(&mut self, error: Error) -> Result<()> {
        // Own rows, cardinality, data exceptions, constraints, conflicts, limits and the state of views.
        let rests_on_rows = matches!(
            &error.code.0[..2],
            b"0A" | b"21" | b"22" | b"23" | b"40" | b"53" | b"54" | b"55"
        );
        let unsaved = self.transaction.unsaved.as_ref();
        let is_explained = rests_on_rows && unsaved.is_some() || DUPLICATES.contains(&error.code);
        let (Some(name), true) = (self.write_name(), is_explained) else { return Err(error) };
        if self.transaction.repeat.is_none() {
            let bindings = unsaved.map(|it| it.bindings.clone()).unwrap_or_default();
            let repeat = self.shared.node.find_repeat(&name, &bindings).await;
            let Ok(Some(saved)) = repeat else { return Err(error) };
            self.transaction.repeat = Some(Repeat { saved, excused: error });
        }
        Ok(())
    }

    /// Asks about a repeat's name again, with the tables that were written after its excused error.
    /// One of them may be new, and so lack the first try's rows.
    pub(super) async fn check_repeat(&mut self) -> Result<()> {
        let (repeat, unsaved) = (&self.transaction.repeat, &self.transaction.unsaved);
        let (Some(repeat), Some(unsaved), Some(name)) = (repeat, unsaved, self.write_name()) else {
            return Ok(());
        };
        // The cluster does not know the tables and columns that are only drafted.
        let tables = unsaved.bindings.keys().filter(|id| !is_provisional(**id));
        let bindings: Bindings = tables.map(|id| (*id, None)).collect();
        if bindings.is_empty() {
            return Ok(());
        }
        let saved = self.shared.node.find_repeat(&name, &bindings).await?;
        saved.map(drop).ok_or_else(|| repeat.excused.clone())
    }

    /// Drops the rows of a repeat. If it has come to no write, it is none after all.
    pub(super) fn end_repeat(&mut self) -> Result<()> {
        let Some(Repeat { saved, excused }) = self.transaction.repeat.take() else {
            return Ok(());
        };
        if self.transaction.unsaved.take().is_none() {
            return Err(excused);
        }
        self.note_saved(saved);
        Ok(())
    }

    pub(super) fn note_saved(&mut self, saved @ Saved { at, is_repeat, .. }: Saved) {
        let newest = self.unread_writes.entry(at.region).or_default();
        *newest = at.position.max(*newest);
        (self.last_write, self.name_in_doubt) = (Some(saved), None);
        if let Some(name) = self.settings.write_id.as_ref().filter(|_| is_repeat) {
            let name = excerpt(name);
            self.late_rows = Default::default();
            let message =
                format!("write_id {name} was saved before, so this write changed nothing");
            self.notices.push(NOTICE.error(message));
        }
    }
}
