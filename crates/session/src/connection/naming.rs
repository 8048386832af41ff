//! Which write gets a name. A connection refuses what could give it to another write, or leave the
//! write that it was meant for without one.
//!
//! A name that is set in its write's own transaction is always safe. One that is set apart *waits*, and
//! has two dangers:
//!
//! - A pooler hands a connection to another client between any two transactions. But it keeps a few
//!   reported settings for each client, and sets them on whichever connection that gets. So while a name
//!   waits, one of those is reported with a *mark*. A SET of it then shows that name and client have parted.
//! - A driver may send a batch as many transactions, of which the name covers the first. So if another
//!   write of the same tables follows at once, that is saved beside the name, and refused the next time.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use tidemark_base::{Code, Error, Result};
use tidemark_storage::{Bindings, WriteBuilder};

use super::transaction::{NO_ACTIVE_TRANSACTION, Transaction};
use super::{Block, Connection};
use tidemark_sql::statement::{Definition, Statement};
use tidemark_sql::value::excerpt;

/// The setting that carries the mark. It never changes, and drivers read only its start.
pub const CARRIER: &str = "DateStyle";
/// How poolers set it: PgBouncer and Odyssey, and PgCat. Any other spelling is a client's own.
const POOLERS_SETS: [&str; 2] = ["SET DateStyle=", "SET DateStyle TO '"];
const BEFORE_MARK: &str = ", write_id ";
/// Ends the name which records that unnamed writes have followed a named one.
const CONTINUED: &str = "\u{1}continued";
/// Ends the name which records that a request has been begun.
const BEGUN: &str = "\u{1}begun";
/// Ends the name of definitions without rows. Later rows under the same `write_id` are no repeat of those.
const DEFINED: &str = "\u{1}defined";

#[derive(Default)]
pub struct Naming {
    /// The name of a write that got `40003`, until a named write is saved or `write_id` is reset.
    pub in_doubt: Option<String>,
    /// Until the next write.
    ended: Option<Ended>,
    claim: Claim,
    /// A write under a name that had waited, until a statement comes that cannot be of its batch.
    batch: Option<Batch>,
}

/// How a name has ended unused, though a client may still count on it.
enum Ended {
    WithBlock(String),
    /// With its mark, if that has come along with the client.
    InPool(Option<u64>),
}

struct Batch {
    /// With its role's scope.
    name: String,
    tables: Bindings,
}

/// What one transaction has done about its name.
#[derive(Default)]
pub struct NameUse {
    /// Whether it has set the name by SQL, and whether that was by SET LOCAL.
    is_own: bool,
    is_local: bool,
    /// That name, until it is replaced or reset. Unlike the setting, it outlasts a ROLLBACK TO.
    pub chosen: Option<String>,
    /// Whether it could not, as another was waiting for a write.
    was_refused: bool,
    /// Whether it had the name when a definition ran.
    has_defined: bool,
    /// Whether its commit names only definitions.
    pub lacks_rows: bool,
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
    pub fn note_statement(&mut self, statement: &Statement) {
        let goes_with_write =
            matches!(statement, Statement::Flush | Statement::Set { is_local: true, .. });
        self.batch.take_if(|_| !statement.is_write() && !goes_with_write);
    }

    pub fn release(&mut self) {
        if self.claim == Claim::Held {
            self.claim = Claim::Released;
        }
    }
}

impl Connection {
    /// Runs a SET of `write_id`.
    pub(super) fn set_name(&mut self, name: &str, is_local: bool, is_last: bool) -> Result<()> {
        self.check_new_name(name, is_local && is_last)?;
        self.set("write_id", Some(name), is_local)?;
        let own = &mut self.transaction.name_use;
        (own.is_own, own.is_local) = (true, is_local);
        own.chosen.clone_from(&self.settings.write_id);
        Ok(())
    }

