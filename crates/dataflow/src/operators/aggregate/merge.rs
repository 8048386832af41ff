//! An owner's part of an aggregate: partial results become changes to stored groups.

use std::sync::Arc;

use tidemark_base::{ArrangementId, Result};
use tidemark_state::MemoryState;

use super::combine::Combine;
use super::groups::{self, Added, Facts, Groups, Schema};
use super::interest::Interest;
use super::layout::{Layout, Mapping};
use super::ordered;
use super::states::States;
use crate::row::bucket::Bucket;
use crate::row::byte_rows::{append, same};
use crate::row::mail::{Letters, TaskId};
use crate::row::order::Order;

use super::ordered::Home;
use crate::operators::aggregate::marks::note_near_limit;
use crate::operators::arrangement::edits_of;
use crate::{Arrangement, ByteRows, Context, Edits, codec};

/// The size of an encoded timestamp.
const TIME_KEY_BYTES: usize = 9;

/// A bundle of partial results, as their combiner had them.
pub(super) struct Partials {
    pub keys: ByteRows,
    pub states: Arc<States>,
    /// From their layout to the family's.
    pub mapping: Mapping,
    /// For each group, what would follow the accumulators in its letter.
    pub values: ByteRows,
}

/// The sum of the partial results that a partition was sent.
pub(crate) struct Gathered {
    /// Distinct and ascending.
    pub keys: ByteRows,
    pub states: Arc<States>,
    /// The values that followed each letter's accumulators, with the letter's group.
    candidates: Vec<u32>,
    values: ByteRows,
}

impl Gathered {
    pub fn new(layout: &Arc<Layout>, letters: &Letters) -> Result<Self> {
        let (bundles, mut letters) = (letters.bundles::<Partials>(), letters.open()?);
        let (encoded, mut bundled) = (letters.len(), Vec::new());
        for it in bundles {
            letters.reserve(it.keys.len());
            bundled.reserve(it.keys.len());
            for (group, (key, values)) in it.keys.iter().zip(it.values.iter()).enumerate() {
                if !values.is_empty() || it.states.contributes(group, &it.mapping) {
                    letters.push((key, values));
                    bundled.push((it, group));
                }
            }
        }
        let order = Order::by(letters.len(), |letter| letters[letter].0);
        let key_bytes = letters.first().map_or(0, |letter| letter.0.len());
        let mut keys =
            ByteRows::with_capacity(order.group_count(), order.group_count() * key_bytes);
        let mut states = States::with_capacity(layout, order.group_count());
        let (mut candidates, mut values) = (Vec::new(), ByteRows::default());
        for (group, equal) in order.groups().enumerate() {
            keys.push(letters[equal[0] as usize].0);
            states.resize(group + 1);
            for &letter in equal {
                let mut value = letters[letter as usize].1;
                match (letter as usize).checked_sub(encoded).map(|at| bundled[at]) {
                    Some((it, from)) => states.merge(group, &it.states, from, &it.mapping, 1),
                    None => states.add_encoded(group, &mut value)?,
                }
                if !value.is_empty() {
                    candidates.push(group as u32);
                    values.push(value);
                }
            }
        }
        Ok(Self { keys, states: Arc::new(states), candidates, values })
    }
}

/// Which members of a family take a letter. They differ where rows are [deferred](crate::runtime::deferral).
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Audience {
    All,
    /// Those that are owed the partition's queue. Their rollups have had these rows.
    Owed,
    Others,
}

impl Audience {
    pub fn port(self, family: usize) -> usize {
        family + ((self as usize) << 24)
    }
}

/// One family's partial results, for each audience that has letters of its own.
pub(crate) struct Gathering {
    all: Gathered,
    owed: Option<Gathered>,
    others: Option<Gathered>,
}

impl Gathering {
    pub fn group_count(&self) -> usize {
        let all = [Some(&self.all), self.owed.as_ref(), self.others.as_ref()];
        all.into_iter().flatten().map(|it| it.keys.len()).max().unwrap_or(0)
    }

