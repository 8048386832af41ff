//! A join without an equality that keeps the rows of its small side.
//!
//! No task can tell alone that such a row has no match. So the small side's rows are numbered and
//! broadcast for a join that does not keep them, and the numbers that matched are then gathered.

use std::sync::Arc;

use datafusion::common::{Column, DFSchema, JoinType, ScalarValue};
use datafusion::error::Result as DataFusionResult;
use datafusion::logical_expr::expr::WindowFunction;
use datafusion::logical_expr::{Expr, Join, LogicalPlan, LogicalPlanBuilder, Union, lit};
use tidemark_base::{Error, Result};
use tidemark_sql::{error, ranking};

use super::held::{Held, held_table};
use super::{Part, cut, renamed};
use crate::run::Context;

/// `kind` is the join's type with the small side on the left.
pub(crate) async fn join(
    context: &Arc<Context>,
    original: &Join,
    kind: JoinType,
    small: Held,
    large: LogicalPlan,
) -> Result<Part> {
    let number = Column::from_name(format!("number.{}", small.stage));
    let row_number = ranking("row_number").ok_or_else(|| Error::internal("no row_number"))?;
    let call = Expr::from(WindowFunction::new(row_number, Vec::new())).alias(&number.name);
    let small = LogicalPlanBuilder::new(small.into_table()?).window([call]);
    let small =
        held_table(context, small.and_then(LogicalPlanBuilder::build).map_err(error)?).await?;

    let pairing = if kind == JoinType::Full { JoinType::Right } else { JoinType::Inner };
    let no_keys = (Vec::<Column>::new(), Vec::<Column>::new());
    let filter = original.filter.clone().or(Some(lit(true)));
    let pairs = LogicalPlanBuilder::new(small.clone()).join(large, pairing, no_keys, filter);
    let pairs = pairs.and_then(LogicalPlanBuilder::build).map_err(error)?;
    let plan = match kind {
        JoinType::Left | JoinType::Full => {
            with_unmatched(small, held_table(context, pairs).await?, number, &original.schema)
        }
        _ => against_matches(small, kind, pairs, number.clone()).and_then(|tested| {
            let mut columns = tested.schema().columns();
            columns.retain(|column| *column != number);
            renamed(tested, columns.into_iter().map(Expr::from).collect(), &original.schema)
        }),
    };
    cut(context, plan.map_err(error)?).await
}

/// Joins the small side with the numbers of its rows that are among the pairs.
fn against_matches(
    small: LogicalPlan,
    kind: JoinType,
    pairs: LogicalPlan,
    number: Column,
) -> DataFusionResult<LogicalPlan> {
    // The qualifier also names a mark join's mark.
    let matches = format!("matches_{}", number.name.replace('.', "_"));
    let numbers = LogicalPlanBuilder::new(pairs)
        .aggregate([Expr::from(number.clone()).alias("matched")], Vec::<Expr>::new())?
        .alias(matches.as_str())?;
    let keys = (vec![number], vec![Column::new(Some(matches.as_str()), "matched")]);
    LogicalPlanBuilder::new(small).join(numbers.build()?, kind, keys, None)?.build()
}

/// The pairs, and the small side's other rows padded with NULLs.
fn with_unmatched(
    small: LogicalPlan,
    pairs: LogicalPlan,
    number: Column,
    like: &DFSchema,
) -> DataFusionResult<LogicalPlan> {
    let unmatched = against_matches(small, JoinType::LeftAnti, pairs.clone(), number)?;
    let padded =
        like.columns().into_iter().zip(like.fields()).map(|(column, field)| {
            match unmatched.schema().has_column(&column) {
                true => Ok(column.into()),
                false => ScalarValue::try_new_null(field.data_type()).map(lit),
            }
        });
    let padded = padded.collect::<DataFusionResult<_>>()?;
    let inputs = [
        renamed(pairs, like.iter().map(Expr::from).collect(), like)?,
        renamed(unmatched, padded, like)?,
    ];
    let nullable = like.iter().map(|(table, field)| {
        (table.cloned(), Arc::new(field.as_ref().clone().with_nullable(true)))
    });
    let schema = Arc::new(DFSchema::new_with_metadata(nullable.collect(), Default::default())?);
    Ok(LogicalPlan::Union(Union { inputs: inputs.map(Arc::new).into(), schema }))
}
