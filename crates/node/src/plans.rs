//! The dataflow plans of the catalog's recent versions.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tidemark_base::{CatalogVersion, Result, env};
use tidemark_catalog::{Catalog, PlanReport};
use tidemark_dataflow::Plan;
use tidemark_views::Planner;

const CACHED_PLANS: usize = 4;

#[derive(Default)]
pub(crate) struct Plans {
    pub planner: Planner,
    cached: Mutex<BTreeMap<CatalogVersion, Arc<Plan>>>,
    last_fenced: Mutex<Option<Arc<Catalog>>>,
}

impl Plans {
    pub fn known(&self, catalog: &Catalog) -> Option<Arc<Plan>> {
        self.cached.lock().get(&catalog.version).cloned()
    }

    pub fn of(&self, catalog: &Catalog) -> Result<Arc<Plan>> {
        if let Some(plan) = self.known(catalog) {
            return Ok(plan);
        }
        let plan = env::contain(|| self.planner.plan(catalog))?;
        let mut cached = self.cached.lock();
        if cached.len() >= CACHED_PLANS {
            cached.pop_first();
        }
        Ok(cached.entry(catalog.version).or_insert(plan).clone())
    }

    /// A catalog from before an upgrade, with the fences that a review of it sets.
    pub fn fenced(&self, catalog: &Catalog) -> Result<Arc<Catalog>> {
        let mut last = self.last_fenced.lock();
        if let Some(known) = last.clone().filter(|it| it.version == catalog.version) {
            return Ok(known);
        }
        let (report, mut fenced) = (self.planner.report(catalog)?, catalog.clone());
        report.into_iter().flat_map(|it| it.fences).for_each(|(id, why)| fenced.fence(id, why));
        Ok(last.insert(Arc::new(fenced)).clone())
    }

    /// What an epoch under this catalog commits with its state, if anything.
    pub fn report(&self, catalog: &Catalog) -> Result<Option<PlanReport>> {
        let report = self.planner.report(catalog)?;
        for (id, reason) in report.iter().flat_map(|report| &report.fences) {
            let view = &catalog.relations[id].name;
            tracing::warn!(view, "fenced until it is filled again or accepted: {reason}");
        }
        Ok(report)
    }
}
