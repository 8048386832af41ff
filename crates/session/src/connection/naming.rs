//! Which write gets a name. A name exists only inside its transaction, so no pool can give it to another
//! client, and no driver can send a part of its batch without it.

use tidemark_base::{Code, Result};
use tidemark_storage::WriteBuilder;

use super::transaction::{NO_ACTIVE_TRANSACTION, Transaction};
use super::{Block, Connection};
use tidemark_sql::statement::Definition;
use tidemark_sql::value::excerpt;

/// Ends the name which records that a request has been begun.
const BEGUN: &str = "\u{1}begun";
/// Ends the name of definitions without rows. Later rows under the same `write_id` are no repeat of those.
const DEFINED: &str = "\u{1}defined";

/// What one transaction has done about its name.
#[derive(Default)]
pub struct NameUse {
    /// Whether it has set the name by SQL, and not by a header of Flight's.
    is_own: bool,
    /// That name, until it is replaced or reset. Unlike the setting, it outlasts a ROLLBACK TO.
    pub chosen: Option<String>,
    /// Whether it had the name when a definition ran.
    has_defined: bool,
    /// Whether its commit names only definitions.
    pub lacks_rows: bool,
}

impl Connection {
    /// Runs a SET of `write_id`, with or without LOCAL.
    pub(super) fn set_name(&mut self, name: &str) -> Result<()> {
        self.set("write_id", Some(name), false)?;
        let own = &mut self.transaction.name_use;
        own.is_own = true;
        own.chosen.clone_from(&self.settings.write_id);
        Ok(())
    }

    /// Refuses to end a name that has named nothing, unless its client has marked where it ends.
    pub(super) fn check_name_is_used(&self) -> Result<()> {
        let Transaction { name_use, is_explicit, is_writing, repeat, .. } = &self.transaction;
        // A repeat without a write fails by itself.
        if name_use.chosen.is_none() || *is_explicit || *is_writing || repeat.is_some() {
            return Ok(());
        }
        Err(NO_ACTIVE_TRANSACTION.error(
            "write_id names only its own transaction, and this one has no write; set it after \
             BEGIN, or in one text with its write",
        ))
    }

    /// Uses the name up without saving it, for a transaction whose one write has brought nothing.
    pub fn spare_name(&mut self) {
        let Transaction { block, draft, repeat, .. } = &self.transaction;
        if *block == Block::None && draft.is_empty() && repeat.is_none() {
            self.transaction.unsaved = None;
        }
    }

    /// A header names only rows, as a driver sends it with all its calls.
    pub(super) fn names_definitions(&self) -> bool {
        self.settings.write_id.is_some() && self.transaction.name_use.is_own
    }

    /// The name to save if the transaction's definitions are all that it has.
    pub(super) fn name_of_definitions(&self) -> Option<String> {
        let lacks_rows = self.transaction.unsaved.as_ref().is_some_and(|it| it.bindings.is_empty());
        let is_due =
            lacks_rows && self.transaction.name_use.has_defined && self.names_definitions();
        is_due.then(|| self.write_name()).flatten().map(|name| name + DEFINED)
    }

    /// Definitions that are named are a write, though it may have no rows.
    pub(super) fn note_definition(&mut self) {
        self.transaction.name_use.has_defined |= self.settings.write_id.is_some();
        if self.names_definitions() {
            self.note_write(true);
            self.transaction.unsaved = Some(self.take_unsaved());
        }
    }

    /// Gives the definitions a name that came after them. Under a name that is not theirs, it refuses
    /// those that a second run would turn against their own work.
    pub(super) fn name_definitions(&mut self) -> Result<()> {
        if !self.transaction.draft.is_empty() && self.names_definitions() {
            self.note_definition();
        }
        let Transaction { draft, name_use, unsaved, .. } = &self.transaction;
        if !name_use.has_defined || unsaved.is_some() || draft.steps().len() < 2 {
            return Ok(());
        }
        let mut definitions = draft.steps().iter().map(|step| &step.definition);
        if draft.removals().next().is_some()
            || definitions.any(|it| matches!(it, Definition::Alter(it) if it.new_name().is_some()))
        {
            return Err(Code::NOT_SUPPORTED.error(
                "a header write_id names only rows, and would not keep a DROP, TRUNCATE or RENAME from \
                 running twice; SET LOCAL write_id in this transaction, or send it without a name",
            ));
        }
        Ok(())
    }

    /// Refuses a request that any node has begun to run before, whatever came of that.
    pub async fn check_request_is_new(&mut self, key: &str) -> Result<()> {
        if self.was_recorded(self.scoped(&format!("{key}{BEGUN}"))).await? {
            return Err(Code::OUTCOME_UNKNOWN.error(
                "this request has come before, and is not run again; it may have taken effect",
            ));
        }
        Ok(())
    }

    /// Saves a name without rows, and says whether it was there already.
    async fn was_recorded(&mut self, name: String) -> Result<bool> {
        let record = WriteBuilder::new().finish();
        let saved = self.shared.node.save(record, Some(name), &self.producer).await;
        // Only the record can be in doubt.
        saved.map(|it| it.is_repeat).map_err(|error| match error.code {
            Code::OUTCOME_UNKNOWN => Code::RETRY.error("the region of its name does not answer"),
            _ => error,
        })
    }

    /// Refuses a write whose name a ROLLBACK TO has undone. Without that name, a repeat would double the
    /// write. With it, the write could pass for the undone one.
    pub(super) fn check_name_stands(&self) -> Result<()> {
        match &self.transaction.name_use.chosen {
            chosen @ Some(name) if *chosen != self.settings.write_id => Err(Code::WRONG_STATE
                .error(format!(
                    "ROLLBACK TO has undone write_id {}, so this write would not have it; \
                     set it before the SAVEPOINT, or write in another transaction",
                    excerpt(name)
                ))),
            _ => Ok(()),
        }
    }
}
