//! From SQL's aggregate functions to the calls that the engine keeps.
//!
//! A DISTINCT call is two aggregates: one that also groups by the argument, and one above it. A
//! function with no running form, such as a percentile, is computed anew for each changed group, by
//! the window operator. Calls that need different treatment are joined by key.

use arrow::datatypes::DataType;
use datafusion::common::ScalarValue;
use datafusion::logical_expr::expr::AggregateFunction;
use datafusion::logical_expr::{
    Expr, WindowFrameBound, WindowFrameUnits, WindowFunctionDefinition, lit,
};
use tidemark_base::{Error, Result};
use tidemark_dataflow::{Call, Function};

use crate::convert::{Converter, Query};
use crate::expr::{case, col, conjuncts, never_fails, or_else, same};
use crate::tree::{Id, JoinKind, Op, Tree};

/// Calls that one aggregate can compute together.
#[derive(PartialEq)]
enum Family {
    Running,
    Distinct(Expr),
    Whole,
}

pub fn count(filter: Vec<Expr>) -> Call {
    Call { function: Function::Count, argument: None, filter, output: DataType::Int64 }
}

pub fn call(function: Function, argument: Expr, filter: Vec<Expr>, output: &DataType) -> Call {
    Call { function, argument: Some(argument), filter, output: output.clone() }
}

/// Whether repeating a row cannot change the result.
pub fn ignores_repeats(function: Function) -> bool {
    matches!(function, Function::Min | Function::Max)
}

fn plain_name(call: &AggregateFunction) -> &str {
    call.func.name().trim_start_matches("exact_")
}

pub fn running_function(call: &AggregateFunction) -> Option<Function> {
    Some(match plain_name(call) {
        "count" => Function::Count,
        "sum" | "numeric_sum" => Function::Sum,
        "avg" => Function::Avg,
        "min" | "bool_and" => Function::Min,
        "max" | "bool_or" => Function::Max,
        "var_pop" => Function::VarPop,
        "var" | "var_samp" => Function::VarSamp,
        "stddev_pop" => Function::StddevPop,
        "stddev" | "stddev_samp" => Function::StddevSamp,
        _ => return None,
    })
}

fn family(call: &AggregateFunction) -> Family {
    match (running_function(call), &call.params.args[..]) {
        (Some(function), [argument]) if call.params.distinct && !ignores_repeats(function) => {
            Family::Distinct(argument.clone())
        }
        (Some(_), [] | [_]) => Family::Running,
        _ => Family::Whole,
    }
}

fn filter_of(call: &AggregateFunction) -> Vec<Expr> {
    call.params.filter.iter().flat_map(|filter| conjuncts((**filter).clone())).collect()
}

fn running_call(call: &AggregateFunction, output: &DataType) -> Option<Call> {
    let function = running_function(call)?;
    let counts_rows = |argument: &Expr| {
        function == Function::Count && argument.as_literal().is_some_and(|v| !v.is_null())
    };
    let argument = call.params.args.first().filter(|argument| !counts_rows(argument)).cloned();
    Some(Call { function, argument, filter: filter_of(call), output: output.clone() })
}

/// The count, sum or mean of its whole partition that a window function gives every row, if it does.
pub fn total_of_partition(window: &Expr, output: &DataType) -> Option<Call> {
    let Expr::WindowFunction(window) = window else { return None };
    let WindowFunctionDefinition::AggregateUDF(function) = &window.fun else { return None };
    let (params, frame) = (window.params.clone(), &window.params.window_frame);
    let are_all_peers = params.order_by.is_empty() && frame.units != WindowFrameUnits::Rows;
    let is_whole = frame.start_bound.is_unbounded()
        && (frame.end_bound.is_unbounded()
            || are_all_peers && frame.end_bound == WindowFrameBound::CurrentRow);
    let call = AggregateFunction::new_udf(
        function.clone(),
        params.args,
        params.distinct,
        params.filter,
        vec![],
        None,
    );
    running_call(&call, output).filter(|it| {
        let adds_up = matches!(it.function, Function::Count | Function::Sum)
            || it.function == Function::Avg && output.is_floating();
        is_whole && adds_up && family(&call) == Family::Running
    })
}

