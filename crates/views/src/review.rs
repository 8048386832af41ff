//! Finds the views of an earlier release that this one would compute otherwise, by planning each
//! under both releases' rules.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use datafusion::common::ScalarValue;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::logical_expr::Expr;
use tidemark_base::{RelationId, Result, env};
use tidemark_catalog::{Catalog, ColumnType, Relation, Standing};

use crate::cohort::Copies;
use crate::normal::{bind, normal_form};
use crate::{Rules, cohort, expr, stored};

pub fn review(catalog: &Catalog) -> BTreeMap<RelationId, Standing> {
    let confused = views_that_may_share_wrongly(catalog);
    // A view is younger than its sources, so it finds their new types here.
    let mut renewed = catalog.clone();
    let mut standings = BTreeMap::new();
    for view in catalog.unreviewed() {
        let is_confused = confused.contains(&view.id);
        let standing = env::contain(|| standing(catalog, &renewed, view, is_confused));
        let standing = standing.unwrap_or_else(Standing::Refused);
        if let Standing::Changed(types) | Standing::Follows(types) = &standing {
            let mut next = Relation::clone(view);
            next.columns.iter_mut().zip(types).for_each(|(it, new)| it.data_type = *new);
            renewed.relations.insert(view.id, Arc::new(next));
        }
        standings.insert(view.id, standing);
    }
    standings
}

fn standing(
    catalog: &Catalog,
    renewed: &Catalog,
    view: &Relation,
    is_confused: bool,
) -> Result<Standing> {
    let graph = |rules| -> Result<Bytes> {
        stored::encode(&cohort::plan(&[(view, &normal_form(catalog, view, rules)?)], Copies::Kept)?)
    };
    let columns = bind(renewed, view, Rules::Current)?.columns;
    let types: Vec<ColumnType> = columns.iter().map(|column| column.data_type).collect();
    let today = graph(Rules::Current)?;
    Ok(if is_confused || graph(Rules::Format1).ok() != Some(today) {
        Standing::Changed(types)
    } else if view.columns.iter().map(|column| &column.data_type).eq(&types) {
        Standing::Current
    } else {
        Standing::Follows(types)
    })
}

/// Layout 1 takes a `timestamp` and a `timestamptz` constant of the same number for equal. These
/// views have one of such a pair, in a cohort that has the other.
fn views_that_may_share_wrongly(catalog: &Catalog) -> BTreeSet<RelationId> {
    let mut confused = BTreeSet::new();
    for cohort in catalog.cohorts.values().filter(|cohort| cohort.layout == 1) {
        let times = |id: &RelationId| (*id, times_in(catalog, &catalog.relations[id]));
        let times: Vec<_> = cohort.views.iter().map(times).collect();
        let all: BTreeSet<_> = times.iter().flat_map(|(_, times)| times).collect();
        let has_twin = |&(time, is_zoned): &Time| all.contains(&(time, !is_zoned));
        confused.extend(times.iter().filter(|it| it.1.iter().any(has_twin)).map(|it| it.0));
    }
    confused
}

/// A constant, and whether it has a time zone.
type Time = (Option<i64>, bool);

fn times_in(catalog: &Catalog, view: &Relation) -> Vec<Time> {
    let mut times = Vec::new();
    let Ok(planned) = env::contain(|| bind(catalog, view, Rules::Format1)) else { return times };
    let _never_fails = planned.plan.apply_with_subqueries(|node| {
        node.apply_expressions(|whole| {
            expr::any(whole, |part| {
                if let Expr::Literal(ScalarValue::TimestampMicrosecond(time, zone), _) = part {
                    times.push((*time, zone.is_some()));
                }
                false
            });
            Ok(TreeNodeRecursion::Continue)
        })
    });
    times
}
