//! Which region a producer or a `shard_by` value belongs to, as the number of regions is raised.
//!
//! A *split* raises it from `n`. Region `r` then shares its keys evenly with its children, the new
//! regions `r + n`, `r + 2n` and so on. No stored row moves. So a key has one home for new writes,
//! and a table's earlier rows are in the homes that the key has had since the table was created.

use serde::{Deserialize, Serialize};

use crate::{RegionId, RelationId, SLOTS, stable_hash};

/// What there was before a split.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Split {
    pub regions: u32,
    pub last_table: RelationId,
}

/// The hash of a producer's name, or of the text of a `shard_by` value.
#[derive(Clone, Copy)]
pub struct HomeKey(u64);

impl HomeKey {
    pub fn of(text: &str) -> Self {
        Self(stable_hash(text.as_bytes()))
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Homes {
    pub regions: u32,
    /// The oldest first.
    pub splits: Vec<Split>,
}

impl From<u32> for Homes {
    fn from(regions: u32) -> Self {
        Self { regions, splits: Vec::new() }
    }
}

impl Homes {
    pub fn split_count(&self) -> u32 {
        self.splits.len() as u32
    }

    fn regions_after(&self, splits: u32) -> u32 {
        self.splits.get(splits as usize).map_or(self.regions, |next| next.regions)
    }

    /// A key's first home, and then its home after each split.
    pub fn lineage(&self, HomeKey(hash): HomeKey) -> impl Iterator<Item = RegionId> {
        let slots = u64::from(SLOTS);
        let mut home = (hash % slots * u64::from(self.regions_after(0)) / slots) as u32;
        (0..=self.split_count()).map(move |split| {
            if split > 0 {
                let (before, after) = (self.regions_after(split - 1), self.regions_after(split));
                let lot = stable_hash(&(u128::from(hash) << 32 | u128::from(split)).to_le_bytes());
                home += (lot % u64::from((after - home).div_ceil(before))) as u32 * before;
            }
            RegionId(home)
        })
    }

    /// Where a key's new rows belong.
    pub fn of(&self, key: HomeKey) -> RegionId {
        self.lineage(key).last().expect("a key has a first home")
    }

    /// The regions in which a table's rows with a key are at home. Some may come twice.
    pub fn all_of(&self, key: HomeKey, table: RelationId) -> impl Iterator<Item = RegionId> {
        self.lineage(key).skip(self.splits_before(table))
    }

    /// Whether each key of a table has only one home.
    pub fn are_single(&self, table: RelationId) -> bool {
        self.splits_before(table) == self.splits.len()
    }

    fn splits_before(&self, table: RelationId) -> usize {
        self.splits.iter().take_while(|split| split.last_table < table).count()
    }

    /// The region that another was split from, and how many splits there have been with that one.
    pub fn parent(&self, child: RegionId) -> Option<(RegionId, u32)> {
        let splits = self.splits.partition_point(|split| split.regions <= child.0);
        Some((RegionId(child.0 % self.splits[..splits].last()?.regions), splits as u32))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn grown() -> Homes {
        let split = |(regions, table)| Split { regions, last_table: RelationId(table) };
        Homes { regions: 29, splits: [(3, 1), (12, 2)].map(split).into() }
    }

    #[test]
    fn keys_go_evenly_to_the_children_of_their_homes() {
        let (homes, mut counts) = (grown(), [0; 29]);
        for key in (0..36_000).map(|key| HomeKey::of(&key.to_string())) {
            let lineage = Vec::from_iter(homes.lineage(key));
            for (split, [old, new]) in (1..).zip(lineage.array_windows()) {
                assert!(new == old || homes.parent(*new) == Some((*old, split)));
            }
            counts[homes.of(key).index()] += 1;
        }
        for (region, count) in counts.into_iter().enumerate() {
            let share = if region % 12 < 5 { 1000 } else { 1500 };
            assert!(u32::abs_diff(count, share) < 130, "{counts:?}");
        }
    }

    #[test]
    fn a_table_has_the_homes_since_its_creation_which_are_part_of_the_format() {
        let homes = |table| {
            Vec::from_iter(grown().all_of(HomeKey::of("17"), RelationId(table)).map(|it| it.0))
        };
        assert_eq!([1, 2, 3].map(homes), [vec![2, 2, 26], vec![2, 26], vec![26]]);
    }
}
