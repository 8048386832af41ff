//! Plans views together: from each view's SQL to one shared graph for each cohort.
//!
//! A view is first brought to a normal form by itself (`normal`): subqueries become joins,
//! predicates sink, and streams are aggregated before they meet a join. The normal forms of a cohort
//! are then added, in order of creation, to one graph in which equal work exists once (`cohort`).
//!
//! A cohort's graph depends on nothing but its members' definitions, dropped members included: not
//! on data, the node, or what is cached. The layout of stored state rests on that, so a change that
//! gives existing views another graph is a change of the stored format, and must raise
//! [`Cohort::LAYOUT`].

mod bucket;
mod calls;
mod cohort;
mod convert;
mod correlation;
mod draft;
mod eager;
mod explain;
mod expr;
mod normal;
mod now;
mod pushdown;
mod subquery;
mod tree;
mod unnest;
mod verdicts;

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tidemark_base::{Code, CohortId, Error, RelationId, Result};
use tidemark_catalog::{Catalog, Cohort, Column, Kind, Relation};
use tidemark_dataflow::{Graph, Plan};
use tidemark_sql::Zone;

use crate::draft::Draft;
use crate::explain::Explainer;
use crate::normal::{Normal, normalize};
pub use crate::unnest::unnest;

/// How many catalogs' plans are kept: an epoch needs two, and readers of older epochs a few more.
const CACHED_PLANS: usize = 8;

/// Plans the catalogs of one cluster, and remembers what they have in common.
#[derive(Default)]
pub struct Planner {
    cache: Mutex<Cache>,
}

#[derive(Default)]
struct Cache {
    views: BTreeMap<RelationId, Arc<Normal>>,
    /// The most recently used is last.
    plans: Vec<Planned>,
}

struct Planned {
    catalog: Catalog,
    cohorts: BTreeMap<CohortId, Arc<Graph>>,
    plan: Arc<Plan>,
}

impl Planner {
    /// The plan for every view and keyed table of the catalog.
    pub fn plan(&self, catalog: &Catalog) -> Result<Arc<Plan>> {
        let mut cache = self.cache.lock();
        let known = cache.plans.iter().position(|known| known.catalog.version == catalog.version);
        let planned = match known {
            Some(position) => cache.plans.remove(position),
            None => cache.plan(catalog)?,
        };
        let plan = Arc::clone(&planned.plan);
        cache.plans.push(planned);
        if cache.plans.len() > CACHED_PLANS {
            cache.plans.remove(0);
            let Cache { views, plans } = &mut *cache;
            views.retain(|id, _| plans.iter().any(|kept| kept.catalog.relations.contains_key(id)));
        }
        Ok(plan)
    }

    /// Describes a new view, or refuses it with `0A000` and the name of what cannot be kept.
    pub fn define(
        &self,
        catalog: &Catalog,
        name: &str,
        query: &str,
        zone: Zone,
    ) -> Result<Relation> {
        let planned = tidemark_sql::plan_view(catalog, query, None, zone)?;
        let kind = Kind::View { query: query.into(), sources: planned.sources };
        // As in PostgreSQL, a view promises nothing about NULL.
        let columns = planned.columns.into_iter().map(|column| Column { nullable: true, ..column });
        let mut view = Relation::new(name, columns.collect(), kind);
        view.time_zone = (zone != Zone::UTC).then(|| zone.into());
        let tables = view.sources().into_iter().map(|id| &catalog.relations[&id]);
        let tables = tables.filter(|source| !source.is_view());
        view.source_widths = tables.map(|table| (table.id, table.columns.len())).collect();
        // A view in the catalog that cannot be planned would stop every epoch, so all of it is tried.
        let draft = cohort::plan(&[(&view, &normalize(&planned.plan)?)])?;
        draft.finish(CohortId::default())?;
        Ok(view)
    }

    /// How a view is kept: its operators, the state of each, and how many views share it.
    pub fn explain(&self, catalog: &Catalog, view: RelationId) -> Result<String> {
        let Relation { name, kind, .. } = &*catalog.relations[&view];
        let has_view = |id: &CohortId| catalog.members(*id).any(|member| member == view);
        let Some(id) = catalog.cohorts.keys().copied().find(has_view) else {
            return Err(match (kind, catalog.suspended.get(&view)) {
                (_, Some(error)) => error.clone(),
                (Kind::View { .. }, _) => {
                    Code::RETRY.error(format!("\"{name}\" is not planned yet"))
                }
                _ => {
                    Code::WRONG_OBJECT_TYPE.error(format!("\"{name}\" is not a materialized view"))
                }
            });
        };
        let draft = self.cache.lock().draft(catalog, &catalog.cohorts[&id])?;
        Ok(Explainer::new(&draft).view(view, |other| catalog.computes(id, other)))
    }

    /// Every cohort's whole graph, a line for each vertex.
    pub fn explain_cohorts(&self, catalog: &Catalog) -> Result<String> {
        let mut cache = self.cache.lock();
        let drafts = catalog.cohorts.values().map(|cohort| cache.draft(catalog, cohort));
        drafts.map(|draft| Ok(Explainer::new(&draft?).all())).collect()
    }
}

impl Cache {
    fn plan(&mut self, catalog: &Catalog) -> Result<Planned> {
        let mut cohorts = BTreeMap::new();
        for (&id, cohort) in &catalog.cohorts {
            let graph = match self.plans.iter().find_map(|planned| planned.cohorts.get(&id)) {
                Some(graph) => Arc::clone(graph),
                None => Arc::new(self.draft(catalog, cohort)?.finish(id)?),
            };
            cohorts.insert(id, graph);
        }
        let graphs: Vec<_> = cohorts.values().cloned().collect();
        let plan = Arc::new(Plan::new(catalog, &graphs)?);
        Ok(Planned { catalog: catalog.clone(), cohorts, plan })
    }

    fn draft(&mut self, catalog: &Catalog, cohort: &Cohort) -> Result<Draft> {
        let views = cohort.views.iter().map(|id| &*catalog.relations[id]);
        if cohort.layout != Cohort::LAYOUT {
            let names: Vec<_> = views.map(|view| view.name.as_str()).collect();
            return Err(Code::NOT_SUPPORTED.error(format!(
                "the state of the views {} has layout {}, but this version of Tidemark reads only \
                 layout {}; run the version that created them",
                names.join(", "),
                cohort.layout,
                Cohort::LAYOUT
            )));
        }
        let normals: Vec<_> =
            views.clone().map(|view| self.normal(catalog, view)).collect::<Result<_>>()?;
        cohort::plan(&views.zip(normals.iter().map(|normal| &**normal)).collect::<Vec<_>>())
    }

    fn normal(&mut self, catalog: &Catalog, view: &Relation) -> Result<Arc<Normal>> {
        if let Some(normal) = self.views.get(&view.id) {
            return Ok(Arc::clone(normal));
        }
        let Kind::View { query, sources } = &view.kind else {
            return Err(Error::internal(format!("{} is in a cohort but is no view", view.name)));
        };
        let zone = view.time_zone.as_deref().map_or(Ok(Zone::UTC), Zone::parse)?;
        let planned =
            tidemark_sql::plan_view(&catalog.as_seen_by(view), query, Some(sources), zone)?;
        let normal = Arc::new(normalize(&planned.plan)?);
        self.views.insert(view.id, Arc::clone(&normal));
        Ok(normal)
    }
}
