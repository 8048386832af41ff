//! Refuses a reader whose history `now()` could change.
//!
//! A view's clock can stand while `now()` moves, and its hidden rows then still pass changes on to its
//! readers. Only its own filters can tell such rows from the others, and spare them.

use tidemark_base::{Code, CohortId, Error, RelationId, Result};
use tidemark_catalog::{Catalog, Relation};
use tidemark_dataflow::Graph;

use crate::Rules;
use crate::heirs::plan_alone;

/// Fails with `0A000` if a new view would be such a reader, or would make one of a view that exists.
pub fn check_hidden_rows(catalog: &Catalog, view: &Relation, replaces: bool) -> Result<()> {
    let relation = |id: RelationId| &*catalog.relations[&id];
    let hides = |it: &&Relation| it.is_view() && it.has_clock();
    let is_read = |id| catalog.defined().any(|it| it.sources().contains(&id));
    let old = catalog.find(&view.name).ok().filter(|old| replaces && is_read(old.id));
    for read in view.sources().into_iter().map(relation).chain(old.map(|_| view)).filter(hides) {
        if graph(catalog, read).is_some_and(|it| it.changes_expired_rows(read)) {
            return Err(refusal(read, "in its own query"));
        }
        check_beneath(
            catalog,
            read,
            catalog.with_sources(read.sources()).into_iter().map(relation),
        )?;
    }
    let Some(old) = old else { return Ok(()) };
    let above = catalog.with_dependents([old.id].into()).into_iter();
    match above.filter(|id| *id != old.id && is_read(*id)).map(relation).find(hides) {
        Some(read) => {
            let beneath = catalog.with_sources(view.sources()).into_iter().map(relation);
            check_beneath(catalog, read, beneath.chain([view]))
        }
        None => Ok(()),
    }
}

fn check_beneath<'a>(
    catalog: &Catalog,
    read: &Relation,
    mut beneath: impl Iterator<Item = &'a Relation>,
) -> Result<()> {
    match beneath
        .find(|it| it.is_materialized() && graph(catalog, it).is_some_and(|it| it.follows_clock()))
    {
        Some(found) => Err(refusal(read, &format!("through {}", found.name))),
        None => Ok(()),
    }
}

/// A view that cannot be planned again is left to the fence, which goes by its stored graph.
fn graph(catalog: &Catalog, view: &Relation) -> Option<Graph> {
    let draft = plan_alone(catalog, view, Rules::of_view(catalog, view)).ok()?;
    draft.finish(CohortId::default()).ok()
}

fn refusal(Relation { name, .. }: &Relation, place: &str) -> Error {
    Code::NOT_SUPPORTED.error(format!(
        "{name} cannot both have a retention and be read by a materialized view, since now() could \
         change its expired rows {place}; use now() only in a condition of {name} itself, on rows \
         that have its time"
    ))
}
