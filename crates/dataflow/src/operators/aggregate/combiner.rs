//! A [`Combine`] at work.
//!
//! Each family has a *table* of groups. A table takes a part from the rows only if no finer table
//! has that part; the others it gets at the end, by merging the finer table's groups. Families whose
//! keys have few values between them also get a finer table in common, a *hub*. Hubs are chosen from
//! the first batch. They can be, because nothing outside the combiner sees the choice.

use std::cmp::Reverse;
use std::sync::Arc;

use arrow::array::ArrayRef;
use arrow::datatypes::DataType;
use itertools::Itertools;
use tidemark_base::Map;

use super::accumulate::place_groups;
use super::combine::{Combine, Family, Keys, Mask};
use super::feeds::{Feeds, Memory};
use super::layout::{Layout, Mapping, Part, Slot};
use super::merge::{Audience, Partials};
use super::states::States;
use super::tally::{Candidates, Tally};
use crate::operators::shortlist::Shortlist;
use crate::operators::top::Offers;
use crate::row::byte_rows::append;
use crate::row::codec;
use crate::row::dictionary::Dictionary;
use crate::row::frame::{ExprId, Frame};
use crate::row::grouper::{KeyId, Numbered, Numbering};
use crate::row::mail::{Address, Outbox};
use crate::{ByteRows, take_rows};

/// A smaller batch says too little about cardinalities.
const SAMPLE_ROWS: usize = 1024;
/// A key with more values than this in the sample is taken to have very many.
const FEW_VALUES: usize = 32;
/// The most combinations of keys that a hub may have.
const FEW_GROUPS: usize = 1024;
/// Everything is sent on when it takes this much, which bounds a combiner's memory.
const MAX_BYTES: usize = 128 << 20;
/// A group's candidates are cut into letters of about this size, so that parcels stay small.
const LETTER_BYTES: usize = 64 << 10;

/// A part of a combine's work.
#[derive(Default)]
pub(crate) struct Scope {
    pub sendings: Vec<Sending>,
    /// The rows for [`Audience::Others`] are a mirror's, and are [kept](Combiner::take_offers).
    pub tops: Vec<(usize, Audience)>,
    /// The members whose partial results are [kept](Combiner::take_kept), each with the parts wanted.
    pub kept: Vec<(usize, Arc<Layout>)>,
}

/// Some parts of a family, and who takes them.
pub(crate) struct Sending {
    pub family: usize,
    pub parts: Arc<Layout>,
    pub audience: Audience,
}

impl Scope {
    pub fn all(combine: &Combine, audience: Audience) -> Self {
        let whole = |(family, it): (_, &Family)| Sending {
            family,
            parts: Arc::clone(&it.layout),
            audience,
        };
        let sendings = combine.families.iter().enumerate().map(whole).collect();
        Self {
            sendings,
            tops: (0..combine.tops.len()).map(|top| (top, Audience::All)).collect(),
            kept: Vec::new(),
        }
    }

    fn families<'a>(
        &'a self,
        combine: &'a Combine,
    ) -> impl Iterator<Item = (&'a Family, &'a Sending)> {
        self.sendings.iter().map(|sending| (&combine.families[sending.family], sending))
    }
}

/// One member's partial results, in its own layout and in no order.
pub(crate) struct Kept {
    pub member: usize,
    pub columns: Vec<ArrayRef>,
    pub states: States,
}

pub(crate) struct Combiner {
    combine: Arc<Combine>,
    task: usize,
    /// Whether tables take parts from each other. They stop once a key fails, since its error must
    /// not reach the families that do not have it.
    is_sharing: bool,
    pending: Option<Pending>,
    mask: Option<Mask>,
    /// The size of what is pending, and of all that has been before.
    pending_bytes: usize,
    sent_bytes: usize,
    scope: Scope,
    kept: Vec<Kept>,
    offers: Vec<(usize, Offers)>,
}

/// What has been combined and not yet sent.
struct Pending {
    memory: Memory,
    /// Finer ones first.
    tables: Vec<(Table, Tally)>,
    /// One for each of the scope's tops.
    shortlists: Vec<Shortlist>,
}

struct Table {
    keys: Keys,
    key: KeyId,
    layout: Arc<Layout>,
    /// The parts of `layout` that are worked out.
    parts: Arc<Layout>,
    purpose: Purpose,
    /// The earlier tables that have all of its keys.
    finer: Vec<usize>,
}

#[derive(Clone, Copy)]
enum Purpose {
    Hub,
    Family(usize, Audience),
    Kept(usize),
}

/// A table's groups, with all of their parts.
struct Finished {
    table: Table,
    columns: Vec<ArrayRef>,
    states: Arc<States>,
}

