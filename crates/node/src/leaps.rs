//! During a leap of the clocks a view hides rows by `now()`, while a new reader would take them by the
//! trusted time. No server can tell which is right, so the operator must say.

use tidemark_base::{Code, Result};
use tidemark_catalog::{Change, Relation, TransactionStep};
use tidemark_meta::Skew;

use crate::Node;

/// The views and tables that a change gives new state.
fn filled(change: &Change) -> Vec<&Relation> {
    match change {
        Change::Transaction(TransactionStep::Prepare(_, all)) => {
            all.changes.iter().flat_map(filled).collect()
        }
        Change::Redefine { same_as: Some(_), forgets_expired: false, .. } => Vec::new(),
        Change::Create(view) | Change::Replace(view) | Change::Redefine { view, .. } => vec![view],
        _ => Vec::new(),
    }
}

impl Node {
    /// Fails with `55000` if a change would give a view with a retention a new reader during a leap.
    pub(crate) async fn check_no_leap_for(&self, change: &Change) -> Result<()> {
        let new = filled(change);
        if !new.iter().any(|it| it.is_materialized()) {
            return Ok(());
        }
        let catalog = self.catalog().await?;
        let source = |id| {
            catalog
                .relations
                .get(&id)
                .map(|it| &**it)
                .or(new.iter().copied().find(|it| it.id == id))
        };
        let mut sources = new.iter().flat_map(|it| it.sources()).filter_map(source);
        let Some(hiding) = sources.find(|it| it.is_view() && it.has_clock()) else { return Ok(()) };
        // The epoch from before an outage does not show it.
        match self.flush().await?.skew() {
            Some(Skew::Ahead { wait, .. }) => Err(Code::WRONG_STATE.error(format!(
                "a new view of {} would count rows that it hides, since the cluster was down or its \
                 clocks are ahead; if now() is right, run ALTER SYSTEM ACCEPT CLOCK, or wait {} s",
                hiding.name,
                wait.as_secs()
            ))),
            _ => Ok(()),
        }
    }
}
