//! DataFusion's simplifier, kept from combining `IN` lists.
//!
//! It intersects and subtracts the lists of `x IN (..) AND x [NOT] IN (..)` by the spelling of their
//! items, which is wrong if `x` or an item is NULL, or an item is not a constant. So while it runs,
//! whatever is or could become such a list stands inside a *fence*: a call that gives its argument.
//!
//! A date that is compared with a constant time is compared with a date instead, which can prune.

use std::sync::{Arc, LazyLock};

use arrow::datatypes::DataType::{Boolean, Date32};
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{DFSchema, ScalarValue};
use datafusion::error::Result;
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{
    BinaryExpr, Expr, ExprSchemable, LogicalPlan, Operator, ScalarUDF, Volatility, binary_expr,
    create_udf, lit,
};
use datafusion::optimizer::simplify_expressions::SimplifyExpressions;
use datafusion::optimizer::{ApplyOrder, OptimizerConfig, OptimizerRule};

static FENCE: LazyLock<ScalarUDF> = LazyLock::new(|| {
    create_udf(
        "fence",
        vec![Boolean],
        Boolean,
        Volatility::Immutable,
        Arc::new(|args| Ok(args[0].clone())),
    )
});

#[derive(Debug, Default)]
pub(crate) struct Fenced(SimplifyExpressions);

impl OptimizerRule for Fenced {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn apply_order(&self) -> Option<ApplyOrder> {
        self.0.apply_order()
    }

    fn rewrite(
        &self,
        plan: LogicalPlan,
        config: &dyn OptimizerConfig,
    ) -> Result<Transformed<LogicalPlan>> {
        let (names, schema) = (NamePreserver::new(&plan), merge_schema(&plan.inputs()));
        let fenced = plan.map_expressions(|expr| {
            let name = names.save(&expr);
            let expr = expr.transform_up(|expr| Ok(compare_as_dates(expr, &schema)))?;
            let fenced = expr.transform_data(|expr| expr.transform_up(put_fences))?;
            Ok(fenced.update_data(|expr| name.restore(expr)))
        })?;
        fenced
            .transform_data(|plan| self.0.rewrite(plan, config))?
            .transform_data(|plan| plan.map_expressions(|expr| expr.transform_up(remove_fence)))
    }
}

fn compare_as_dates(expr: Expr, schema: &DFSchema) -> Transformed<Expr> {
    const DAY_US: i64 = 86_400_000_000;
    let rewrite = || {
        let Expr::BinaryExpr(BinaryExpr { left, op, right }) = &expr else { return None };
        // A cast in another zone than UTC has another name.
        let (Expr::ScalarFunction(cast), &ScalarValue::TimestampMicrosecond(Some(time), _)) =
            (&**left, right.as_literal()?)
        else {
            return None;
        };
        let date = cast.args.first().filter(|_| cast.name() == "cast")?;
        let op = match op {
            _ if date.get_type(schema).ok()? != Date32 => return None,
            Operator::Lt if time.rem_euclid(DAY_US) > 0 => Operator::LtEq,
            Operator::GtEq if time.rem_euclid(DAY_US) > 0 => Operator::Gt,
            Operator::Lt | Operator::LtEq | Operator::Gt | Operator::GtEq => *op,
            _ => return None,
        };
        let day = ScalarValue::Date32(Some(time.div_euclid(DAY_US).try_into().ok()?));
        Some(binary_expr(date.clone(), op, lit(day)))
    };
    rewrite().map_or(Transformed::no(expr), Transformed::yes)
}

fn put_fences(expr: Expr) -> Result<Transformed<Expr>> {
    match expr {
        Expr::InList(_) => Ok(Transformed::yes(FENCE.call(vec![expr]))),
        Expr::BinaryExpr(BinaryExpr { op: op @ (Operator::And | Operator::Or), .. }) => expr
            .map_children(|operand| {
                Ok(match stays_open(&operand, op) {
                    true => Transformed::no(operand),
                    false => Transformed::yes(FENCE.call(vec![operand])),
                })
            }),
        _ => Ok(Transformed::no(expr)),
    }
}

/// The simplifier may still factor an OR of ANDs, and make one list of an OR of equalities.
fn stays_open(operand: &Expr, parent: Operator) -> bool {
    let Expr::BinaryExpr(BinaryExpr { left, op, right }) = operand else { return false };
    match (parent, op) {
        (_, Operator::And) | (Operator::Or, Operator::Or) => true,
        (Operator::Or, Operator::Eq) => left.try_as_col().is_some() && right.as_literal().is_some(),
        _ => false,
    }
}

fn remove_fence(expr: Expr) -> Result<Transformed<Expr>> {
    Ok(match expr {
        Expr::ScalarFunction(mut call) if call.name() == FENCE.name() => {
            Transformed::yes(call.args.remove(0))
        }
        other => Transformed::no(other),
    })
}
