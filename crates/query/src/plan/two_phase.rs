//! An aggregate as two: one in each task, and one that combines their groups.

use std::sync::Arc;

use datafusion::common::{Column, ScalarValue};
use datafusion::functions_aggregate::count::count_udaf;
use datafusion::functions_aggregate::sum::sum_udaf;
use datafusion::logical_expr::expr::{AggregateFunction, AggregateFunctionParams};
use datafusion::logical_expr::{
    Aggregate, AggregateUDF, Expr, LogicalPlan, LogicalPlanBuilder, lit, when,
};
use tidemark_base::Result;
use tidemark_sql::{Phase, counted_set, error};

use super::fragment::Fragment;
use super::keys::Keys;
use super::{percentile, renamed};

/// Three operators, each over the last, that together are the aggregate.
pub(crate) struct Split {
    pub(crate) first: LogicalPlan,
    /// The columns of the first by which its rows can be dealt out for the second.
    pub(crate) regroup_by: Vec<Expr>,
    pub(crate) second: LogicalPlan,
    /// The calls of the second, by what each wants its rows dealt out by, if they differ in that.
    pub(crate) apart: Vec<Vec<Expr>>,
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
    let (by_value, others) = by_distinct_value(if groups == 0 { &phases.second } else { &[] });
    let (values, mut apart): (Vec<_>, Vec<_>) = by_value.into_iter().unzip();
    apart.extend((apart.len() > 1 && !others.is_empty()).then_some(others));
    let regroup_by = match values.len() {
        // Once each value of a lone DISTINCT is in one place, the second can be split in its turn.
        1 if !input.keys.are_among(&phases.keys) => values,
        _ => keys[..groups].to_vec(),
    };
    let build = || {
        let first = Aggregate::try_new(Arc::new(input.plan.clone()), phases.keys, phases.first)?;
        let first = LogicalPlan::Aggregate(first);
        let second =
            Aggregate::try_new(Arc::new(first.clone()), keys[..groups].to_vec(), phases.second)?;
        let second = LogicalPlan::Aggregate(second);
        let results = renamed(second.clone(), results, &aggregate.schema)?;
        Ok(Some(Split { first, regroup_by, second, apart, results }))
    };
    build().map_err(error)
}

/// Each column that has DISTINCT calls, with those, and then all the other calls.
fn by_distinct_value(calls: &[Expr]) -> (Vec<(Expr, Vec<Expr>)>, Vec<Expr>) {
    let (mut all, mut others) = (Vec::<(Expr, Vec<Expr>)>::new(), Vec::new());
    for call in calls.iter().cloned() {
        let value = match call.clone().unalias() {
            Expr::AggregateFunction(it) if it.params.distinct => it.params.args.into_iter().next(),
            _ => None,
        };
        match value.filter(|value| value.try_as_col().is_some()) {
            Some(value) => match all.iter_mut().find(|(known, _)| *known == value) {
                Some((_, calls)) => calls.push(call),
                None => all.push((value, vec![call])),
            },
            None => others.push(call),
        }
    }
    (all, others)
}

/// One row of several aggregates without keys, each of which reads the rows for itself.
pub(crate) fn side_by_side(rows: &LogicalPlan, apart: &[Vec<Expr>]) -> Result<LogicalPlan> {
    let joined = apart.iter().try_fold(LogicalPlanBuilder::empty(true), |all, calls| {
        let one = Aggregate::try_new(Arc::new(rows.clone()), Vec::new(), calls.clone())?;
        all.cross_join(LogicalPlan::Aggregate(one))
    });
    joined.and_then(LogicalPlanBuilder::build).map_err(error)
}

/// Adds an expression to a list under a name of its own, unless it is there, and returns its column.
fn named(list: &mut Vec<Expr>, prefix: &str, expr: Expr) -> Expr {
    let known =
        list.iter().position(|known| matches!(known, Expr::Alias(known) if *known.expr == expr));
    let name = format!("{prefix}.{}", known.unwrap_or(list.len()));
    list.extend(known.is_none().then(|| expr.alias(&name)));
    Expr::Column(Column::from_name(name))
}

/// The second phase of an aggregate, and the aggregate's columns from those of that.
pub(crate) struct Second {
    pub(crate) keys: Vec<Expr>,
    pub(crate) calls: Vec<Expr>,
    pub(crate) results: Vec<Expr>,
}

/// The keys of the first phase, and the calls of each.
#[derive(Default)]
pub(crate) struct Phases {
    pub(crate) keys: Vec<Expr>,
    /// How many of the keys are the aggregate's own.
    pub(crate) groups: usize,
    pub(crate) first: Vec<Expr>,
    pub(crate) second: Vec<Expr>,
    /// Rows that agree on these are in the same task.
    together: Keys,
}

impl Phases {
    /// With the aggregate's columns, from those of the second phase.
    pub(crate) fn of(aggregate: &Aggregate, together: Keys) -> Option<(Self, Vec<Expr>)> {
        let mut phases = Self { together, ..Self::default() };
        let results = phases.add(aggregate)?;
        Some((phases, results))
    }

