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
use datafusion::common::{DFSchema, NullEquality, ScalarValue};
use datafusion::error::Result;
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{
    BinaryExpr, Expr, ExprSchemable, LogicalPlan, Operator, ScalarUDF, Volatility, binary_expr,
    create_udf, lit,
};
use datafusion::optimizer::extract_equijoin_predicate::ExtractEquijoinPredicate;
use datafusion::optimizer::simplify_expressions::SimplifyExpressions;
use datafusion::optimizer::{
    ApplyOrder, Optimizer, OptimizerConfig, OptimizerContext, OptimizerRule,
};
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_optimizer::optimizer::PhysicalOptimizer;

static FENCE: LazyLock<ScalarUDF> = LazyLock::new(|| {
    create_udf(
        "fence",
        vec![Boolean],
        Boolean,
        Volatility::Immutable,
        Arc::new(|args| Ok(args[0].clone())),
    )
});

/// DataFusion's rules that turn subqueries into joins. They are wrong for some, and none is left.
const UNUSED: [&str; 4] = [
    "rewrite_set_comparison",
    "decorrelate_predicate_subquery",
    "scalar_subquery_to_join",
    "decorrelate_lateral_join",
];

/// DataFusion's rules, with ours in place of some.
pub(crate) fn rules() -> Vec<Arc<dyn OptimizerRule + Send + Sync>> {
    let mut rules = Optimizer::new().rules;
    rules.retain(|rule| !UNUSED.contains(&rule.name()));
    let ours: [Arc<dyn OptimizerRule + Send + Sync>; 2] =
        [Arc::new(Fenced::default()), Arc::new(PlainKeys::default())];
    for ours in ours {
        rules.iter_mut().filter(|it| it.name() == ours.name()).for_each(|it| *it = ours.clone());
    }
    rules
}

/// DataFusion's rules for physical plans, but for moving filters down once more. No scan of ours
/// would take them, and it looks through the fences of `inlining`.
pub(crate) fn physical_rules() -> Vec<Arc<dyn PhysicalOptimizerRule + Send + Sync>> {
    let mut rules = PhysicalOptimizer::new().rules;
    rules.retain(|rule| !rule.name().starts_with("FilterPushdown"));
    rules
}

/// Takes only `=` for a join's key. Other rules would mix such keys with those of
/// `IS NOT DISTINCT FROM`, though NULLs match in all of a join's keys or in none.
#[derive(Debug, Default)]
struct PlainKeys(ExtractEquijoinPredicate);

impl OptimizerRule for PlainKeys {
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
        let matches_nulls = |plan: &LogicalPlan| matches!(plan, LogicalPlan::Join(it) if it.null_equality == NullEquality::NullEqualsNull);
        if !matches!(plan, LogicalPlan::Join(_)) || matches_nulls(&plan) {
            return Ok(Transformed::no(plan));
        }
        let keyed = self.0.rewrite(plan.clone(), config)?;
        Ok(if matches_nulls(&keyed.data) { Transformed::no(plan) } else { keyed })
    }
}

/// An optimized plan in which a join that has no other key takes those of `IS NOT DISTINCT FROM`.
pub(crate) fn with_null_safe_keys(plan: LogicalPlan) -> Result<LogicalPlan> {
    let keyed = plan.transform_up(|node| match &node {
        LogicalPlan::Join(join) if join.on.is_empty() && join.filter.is_some() => {
            ExtractEquijoinPredicate::new().rewrite(node, &OptimizerContext::new())
        }
        _ => Ok(Transformed::no(node)),
    });
    Ok(keyed?.data)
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
