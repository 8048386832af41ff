//! The types and values of a prepared statement's parameters, from the arrays that were bound.

use arrow::array::{ArrayRef, RecordBatch};
use datafusion::common::ScalarValue;
use tidemark_base::{Error, Result};
use tidemark_catalog::{ColumnType, Element};
use tidemark_ingest::arrays::converted;
use tidemark_sql::Zone;

/// The types to prepare it for, unless they are the `open` ones that the parameters' places give.
/// A parameter in `lists` has the type of its elements.
pub fn hints(batch: &RecordBatch, open: &[ColumnType], lists: &[usize]) -> Vec<Option<ColumnType>> {
    let type_of = |(index, array): (usize, &ArrayRef)| match ColumnType::holding(array.data_type())?
    {
        // A column of Arrow's null type says nothing about the parameter's type.
        _ if array.data_type().is_null() => None,
        ColumnType::Array(element) if lists.contains(&index) => Some(element.column_type()),
        of => Some(of),
    };
    let hints = Vec::from_iter(batch.columns().iter().enumerate().map(type_of));
    let are_open = hints.iter().zip(open).all(|(hint, &of)| hint.is_none_or(|it| it == of));
    if are_open { Vec::new() } else { hints }
}

/// Gives strings and integers the types of their places where they fit, as literals would get them.
/// Drivers send each of those in one type, whatever it is for.
pub fn as_literals(
    batches: &[RecordBatch],
    (open, lists): (&[ColumnType], &[usize]),
    zone: Zone,
) -> Result<Vec<RecordBatch>> {
    fn may_become(sent: ColumnType, open: ColumnType) -> bool {
        use ColumnType::*;
        match (sent, open) {
            (Array(sent), Array(open)) => may_become(sent.column_type(), open.column_type()),
            // Those would round or cut it.
            (_, Numeric { .. } | Varchar { .. }) => false,
            _ => matches!((sent, open), (Text, _) | (Int | BigInt, SmallInt | Int)),
        }
    }
    let mut all = Vec::from_iter(batches.iter().map(|it| it.columns().to_vec()));
    for (index, (&of, sent)) in open.iter().zip(batches[0].columns()).enumerate() {
        let of = Element::of(of).filter(|_| lists.contains(&index)).map_or(of, ColumnType::Array);
        let convert = |it: &RecordBatch| converted(it.column(index), of, zone);
        if ColumnType::holding(sent.data_type()).is_some_and(|sent| may_become(sent, of))
            && let Ok(arrays) = batches.iter().map(convert).collect::<Result<Vec<_>>>()
        {
            all.iter_mut().zip(arrays).for_each(|(columns, array)| columns[index] = array);
        }
    }
    let batch = |all: Vec<_>| RecordBatch::try_from_iter(all.into_iter().map(|it| ("", it)));
    all.into_iter().map(|it| batch(it).map_err(Error::internal)).collect()
}

pub fn row(batch: &RecordBatch, row: usize, types: &[ColumnType]) -> Result<Vec<ScalarValue>> {
    let value = |(index, array): (usize, &ArrayRef)| match types.get(index) {
        Some(of) if array.data_type().is_null() => ScalarValue::try_from(of.arrow()),
        _ => ScalarValue::try_from_array(array, row),
    };
    batch
        .columns()
        .iter()
        .enumerate()
        .map(value)
        .collect::<Result<_, _>>()
        .map_err(tidemark_sql::error)
}
