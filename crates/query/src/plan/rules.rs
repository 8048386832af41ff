//! DataFusion's optimizer rules, less those that we do not want, and with guards around some.

use std::sync::Arc;

use datafusion::common::NullEquality;
use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::error::Result;
use datafusion::logical_expr::{BinaryExpr, Expr, LogicalPlan, binary_expr};
use datafusion::optimizer::common_subexpr_eliminate::CommonSubexprEliminate;
use datafusion::optimizer::eliminate_duplicated_expr::EliminateDuplicatedExpr;
use datafusion::optimizer::eliminate_outer_join::EliminateOuterJoin;
use datafusion::optimizer::extract_equijoin_predicate::ExtractEquijoinPredicate;
use datafusion::optimizer::push_down_filter::PushDownFilter;
use datafusion::optimizer::{
    ApplyOrder, Optimizer, OptimizerConfig, OptimizerContext, OptimizerRule,
};
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_optimizer::aggregate_statistics::AggregateStatistics;
use datafusion::physical_optimizer::optimizer::PhysicalOptimizer;
use datafusion::physical_optimizer::projection_pushdown::ProjectionPushdown;
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::empty::EmptyExec;
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::joins::NestedLoopJoinExec;
use datafusion::physical_plan::projection::{
    ProjectionExec, remove_unnecessary_projections, try_embed_projection,
};

use super::simplify::Fenced;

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
    let ours: [Arc<dyn OptimizerRule + Send + Sync>; 6] = [
        Arc::new(Guarded(PushDownFilter::new(), with_constants_last)),
        Arc::new(Guarded(EliminateDuplicatedExpr::new(), unless_sort)),
        Arc::new(Guarded(CommonSubexprEliminate::new(), unless_windows_stack)),
        Arc::new(Fenced::default()),
        Arc::new(Guarded(ExtractEquijoinPredicate::new(), with_plain_keys)),
        Arc::new(Guarded(EliminateOuterJoin::new(), unless_fenced)),
    ];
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
    // Only constants have exact statistics here, and it counts a constant NULL as a distinct value.
    rules.retain(|rule| rule.name() != AggregateStatistics::new().name());
    for rule in rules.iter_mut().filter(|rule| rule.name() == FilterFirst.name()) {
        *rule = Arc::new(FilterFirst);
    }
    rules
}

type Rewritten = Result<Transformed<LogicalPlan>>;

/// A rule, and the function that decides whether to apply it to an operator.
#[derive(Debug)]
struct Guarded<R>(R, fn(LogicalPlan, &dyn Fn(LogicalPlan) -> Rewritten) -> Rewritten);

impl<R: OptimizerRule> OptimizerRule for Guarded<R> {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn apply_order(&self) -> Option<ApplyOrder> {
        self.0.apply_order()
    }

    fn rewrite(&self, plan: LogicalPlan, config: &dyn OptimizerConfig) -> Rewritten {
        self.1(plan, &|plan| self.0.rewrite(plan, config))
    }
}

/// The rule takes `1 = x AND x = 1` for a contradiction, so it gets each comparison in one spelling.
fn with_constants_last(plan: LogicalPlan, rule: &dyn Fn(LogicalPlan) -> Rewritten) -> Rewritten {
    fn respell(plan: LogicalPlan) -> Rewritten {
        let LogicalPlan::Filter(_) = plan else { return Ok(Transformed::no(plan)) };
        let turn = |part| match part {
            Expr::BinaryExpr(BinaryExpr { left, op, right })
                if left.as_literal().is_some()
                    && right.try_as_col().is_some()
                    && op.supports_propagation()
                    && let Some(turned) = op.swap() =>
            {
                Ok(Transformed::yes(binary_expr(*right, turned, *left)))
            }
            part => Ok(Transformed::no(part)),
        };
        let turned = plan.map_expressions(|expr| expr.transform_up(turn))?;
        turned.transform_data(|plan| plan.map_children(respell))
    }
    respell(plan)?.transform_data(rule)
}

/// The rule drops the keys that follow a unique one, even where an outer join has repeated its NULL.
fn unless_sort(plan: LogicalPlan, rule: &dyn Fn(LogicalPlan) -> Rewritten) -> Rewritten {
    if matches!(plan, LogicalPlan::Sort(_)) { Ok(Transformed::no(plan)) } else { rule(plan) }
}

