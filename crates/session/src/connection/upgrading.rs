//! Rules of rights that the catalog keeps only from format 5 on. Until an upgrade is finished, a
//! gateway sees to them with what the earlier format has.

use tidemark_base::{Result, release};
use tidemark_catalog::access::Rights;

use super::Connection;
use super::names::new_name;
use tidemark_sql::statement::{AccessCommand, Definition};

impl Connection {
    /// Has a handover take the old owner's grants away, in the same transaction.
    pub(super) async fn revoke_with_handover(&mut self, definition: &Definition) -> Result<()> {
        let Definition::Access(command) = definition else { return Ok(()) };
        if release::in_force() >= 5 {
            return Ok(());
        }
        for change in self.catalog().await?.grants_left_by(self.user.role, &command.change) {
            let revoke = AccessCommand { tag: command.tag, change, password: None };
            Box::pin(self.draft(&Definition::Access(revoke))).await?;
        }
        Ok(())
    }

    /// A sink publishes whatever has the name that it follows. Nothing says yet whose a free one was,
    /// so other roles than administrators can only pass it on, within a transaction.
    pub(super) async fn check_names_of_sinks(&self, definition: &Definition) -> Result<()> {
        let Some(name) = new_name(definition) else { return Ok(()) };
        if release::in_force() >= 5 || self.user.is_tidemark() {
            return Ok(());
        }
        let stored = self.shared.node.catalog().await?;
        if !stored.sinks.values().any(|sink| sink.view == name) {
            return Ok(());
        }
        let takes_nothing = matches!(
            definition,
            Definition::CreateTable { if_not_exists: true, .. }
                | Definition::CreateView { if_not_exists: true, .. }
        );
        let check = |rights: &Rights| match stored.find_even_pending(name) {
            _ if rights.is_administrator() => Ok(()),
            Ok(_) if takes_nothing => Ok(()),
            Ok(holder) => rights.check_owner(holder),
            Err(_) => {
                release::require(5, &format!("taking the name {name}, which a sink follows,"))
            }
        };
        self.authorize(check).await
    }
}
