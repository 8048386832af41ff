//! What proves a view of release 0.1.0 sound.
//!
//! That release stored no graphs, and some of its functions were later mended under the same name. So
//! the graph must be shown to be the one that made the state, to be what the query means today, and
//! to use only operations that are listed as unchanged.

use std::collections::BTreeSet;

use datafusion::common::DFSchema;
use datafusion::common::tree_node::Transformed;
use datafusion::logical_expr::expr::Exists;
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, Operator, lit};
use itertools::Itertools;
use tidemark_base::{RelationId, Result};
use tidemark_catalog::{Catalog, Cohort, ColumnType, Kind, Relation};
use tidemark_dataflow::VertexId;
use tidemark_sql::{Function, is_read_as_in_format_1, plan_view_with_common_scales};

use super::{has_operation, rewrite, without_guards};
use crate::cohort::Copies;
use crate::draft::Draft;
use crate::normal::{Normal, bind, bind_by, mark_constants, normalize, normalize_by};
use crate::{Rules, cohort, expr, stored};

/// The members that run under the graph which made their state, and whose constants it has not mixed up.
pub fn views_planned_faithfully(
    catalog: &Catalog,
    cohort: &Cohort,
    graph: &[u8],
) -> Result<BTreeSet<RelationId>> {
    let views: Vec<_> = cohort.views.iter().map(|id| &*catalog.relations[id]).collect();
    let is_read_alike = |view: &&Relation| matches!(&view.kind, Kind::View { query, .. } if is_read_as_in_format_1(query));
    // One text that is read otherwise can renumber every operator's state.
    if !views.iter().all(is_read_alike) {
        return Ok(BTreeSet::new());
    }
    let decode = |graph: &[u8]| stored::decode(graph, catalog, cohort, Rules::Format1);
    let plan = |adapt: fn(LogicalPlan) -> Result<LogicalPlan>| {
        let normal =
            |view| normalize(adapt(bind(catalog, view, Rules::Format1)?.plan)?, Rules::Format1);
        let normals: Vec<_> = views.iter().copied().map(normal).collect::<Result<_>>()?;
        let views: Vec<_> = views.iter().copied().zip(&normals).collect();
        decode(&stored::encode(&cohort::plan(&views, Copies::Kept)?)?)
    };
    let (running, original, unmixed) = (decode(graph)?, plan(Ok)?, plan(mark_constants)?);
    let is_faithful = |id: &RelationId| {
        places(&running, *id) == places(&original, *id)
            && stored::are_alike([&running, &unmixed], *id) == Ok(true)
    };
    Ok(cohort.views.iter().copied().filter(is_faithful).collect())
}

/// The number and width of each vertex that a view rests on, which say where and what its state is.
fn places(draft: &Draft, view: RelationId) -> BTreeSet<(usize, usize)> {
    let outputs = draft.outputs.iter().filter(|it| it.0 == view);
    let mut open: Vec<VertexId> =
        outputs.flat_map(|(_, it)| it.index.into_iter().chain([it.vertex])).collect();
    let mut places = BTreeSet::new();
    while let Some(id) = open.pop() {
        if places.insert((id.0, draft.facts(id).types.iter().count())) {
            open.extend(draft.node(id).inputs());
        }
    }
    places
}

/// Whether a view's values are those of its query today. Its numerics may be rounded to their columns'
/// types, and it may fail on a row that a later release would have discarded first.
pub fn has_current_values(catalog: &Catalog, view: &Relation) -> Result<bool> {
    let old = bind(catalog, view, Rules::Format1);
    let new = bind_by(catalog, view, plan_view_with_common_scales);
    let (old, new) = (comparable(old?.plan)?, comparable(new?.plan)?);
    if has_operation(&old, |it, inputs| !is_unchanged(it, inputs)) {
        return Ok(false);
    }
    let mut view = view.clone();
    let mut normals =
        [normalize(old, Rules::Format1)?, normalize_by(new, Rules::Format4, Rules::Format1)?];
    for (at, column) in view.columns.iter_mut().enumerate() {
        let is_numeric = matches!(column.data_type, ColumnType::Numeric { .. });
        if is_numeric && rounds_last(&normals[0].query.outputs[at]) {
            // Only what goes into it is compared, as one value whose type is the same in both.
            column.data_type = ColumnType::Boolean;
            for output in normals.iter_mut().map(|it| &mut it.query.outputs[at]) {
                let operands = operands_of(output).into_iter().unique().cloned();
                *output = operands.map(Expr::is_null).fold(lit(true), Expr::and);
            }
        }
    }
    let graph = |normal: &Normal| stored::encode(&cohort::plan(&[(&view, normal)], Copies::Kept)?);
    Ok(graph(&normals[0])? == graph(&normals[1])?)
}

