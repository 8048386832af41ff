//! `percentile_disc` and `mode`, which pick one of a group's values, of any type.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Int64Array, StringArray, new_empty_array};
use arrow::compute::{SortOptions, concat, partition, sort_to_indices, take};
use arrow::datatypes::{DataType, Decimal128Type, Field, FieldRef, Int64Type};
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

use super::interval;
use super::sort_key::parts_of_rank;
use crate::external;

/// `percentile_disc` or `mode`, by its name. It takes the values, a constant that says whether they
/// descend, and for a percentile a constant fraction. With one more constant, `true`, the values are
/// the ranks of intervals, documents or arrays, and a percentile is continuous.
pub fn ordered_set(name: &str) -> Option<Arc<AggregateUDF>> {
    let name = ["percentile_disc", "mode"].into_iter().find(|known| *known == name)?;
    Some(OrderedSet::udf(name.into(), false))
}

/// The same function with one more argument, which says how often each value occurs.
pub fn counted_set(name: &str) -> Option<Arc<AggregateUDF>> {
    ordered_set(name).map(|_| OrderedSet::udf(format!("{name}_of_counted"), true))
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct OrderedSet {
    name: String,
    is_counted: bool,
    signature: Signature,
}

impl OrderedSet {
    fn udf(name: String, is_counted: bool) -> Arc<AggregateUDF> {
        let signature = Signature::variadic_any(Volatility::Immutable);
        Arc::new(AggregateUDF::new_from_impl(Self { name, is_counted, signature }))
    }
}

impl AggregateUDFImpl for OrderedSet {
    fn name(&self) -> &str {
        &self.name
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        Ok(types[0].clone())
    }

    fn state_fields(&self, args: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        let list = |part: &str, item: DataType| {
            let name = format!("{}[{part}]", args.name);
            Field::new_list(name, Field::new_list_field(item, true), true).into()
        };
        Ok(vec![list("values", args.return_type().clone()), list("counts", DataType::Int64)])
    }

    fn accumulator(&self, args: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        let descending = args.exprs[1].downcast_ref::<Literal>().map(Literal::value);
        let more = &args.exprs[2..args.exprs.len() - usize::from(self.is_counted)];
        let last = more.last().and_then(|last| last.downcast_ref::<Literal>()).map(Literal::value);
        let of_ranks = last == Some(&true.into());
        Ok(Box::new(Values {
            pick: match more[..more.len() - usize::from(of_ranks)].first() {
                Some(fraction) => Pick::Percentile(fraction_of(fraction)?),
                None => Pick::Mode,
            },
            of_ranks,
            descending: descending == Some(&true.into()),
            pieces: vec![new_empty_array(args.return_type())],
            counts: self.is_counted.then(Vec::new),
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
    of_ranks: bool,
    descending: bool,
    /// Never empty.
    pieces: Vec<ArrayRef>,
    /// How often each value occurs. Absent if that is once.
    counts: Option<Vec<i64>>,
    size_bytes: usize,
}

impl Values {
    fn all(&self) -> Result<ArrayRef> {
        Ok(concat(&self.pieces.iter().map(|piece| &**piece).collect::<Vec<_>>())?)
    }

    fn add(&mut self, values: &ArrayRef, counts: &ArrayRef) -> Result<()> {
        // A slice would keep its whole batch, so it is copied.
        let piece = concat(&[values, &self.pieces[0]])?;
        self.size_bytes += piece.get_array_memory_size();
        self.pieces.push(piece);
        if let Some(all) = &mut self.counts {
            all.extend(counts.as_primitive::<Int64Type>().values());
            self.size_bytes += counts.len() * size_of::<i64>();
        }
        Ok(())
    }
}

impl Accumulator for Values {
    fn update_batch(&mut self, args: &[ArrayRef]) -> Result<()> {
        self.add(&args[0], &args[args.len() - 1])
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        let [values, counts] = [0, 1].map(|index| states[index].as_list::<i32>().iter().flatten());
        values.zip(counts).try_for_each(|(values, counts)| self.add(&values, &counts))
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        let counts = Arc::new(Int64Array::from(self.counts.clone().unwrap_or_default()));
        let list = |all: ArrayRef| SingleRowListArrayBuilder::new(all).build_list_scalar();
        Ok(vec![list(self.all()?), list(counts)])
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        let all = self.all()?;
        let options = SortOptions { descending: self.descending, nulls_first: false };
        let known = all.len() - all.null_count();
        let order = sort_to_indices(&all, Some(options), None)?.slice(0, known);
        let values = take(&all, &order, None)?;
        let count = |row: &u32| self.counts.as_ref().map_or(1, |all| all[*row as usize]);
        let keys = match values.data_type() {
            DataType::Binary => super::canonical_numerics(&values),
            DataType::Utf8 if self.of_ranks => {
                let keys = values.as_string::<i32>().iter().map(|it| Some(parts_of_rank(it?)?.0));
                Arc::new(StringArray::from_iter(keys))
            }
            _ if self.of_ranks && matches!(self.pick, Pick::Mode) => interval::lengths(&values),
            _ => values.clone(),
        };
        let runs = partition(&[keys])?.ranges().into_iter();
        let runs = runs.map(|run| (run.start, order.values()[run].iter().map(count).sum::<i64>()));
        let mut runs = runs.filter(|(_, rows)| *rows > 0);
        let picked = match self.pick {
            Pick::Percentile(Some(fraction)) if self.of_ranks => {
                return between(&values, &runs.collect::<Vec<_>>(), fraction);
            }
            Pick::Percentile(fraction) => fraction.and_then(|fraction| {
                let rows: i64 = order.values().iter().map(count).sum();
                let mut left = (fraction * rows as f64).ceil() as i64;
                runs.find(|(_, rows)| {
                    left -= rows;
                    left <= 0
                })
            }),
            Pick::Mode => runs.rev().max_by_key(|(_, rows)| *rows),
        };
        match picked {
            Some((place, _)) => ScalarValue::try_from_array(&values, place),
            None => ScalarValue::try_new_null(values.data_type()),
        }
    }

    fn size(&self) -> usize {
        size_of::<Self>() + self.size_bytes
    }
}

/// The rank of a continuous percentile. Each run is a place among sorted ranks, and a count.
fn between(ranks: &ArrayRef, runs: &[(usize, i64)], fraction: f64) -> Result<ScalarValue> {
    let place = fraction * (runs.iter().map(|(_, rows)| rows).sum::<i64>() - 1) as f64;
    let rank_at = |mut left: i64| {
        let run = runs.iter().find(|(_, rows)| {
            left -= rows;
            left < 0
        });
        run.map(|(start, _)| ranks.as_primitive::<Decimal128Type>().value(*start))
    };
    let ends = rank_at(place.floor() as i64).zip(rank_at(place.ceil() as i64));
    let rank = ends.map(|(low, high)| interval::rank_between(low, high, place.fract()));
    ScalarValue::new_primitive::<Decimal128Type>(
        rank.transpose().map_err(external)?,
        ranks.data_type(),
    )
}