    /// Runs a SET of the [`CARRIER`], by which a pooler may say that another client has the connection.
    pub(super) fn set_carrier(&mut self, value: &str, is_local: bool) -> Result<()> {
        let marked = value.split_once(BEFORE_MARK);
        let marked = marked.and_then(|(value, mark)| Some((value, mark.parse().ok()?)));
        self.set(CARRIER, Some(marked.map_or(value, |it| it.0)), is_local)?;
        let Transaction { name_use, is_writing, is_explicit, .. } = &self.transaction;
        let text = self.session().sql();
        let is_poolers = marked.is_some() || POOLERS_SETS.iter().any(|it| text.contains(it));
        if !is_poolers
            || self.has_local_settings()
            || name_use.is_own
            || *is_writing
            || *is_explicit
        {
            return Ok(());
        }
        self.transaction.settings_at_start.write_id = None;
        if self.settings.write_id.take().is_some() || marked.is_some() {
            self.naming.ended = Some(Ended::InPool(marked.map(|it| it.1)));
            self.naming.claim = Claim::Released;
        } else {
            self.naming.ended.take_if(|it| matches!(it, Ended::InPool(Some(_))));
        }
        Ok(())
    }

    /// The setting to report between two transactions, if its mark has come, changed or gone.
    pub fn take_mark(&mut self) -> Option<(&'static str, String)> {
        let mark = match (&self.settings.write_id, &self.naming.ended) {
            _ if self.block() != Block::None => return None,
            (Some(name), _) => Some(BuildHasherDefault::<DefaultHasher>::new().hash_one(name)),
            (None, Some(Ended::InPool(mark))) => *mark,
            (None, _) => None,
        };
        if std::mem::replace(&mut self.reported_mark, mark) == mark {
            return None;
        }
        let value = self.settings.get(CARRIER).ok()?;
        Some((CARRIER, mark.map_or(value.into(), |mark| format!("{value}{BEFORE_MARK}{mark}"))))
    }

    /// `ends_at_once` says that the name is local, and that nothing follows.
    fn check_new_name(&mut self, name: &str, ends_at_once: bool) -> Result<()> {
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
                (self.naming.claim, self.transaction.name_use.was_refused) =
                    (Claim::Contested, true);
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
        if !self.transaction.name_use.was_refused {
            (self.settings.write_id, self.naming.claim) = (None, Claim::Released);
        }
    }

