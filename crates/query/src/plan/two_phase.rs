//! An aggregate as two: one in each task, and one that combines their groups.

use std::sync::Arc;

use arrow::datatypes::DataType::Float64;
use datafusion::common::{Column, ScalarValue};
use datafusion::functions_aggregate::average::avg_udaf;
use datafusion::functions_aggregate::count::count_udaf;
use datafusion::functions_aggregate::sum::sum_udaf;
use datafusion::functions_aggregate::variance::var_pop_udaf;
use datafusion::logical_expr::expr::AggregateFunction;
use datafusion::logical_expr::{
    Aggregate, AggregateUDF, Expr, ExprSchemable, LogicalPlan, Projection, cast, lit, when,
};
use tidemark_base::Result;
use tidemark_sql::error;

use super::fragment::Fragment;
use super::keys::Keys;
use super::{percentile, variance};

/// Three operators, each over the last, that together are the aggregate.
pub(crate) struct Split {
    pub(crate) first: LogicalPlan,
    /// The columns of the first by which its rows can be dealt out for the second.
    pub(crate) regroup_by: Vec<Expr>,
    pub(crate) second: LogicalPlan,
    /// The original columns.
    pub(crate) results: LogicalPlan,
}

/// Splits an aggregate over a fragment, if all of its calls can be.
pub(crate) fn split(aggregate: &Aggregate, input: &Fragment) -> Result<Option<Split>> {
    // A value that is in one task can still be in several of its groups, once keys are added.
    let keyed =
        Phases::of(aggregate, input.keys.clone()).filter(|(it, _)| it.keys.len() == it.groups);
    let Some((phases, results)) = keyed.or_else(|| Phases::of(aggregate, Keys::default())) else {
        return Ok(None);
    };
    let groups = phases.groups;
    let column = |key: &Expr| Expr::Column(Column::from_name(key.schema_name().to_string()));
    let keys: Vec<_> = phases.keys.iter().map(column).collect();
    let regroup_by = match &keys[groups..] {
        // Once each value of a lone DISTINCT is in one place, the second can be split in its turn.
        [_] if groups == 0 && phases.has_distinct && !input.keys.are_among(&phases.keys) => {
            keys.clone()
        }
        _ => keys[..groups].to_vec(),
    };
    let build = || {
        let first = Aggregate::try_new(Arc::new(input.plan.clone()), phases.keys, phases.first)?;
        let first = LogicalPlan::Aggregate(first);
        let second =
            Aggregate::try_new(Arc::new(first.clone()), keys[..groups].to_vec(), phases.second)?;
        let second = LogicalPlan::Aggregate(second);
        let results =
            results.into_iter().zip(aggregate.schema.iter()).map(|(it, (table, field))| {
                let result = it.cast_to(field.data_type(), second.schema())?;
                Ok(result.alias_qualified(table.cloned(), field.name()))
            });
        let results = results.collect::<datafusion::error::Result<_>>()?;
        let results =
            LogicalPlan::Projection(Projection::try_new(results, Arc::new(second.clone()))?);
        Ok(Some(Split { first, regroup_by, second, results }))
    };
    build().map_err(error)
}

/// Adds an expression to a list under a name of its own, unless it is there, and returns its column.
fn named(list: &mut Vec<Expr>, prefix: &str, expr: Expr) -> Expr {
    let known =
        list.iter().position(|known| matches!(known, Expr::Alias(known) if *known.expr == expr));
    let name = format!("{prefix}.{}", known.unwrap_or(list.len()));
    list.extend(known.is_none().then(|| expr.alias(&name)));
    Expr::Column(Column::from_name(name))
}

/// The keys of the first phase, and the calls of each.
#[derive(Default)]
struct Phases {
    keys: Vec<Expr>,
    /// How many of the keys are the aggregate's own.
    groups: usize,
    first: Vec<Expr>,
    second: Vec<Expr>,
    /// Rows that agree on these are in the same task.
    together: Keys,
    has_distinct: bool,
}