/// The rule computes what windows share below all of them, even if it needs the result of one.
fn unless_windows_stack(plan: LogicalPlan, rule: &dyn Fn(LogicalPlan) -> Rewritten) -> Rewritten {
    let stacks = |node: &LogicalPlan| {
        Ok(matches!(node, LogicalPlan::Window(it) if matches!(*it.input, LogicalPlan::Window(_))))
    };
    if plan.exists(stacks)? { Ok(Transformed::no(plan)) } else { rule(plan) }
}

/// The rule puts each projection below a filter into its condition, even a fence of `inlining`.
fn unless_fenced(plan: LogicalPlan, rule: &dyn Fn(LogicalPlan) -> Rewritten) -> Rewritten {
    let LogicalPlan::Filter(filter) = &plan else { return Ok(Transformed::no(plan)) };
    let mut below = &filter.input;
    while let LogicalPlan::Projection(projection) = &**below {
        if projection.expr.iter().any(Expr::is_volatile) {
            return Ok(Transformed::no(plan));
        }
        below = &projection.input;
    }
    rule(plan)
}

/// Takes only `=` for a join's key. Other rules would mix such keys with those of
/// `IS NOT DISTINCT FROM`, though NULLs match in all of a join's keys or in none.
fn with_plain_keys(plan: LogicalPlan, rule: &dyn Fn(LogicalPlan) -> Rewritten) -> Rewritten {
    let matches_nulls = |plan: &LogicalPlan| matches!(plan, LogicalPlan::Join(it) if it.null_equality == NullEquality::NullEqualsNull);
    if !matches!(plan, LogicalPlan::Join(_)) || matches_nulls(&plan) {
        return Ok(Transformed::no(plan));
    }
    let keyed = rule(plan.clone())?;
    Ok(if matches_nulls(&keyed.data) { Transformed::no(plan) } else { keyed })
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

/// Moves projections down, but none below a filter: it might fail on a row that the filter drops.
#[derive(Debug)]
struct FilterFirst;

impl PhysicalOptimizerRule for FilterFirst {
    fn name(&self) -> &str {
        "ProjectionPushdown"
    }

    fn schema_check(&self) -> bool {
        true
    }

    fn optimize(
        &self,
        plan: Arc<dyn ExecutionPlan>,
        config: &ConfigOptions,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        let plan = plan.transform_up(|node| match node.downcast_ref::<NestedLoopJoinExec>() {
            Some(_) => compute_below(node, config).map(Transformed::yes),
            None => Ok(Transformed::no(node)),
        });
        let pushed = plan?.data.transform_down(|node| {
            let Some(projection) = node.downcast_ref::<ProjectionExec>() else {
                return Ok(Transformed::no(node));
            };
            let computes = projection.expr().iter().any(|it| !it.expr.children().is_empty());
            match projection.input().downcast_ref::<FilterExec>().filter(|_| computes) {
                Some(filter) => {
                    Ok(Transformed::yes(try_embed_projection(projection, filter)?.unwrap_or(node)))
                }
                None => remove_unnecessary_projections(node),
            }
        });
        Ok(pushed?.data)
    }
}

/// Has what a join's condition computes from one side computed once for each row of that side. Only
/// DataFusion's whole rule offers this, so it gets the join without its inputs.
fn compute_below(
    join: Arc<dyn ExecutionPlan>,
    config: &ConfigOptions,
) -> Result<Arc<dyn ExecutionPlan>> {
    let mut inputs = Vec::new();
    let alone = join.map_children(|input| {
        let empty: Arc<dyn ExecutionPlan> = Arc::new(EmptyExec::new(input.schema()));
        inputs.insert(0, input);
        Ok(Transformed::yes(empty))
    });
    let whole = ProjectionPushdown::new().optimize(alone?.data, config)?.transform_down(|node| {
        Ok(match inputs.pop_if(|_| node.children().is_empty()) {
            Some(input) => Transformed::new(input, true, TreeNodeRecursion::Jump),
            None => Transformed::no(node),
        })
    });
    Ok(whole?.data)
}