impl Combiner {
    pub fn new(combine: &Arc<Combine>, task: usize) -> Self {
        Self::within(combine, task, Scope::all(combine, Audience::All))
    }

    pub fn within(combine: &Arc<Combine>, task: usize, scope: Scope) -> Self {
        let (combine, kept) = (Arc::clone(combine), Vec::new());
        let (pending, mask, pending_bytes, sent_bytes) = Default::default();
        Self {
            combine,
            task,
            is_sharing: true,
            pending,
            mask,
            pending_bytes,
            sent_bytes,
            scope,
            kept,
            offers: Vec::new(),
        }
    }

    pub fn made_bytes(&self) -> usize {
        self.sent_bytes + self.pending_bytes
    }

    /// The results that flushes have kept.
    pub fn take_kept(&mut self) -> Vec<Kept> {
        std::mem::take(&mut self.kept)
    }

    /// The same for tops, each with its place among them.
    pub fn take_offers(&mut self) -> Vec<(usize, Offers)> {
        std::mem::take(&mut self.offers)
    }

    /// How many groups the pending rows have, as the mean of all tables and tops.
    pub fn mean_groups(&self) -> usize {
        let Some(Pending { memory, tables, shortlists }) = &self.pending else { return 0 };
        let keys = tables.iter().map(|it| it.0.key).chain(shortlists.iter().map(|it| it.key));
        let groups = keys.map(|key| memory.numbering.len(key)).collect_vec();
        groups.iter().sum::<usize>() / groups.len().max(1)
    }

    /// Sends only some of what is pushed from now on. Nothing may be pending.
    pub fn restrict(&mut self, mask: Mask) {
        self.mask = Some(mask);
    }

    /// Takes rows, as a frame of the combine's program.
    pub fn push(&mut self, frame: &Frame, weights: &[i64], outbox: &mut Outbox) {
        let combine = Arc::clone(&self.combine);
        let mut leading = self.scope.families(&combine).flat_map(|it| &it.0.keys.leading);
        let has_failed = self.is_sharing && leading.any(|&key| frame.whole(key).is_none());
        drop(leading);
        if has_failed {
            self.flush(outbox);
            self.is_sharing = false;
        }
        let start = || Pending::new((&combine, &self.scope), frame, self.is_sharing);
        let pending = self.pending.get_or_insert_with(start);
        let mut feeds = Feeds::new(frame, weights, &mut pending.memory);
        pending.tables.iter_mut().for_each(|(_, tally)| tally.push(&mut feeds));
        if self.mask.as_ref().is_none_or(|mask| mask.has_tops) {
            pending.shortlists.iter_mut().for_each(|shortlist| shortlist.push(&mut feeds));
        }
        self.pending_bytes = pending.size_bytes();
        if self.pending_bytes >= MAX_BYTES {
            self.flush(outbox);
        }
    }

    /// Sends all that has been pushed.
    pub fn flush(&mut self, outbox: &mut Outbox) {
        let Some(Pending { memory, tables, shortlists }) = self.pending.take() else { return };
        self.sent_bytes += std::mem::take(&mut self.pending_bytes);
        let (mut numbering, mut finished) = (memory.numbering, Vec::new());
        for (table, tally) in tables {
            let (table, candidates) = table.finish(tally, &finished, &mut numbering);
            if let Purpose::Family(port, audience) = table.table.purpose {
                let from = Address::new(self.task, audience.port(port));
                let mask = self.mask.as_ref().map(|mask| &mask.families[port]);
                table.send((&self.combine.families[port], mask), &candidates, from, outbox);
            }
            finished.push(table);
        }
        for Finished { table, columns, states } in finished {
            if let Purpose::Kept(member) = table.purpose {
                self.kept.push(Kept { member, columns, states: Arc::unwrap_or_clone(states) });
            }
        }
        for (&(top, audience), shortlist) in self.scope.tops.iter().zip(shortlists) {
            if audience == Audience::Others {
                self.offers.extend(shortlist.offers(&mut numbering).map(|it| (top, it)));
                continue;
            }
            let from = Address::new(self.task, audience.port(self.combine.port_of_top(top)));
            shortlist.send(&mut numbering, from, outbox);
        }
    }
}