impl Phases {
    /// With the aggregate's columns, from those of the second phase.
    fn of(aggregate: &Aggregate, together: Keys) -> Option<(Self, Vec<Expr>)> {
        let mut phases = Self { together, ..Self::default() };
        let key = |key: &Expr| named(&mut phases.keys, "key", key.clone().unalias());
        let mut results: Vec<_> = aggregate.group_expr.iter().map(key).collect();
        phases.groups = phases.keys.len();
        for call in &aggregate.aggr_expr {
            let Expr::AggregateFunction(call) = call.clone().unalias_nested().data else {
                return None;
            };
            results.push(phases.split(call)?);
        }
        Some((phases, results))
    }

    fn split(&mut self, call: AggregateFunction) -> Option<Expr> {
        let function = call.func.clone();
        let like = |func| Expr::AggregateFunction(AggregateFunction { func, ..call.clone() });
        Some(match function.name() {
            "min" | "max" | "bool_and" | "bool_or" => self.twice(like(function.clone()), &function),
            "count" | "sum" if self.together.are_among(&call.params.args) => {
                self.summed(like(function.clone()), function.name() == "count")?
            }
            _ if call.params.distinct && call.params.order_by.is_empty() => {
                self.over_distinct(call)
            }
            _ if call.params.distinct => return None,
            "sum" => self.summed(like(sum_udaf()), false)?,
            "count" => self.summed(like(count_udaf()), true)?,
            "percentile_cont" => self.percentile(call)?,
            "avg" => {
                self.twice(like(sum_udaf()), &sum_udaf())
                    / cast(self.twice(like(count_udaf()), &sum_udaf()), Float64)
            }
            "first_value" if call.params.filter.is_none() => self.first_of_firsts(call),
            name => {
                let combine = variance::combining(name)?;
                let [count, mean, variance] = [count_udaf(), avg_udaf(), var_pop_udaf()]
                    .map(|part| named(&mut self.first, "part", like(part)));
                named(
                    &mut self.second,
                    "whole",
                    combine.call(vec![cast(count, Float64), mean, variance]),
                )
            }
        })
    }

    /// With keys added for a DISTINCT, no rows give no groups to sum, and yet a count of zero.
    fn summed(&mut self, call: Expr, is_count: bool) -> Option<Expr> {
        let sum = self.twice(call, &sum_udaf());
        if is_count {
            when(sum.clone().is_null(), lit(0i64)).otherwise(sum).ok()
        } else {
            Some(sum)
        }
    }

    /// The tasks also group by the value, so each sends it once, with how often it occurs.
    fn percentile(&mut self, mut call: AggregateFunction) -> Option<Expr> {
        let fraction = call.params.args.pop().filter(|fraction| {
            matches!(fraction.as_literal(), Some(ScalarValue::Float64(Some(0.0..=1.0))))
        })?;
        let value = named(&mut self.keys, "key", call.params.args.first()?.clone());
        let count = Expr::AggregateFunction(AggregateFunction { func: count_udaf(), ..call });
        let count = named(&mut self.first, "part", count);
        Some(named(
            &mut self.second,
            "whole",
            percentile::of_counted().call(vec![value, count, fraction]),
        ))
    }

    /// The nodes also group by a DISTINCT call's arguments, so each sends a value once.
    fn over_distinct(&mut self, mut call: AggregateFunction) -> Expr {
        self.has_distinct = true;
        let inputs = call.params.args.iter_mut().chain(call.params.filter.as_deref_mut());
        for input in inputs.filter(|input| input.as_literal().is_none()) {
            *input = named(&mut self.keys, "key", input.clone());
        }
        named(&mut self.second, "whole", Expr::AggregateFunction(call))
    }

    fn twice(&mut self, call: Expr, combine: &AggregateUDF) -> Expr {
        let part = named(&mut self.first, "part", call);
        named(&mut self.second, "whole", combine.call(vec![part]))
    }

    /// DISTINCT ON. Each node also gives the sort keys of its first row.
    fn first_of_firsts(&mut self, call: AggregateFunction) -> Expr {
        let mut first_of = |value: &Expr| {
            let mut part = call.clone();
            part.params.args = vec![value.clone()];
            named(&mut self.first, "part", Expr::AggregateFunction(part))
        };
        let mut whole = call.clone();
        whole.params.args = call.params.args.iter().map(&mut first_of).collect();
        whole.params.order_by =
            call.params.order_by.iter().map(|key| key.with_expr(first_of(&key.expr))).collect();
        named(&mut self.second, "whole", Expr::AggregateFunction(whole))
    }
}