    /// One first phase for several aggregates of one input, if it has no more groups than one of them.
    pub(crate) fn rolled_up(sets: &[&Aggregate]) -> Option<(LogicalPlan, Vec<Second>)> {
        let (mut phases, mut seconds) = (Self::default(), Vec::new());
        for set in sets {
            let results = phases.add(set)?;
            let mut keys = Vec::new();
            for key in &results[..set.group_expr.len()] {
                keys.extend((!keys.contains(key)).then(|| key.clone()));
            }
            seconds.push(Second { keys, calls: std::mem::take(&mut phases.second), results });
        }
        let has_finest = seconds.iter().any(|it| it.keys.len() == phases.keys.len());
        (has_finest && !phases.keys.is_empty()).then_some(())?;
        let first = Aggregate::try_new(sets[0].input.clone(), phases.keys, phases.first).ok()?;
        Some((LogicalPlan::Aggregate(first), seconds))
    }

    fn add(&mut self, aggregate: &Aggregate) -> Option<Vec<Expr>> {
        let key = |key: &Expr| named(&mut self.keys, "key", key.clone().unalias());
        let mut results: Vec<_> = aggregate.group_expr.iter().map(key).collect();
        self.groups = if results.is_empty() { 0 } else { self.keys.len() };
        for call in &aggregate.aggr_expr {
            let Expr::AggregateFunction(call) = call.clone().unalias_nested().data else {
                return None;
            };
            results.push(self.split(call)?);
        }
        Some(results)
    }

    fn split(&mut self, call: AggregateFunction) -> Option<Expr> {
        let function = call.func.clone();
        let like = |func| Expr::AggregateFunction(AggregateFunction { func, ..call.clone() });
        Some(match function.name() {
            "min" | "max" | "bool_and" | "bool_or" | "bit_and" | "bit_or" => {
                self.twice(like(function.clone()), &function)
            }
            "count" | "sum" if self.together.are_among(&call.params.args) => {
                self.summed(like(function.clone()), function.name() == "count")?
            }
            _ if call.params.distinct => self.over_distinct(call),
            "sum" => self.summed(like(sum_udaf()), false)?,
            "count" => self.summed(like(count_udaf()), true)?,
            "percentile_cont" => self.percentile(call)?,
            name @ ("percentile_disc" | "mode") => {
                let (mut args, counted) = (call.params.args.clone(), counted_set(name)?);
                let [value, count] = self.counted(call)?;
                args[0] = value;
                args.push(count);
                named(&mut self.second, "whole", counted.call(args))
            }
            "first_value" if call.params.filter.is_none() => self.first_of_firsts(call),
            "string_agg" if call.params.order_by.is_empty() => {
                let delimiter = call.params.args.get(1).filter(|it| it.as_literal().is_some())?;
                let part = named(&mut self.first, "part", like(function.clone()));
                named(&mut self.second, "whole", function.call(vec![part, delimiter.clone()]))
            }
            _ => {
                let [first, second] = Phase::of(&function)?.split().map(Phase::udf);
                self.twice(like(first), &second)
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

    /// The tasks also group by a call's value, so each sends it once, with how often it occurs.
    fn counted(&mut self, mut call: AggregateFunction) -> Option<[Expr; 2]> {
        call.params.args.truncate(1);
        let value = named(&mut self.keys, "key", call.params.args.first()?.clone());
        let count = Expr::AggregateFunction(AggregateFunction { func: count_udaf(), ..call });
        Some([value, named(&mut self.first, "part", count)])
    }

    fn percentile(&mut self, mut call: AggregateFunction) -> Option<Expr> {
        let fraction = call.params.args.pop().filter(|fraction| {
            matches!(fraction.as_literal(), Some(ScalarValue::Float64(Some(0.0..=1.0))))
        })?;
        let [value, count] = self.counted(call)?;
        let whole = percentile::of_counted().call(vec![value, count, fraction]);
        Some(named(&mut self.second, "whole", whole))
    }

    /// The nodes also group by a DISTINCT call's arguments, so each sends a value once.
    fn over_distinct(&mut self, mut call: AggregateFunction) -> Expr {
        let AggregateFunctionParams { args, filter, order_by, .. } = &mut call.params;
        let sort_keys = order_by.iter_mut().map(|key| &mut key.expr);
        // Even a constant value is a key, since a phase without keys makes a row out of none.
        let is_value = |(at, arg): &(usize, &mut Expr)| *at == 0 || arg.as_literal().is_none();
        let values = args.iter_mut().enumerate().filter(is_value).map(|(_, arg)| arg);
        for input in values.chain(filter.as_deref_mut()).chain(sort_keys) {
            *input = named(&mut self.keys, "key", input.clone());
        }
        named(&mut self.second, "whole", Expr::AggregateFunction(call))
    }

    fn twice(&mut self, call: Expr, combine: &AggregateUDF) -> Expr {
        let part = named(&mut self.first, "part", call);
        named(&mut self.second, "whole", combine.call(vec![part]))
    }

    /// DISTINCT ON, and `(array_agg(...))[1]`. Each node also gives the sort keys of its first row.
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
        if self.groups == 0 {
            // A task without rows still gives one, whose NULL keys might come first.
            let rows = named(&mut self.first, "part", count_udaf().call(vec![lit(1i64)]));
            whole.params.filter = Some(Box::new(rows.gt(lit(0i64))));
        }
        named(&mut self.second, "whole", Expr::AggregateFunction(whole))
    }
}