impl Pending {
    fn new((combine, scope): (&Combine, &Scope), frame: &Frame, is_sharing: bool) -> Self {
        let own = |(family, it): (&Family, &Sending)| {
            let purpose = Purpose::Family(it.family, it.audience);
            (family.keys.clone(), Arc::clone(&it.parts), Arc::clone(&it.parts), purpose)
        };
        let whole =
            |keys, layout: Arc<Layout>, purpose| (keys, Arc::clone(&layout), layout, purpose);
        let kept = scope.kept.iter().map(|(index, parts)| {
            let member = &combine.members[*index];
            (
                member.keys.clone(),
                Arc::clone(&member.schema.layout),
                Arc::clone(parts),
                Purpose::Kept(*index),
            )
        });
        let families =
            scope.families(combine).map(|(family, it)| (family, &*it.parts)).collect_vec();
        let hubs = if is_sharing { hubs(&families, frame) } else { Vec::new() };
        let hubs =
            hubs.into_iter().map(|(keys, layout)| whole(keys, Arc::new(layout), Purpose::Hub));
        let all = hubs.chain(kept).chain(scope.families(combine).map(own));
        let coarseness = |keys: &Keys| {
            (Reverse(keys.leading.len()), keys.time.map_or(i64::MAX, |time| time.1.width_micros))
        };
        let is_ordered =
            |it: Purpose| matches!(it, Purpose::Family(f, _) if combine.families[f].is_ordered);
        let (mut memory, mut tables) = (Memory::default(), Vec::<(Table, Tally)>::new());
        for (keys, layout, parts, purpose) in all.sorted_by_key(|table| coarseness(&table.0)) {
            let is_finer = |&other: &usize| {
                let other = &tables[other].0;
                is_sharing
                    && !is_ordered(purpose)
                    && !is_ordered(other.purpose)
                    && other.keys.covers(&keys)
            };
            let finer: Vec<usize> = (0..tables.len()).filter(is_finer).collect();
            let is_own = |(part, _): &&(Part, Slot)| {
                parts.slot(part).is_some()
                    && finer.iter().all(|&other| tables[other].0.parts.slot(part).is_none())
            };
            let key = memory.numbering.key(&keys.all(), &combine.program.types_of(&keys.all()));
            let own = layout.parts.iter().filter(is_own).cloned();
            let tally = Tally::new(key, &layout, own, is_ordered(purpose));
            tables.push((Table { keys, key, layout, parts, purpose, finer }, tally));
        }
        let shortlist = |top| Shortlist::new(top, &combine.program, &mut memory.numbering);
        let tops = scope.tops.iter().map(|&(top, _)| &combine.tops[top]);
        Self { shortlists: tops.map(shortlist).collect(), memory, tables }
    }

    fn size_bytes(&self) -> usize {
        let numbering = &self.memory.numbering;
        let tables =
            self.tables.iter().map(|(table, tally)| tally.size_bytes(numbering.len(table.key)));
        numbering.size_bytes()
            + tables.chain(self.shortlists.iter().map(Shortlist::size_bytes)).sum::<usize>()
    }
}

/// Keys with few combinations in the batch, each of which covers several families, with all of
/// those families' parts.
fn hubs(families: &[(&Family, &Layout)], frame: &Frame) -> Vec<(Keys, Layout)> {
    if frame.rows < SAMPLE_ROWS || families.len() < 2 {
        return Vec::new();
    }
    let count = |key| match frame.whole(key) {
        // A batch spans a moment, so it hides how many times there are.
        Some(values) if !matches!(values.data_type(), DataType::Timestamp(..)) => {
            let mut dictionary = Dictionary::new(values.data_type());
            // Most keys that have many values show it at once.
            for rows in [4 * FEW_VALUES, SAMPLE_ROWS] {
                if dictionary.len() <= FEW_VALUES {
                    let rows = (0..frame.rows as u32).step_by(frame.rows / rows).collect_vec();
                    dictionary.assign(&take_rows(std::slice::from_ref(values), &rows)[0]);
                }
            }
            Some(dictionary.len()).filter(|&count| count <= FEW_VALUES).unwrap_or(usize::MAX)
        }
        _ => usize::MAX,
    };
    let mut counts: Map<ExprId, usize> = Map::default();
    let mut is_few = |a: &Keys, b: &Keys| {
        let keys = a.leading.iter().chain(&b.leading).unique();
        let values = keys.map(|&key| *counts.entry(key).or_insert_with(|| count(key)));
        a.times_nest(b) && values.fold(1, usize::saturating_mul) <= FEW_GROUPS
    };
    let mut hubs: Vec<(Keys, Layout, usize)> = Vec::new();
    for (Family { keys, .. }, layout) in families.iter().filter(|it| !it.0.is_ordered) {
        match hubs.iter_mut().find(|hub| is_few(&hub.0, keys)) {
            Some(hub) => {
                hub.0.cover(keys);
                hub.1.add_all(layout);
                hub.2 += 1;
            }
            None => hubs.push((keys.clone(), Layout::clone(layout), 1)),
        }
    }
    hubs.into_iter().filter(|hub| hub.2 > 1).map(|(keys, layout, _)| (keys, layout)).collect()
}