    /// Absent if there are no letters, unless it is `needed`.
    pub fn new(
        layout: &Arc<Layout>,
        letters: impl Fn(Audience) -> Letters,
        is_needed: bool,
    ) -> Result<Option<Self>> {
        let [all, owed, others] = [Audience::All, Audience::Owed, Audience::Others].map(letters);
        if !is_needed && all.is_empty() && owed.is_empty() && others.is_empty() {
            return Ok(None);
        }
        let with_all = |own: Letters| {
            (!own.is_empty())
                .then(|| Gathered::new(layout, &[own, all.clone()].into_iter().collect()))
                .transpose()
        };
        Ok(Some(Self {
            owed: with_all(owed)?,
            others: with_all(others)?,
            all: Gathered::new(layout, &all)?,
        }))
    }
}

/// What becomes of the family's last key.
#[derive(Debug)]
enum Time {
    Same,
    Coarser(Bucket),
}

/// One stored aggregate, fed by its family.
#[derive(Debug)]
pub(crate) struct Merge {
    pub schema: Arc<Schema>,
    mapping: Arc<Mapping>,
    time: Time,
    is_ordered: bool,
    is_facts: bool,
    /// What the tasks that take its flow see of it, unless they may see everything.
    pub interest: Option<Interest>,
    pub followers: Vec<TaskId>,
}

impl Merge {
    pub fn new(combine: &Combine, member: usize, is_facts: bool) -> Self {
        let member = &combine.members[member];
        let family = &combine.families[member.family];
        let time = match member.keys.time {
            Some((_, bucket)) if member.keys != family.keys => Time::Coarser(bucket),
            _ => Time::Same,
        };
        let mapping = Arc::new(member.schema.layout.mapping_from(&family.layout));
        Self {
            schema: Arc::clone(&member.schema),
            mapping,
            time,
            is_ordered: family.is_ordered,
            is_facts,
            interest: None,
            followers: Vec::new(),
        }
    }

    /// With `is_queued`, the flow joins a backlog. There each old version must cancel the last new
    /// one, so no change is left out.
    pub fn update(
        &self,
        context: &mut Context,
        gathering: &Gathering,
        is_queued: bool,
    ) -> Result<Groups> {
        if let Some(mut stored) = context.lagging() {
            self.update_lagging(&mut stored, gathering.owed.as_ref().unwrap_or(&gathering.all))?;
        }
        let needs_all = self.is_ordered || context.mending.is_some();
        let is_owed = context.owed.targets.contains(&context.first_arrangement);
        let own = if is_owed { &gathering.owed } else { &gathering.others };
        let family = own.as_ref().unwrap_or(&gathering.all);
        let (mut keys, added) = self.coarsen(family, needs_all)?;
        let key_columns =
            |keys: &ByteRows| codec::decode_keys(&self.schema.key_types, &mut keys.slices());
        let (mut groups, mended) = if needs_all {
            let (groups, mended) = self.update_all(context, family, keys, &added)?;
            keys = if self.is_facts { groups.keys.clone() } else { ByteRows::default() };
            (groups, mended)
        } else {
            let interest = self.interest.as_ref().filter(|_| !is_queued);
            (Groups::update(context, (&self.schema, interest), &mut keys, &added)?, None)
        };
        if groups.is_near_limit {
            note_near_limit(context)?;
        }
        if self.is_facts {
            if let Some(states) = mended {
                groups.facts.push(Facts {
                    key_columns: key_columns(&keys)?,
                    states,
                    are_mended: true,
                });
            }
            let (keys, states) =
                if is_owed { self.coarsen(&gathering.all, false)? } else { (keys, added) };
            groups.facts.push(Facts {
                key_columns: key_columns(&keys)?,
                states,
                are_mended: false,
            });
        }
        Ok(groups)
    }