    /// Leaves the name that a transaction has set and not used for the next, unless it is a block.
    pub(super) fn leave_name(&mut self) {
        let is_new = self.settings.write_id != self.transaction.settings_at_start.write_id;
        let is_left = is_new
            && self.settings.write_id.is_some()
            && (!self.is_writing() || self.transaction.name_use.lacks_rows);
        match (self.transaction.is_explicit, is_left) {
            (true, true) => self.naming.ended = self.settings.write_id.take().map(Ended::WithBlock),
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

    /// A client that gets `40003` may send its write again without the name. One that has used SET LOCAL
    /// sends the whole transaction, perhaps on another connection, and leaves this one to others.
    pub(super) fn note_failure(&mut self, error: &Error) {
        if !self.is_writing() || self.settings.write_id.is_none() {
            return;
        }
        self.naming.batch = None;
        if error.code == Code::OUTCOME_UNKNOWN && !self.transaction.name_use.is_local {
            self.naming.in_doubt = self.settings.write_id.clone();
        }
    }

    /// Whether the name ends with this transaction. Any other waits for rows.
    pub(super) fn names_definitions(&self) -> bool {
        let Transaction { name_use, is_explicit, .. } = &self.transaction;
        self.settings.write_id.is_some() && (name_use.is_local || name_use.is_own && *is_explicit)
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
        self.naming.release();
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
                "this write_id waits for rows, and would not keep a DROP, TRUNCATE or RENAME from \
                 running twice; SET LOCAL write_id in this transaction, or send it without a name",
            ));
        }
        Ok(())
    }

    /// Notes a write that is about to be saved, if its name has waited.
    pub(super) fn note_start_of_batch(&mut self) {
        let Transaction { unsaved: Some(unsaved), settings_at_start, is_explicit, .. } =
            &self.transaction
        else {
            return;
        };
        let has_waited = !is_explicit && settings_at_start.write_id == self.settings.write_id;
        let name = has_waited.then(|| self.write_name()).flatten();
        self.naming.batch = name.map(|name| Batch { name, tables: unsaved.bindings.clone() });
    }

    pub(super) fn may_continue_batch(&self) -> bool {
        let both = self.naming.batch.as_ref().zip(self.transaction.unsaved.as_ref());
        self.settings.write_id.is_none()
            && both.is_some_and(|(batch, own)| batch.tables.keys().eq(own.bindings.keys()))
    }

    /// Refuses the rest of a batch if an earlier try has got as far.
    pub(super) async fn check_batch_is_new(&mut self) -> Result<()> {
        let (Some(batch), Some(unsaved)) = (&self.naming.batch, &self.transaction.unsaved) else {
            return Ok(());
        };
        if self.was_recorded(batch.name.clone() + CONTINUED, unsaved.bindings.clone()).await? {
            return Err(Code::WRONG_STATE.error(
                "write_id named only the write before this one, which was sent twice, so this one may \
                 be saved already; name a batch by SET LOCAL write_id between BEGIN and COMMIT, or \
                 RESET write_id to go on without a name",
            ));
        }
        self.naming.batch = None;
        Ok(())
    }

    /// Refuses a request that any node has begun to run before, whatever came of that.
    pub async fn check_request_is_new(&mut self, key: &str) -> Result<()> {
        if self.was_recorded(self.scoped(&format!("{key}{BEGUN}")), Bindings::new()).await? {
            return Err(Code::OUTCOME_UNKNOWN.error(
                "this request has come before, and is not run again; it may have taken effect",
            ));
        }
        Ok(())
    }

    /// Saves a name without rows, and says whether it was there already.
    async fn was_recorded(&mut self, name: String, tables: Bindings) -> Result<bool> {
        let mut record = WriteBuilder::new().finish();
        record.bindings = tables;
        let saved = self.shared.node.save(record, Some(name), &self.producer).await;
        // Only the record can be in doubt.
        saved.map(|it| it.is_repeat).map_err(|error| match error.code {
            Code::OUTCOME_UNKNOWN => Code::RETRY.error("the region of its name does not answer"),
            _ => error,
        })
    }

    /// Refuses a write without a name if its client may take it to have one.
    pub(super) fn check_needs_no_name(&mut self) -> Result<()> {
        // After ROLLBACK TO, a transaction that was refused its own name writes under the waiting one.
        self.transaction.name_use.was_refused = false;
        // Without it, a repeat would double the write. With it, the write could pass for the undone one.
        if let chosen @ Some(name) = &self.transaction.name_use.chosen
            && *chosen != self.settings.write_id
        {
            return Err(Code::WRONG_STATE.error(format!(
                "ROLLBACK TO has undone write_id {}, so this write would not have it; \
                 set it before the SAVEPOINT, or write in another transaction",
                excerpt(name)
            )));
        }
        let message = match (self.naming.ended.take(), &self.naming.in_doubt) {
            _ if self.settings.write_id.is_some() => return Ok(()),
            (None, None) => return Ok(()),
            (_, Some(name)) => format!(
                "the write {} may have been saved, and this write has no name; SET write_id again \
                 to repeat it, or RESET write_id to go on without a name",
                excerpt(name)
            ),
            (Some(Ended::InPool(_)), None) => {
                "a write_id was set apart from its write, and a pool has \
                 since changed the connection's client, so this write has no name; \
                 SET LOCAL write_id in the write's own transaction"
                    .into()
            }
            (Some(Ended::WithBlock(name)), None) => format!(
                "write_id {} ended with the block that set it, so this write has no name; \
                 SET LOCAL write_id in the write's own transaction",
                excerpt(&name)
            ),
        };
        Err(Code::WRONG_STATE.error(message))
    }
}
