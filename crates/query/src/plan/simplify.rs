//! DataFusion's simplifier, kept from combining `IN` lists.
//!
//! It intersects and subtracts the lists of `x IN (..) AND x [NOT] IN (..)` by the spelling of their
//! items, which is wrong if `x` or an item is NULL, or an item is not a constant. So while it runs,
//! whatever is or could become such a list stands inside a *fence*: a call that gives its argument.

use std::sync::{Arc, LazyLock};

use arrow::datatypes::DataType::Boolean;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::error::Result;
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::{
    BinaryExpr, Expr, LogicalPlan, Operator, ScalarUDF, Volatility, create_udf,
};
use datafusion::optimizer::simplify_expressions::SimplifyExpressions;
use datafusion::optimizer::{ApplyOrder, Optimizer, OptimizerConfig, OptimizerRule};

static FENCE: LazyLock<ScalarUDF> = LazyLock::new(|| {
    create_udf(
        "fence",
        vec![Boolean],
        Boolean,
        Volatility::Immutable,
        Arc::new(|args| Ok(args[0].clone())),
    )
});

/// DataFusion's rules, with the fenced simplifier in place of its own.
pub(crate) fn rules() -> Vec<Arc<dyn OptimizerRule + Send + Sync>> {
    let mut rules = Optimizer::new().rules;
    for rule in rules.iter_mut().filter(|rule| rule.name() == Fenced::default().name()) {
        *rule = Arc::new(Fenced::default());
    }
    rules
}

#[derive(Debug, Default)]
struct Fenced(SimplifyExpressions);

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
        let names = NamePreserver::new(&plan);
        let fenced = plan.map_expressions(|expr| {
            let name = names.save(&expr);
            Ok(expr.transform_up(put_fences)?.update_data(|expr| name.restore(expr)))
        })?;
        fenced
            .transform_data(|plan| self.0.rewrite(plan, config))?
            .transform_data(|plan| plan.map_expressions(|expr| expr.transform_up(remove_fence)))
    }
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
