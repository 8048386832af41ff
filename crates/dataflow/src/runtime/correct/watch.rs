//! Watches on the groups of postponed corrections, and the mending of stored groups.
//!
//! A watch is stored as `correction | vertex | group key -> watch`. Every epoch reads them all,
//! which costs one empty scan while no correction is postponed.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidemark_base::{ArrangementId, Epoch, Result, Timestamp, codec as stored};
use tidemark_state::{KeyRange, Next, Visit};

use super::Mend;
use crate::operators::aggregate::groups::{self, Added};
use crate::operators::aggregate::{Groups, States};
use crate::operators::operator::Mender;
use crate::plan::best::Best;
use crate::plan::contest::{Form, Site, best_in};
use crate::{Arrangement, Batch, Edits, Entries, codec};

/// A watch that is not a group's, and says only that its correction is postponed.
pub(super) const MARKER: ArrangementId = ArrangementId(0);

/// A group of a site.
pub(super) type GroupId = (ArrangementId, Vec<u8>);
/// By contest, the entries that replace a group's. Absent for those that stay.
pub(super) type Replacement = Vec<Option<Best>>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Watch {
    /// It covers the epochs after this one.
    pub since: Epoch,
    pub until: Timestamp,
    pub contests: Vec<Watched>,
    #[serde(skip)]
    pub is_changed: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Watched {
    /// How many rows the correction removes, if the contest is lost to it.
    pub losing: Option<u64>,
    pub added: Best,
    /// The best entry that other corrections have removed.
    pub removed: Best,
}

impl Watch {
    /// The winners of a contest now, if the mend and the watch together prove them.
    pub fn winners(&self, mend: &Mend, contest: usize, limit: usize) -> Option<Best> {
        let mut best = mend.best.get(contest)?.clone().filter(|_| mend.since == self.since)?;
        let Watched { added, removed, .. } = self.contests.get(contest)?;
        best.offer_all(added, limit);
        let is_beaten = |removed| best.len() == limit && best.last() < Some(removed);
        removed.first().is_none_or(is_beaten).then_some(best)
    }

    fn note_added(&mut self, contest: usize, entry: &[u8], limit: usize) {
        self.contests[contest].added.offer(entry, limit);
        self.is_changed = true;
    }
}

pub(super) fn key_of(id: u64, (vertex, key): &GroupId) -> Vec<u8> {
    [&id.to_be_bytes()[..], &vertex.0.to_be_bytes(), key].concat()
}

/// The stored watches in a range, each with its correction and group.
pub(super) fn read(
    scan: impl FnOnce(&[KeyRange], &mut Visit) -> Result<()>,
    range: KeyRange,
) -> Result<Vec<(u64, GroupId, Watch)>> {
    let decode = |key: &[u8], value: &[u8]| {
        let (id, key) = key.split_first_chunk().ok_or_else(codec::malformed)?;
        let (vertex, key) = key.split_first_chunk().ok_or_else(codec::malformed)?;
        let group = (ArrangementId(u64::from_be_bytes(*vertex)), key.to_vec());
        Ok((u64::from_be_bytes(*id), group, stored::from_slice(value)?))
    };
    let mut watches = Vec::new();
    scan(&[range], &mut |_, key, value| {
        watches.push(decode(key, value));
        Next::Continue
    })?;
    watches.into_iter().collect()
}

/// One site's watches and mends in one partition and epoch.
pub(crate) struct Mending {
    pub(super) site: Arc<Site>,
    /// By group key, then by correction.
    pub(super) watches: BTreeMap<Vec<u8>, BTreeMap<u64, Watch>>,
    pub(super) mends: BTreeMap<Vec<u8>, Replacement>,
}

impl Mending {
    /// Those of the groups that are mended, ascending.
    pub fn keys(&self) -> crate::ByteRows {
        self.mends.keys().map(Vec::as_slice).collect()
    }
}

impl Mender for Mending {
    fn mend_groups(&mut self, groups: &mut Groups, added: &Added) -> Option<Added> {
        let Mending { site, watches, mends } = self;
        let Form::Groups(schema, extremes) = &site.form else { return None };
        let keys = groups.keys.slices();
        let find = |key: &Vec<u8>| keys.binary_search(&&key[..]).ok();
        let added_to = |group: usize| {
            let first = added.targets.partition_point(|target| (target.1 as usize) < group);
            let mut sum = States::new(&schema.layout, 1);
            for (from, _) in added.targets[first..].iter().take_while(|it| it.1 as usize == group) {
                sum.merge(0, &added.states, *from as usize, &added.mapping, 1);
            }
            extremes.iter().map(|extreme| best_in(&sum, 0, extreme.slot)).collect::<Vec<_>>()
        };
        for (group, watches) in watches.iter_mut().filter_map(|(key, own)| Some((find(key)?, own)))
        {
            for (contest, added) in added_to(group).iter().enumerate() {
                let Some(entry) = added.first() else { continue };
                watches.values_mut().for_each(|watch| watch.note_added(contest, entry, 1));
            }
        }
        let whole = schema.layout.mapping_from(&schema.layout);
        let (mut before, mut targets) = (States::new(&schema.layout, mends.len()), Vec::new());
        for (group, replacement) in mends.iter().filter_map(|(key, own)| Some((find(key)?, own))) {
            before.merge(targets.len(), &groups.versions, groups::old(group), &whole, 1);
            targets.push((targets.len() as u32, group as u32));
            for ((extreme, best), added) in extremes.iter().zip(replacement).zip(added_to(group)) {
                let Some(best) = best else { continue };
                let best = best.iter().chain(added.iter()).min();
                groups.versions.set_extreme(groups::new(group), extreme.slot, best);
            }
        }
        let (states, mapping) = (Arc::new(before), Arc::new(whole));
        (!targets.is_empty()).then_some(Added { states, mapping, targets })
    }

    fn mend_top(
        &mut self,
        mut arrangement: Arrangement,
        offers: &[(&[u8], &[u8])],
    ) -> Result<Option<Batch>> {
        let Mending { site, watches, mends } = self;
        let (site, mends) = (Arc::clone(site), std::mem::take(mends));
        let Form::Top(ranking) = &site.form else { return Ok(None) };
        for &(key, entry) in offers {
            let own = watches.get_mut(key).into_iter().flat_map(BTreeMap::values_mut);
            own.for_each(|watch| watch.note_added(0, entry, ranking.limit));
        }
        let keys: Vec<&[u8]> = mends.keys().map(Vec::as_slice).collect();
        let stored = site.stored(&keys, |keys, found| arrangement.get_many(keys, found))?;
        let (mut edits, mut changes, mut weights) =
            (Edits::default(), Entries::default(), Vec::new());
        for ((key, replacement), old) in mends.iter().zip(stored) {
            let Some(Some(new)) = replacement.first() else { continue };
            for (entries, weight) in [(&old[0].best, -1), (new, 1)] {
                entries.iter().for_each(|entry| changes.push(key, entry));
                weights.resize(changes.0.len(), weight);
            }
            match new.is_empty() {
                true => edits.delete(key),
                false => edits.put_with(key, |value| {
                    new.iter().for_each(|entry| codec::put_bytes(value, entry))
                }),
            }
        }
        arrangement.write(edits);
        ranking.decode(&changes, weights).map(Some)
    }
}
