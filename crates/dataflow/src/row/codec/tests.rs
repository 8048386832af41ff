use arrow::array::*;
use arrow::compute::{LexicographicalComparator, SortColumn};
use proptest::prelude::*;

use super::*;

type Values = (Option<i16>, Option<String>, Option<bool>, Option<i128>, Option<u64>, Option<f32>);

fn values() -> impl Strategy<Value = Values> {
    use prop::option::of;
    (
        of(-2i16..2),
        of("[\\x00aé]{0,2}"),
        any::<Option<bool>>(),
        of(-1i128..1),
        any::<Option<u64>>(),
        of(-9f32..9.0),
    )
}

fn columns(rows: &[Values]) -> Vec<ArrayRef> {
    vec![
        Arc::new(Int16Array::from_iter(rows.iter().map(|row| row.0))),
        Arc::new(StringViewArray::from_iter(rows.iter().map(|row| row.1.clone()))),
        Arc::new(BooleanArray::from_iter(rows.iter().map(|row| row.2))),
        Arc::new(Decimal128Array::from_iter(rows.iter().map(|row| row.3))),
        Arc::new(UInt64Array::from_iter(rows.iter().map(|row| row.4))),
        Arc::new(Float32Array::from_iter(rows.iter().map(|row| row.5))),
    ]
}

proptest! {
    #[test]
    fn keys_sort_as_their_rows_and_come_back(
        rows in prop::collection::vec(values(), 2..12),
        order in any::<[(bool, bool); 6]>(),
    ) {
        let order = order.map(|(descending, nulls_first)| SortOptions { descending, nulls_first });
        let columns: Vec<_> = columns(&rows).iter().map(|c| c.slice(1, rows.len() - 1)).collect();
        let types: Vec<_> = columns.iter().map(|column| column.data_type().clone()).collect();
        let keys = encode_ordered(&columns, &order, rows.len() - 1);
        let sorts = columns.iter().zip(order).map(|(c, o)| SortColumn { values: c.clone(), options: Some(o) });
        let comparator = LexicographicalComparator::try_new(&sorts.collect::<Vec<_>>()).unwrap();
        for (a, b) in crate::row::order::Order::of(&keys).rows.windows(2).map(|pair| (pair[0] as usize, pair[1] as usize)) {
            prop_assert!(comparator.compare(a, b).is_le());
        }
        prop_assert_eq!(decode_ordered(&types, &order, &mut keys.slices()).unwrap(), columns);
        let cut = &keys.get(0)[..keys.get(0).len() - 1];
        prop_assert_eq!(decode_ordered(&types, &order, &mut [cut]), Err(malformed()));
    }

    #[test]
    fn varints_come_back(value: i64, shift in 0..64) {
        let mut bytes = Vec::new();
        put_varint(&mut bytes, value >> shift);
        prop_assert_eq!(take_varint(&mut &bytes[..]), Ok(value >> shift));
    }
}

#[test]
fn keys_merge_equal_floats_and_values_do_not() {
    let floats = [f64::NEG_INFINITY, -0.0, 0.0, f64::INFINITY, -f64::NAN, f64::NAN];
    let column = [Arc::new(Float64Array::from(floats.to_vec())) as ArrayRef];
    assert_eq!(encode_keys(&column, 6).distinct().1, [0, 1, 1, 2, 3, 3]);
    let values = encode_values(&column, 6);
    assert_eq!(decode_values(&[DataType::Float64], &mut values.slices()).unwrap(), column);
}
