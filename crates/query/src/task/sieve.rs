//! A Bloom filter of a join's keys, which drops most unmatched rows where they are read.

use std::fmt;
use std::hash::{Hash, Hasher};
use std::sync::LazyLock;

use arrow::array::{ArrayRef, BooleanArray, RecordBatch};
use arrow::buffer::BooleanBuffer;
use arrow::datatypes::DataType;
use bytes::Bytes;
use datafusion::error::Result;
use datafusion::logical_expr::{
    ColumnarValue, ScalarFunctionArgs, ScalarUDFImpl, Signature, Volatility,
};
use serde::{Deserialize, Serialize};

use super::hash::hash_rows;

pub(crate) const NAME: &str = "in_sieve";
/// About one absent key in a hundred then passes.
const KEYS_PER_WORD: u64 = 5;

/// A sieve that is being filled. Each key sets four bits of one word.
pub(crate) struct Words(Vec<u8>);

impl Words {
    pub(crate) fn bytes_for(keys: u64) -> usize {
        (keys / KEYS_PER_WORD + 1) as usize * 8
    }

    pub(crate) fn new(keys: u64) -> Self {
        Self(vec![0; Self::bytes_for(keys)])
    }

    pub(crate) fn insert(&mut self, rows: &RecordBatch, keys: &[usize]) {
        let keys: Vec<ArrayRef> = keys.iter().map(|&key| rows.column(key).clone()).collect();
        let (words, _) = self.0.as_chunks_mut();
        for hash in hash_rows(&keys, rows.num_rows()) {
            let (index, bits) = spot(hash, words.len());
            words[index] = (u64::from_le_bytes(words[index]) | bits).to_le_bytes();
        }
    }

    /// Adds the keys of another of the same size.
    pub(crate) fn merge(&mut self, other: &[u8]) {
        self.0.iter_mut().zip(other).for_each(|(own, other)| *own |= other);
    }

    pub(crate) fn finish(self) -> Bytes {
        self.0.into()
    }
}

/// The top of the hash picks the word, so rows in the order of their buckets fill them in order.
fn spot(hash: u64, words: usize) -> (usize, u64) {
    let bit = |shift: u32| 1u64 << (hash >> shift & 63);
    ((((hash >> 32) * words as u64) >> 32) as usize, bit(8) | bit(14) | bit(20) | bit(26))
}

/// A function of a key's columns, which is true of every key that was inserted.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Sieve {
    /// The stage whose keys it holds, which tells it from the query's other sieves.
    pub(crate) stage: usize,
    pub(crate) words: Bytes,
    /// About what share of the rows pass.
    pub(crate) selectivity: f64,
}

impl ScalarUDFImpl for Sieve {
    fn name(&self) -> &str {
        NAME
    }

    fn signature(&self) -> &Signature {
        static ANY: LazyLock<Signature> =
            LazyLock::new(|| Signature::variadic_any(Volatility::Immutable));
        &ANY
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(DataType::Boolean)
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let keys = call.args.into_iter().map(|key| key.into_array(call.number_rows));
        let hashes = hash_rows(&keys.collect::<Result<Vec<_>>>()?, call.number_rows);
        let (words, _) = self.words.as_chunks();
        let passes = BooleanBuffer::collect_bool(hashes.len(), |row| {
            let (index, bits) = spot(hashes[row], words.len());
            words.get(index).is_none_or(|word| u64::from_le_bytes(*word) & bits == bits)
        });
        Ok(ColumnarValue::Array(std::sync::Arc::new(BooleanArray::new(passes, None))))
    }
}

impl fmt::Debug for Sieve {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Sieve of stage {}", self.stage)
    }
}

impl PartialEq for Sieve {
    fn eq(&self, other: &Self) -> bool {
        self.stage == other.stage
    }
}

impl Eq for Sieve {}

impl Hash for Sieve {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.stage.hash(state);
    }
}