impl Converter {
    /// GROUP BY. The outputs are the keys, then the calls.
    pub fn group(&mut self, input: Tree, keys: Vec<Expr>, calls: Vec<Expr>) -> Result<Query> {
        let mut families: Vec<(Family, Vec<(Id, AggregateFunction)>)> = Vec::new();
        let mut results = Vec::new();
        for (id, call) in self.types.name(calls)? {
            let Expr::AggregateFunction(mut call) = call else {
                return Err(Error::internal(format!("{call} is not an aggregate function")));
            };
            if !self.is_format_1 {
                tidemark_sql::drop_repeated_keys(&mut call);
            }
            // This is the one whole-group function whose value for no rows is not NULL.
            results.push(match plain_name(&call) {
                "regr_count" => {
                    let zero =
                        ScalarValue::new_zero(self.types.get(id)).map_err(tidemark_sql::error)?;
                    or_else(col(id), lit(zero))
                }
                _ => col(id),
            });
            let family = family(&call);
            match families.iter_mut().find(|(other, _)| *other == family) {
                Some((_, calls)) => calls.push((id, call)),
                None => families.push((family, vec![(id, call)])),
            }
        }
        let mut families = families.into_iter();
        let (family, calls) = families.next().unwrap_or((Family::Running, Vec::new()));
        let (mut tree, mut outputs) = self.family(input.clone(), &keys, family, calls)?;
        for (family, calls) in families {
            self.spend(input.size())?;
            let (other, its_keys) = self.family(input.clone(), &keys, family, calls)?;
            let on = outputs.iter().cloned().zip(its_keys).map(|(a, b)| same(a, b)).collect();
            tree = tree.join(JoinKind::Inner, other, on);
        }
        outputs.extend(results);
        Ok(Query { tree, outputs })
    }

    /// One family's aggregate, and its keys.
    fn family(
        &mut self,
        input: Tree,
        keys: &[Expr],
        family: Family,
        calls: Vec<(Id, AggregateFunction)>,
    ) -> Result<(Tree, Vec<Expr>)> {
        let (input, keys, calls) = match family {
            Family::Running => {
                let calls = calls.iter().map(|(id, call)| (*id, self.running(*id, call)));
                (input, keys.to_vec(), calls.collect())
            }
            Family::Distinct(argument) => self.distinct_calls(input, keys, argument, &calls)?,
            Family::Whole => self.whole_calls(input, keys, calls)?,
        };
        let keys = self.types.name(keys)?;
        let columns = keys.iter().map(|&(id, _)| col(id)).collect();
        Ok((Op::Aggregate { keys, calls }.over(input), columns))
    }

    fn running(&self, id: Id, call: &AggregateFunction) -> Call {
        running_call(call, self.types.get(id)).expect("the family has only running functions")
    }

    fn distinct_calls(
        &mut self,
        input: Tree,
        keys: &[Expr],
        argument: Expr,
        calls: &[(Id, AggregateFunction)],
    ) -> Result<Grouping> {
        let (mut counts, mut above) = (Vec::new(), Vec::new());
        let mut lower_keys = self.types.name(keys.iter().cloned())?;
        let keys = lower_keys.iter().map(|&(id, _)| col(id)).collect();
        // The argument may fail for a row that no call's FILTER wants.
        let wanted = calls.iter().map(|(_, call)| call.params.filter.as_deref().cloned());
        let wanted =
            wanted.collect::<Option<Vec<_>>>().and_then(|f| f.into_iter().reduce(Expr::or));
        let argument = match wanted.filter(|_| !never_fails(&argument, &self.types, self.before_5))
        {
            Some(wanted) => {
                let null = self.types.null(&argument)?;
                case(vec![(wanted, argument)], null)
            }
            None => argument,
        };
        let value = self.types.add_for(&argument)?;
        lower_keys.push((value, argument));
        for (id, call) in calls {
            let mut call = Call { argument: Some(col(value)), ..self.running(*id, call) };
            if !call.filter.is_empty() {
                let rows = self.types.add(DataType::Int64);
                let filter = std::mem::replace(&mut call.filter, vec![col(rows).gt(lit(0i64))]);
                counts.push((rows, count(filter)));
            }
            above.push((*id, call));
        }
        Ok((Op::Aggregate { keys: lower_keys, calls: counts }.over(input), keys, above))
    }

    fn whole_calls(
        &mut self,
        input: Tree,
        keys: &[Expr],
        calls: Vec<(Id, AggregateFunction)>,
    ) -> Result<Grouping> {
        let (mut windows, mut above) = (Vec::new(), Vec::new());
        for (id, whole) in calls {
            let output = self.types.get(id).clone();
            let result = self.types.add(output.clone());
            windows.push((result, self.spare_rejected_rows(Expr::AggregateFunction(whole))?));
            above.push((id, call(Function::Max, col(result), Vec::new(), &output)));
        }
        let window = Op::Window { partition: keys.to_vec(), calls: windows };
        Ok((window.over(input), keys.to_vec(), above))
    }
}

/// An aggregate's input, keys and calls.
type Grouping = (Tree, Vec<Expr>, Vec<(Id, Call)>);
