//! Reading a target's state together with the rows that it is still owed.
//!
//! The rows are combined as a drain would, and merged with the stored entries into edits that only
//! this read sees. A read of some keys decodes their stripes alone, and one of past times none.

use std::collections::BTreeSet;
use std::sync::Arc;

use arrow::array::ArrayRef;
use arrow::datatypes::DataType;
use itertools::Itertools;
use tidemark_base::{ArrangementId, Budget, PartitionId, Reservation, Result, stop};
use tidemark_state::{KeyRange, Next, StateRead, Visit};

use super::queue::{Chunks, Header, Terms};
use super::stripes_of;
use crate::operators::aggregate::{Combiner, Kept, Schema, States};
use crate::operators::arrangement::edits_of;
use crate::operators::operator::DeferredRows;
use crate::plan::deferral::{Deferral, Deferred, Kind};
use crate::plan::derived::Derived;
use crate::row::frame::{Frame, take_columns};
use crate::row::grouper::Grouper;
use crate::row::limits::{STRIPES, unlimited};
use crate::row::mail::{Address, Inbox, Outbox};
use crate::row::order::Order;
use crate::{Arrangement, Batch, ByteRows, Edits, Plan, Step, codec};

/// A version of one of so many partitions, and the memory that reading it may take.
#[derive(Clone, Copy)]
pub(crate) struct Source<'a> {
    pub state: &'a dyn StateRead,
    pub partitions: u32,
    pub memory: &'a Budget,
}

/// The waiting rows that some ranges of a target's keys can have.
struct Wanted {
    /// As bits.
    stripes: u64,
    /// The values of the queue's key have the numbers below this, unless all are wanted.
    keys: Option<(Grouper, usize)>,
}

impl Deferred {
    pub fn queue(&self) -> ArrangementId {
        self.0.queue
    }

    /// Whether it may be owed one of these queues, and these ranges are not of single values of its key.
    pub fn is_whole(&self, ranges: &[KeyRange], queues: &BTreeSet<ArrangementId>) -> bool {
        self.target().key.is_some()
            && queues.contains(&self.0.queue)
            && fixed_columns(&ranges.iter().collect_vec(), &self.key_types()).is_none()
    }

    /// As [`StateRead::scan`], with the rows that wait.
    pub fn scan(&self, source: Source, ranges: &[KeyRange], visit: &mut Visit) -> Result<()> {
        let (edits, _reserved) = self.edits(source, ranges)?;
        edits.scan_over(
            |visit| source.state.scan(self.target().state, ranges, visit),
            ranges,
            visit,
        )
    }

    /// What the rows that wait make of the entries in some ranges, and perhaps of others. They ascend.
    pub fn edits(&self, source: Source, ranges: &[KeyRange]) -> Result<(Edits, Reservation)> {
        let (deferral, target) = (&*self.0, self.target());
        let (header, mut edits) = (Header::load(source.state, deferral.queue)?, Edits::default());
        let mut reserved = source.memory.charge(0);
        let Some((terms, debt)) =
            header.terms.as_ref().and_then(|it| Some((it, it.debt(target.state)?)))
        else {
            return Ok((edits, reserved));
        };
        if let Some(derived) = target.derived() {
            let edits = self.recompute(derived, source, ranges)?;
            return reserved.try_grow_or_overdraw(edits.size_bytes()).map(|()| (edits, reserved));
        }
        let Wanted { stripes, mut keys } = self.wanted((&header, terms), ranges, source.partitions);
        let (combine, scope) = (&deferral.combine, deferral.read_scope(target, debt));
        let (mut combiner, reads) =
            (Combiner::within(combine, deferral.task, scope), combine.program.reads(&target.exprs));
        // Stripes share no group, so each is finished before the next is read.
        for number in (0..STRIPES).filter(|number| (stripes & header.waiting()) >> number & 1 == 1)
        {
            let (stripe, mut outbox) = (&header.stripes[number], Outbox::new(1));
            let (mut working, made_bytes) = (source.memory.charge(0), combiner.made_bytes());
            working.try_grow_or_overdraw(stripe.bytes as usize)?;
            let chunks = Chunks::load(source.state, deferral.queue, (number, stripe))?;
            chunks.for_each((terms, &reads), |mut columns, mut rows| {
                stop::check()?;
                if let Some((keys, count)) = &mut keys {
                    let key = terms.key.iter().map(|&it| Arc::clone(&columns[it])).collect_vec();
                    let numbers = (0..).zip(keys.assign(&key, rows));
                    let chosen =
                        numbers.filter(|it| (it.1 as usize) < *count).map(|it| it.0).collect_vec();
                    (columns, rows) = (take_columns(&columns, &reads, &chosen), chosen.len());
                }
                if rows > 0 {
                    combiner.push(
                        &Frame::new(&combine.program, &columns, rows),
                        &vec![1; rows],
                        &mut outbox,
                    );
                }
                let bytes =
                    stripe.bytes as usize + combiner.made_bytes().saturating_sub(made_bytes);
                working.try_grow_or_overdraw(bytes.saturating_sub(working.bytes()))
            })?;
            let own = self.finish(source.state, &mut combiner, &mut outbox)?;
            // They are held twice while they are sorted.
            reserved.try_grow_or_overdraw(2 * own.size_bytes())?;
            edits.extend(&own);
        }
        Ok((edits.sorted(), reserved))
    }

