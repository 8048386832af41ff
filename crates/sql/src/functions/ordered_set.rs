//! `percentile_disc` and `mode`, which pick one of a group's values, of any type.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, new_empty_array};
use arrow::compute::{SortOptions, concat, partition, sort};
use arrow::datatypes::{DataType, Field, FieldRef};
use datafusion::common::ScalarValue;
use datafusion::common::utils::SingleRowListArrayBuilder;
use datafusion::error::Result;
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::{
    Accumulator, AggregateUDF, AggregateUDFImpl, Signature, Volatility,
};
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_expr::expressions::Literal;
use tidemark_base::{Code, Error};

use crate::external;

/// `percentile_disc` or `mode`, by its name. It takes the values, a constant that says whether they
/// descend, and for a percentile a constant fraction.
pub fn ordered_set(name: &str) -> Option<Arc<AggregateUDF>> {
    let name = ["percentile_disc", "mode"].into_iter().find(|known| *known == name)?;
    let signature = Signature::variadic_any(Volatility::Immutable);
    Some(Arc::new(AggregateUDF::new_from_impl(OrderedSet { name, signature })))
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct OrderedSet {
    name: &'static str,
    signature: Signature,
}

impl AggregateUDFImpl for OrderedSet {
    fn name(&self) -> &str {
        self.name
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        Ok(types[0].clone())
    }

    fn state_fields(&self, args: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        let value = Field::new_list_field(args.return_type().clone(), true);
        Ok(vec![Field::new_list(format!("{}[values]", args.name), value, true).into()])
    }

    fn accumulator(&self, args: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        let descending = args.exprs[1].downcast_ref::<Literal>().map(Literal::value);
        Ok(Box::new(Values {
            pick: match args.exprs.get(2) {
                Some(fraction) => Pick::Percentile(fraction_of(fraction)?),
                None => Pick::Mode,
            },
            descending: descending == Some(&true.into()),
            pieces: vec![new_empty_array(args.return_type())],
            size_bytes: 0,
        }))
    }
}

/// A percentile's fraction, which must be a constant.
pub(super) fn fraction_of(argument: &Arc<dyn PhysicalExpr>) -> Result<Option<f64>> {
    match argument.downcast_ref::<Literal>().map(Literal::value) {
        Some(&ScalarValue::Float64(Some(fraction))) if !(0.0..=1.0).contains(&fraction) => {
            let message = format!("percentile value {fraction} is not between 0 and 1");
            Err(external(Code::OUT_OF_RANGE.error(message)))
        }
        Some(&ScalarValue::Float64(fraction)) => Ok(fraction),
        _ => Err(external(Error::unsupported("a percentile that is not a constant"))),
    }
}

#[derive(Debug)]
enum Pick {
    Percentile(Option<f64>),
    /// The first of the commonest values.
    Mode,
}

#[derive(Debug)]
struct Values {
    pick: Pick,
    descending: bool,
    /// Never empty.
    pieces: Vec<ArrayRef>,
    size_bytes: usize,
}

impl Values {
    fn all(&self) -> Result<ArrayRef> {
        Ok(concat(&self.pieces.iter().map(|piece| &**piece).collect::<Vec<_>>())?)
    }
}

impl Accumulator for Values {
    fn update_batch(&mut self, args: &[ArrayRef]) -> Result<()> {
        // A slice would keep its whole batch, so it is copied.
        let piece = concat(&[&args[0], &self.pieces[0]])?;
        self.size_bytes += piece.get_array_memory_size();
        self.pieces.push(piece);
        Ok(())
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        let mut lists = states[0].as_list::<i32>().iter().flatten();
        lists.try_for_each(|values| self.update_batch(&[values]))
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        Ok(vec![SingleRowListArrayBuilder::new(self.all()?).build_list_scalar()])
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        let order = SortOptions { descending: self.descending, nulls_first: false };
        let sorted = sort(&self.all()?, Some(order))?;
        let values = sorted.slice(0, sorted.len() - sorted.null_count());
        let place = match self.pick {
            _ if values.is_empty() => None,
            Pick::Percentile(fraction) => {
                fraction.map(|it| ((it * values.len() as f64).ceil() as usize).saturating_sub(1))
            }
            Pick::Mode => {
                let runs = partition(std::slice::from_ref(&values))?.ranges();
                runs.into_iter().rev().max_by_key(|run| run.len()).map(|run| run.start)
            }
        };
        match place {
            Some(place) => ScalarValue::try_from_array(&values, place),
            None => ScalarValue::try_new_null(values.data_type()),
        }
    }

    fn size(&self) -> usize {
        size_of::<Self>() + self.size_bytes
    }
}
