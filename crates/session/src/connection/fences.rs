//! Keeping a connection's statements from fenced tables and views.

use tidemark_base::Result;
use tidemark_catalog::Catalog;
use tidemark_query::Prepared as Plan;

use super::Connection;

impl Connection {
    /// Fails if a plan reads through a fence, unless that relation's owner has set `read_fenced`.
    pub(super) async fn check_fences(&self, plan: &Plan, catalog: &Catalog) -> Result<()> {
        if !self.settings.read_fenced {
            return plan.reads.iter().try_for_each(|read| catalog.check_unfenced(read.id));
        }
        let fenced = || plan.reads.iter().flat_map(|read| catalog.fences_under(read.id));
        self.authorize(|rights| fenced().try_for_each(|it| rights.check_owner(it))).await
    }
}