    /// Replaces all groups of those values of the queue's key that some ranges reach.
    fn recompute(&self, derived: &Derived, source: Source, ranges: &[KeyRange]) -> Result<Edits> {
        let ranges = match fixed_columns(&ranges.iter().collect_vec(), &self.key_types()) {
            Some((_, prefixes)) => prefixes.into_iter().dedup().map(KeyRange::prefix).collect(),
            None => vec![KeyRange::all()],
        };
        let (top, mut edits) = (self.0.source_of(self.target()).state, Edits::default());
        let top = self.0.targets.iter().position(|it| it.state == top).expect("it is a target");
        source.state.scan(self.target().state, &ranges, &mut |_, key, _| {
            edits.delete(key);
            Next::Continue
        })?;
        let top = Self(Arc::clone(&self.0), top);
        edits.extend(&derived.recompute(|visit| top.scan(source, &ranges, visit))?);
        Ok(edits.sorted())
    }

    fn key_types(&self) -> Vec<DataType> {
        let key = self.target().key.iter().flatten();
        key.map(|&it| self.0.stream.columns[it].data_type.arrow()).collect()
    }

    /// Merges what has been combined with the stored entries.
    fn finish(
        &self,
        state: &dyn StateRead,
        combiner: &mut Combiner,
        outbox: &mut Outbox,
    ) -> Result<Edits> {
        let (Deferral { combine, task, .. }, target) = (&*self.0, self.target());
        combiner.flush(outbox);
        edits_of(state, target.state, |arrangement| match target.kind {
            Kind::Member(member) => {
                merge(arrangement, &combine.members[member].schema, &combiner.take_kept())
            }
            Kind::Top(top) => {
                let mut inbox = Inbox::default();
                inbox.receive_own(outbox, PartitionId(0))?;
                let letters = inbox.take(Address::new(*task, combine.port_of_top(top)));
                combine.tops[top].ranking.update(arrangement, &letters.open()?).map(drop)
            }
            Kind::Derived(_) => unreachable!("it is recomputed"),
        })
    }

    fn wanted(
        &self,
        (header, terms): (&Header, &Terms),
        ranges: &[KeyRange],
        partitions: u32,
    ) -> Wanted {
        let (combine, all) = (&self.0.combine, Wanted { stripes: u64::MAX, keys: None });
        let (keys, bucket) = match self.target().kind {
            Kind::Member(member) => {
                (combine.members[member].keys.all(), combine.members[member].keys.time)
            }
            Kind::Top(top) => (combine.tops[top].keys(), None),
            Kind::Derived(_) => return all,
        };
        let (types, mut ranges) = (combine.program.types_of(&keys), ranges.iter().collect_vec());
        if let Some((_, bucket)) = bucket.filter(|(_, it)| Some(it.column) == terms.time)
            && let Some((_, prefixes)) = fixed_columns(&ranges, &types[..types.len() - 1])
        {
            let waiting = header.stripes.iter().filter(|it| it.rows > 0);
            let least = bucket.start(waiting.map(|it| it.least_time).min().unwrap_or(i64::MAX));
            let (least, mut prefixes) =
                (codec::map_time_key([codec::PRESENT; 9], |_| least), prefixes.into_iter());
            ranges.retain(|range| {
                range.reaches(&[prefixes.next().unwrap_or_default(), &least].concat())
            });
        }
        let types = &types[..terms.key.len()];
        let Some((columns, _)) = fixed_columns(&ranges, types) else { return all };
        let (keys, mut numbers) = (Batch::new(columns, vec![1; ranges.len()]), Grouper::new(types));
        numbers.assign(&keys.columns, keys.len());
        let (stripes, count) =
            (stripes_of(&keys, partitions).fold(0, |bits, it| bits | 1 << it.1), numbers.len());
        Wanted { stripes, keys: Some((numbers, count)) }
    }
}