impl Table {
    /// Takes each part that is not its own from the smallest finer table that has it.
    fn finish(
        self,
        tally: Tally,
        earlier: &[Finished],
        numbering: &mut Numbering,
    ) -> (Finished, Candidates) {
        let wanted = self.layout.parts.iter().filter(|(part, _)| self.parts.slot(part).is_some());
        let mut missing: Vec<&(Part, Slot)> = wanted.collect();
        let mut sources = Vec::new();
        for fine in self.finer.iter().map(|&fine| &earlier[fine]).sorted_by_key(|f| f.states.len())
        {
            let mut pairs = Vec::new();
            missing.retain(|(part, to)| {
                let from = fine.table.parts.slot(part).and(fine.table.layout.slot(part));
                from.inspect(|&from| pairs.push((from, *to))).is_none()
            });
            if !pairs.is_empty() {
                let (keys, count) = (fine.coarsened(&self.keys), fine.states.len());
                let groups = numbering.assign(self.key, &keys, count, &mut Numbered::default());
                sources.push((fine, groups, pairs.into_iter().collect::<Mapping>()));
            }
        }
        let (mut states, candidates) = tally.finish(numbering.len(self.key));
        for (fine, groups, mapping) in sources {
            for (from, &to) in groups.iter().enumerate() {
                states.merge(to as usize, &fine.states, from, &mapping, 1);
            }
        }
        (
            Finished {
                columns: numbering.columns(self.key),
                table: self,
                states: Arc::new(states),
            },
            candidates,
        )
    }
}

impl Finished {
    /// Each group's value of keys that its own cover.
    fn coarsened(&self, keys: &Keys) -> Vec<ArrayRef> {
        let leading = &self.table.keys.leading;
        let places = keys.leading.iter().filter_map(|key| leading.iter().position(|k| k == key));
        let time = keys.time.map(|(_, bucket)| bucket.starts(&self.columns[leading.len()]));
        places.map(|place| Arc::clone(&self.columns[place])).chain(time).collect()
    }

    fn send(
        &self,
        (family, mask): (&Family, Option<&(Mapping, Vec<bool>)>),
        candidates: &Candidates,
        from: Address,
        outbox: &mut Outbox,
    ) {
        let own = &self.table.layout;
        let slots = own
            .parts
            .iter()
            .map(|(part, from)| (*from, family.layout.slot(part).expect("it is the family's")));
        let is_whole = mask.is_none() && Arc::ptr_eq(own, &family.layout);
        let sent: Mapping = slots
            .filter(|(_, to)| mask.is_none_or(|mask| mask.0.slots.contains(&(*to, *to))))
            .collect();
        let is_sent = |&(_, mut entry): &(usize, &[u8])| {
            let mut extreme = || codec::take_varint(&mut entry).expect("it was listed here");
            mask.is_none_or(|(_, extremes)| extremes[extreme() as usize])
        };
        let mut widened = States::new(&family.layout, 0);
        let (mut entries, partitions) =
            (candidates.by_group().filter(is_sent).peekable(), outbox.partitions());
        let groups = self.states.len();
        let (keys, owners) = place_groups(&self.columns, family.partition_keys, groups, partitions);
        let bytes =
            keys.size_bytes() + groups * self.states.group_bytes() + candidates.size_bytes();
        // The size of rare parts is not known.
        let home = outbox.home_for(bytes).filter(|_| groups > 0 && !self.states.has_rare());
        if home.is_some_and(|home| owners.iter().all(|it| *it == home)) {
            let mut values = ByteRows::with_capacity(groups, candidates.size_bytes());
            for group in 0..groups {
                let own = std::iter::from_fn(|| entries.next_if(|entry| entry.0 == group));
                values.push_with(|value| own.for_each(|entry| append(value, entry.1)));
            }
            let partials =
                Partials { keys, states: Arc::clone(&self.states), mapping: sent, values };
            return outbox.post_bundle(from, Arc::new(partials), bytes);
        }
        for (group, (key, owner)) in keys.iter().zip(owners).enumerate() {
            let mut has_parts = self.states.contributes(group, &sent);
            let is_own = |entry: &(usize, &[u8])| entry.0 == group;
            while has_parts || entries.peek().is_some_and(is_own) {
                outbox.post(from, owner, key, |value| {
                    if has_parts && is_whole {
                        self.states.encode(group, value);
                    } else {
                        widened.resize(0);
                        widened.resize(1);
                        if has_parts {
                            widened.merge(0, &self.states, group, &sent, 1);
                        }
                        widened.encode(0, value);
                    }
                    has_parts = false;
                    let full_bytes = value.len() + LETTER_BYTES;
                    while value.len() < full_bytes
                        && let Some((_, entry)) = entries.next_if(is_own)
                    {
                        value.extend_from_slice(entry);
                    }
                });
            }
        }
    }
}