    /// Updates the stored form of an aggregate that has a mirror.
    fn update_lagging(&self, stored: &mut Arrangement, family: &Gathered) -> Result<()> {
        let (keys, added) = self.coarsen(family, self.is_ordered)?;
        if !self.is_ordered {
            let unseen = (&self.schema, Some(&Interest::default()));
            return Groups::add(stored, unseen, (&keys, None), &added).map(drop);
        }
        let mut groups = Groups::read(stored, &self.schema, keys)?;
        added.add_to(&mut groups);
        self.order(Some(stored), &mut groups, family)?;
        groups.save(stored);
        Ok(())
    }

    /// The entries of groups that have had just these letters.
    pub fn entries(&self, letters: &Letters) -> Result<Edits> {
        let family = Gathered::new(&self.schema.layout, letters)?;
        let (keys, added) = self.coarsen(&family, true)?;
        edits_of(&MemoryState::default(), ArrangementId(0), |empty| {
            let mut groups = Groups::read(empty, &self.schema, keys)?;
            added.add_to(&mut groups);
            self.order(None, &mut groups, &family).map(|()| groups.save(empty))
        })
    }

    fn order(&self, home: Home, groups: &mut Groups, family: &Gathered) -> Result<()> {
        let candidates = family.candidates.iter().copied().zip(family.values.iter());
        if self.is_ordered { ordered::update(home, groups, candidates) } else { Ok(()) }
    }

    /// Holds all the groups at once, so that their extremes can be replaced before they are written.
    /// Also returns what the mended ones were.
    fn update_all(
        &self,
        context: &mut Context,
        family: &Gathered,
        keys: ByteRows,
        added: &Added,
    ) -> Result<(Groups, Option<Added>)> {
        let mut groups = Groups::load(context, &self.schema, keys)?;
        added.add_to(&mut groups);
        let mended = context.mending.as_mut().and_then(|it| it.mend_groups(&mut groups, added));
        let (overlay, state) = (context.overlay, context.first_arrangement);
        let home = overlay.mirror_of(state).is_none().then(|| overlay.arrangement(state));
        self.order(home.as_ref(), &mut groups, family)?;
        groups.save(&mut context.arrangement(0));
        Ok((groups, mended))
    }

    /// This aggregate's keys, and which of them each of the family's groups feeds. Coarsening the
    /// last key keeps the order, so equal keys are neighbours.
    fn coarsen(&self, family: &Gathered, keeps_all: bool) -> Result<(ByteRows, Added)> {
        let mut keys = ByteRows::with_capacity(family.keys.len(), family.keys.size_bytes());
        let mut targets = Vec::with_capacity(family.keys.len());
        // Most groups are of the same moment.
        let mut last_time = None;
        for (from, key) in family.keys.iter().enumerate() {
            if !keeps_all && !family.states.contributes(from, &self.mapping) {
                continue;
            }

            match self.time {
                Time::Same => keys.push(key),

                Time::Coarser(bucket) => {
                    let (leading, &fine) =
                        key.split_last_chunk::<TIME_KEY_BYTES>().ok_or_else(codec::malformed)?;
                    let known = last_time.filter(|(known, _)| *known == fine);
                    let (_, coarse) = *last_time.insert(known.unwrap_or_else(|| {
                        (fine, codec::map_time_key(fine, |micros| bucket.start(micros)))
                    }));
                    let last = keys.iter().next_back().and_then(<[u8]>::split_last_chunk);
                    if !last.is_some_and(|last| *last.1 == coarse && same(last.0, leading)) {
                        keys.push_with(|key| {
                            append(key, leading);
                            key.extend_from_slice(&coarse);
                        });
                    }
                }
            }
            targets.push((from as u32, keys.len() as u32 - 1));
        }
        let (states, mapping) = (Arc::clone(&family.states), Arc::clone(&self.mapping));
        Ok((keys, Added { states, mapping, targets }))
    }
}

impl Added {
    fn add_to(&self, groups: &mut Groups) {
        for &(from, group) in &self.targets {
            let new = groups::new(group as usize);
            groups.versions.merge(new, &self.states, from as usize, &self.mapping, 1);
        }
    }
}