/// The first columns of keys and their bytes, if each range has one value of them.
fn fixed_columns<'a>(
    ranges: &[&'a KeyRange],
    types: &[DataType],
) -> Option<(Vec<ArrayRef>, Vec<&'a [u8]>)> {
    let mut rests = ranges.iter().map(|range| &range.start[..]).collect_vec();
    let columns = codec::decode_keys(types, &mut rests).ok()?;
    let prefix = |(range, rest): (&&'a KeyRange, &[u8])| {
        let prefix = &range.start[..range.start.len() - rest.len()];
        let is_within = |end: &Vec<u8>| {
            end.starts_with(prefix) || Some(end) == KeyRange::prefix(prefix).end.as_ref()
        };
        range.end.as_ref().is_some_and(is_within).then_some(prefix)
    };
    Some((columns, ranges.iter().zip(rests).map(prefix).collect::<Option<_>>()?))
}

/// Adds partial results to an aggregate's stored groups.
fn merge(arrangement: &mut Arrangement, schema: &Schema, partials: &[Kept]) -> Result<()> {
    let (mut keys, mut places) = (ByteRows::default(), Vec::new());
    let whole = schema.layout.mapping_from(&schema.layout);
    for Kept { columns, states, .. } in partials {
        let own = codec::encode_keys(columns, states.len());
        for (group, key) in own.iter().enumerate().filter(|it| states.contributes(it.0, &whole)) {
            keys.push(key);
            places.push((states, group));
        }
    }
    let order = Order::of(&keys);
    let keys = order.firsts(&keys);
    let stored = arrangement.values_of(&keys.slices())?;
    let (mut edits, mut sum) = (Edits::default(), States::new(&schema.layout, 0));
    for (index, equal) in order.groups().enumerate() {
        sum.resize(0);
        sum.resize(1);
        if let Some(mut value) = stored.get(index) {
            sum.add_encoded(0, &mut value)?;
        }
        for &(states, group) in equal.iter().map(|&it| &places[it as usize]) {
            sum.merge(0, states, group, &whole, 1);
        }
        edits.put_with(keys.get(index), |value| sum.encode(0, value));
    }
    arrangement.write(edits);
    Ok(())
}

impl Plan {
    /// As [`StateRead::scan`] in one of so many partitions, with the rows that are deferred.
    pub(crate) fn scan(
        &self,
        (state, partitions): (&dyn StateRead, u32),
        id: ArrangementId,
        ranges: &[KeyRange],
        visit: &mut Visit,
    ) -> Result<()> {
        match self.deferrals.by_target.get(&id) {
            // An epoch cannot give up, so only the policy's limit on a queue bounds this.
            Some(deferred) => {
                deferred.scan(Source { state, partitions, memory: &unlimited() }, ranges, visit)
            }
            None => state.scan(id, ranges, visit),
        }
    }
}

impl DeferredRows for Step {
    fn may_wait_for(&self, target: ArrangementId) -> bool {
        self.plan.deferrals.by_target.contains_key(&target)
    }

    fn edits(
        &self,
        state: &dyn StateRead,
        target: ArrangementId,
        ranges: &[KeyRange],
    ) -> Result<Edits> {
        let Some(deferred) = self.plan.deferrals.by_target.get(&target) else {
            return Ok(Edits::default());
        };
        let source = Source { state, partitions: self.partitions, memory: &unlimited() };
        Ok(deferred.edits(source, ranges)?.0)
    }
}
