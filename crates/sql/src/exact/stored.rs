//! How the parts of exact sums are stored.

use num_bigint::BigInt;
use serde::{Deserialize, Serialize};

use super::Wide;

/// A big integer without its trailing zeros, which are most of it: how many, and the other bytes.
type Trimmed = (u16, Vec<u8>);

/// Set in that count if the bytes end with a count of negative zeros, which format 1 did not have.
const HAS_NEGATIVE_ZEROS: u16 = 1 << 15;

fn trim(units: &BigInt) -> Trimmed {
    let zeros = units.trailing_zeros().unwrap_or(0) as u16;
    (zeros, (units >> zeros).to_signed_bytes_le())
}

fn pad((zeros, bytes): Trimmed) -> BigInt {
    BigInt::from_signed_bytes_le(&bytes) << zeros
}

/// For a field that is a big integer.
pub(crate) mod trimmed {
    use serde::{Deserializer, Serializer};

    use super::*;

    pub fn serialize<S: Serializer>(units: &BigInt, serializer: S) -> Result<S::Ok, S::Error> {
        trim(units).serialize(serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<BigInt, D::Error> {
        Trimmed::deserialize(deserializer).map(pad)
    }
}

#[derive(Serialize, Deserialize)]
#[serde(rename = "Wide")]
pub(super) struct StoredWide {
    units: Trimmed,
    nans: i64,
    infinities: i64,
    negative_infinities: i64,
}

impl From<Wide> for StoredWide {
    fn from(Wide { units, negative_zeros, nans, infinities, negative_infinities }: Wide) -> Self {
        let (mut zeros, mut bytes) = trim(&units);
        if negative_zeros != 0 {
            zeros |= HAS_NEGATIVE_ZEROS;
            bytes.extend(negative_zeros.to_le_bytes());
        }
        Self { units: (zeros, bytes), nans, infinities, negative_infinities }
    }
}

impl From<StoredWide> for Wide {
    fn from(stored: StoredWide) -> Self {
        let StoredWide { units: (zeros, mut bytes), nans, infinities, negative_infinities } =
            stored;
        let count = bytes.last_chunk().copied().filter(|_| zeros & HAS_NEGATIVE_ZEROS != 0);
        bytes.truncate(bytes.len() - count.map_or(0, |count| count.len()));
        let (units, negative_zeros) =
            (pad((zeros & !HAS_NEGATIVE_ZEROS, bytes)), count.map_or(0, i64::from_le_bytes));
        Self { units, negative_zeros, nans, infinities, negative_infinities }
    }
}
