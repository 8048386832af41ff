//! Sums, means, variances and regressions that are computed from exact totals.
//!
//! Totals merge in any order and give rows back without loss. So one accumulator serves groups,
//! moving frames and each phase of a distributed query, and its result is that of a view.

mod accumulator;
mod moments;

use std::sync::Arc;

use arrow::array::ArrayRef;
use arrow::datatypes::{DataType, Field, FieldRef};
use datafusion::common::ScalarValue;
use datafusion::error::Result;
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::utils::AggregateOrderSensitivity;
use datafusion::logical_expr::{
    Accumulator, AggregateUDF, AggregateUDFImpl, Expr, GroupsAccumulator, ReversedUDAF, Signature,
    Volatility,
};
use serde::{Deserialize, Serialize};
use tidemark_catalog::ColumnType;

pub use self::accumulator::Accumulate;
use self::accumulator::{Distinct, Groups, Totals};
use self::moments::Moments;
use super::{Args, Function, Kernel};
use crate::number::NumericSum;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum Statistic {
    NumericSum,
    Sum,
    Avg,
    VarPop,
    VarSamp,
    StddevPop,
    StddevSamp,
    Corr,
    CovarPop,
    CovarSamp,
    Slope,
    Intercept,
    Pairs,
    R2,
    AvgX,
    AvgY,
    Sxx,
    Syy,
    Sxy,
}

const NAMES: [(&str, Statistic); 19] = [
    ("numeric_sum", Statistic::NumericSum),
    ("sum", Statistic::Sum),
    ("avg", Statistic::Avg),
    ("var_pop", Statistic::VarPop),
    ("var", Statistic::VarSamp),
    ("stddev_pop", Statistic::StddevPop),
    ("stddev", Statistic::StddevSamp),
    ("corr", Statistic::Corr),
    ("covar_pop", Statistic::CovarPop),
    ("covar_samp", Statistic::CovarSamp),
    ("regr_slope", Statistic::Slope),
    ("regr_intercept", Statistic::Intercept),
    ("regr_count", Statistic::Pairs),
    ("regr_r2", Statistic::R2),
    ("regr_avgx", Statistic::AvgX),
    ("regr_avgy", Statistic::AvgY),
    ("regr_sxx", Statistic::Sxx),
    ("regr_syy", Statistic::Syy),
    ("regr_sxy", Statistic::Sxy),
];

impl Statistic {
    fn returns(self) -> DataType {
        match self {
            Self::NumericSum => DataType::Binary,
            Self::Pairs => DataType::Int64,
            _ => DataType::Float64,
        }
    }
}

/// The aggregate that DataFusion calls by this name, computed exactly. Its own name is that with
/// `exact_` in front, so that no rule of DataFusion's takes it apart.
pub(crate) fn exact_aggregate(name: &str) -> Option<Arc<AggregateUDF>> {
    let &(_, statistic) = NAMES.iter().find(|entry| entry.0 == name)?;
    Some(Phase { statistic, takes_totals: false, gives_totals: false }.udf())
}

/// All of them in all their phases, for finding them by name.
pub fn exact_aggregates() -> impl Iterator<Item = Arc<AggregateUDF>> {
    NAMES.into_iter().flat_map(|(_, statistic)| {
        [(false, false), (false, true), (true, false), (true, true)].map(
            |(takes_totals, gives_totals)| Phase { statistic, takes_totals, gives_totals }.udf(),
        )
    })
}

/// What an aggregate does, or its part in a distributed one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Phase {
    statistic: Statistic,
    /// Its argument is totals from an earlier phase, and not values.
    takes_totals: bool,
    gives_totals: bool,
}

impl Phase {
    pub fn of(function: &AggregateUDF) -> Option<Self> {
        function.inner().downcast_ref::<Exact>().map(|exact| exact.phase)
    }

    /// The phase that gives totals, and the one that does the rest.
    pub fn split(self) -> [Self; 2] {
        [Self { gives_totals: true, ..self }, Self { takes_totals: true, ..self }]
    }