/// A plan without guards, and with each NOT EXISTS as one test.
fn comparable(plan: LogicalPlan) -> Result<LogicalPlan> {
    rewrite(without_guards(plan)?, |part| match part {
        Expr::Not(ref negated) if let Expr::Exists(test) = &**negated => {
            Ok(Transformed::yes(Expr::Exists(Exists::new(test.subquery.clone(), !test.negated))))
        }
        other => Ok(Transformed::no(other)),
    })
}

/// The values that an expression only rounds, or of which it takes the first that is not NULL.
fn passed_on(value: &Expr) -> Option<Vec<&Expr>> {
    match value {
        Expr::Cast(cast) => Some(vec![&cast.expr]),
        Expr::ScalarFunction(call) if Function::from_udf(&call.func)?.only_rounds_a_numeric() => {
            Some(vec![&call.args[0]])
        }
        Expr::Case(case)
            if case.when_then_expr.iter().all(|it| matches!(*it.0, Expr::IsNotNull(_))) =>
        {
            Some(
                case.when_then_expr
                    .iter()
                    .map(|it| &*it.1)
                    .chain(case.else_expr.as_deref())
                    .collect(),
            )
        }
        _ => None,
    }
}

fn as_arithmetic(value: &Expr) -> Option<(Operator, &[Expr])> {
    let Expr::ScalarFunction(call) = value else { return None };
    Some((Function::from_udf(&call.func)?.numeric_operator()?, &call.args))
}

/// Whether nothing is computed from a numeric once it has been rounded, as a quotient is.
fn rounds_last(value: &Expr) -> bool {
    let divides = |part: &Expr| as_arithmetic(part).is_some_and(|it| it.0 == Operator::Divide);
    match (passed_on(value), as_arithmetic(value)) {
        (Some(values), _) => values.into_iter().all(rounds_last),
        (_, Some((_, args))) => !args.iter().any(|arg| expr::any(arg, divides)),
        _ => matches!(value, Expr::Column(_) | Expr::Literal(..)),
    }
}

/// What a numeric is computed from, other than constants.
fn operands_of(value: &Expr) -> Vec<&Expr> {
    match passed_on(value).or_else(|| Some(as_arithmetic(value)?.1.iter().collect())) {
        Some(values) => values.into_iter().flat_map(operands_of).collect(),
        None => Vec::from_iter(value.as_literal().is_none().then_some(value)),
    }
}

/// Whether an operation gives today what it gave in 0.1.0.
fn is_unchanged(operation: &Expr, inputs: &DFSchema) -> bool {
    use Expr::*;
    match operation {
        Alias(_) | Column(_) | OuterReferenceColumn(..) | Literal(..) | Cast(_) => true,
        BinaryExpr(_) | Between(_) | Like(_) | Case(_) | Not(_) | Negative(_) => true,
        IsNull(_) | IsTrue(_) | IsFalse(_) | IsUnknown(_) => true,
        IsNotNull(_) | IsNotTrue(_) | IsNotFalse(_) | IsNotUnknown(_) => true,
        AggregateFunction(_) | WindowFunction(_) | GroupingSet(_) => true,
        Expr::Exists(_) | InSubquery(_) | ScalarSubquery(_) => true,
        InList(test) => !test.list.iter().any(Expr::any_column_refs),
        // A function that is not ours is DataFusion's.
        ScalarFunction(call) => Function::from_udf(&call.func).is_none_or(|own| {
            let argument = call.args.first().and_then(|it| it.get_type(inputs).ok());
            own.is_as_in_format_1(argument.as_ref())
        }),
        _ => false,
    }
}
