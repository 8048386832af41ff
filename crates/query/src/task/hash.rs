//! The hash of a row's key. Every node must agree on it, so it rests on no library's seed.

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::buffer::ScalarBuffer;
use arrow::datatypes::{ArrowNativeType, DataType, Float32Type, Float64Type};
use tidemark_base::stable_hash;

/// Rows are dealt into this many buckets, which later stages take in ranges.
pub(crate) const BUCKETS: usize = 256;

pub(crate) fn bucket(hash: u64) -> usize {
    (hash >> (u64::BITS - BUCKETS.ilog2())) as usize
}

/// Equal keys of one type have equal hashes. A column of a type that is not listed adds nothing.
pub(crate) fn hash_rows(columns: &[ArrayRef], rows: usize) -> Vec<u64> {
    let mut hashes = vec![0; rows];
    for column in columns {
        let (hashes, array) = (&mut hashes[..], column.as_ref());
        let of_text = |text: Option<&str>| text.map_or(0, |text| stable_hash(text.as_bytes()));
        match (array.data_type(), array.data_type().primitive_width()) {
            (DataType::Float32, _) => {
                let values = array.as_primitive::<Float32Type>().values().iter();
                add(hashes, array, values.map(|&value| float_bits(value.into())));
            }
            (DataType::Float64, _) => {
                let values = array.as_primitive::<Float64Type>().values().iter();
                add(hashes, array, values.map(|&value| float_bits(value)));
            }
            (DataType::Boolean, _) => {
                add(hashes, array, array.as_boolean().values().iter().map(u64::from));
            }
            (DataType::Utf8, _) => add(hashes, array, array.as_string::<i32>().iter().map(of_text)),
            (DataType::Binary, _) => {
                let keys = tidemark_sql::canonical_numerics(column);
                add(
                    hashes,
                    array,
                    keys.as_binary::<i32>().iter().map(|it| it.map_or(0, stable_hash)),
                );
            }
            (DataType::FixedSizeBinary(_), _) => {
                let uuids = array.as_fixed_size_binary().iter();
                add(hashes, array, uuids.map(|it| it.map_or(0, stable_hash)));
            }
            (DataType::Interval(_), _) => {}
            (_, Some(2)) => add(hashes, array, values::<u16>(array).iter().map(|&it| it.into())),
            (_, Some(4)) => add(hashes, array, values::<u32>(array).iter().map(|&it| it.into())),
            (_, Some(8)) => add(hashes, array, values::<u64>(array).iter().copied()),
            (_, Some(16)) => {
                let fold = |&wide: &i128| wide as u64 ^ mix((wide >> 64) as u64);
                add(hashes, array, values::<i128>(array).iter().map(fold));
            }
            _ => {}
        }
    }
    hashes
}

fn values<N: ArrowNativeType>(array: &dyn Array) -> ScalarBuffer<N> {
    let data = array.to_data();
    ScalarBuffer::new(data.buffers()[0].clone(), data.offset(), data.len())
}

/// Both zeros are one key, and so are all NaNs.
fn float_bits(value: f64) -> u64 {
    if value.is_nan() { u64::MAX } else { (value + 0.0).to_bits() }
}

/// The slot of a NULL may hold anything, so it counts as zero.
fn add(hashes: &mut [u64], array: &dyn Array, words: impl Iterator<Item = u64>) {
    let rows = hashes.iter_mut().zip(words);
    match array.nulls() {
        None => rows.for_each(|(hash, word)| *hash = mix(*hash ^ word)),
        Some(nulls) => rows.zip(nulls).for_each(|((hash, word), is_valid)| {
            *hash = mix(*hash ^ if is_valid { word } else { 0 });
        }),
    }
}

fn mix(word: u64) -> u64 {
    const ODD: u64 = 0x9e37_79b9_7f4a_7c15;
    let word = word.wrapping_add(ODD).wrapping_mul(ODD);
    (word ^ word >> 32).wrapping_mul(ODD)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::{Float64Array, Int32Array};
    use arrow::buffer::NullBuffer;

    use super::*;

    #[test]
    fn equal_keys_hash_alike_whatever_their_bits() {
        let floats: ArrayRef = Arc::new(Float64Array::from(vec![0.0, -0.0, f64::NAN, -f64::NAN]));
        let nulls = Some(NullBuffer::from(vec![false, false, true, true]));
        let integers: ArrayRef = Arc::new(Int32Array::new(vec![1, 2, 3, 3].into(), nulls));
        let hashes = hash_rows(&[floats.clone(), integers.clone()], 4);
        assert!(hashes[0] == hashes[1] && hashes[2] == hashes[3] && hashes[0] != hashes[2]);
        assert_eq!(hash_rows(&[floats.slice(2, 2), integers.slice(2, 2)], 2), hashes[2..]);
    }

    #[test]
    fn regular_keys_fill_the_buckets_evenly() {
        for step in [1, 32, 1000] {
            let keys = Int32Array::from_iter_values((0..256_000).map(|key| key * step));
            let mut counts = [0; BUCKETS];
            hash_rows(&[Arc::new(keys)], 256_000).iter().for_each(|&it| counts[bucket(it)] += 1);
            assert!(counts.iter().all(|count| (850..1150).contains(count)), "{step}: {counts:?}");
        }
    }
}