    /// The result for the rows of two totals together.
    pub fn finish_both(self, a: Expr, b: Expr) -> Expr {
        let returns = ColumnType::holding(&self.statistic.returns()).expect("it is a number");
        Function { kernel: Kernel::FinishBoth(self.statistic), returns }.call(vec![a, b])
    }

    /// Its accumulator, if it takes values.
    pub fn of_values(self) -> Option<Box<dyn Accumulate>> {
        (!self.takes_totals).then(|| self.accumulator(false))
    }

    pub fn udf(self) -> Arc<AggregateUDF> {
        let name = NAMES.iter().find(|entry| entry.1 == self.statistic).map_or("", |entry| entry.0);
        let suffix = match (self.takes_totals, self.gives_totals) {
            (false, false) => "",
            (false, true) => ".state",
            (true, true) => ".merge",
            (true, false) => ".finish",
        };
        let (name, signature) =
            (format!("exact_{name}{suffix}"), Signature::variadic_any(Volatility::Immutable));
        Arc::new(AggregateUDF::new_from_impl(Exact { phase: self, name, signature }))
    }

    fn accumulator(self, is_distinct: bool) -> Box<dyn Accumulate> {
        fn of<T: Totals>(phase: Phase, is_distinct: bool) -> Box<dyn Accumulate> {
            match is_distinct {
                true => Box::new(Groups::<Distinct<T>>::new(phase)),
                false => Box::new(Groups::<T>::new(phase)),
            }
        }
        use Statistic::{Avg, StddevPop, StddevSamp, Sum, VarPop, VarSamp};
        match self.statistic {
            Statistic::NumericSum => of::<NumericSum>(self, is_distinct),
            Sum | Avg => of::<Moments<1>>(self, is_distinct),
            VarPop | VarSamp | StddevPop | StddevSamp => of::<Moments<3>>(self, is_distinct),
            _ => of::<Moments<8>>(self, is_distinct),
        }
    }
}

pub(super) fn finish_both(statistic: Statistic, args: &Args) -> tidemark_base::Result<ArrayRef> {
    let phase = Phase { statistic, takes_totals: true, gives_totals: false };
    let (mut groups, rows) = (phase.accumulator(false), Vec::from_iter(0..args.rows));
    for totals in [args.array(0)?, args.array(1)?] {
        GroupsAccumulator::merge_batch(&mut *groups, &[totals], &rows, rows.len())
            .map_err(crate::error)?;
    }
    GroupsAccumulator::evaluate(&mut *groups, datafusion::logical_expr::EmitTo::All)
        .map_err(crate::error)
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Exact {
    phase: Phase,
    name: String,
    signature: Signature,
}

impl AggregateUDFImpl for Exact {
    fn name(&self) -> &str {
        &self.name
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(if self.phase.gives_totals { DataType::Binary } else { self.phase.statistic.returns() })
    }

    fn default_value(&self, _: &DataType) -> Result<ScalarValue> {
        Accumulator::evaluate(&mut *self.phase.accumulator(false))
    }

    fn state_fields(&self, args: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        Ok(vec![Field::new(format!("{}[totals]", args.name), DataType::Binary, true).into()])
    }

    fn accumulator(&self, args: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        Ok(self.phase.accumulator(args.is_distinct))
    }

    fn groups_accumulator_supported(&self, _: AccumulatorArgs) -> bool {
        true
    }

    fn create_groups_accumulator(
        &self,
        args: AccumulatorArgs,
    ) -> Result<Box<dyn GroupsAccumulator>> {
        Ok(self.phase.accumulator(args.is_distinct))
    }

    fn order_sensitivity(&self) -> AggregateOrderSensitivity {
        AggregateOrderSensitivity::Insensitive
    }

    fn reverse_expr(&self) -> ReversedUDAF {
        ReversedUDAF::Identical
    }
}
