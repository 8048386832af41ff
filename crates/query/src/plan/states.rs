//! Aggregates whose first phase gives the state of their accumulator: correlations, covariances and
//! regressions, and second phases that are split in their turn because they stand beside a DISTINCT.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, StructArray};
use arrow::datatypes::{DataType, Field, Fields, Schema};
use datafusion::common::ScalarValue;
use datafusion::error::Result;
use datafusion::logical_expr::{Accumulator, AggregateUDF, TypeSignature, Volatility, create_udaf};
use datafusion::physical_expr::aggregate::AggregateExprBuilder;
use datafusion::physical_expr::expressions::Column;

/// Adds the phases of these functions, and those of the second phases.
pub(crate) fn add_phases(functions: &mut Vec<Arc<AggregateUDF>>) {
    let of = |all: &[Arc<AggregateUDF>]| -> Vec<_> {
        all.iter().filter_map(phases).flatten().map(Arc::new).collect()
    };
    let added = of(functions);
    functions.extend(of(&added));
    functions.extend(added);
}

fn parameters(function: &AggregateUDF) -> Option<Vec<DataType>> {
    let name = function.name();
    match (&function.signature().type_signature, name.split_once('.')) {
        (TypeSignature::Exact(types), Some(("combine", rest)) | Some((_, rest @ "finish")))
            if !rest.contains('.') =>
        {
            Some(types.clone())
        }
        (_, None) if ["corr", "covar_", "regr_"].iter().any(|it| name.starts_with(it)) => {
            Some(vec![DataType::Float64; 2])
        }
        _ => None,
    }
}

/// The aggregate that gives such a function's state, and the one that finishes it from states.
pub(crate) fn phases(function: &Arc<AggregateUDF>) -> Option<[AggregateUDF; 2]> {
    let (name, takes) = (function.name(), parameters(function)?);
    let fields: Vec<_> = takes.iter().map(|it| Field::new("", it.clone(), true)).collect();
    let args = (0..takes.len()).map(|index| Arc::new(Column::new("", index)) as _).collect();
    let call = AggregateExprBuilder::new(function.clone(), args).alias(name);
    let call = call.schema(Arc::new(Schema::new(fields))).build().ok()?;
    let state = Fields::from(call.state_fields().ok()?);
    let phase = |suffix: &str, takes, gives, state_to_give: Option<Fields>| {
        let call = call.clone();
        create_udaf(
            &format!("{name}.{suffix}"),
            takes,
            Arc::new(gives),
            Volatility::Immutable,
            Arc::new(move |_| {
                let (inner, state_to_give) = (call.create_accumulator()?, state_to_give.clone());
                Ok(Box::new(Phase { inner, state_to_give }))
            }),
            Arc::new(state.iter().map(|field| field.data_type().clone()).collect()),
        )
    };
    let (packed, result) = (DataType::Struct(state.clone()), call.field().data_type().clone());
    Some([
        phase("state", takes, packed.clone(), Some(state.clone())),
        phase("finish", vec![packed], result, None),
    ])
}

#[derive(Debug)]
struct Phase {
    inner: Box<dyn Accumulator>,
    /// Present in the first phase.
    state_to_give: Option<Fields>,
}

impl Accumulator for Phase {
    fn update_batch(&mut self, args: &[ArrayRef]) -> Result<()> {
        match self.state_to_give {
            Some(_) => self.inner.update_batch(args),
            None => self.inner.merge_batch(args[0].as_struct().columns()),
        }
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        self.inner.merge_batch(states)
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        self.inner.state()
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        let Some(fields) = self.state_to_give.clone() else { return self.inner.evaluate() };
        let parts = self.inner.state()?.iter().map(ScalarValue::to_array).collect::<Result<_>>()?;
        Ok(ScalarValue::Struct(Arc::new(StructArray::try_new(fields, parts, None)?)))
    }

    fn size(&self) -> usize {
        size_of::<Self>() + self.inner.size()
    }
}
