//! What the records of a topic's partition have been like. It is saved with the partition's offset.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Habits {
    /// Whether the last key in quotes was its row's with them, or else as a JSON string.
    pub keeps_quotes: Option<bool>,
    /// The rest is about the records since the table got this version.
    schema_version: u32,
    /// Up to [`Self::TELLING_RECORDS`].
    records: u8,
    /// The columns that all of them have filled, and the fields that any has had to spare.
    shape: Shape,
}

/// A record's fields.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Shape {
    /// The columns without a default that it has fields for.
    pub filled: RoughSet,
    /// Its fields that have no column.
    pub spare: RoughSet,
}

/// A set of a fixed size, whose members may share a bit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RoughSet {
    bits: u64,
    count: u32,
}

impl RoughSet {
    pub fn add(&mut self, hash: u64) {
        (self.bits, self.count) = (self.bits | 1 << (hash % 64), self.count + 1);
    }

    /// At least so many of its members are not in another.
    fn beyond(self, other: Self) -> u32 {
        (self.bits & !other.bits).count_ones().max(self.count.saturating_sub(other.count))
    }
}

impl Habits {
    /// A field that so many records have all had is not taken to be optional.
    const TELLING_RECORDS: u8 = 100;

    /// Takes up the next record. Says whether it lacks such fields, and has as many that are new.
    pub fn sees_renaming(&mut self, schema_version: u32, shape: Shape) -> bool {
        if self.records == 0 || self.schema_version != schema_version {
            *self = Self { schema_version, records: 0, shape, ..*self };
        }
        let Shape { filled, spare } = &mut self.shape;
        let is_renamed = self.records == Self::TELLING_RECORDS
            && (1..=shape.spare.beyond(*spare)).contains(&filled.beyond(shape.filled));
        filled.bits &= shape.filled.bits;
        filled.count = filled.count.min(shape.filled.count);
        spare.bits |= shape.spare.bits;
        spare.count = spare.count.max(shape.spare.count);
        self.records = Self::TELLING_RECORDS.min(self.records + 1);
        is_renamed
    }
}
