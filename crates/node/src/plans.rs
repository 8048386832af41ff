//! The dataflow plans of the catalog's recent versions.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tidemark_base::{CatalogVersion, Result, env};
use tidemark_catalog::{Catalog, PlanReport};
use tidemark_cluster::Cluster;
use tidemark_dataflow::Plan;
use tidemark_views::Planner;

const CACHED_PLANS: usize = 4;
/// A catalog is planned ahead once it has stood for this long, so that a run of definitions is planned once.
const SETTLED_AFTER: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(crate) struct Plans {
    pub planner: Planner,
    cached: Mutex<BTreeMap<CatalogVersion, Arc<Plan>>>,
    /// With the format that was in force.
    last_fenced: Mutex<Option<(u8, Arc<Catalog>)>>,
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

    /// Most nodes of a large cluster have no part in its epochs. With a plan at hand, they delay none
    /// when they are given one.
    pub async fn keep_ahead(self: Arc<Self>, cluster: Arc<Cluster>) {
        let (mut seen, mut planned) = (None, None);
        loop {
            tokio::time::sleep(SETTLED_AFTER).await;
            let Some(known) = cluster.squads().and(cluster.newest_known()) else { continue };
            let (plans, catalog) = (self.clone(), { known }.catalog.clone());
            if seen.replace(catalog.version) == seen
                && std::mem::replace(&mut planned, seen) != seen
            {
                _ = env::blocking(move || plans.of(&catalog)).await;
            }
        }
    }

    /// A catalog from before an upgrade, with the fences that a review of it sets.
    pub fn fenced(&self, catalog: &Catalog) -> Result<Arc<Catalog>> {
        let (mut last, format) = (self.last_fenced.lock(), tidemark_base::release::in_force());
        if let Some((_, known)) =
            last.clone().filter(|it| (it.0, it.1.version) == (format, catalog.version))
        {
            return Ok(known);
        }
        let (report, mut fenced) = (self.planner.report(catalog)?, catalog.clone());
        report.into_iter().flat_map(|it| it.fences).for_each(|(id, why)| fenced.fence(id, why));
        Ok(last.insert((format, Arc::new(fenced))).1.clone())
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
