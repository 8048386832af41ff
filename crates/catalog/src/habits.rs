//! What the records of a topic's partition have been like. It is saved with the partition's offset.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Habits {
    /// Whether the last key in quotes was its row's with them, or else as a JSON string.
    pub keeps_quotes: Option<bool>,
    /// Whether the last key was its row's integer in binary.
    pub has_binary_keys: bool,
    pub schemas: LastSchemas,
    /// Only format 5 has a use for it.
    arrays: RoughSet,
    /// The rest is about change events. As the last one's [`Shape`] had them, with the count of those
    /// that were not dropped.
    width: usize,
    unfilled: (RoughSet, usize),
    /// The fields that any has had to spare, and the most that one has had of no dropped column.
    spare: (RoughSet, usize),
    /// The hash of the last record's key, if that record was a delete.
    #[serde(default, with = "tidemark_base::release::Added::<6>")]
    pub deleted_key: Option<u64>,
}

/// The ids of the Avro schemas that records of different names have last had. No registry gives out 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LastSchemas([u32; 8]);

impl LastSchemas {
    pub fn ids(self) -> impl Iterator<Item = u32> {
        self.0.into_iter().filter(|it| *it != 0)
    }

    /// Puts one in the place of another version, which it returns, or else in that of the oldest.
    pub fn put(&mut self, id: u32, is_version: impl Fn(u32) -> bool) -> Option<u32> {
        let found = self.0.iter().position(|it| *it != 0 && is_version(*it));
        let end = found.unwrap_or(self.0.len() - 1);
        self.0[..=end].rotate_right(1);
        found.and(Some(std::mem::replace(&mut self.0[0], id)))
    }
}

/// The fields of a change event's new row. A column's id outlasts any `ALTER`.
#[derive(Debug, Default)]
pub struct Shape {
    /// No column has an id from this on.
    pub width: usize,
    /// The ids of the columns that it has no field for, and of the dropped ones.
    pub unfilled: Vec<usize>,
    pub unfilled_dropped: Vec<usize>,
    /// The hashes of its fields that have no column, each with the id of one that it had.
    pub spare: Vec<(u64, Option<usize>)>,
}

/// A set of a fixed size, whose members may share a bit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct RoughSet(u64);

impl RoughSet {
    fn add(&mut self, member: u64) {
        self.0 |= 1 << (member % 64);
    }

    fn may_have(self, member: u64) -> bool {
        self.0 & 1 << (member % 64) != 0
    }
}

impl Habits {
    /// Takes up the next event, which has all its origin's columns. Says whether it lacks one that
    /// the last had for the table, and has a new one that the table lacks.
    pub fn sees_renaming(&mut self, shape: &Shape) -> bool {
        let Shape { width, unfilled, unfilled_dropped, spare } = shape;
        let had_field = |id: usize| id < self.width && !self.unfilled.0.may_have(id as u64);
        let has_lost = unfilled.iter().any(|id| had_field(*id))
            || unfilled.iter().filter(|id| **id < self.width).count() > self.unfilled.1;
        // A field is not new because its column has been dropped.
        let is_new = |(hash, dropped): &(u64, Option<usize>)| {
            !self.spare.0.may_have(*hash) && !dropped.is_some_and(had_field)
        };
        let strangers = spare.iter().filter(|it| it.1.is_none()).count();
        let has_gained = spare.iter().any(is_new) || strangers > self.spare.1;
        (self.width, self.unfilled) = (*width, (RoughSet::default(), unfilled.len()));
        unfilled.iter().chain(unfilled_dropped).for_each(|id| self.unfilled.0.add(*id as u64));
        spare.iter().for_each(|it| self.spare.0.add(it.0));
        self.spare.1 = self.spare.1.max(strangers);
        has_lost && has_gained
    }
}
