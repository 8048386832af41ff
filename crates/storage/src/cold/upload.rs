//! Carrying out a plan: encoding its objects one by one, and the entry that lists them.

use std::sync::Arc;

use arrow::array::{BooleanArray, BooleanBufferBuilder};
use bytes::Bytes;
use tidemark_base::{Code, Epoch, Error, Position, Result};
use tidemark_catalog::Relation;

use super::list::{List, Replacement, Step};
use super::naming::Naming;
use super::object::{ColdPiece, Name, Object};
use super::plan::Moment;
use super::tombstones::Buried;
use crate::entry::Entry;
use crate::expiry::{Expired, Reach, Summarize};
use crate::policy::Capacity;
use crate::purge::{Survivors, surviving_guests};
use crate::region::Region;
use crate::scan::Piece;
use crate::segment::{Merged, Segment, Source, encode_object};
use crate::{all_at_home, guests};

/// One change to a stream's objects.
pub struct Plan {
    pub(super) stream: Arc<Relation>,
    pub(super) moment: Moment,
    pub(super) version: Position,
    pub(super) list: Arc<List>,
    /// The announced names that it has not used yet.
    pub(super) names: Vec<Name>,
    /// No readable epoch has the rows up to here.
    pub(super) start: Position,
    pub(super) buried: Buried,
    pub(super) purges_through: Epoch,
    pub(super) has_purged: bool,
    /// The leader's remains, and whether they differ from the log's.
    pub(super) expired: Expired,
    pub(super) has_own_remains: bool,
    pub(super) expiring: Option<(Vec<Piece>, Reach)>,
    /// Those that are yet to be encoded.
    pub(super) groups: Vec<Group>,
    pub(super) replacement: Replacement,
}

/// What goes into one object: some objects, and then the segments that follow them in the log.
pub(super) struct Group {
    pub holds_guests: bool,
    pub objects: Vec<ColdPiece>,
    pub segments: Vec<Arc<Segment>>,
    pub rows: usize,
    pub plain_bytes: usize,
}

impl Group {
    pub fn new(holds_guests: bool, (rows, plain_bytes): (usize, usize)) -> Self {
        Self { holds_guests, objects: Vec::new(), segments: Vec::new(), rows, plain_bytes }
    }

    /// Counts more rows, if they fit.
    pub fn grow(&mut self, (rows, plain_bytes): (usize, usize), capacity: Capacity) -> bool {
        let grown = (self.rows + rows, self.plain_bytes + plain_bytes);
        capacity.holds(grown.0, grown.1).then(|| (self.rows, self.plain_bytes) = grown).is_some()
    }
}

impl Plan {
    /// At most how many objects it writes.
    pub fn objects(&self) -> usize {
        self.groups.len()
    }

    /// Whether it follows the `Begin` at this position, and that has named enough objects.
    pub fn is_begun_at(&self, position: Position) -> bool {
        self.version == position && self.groups.len() <= self.names.len()
    }

    /// The address and contents of the next object, which the caller must store. Blocks.
    pub fn next_object(&mut self, region: &Region) -> Result<Option<(String, Bytes)>> {
        while let Some(group) = self.groups.pop() {
            if let Some(object) = self.encode(region, group)? {
                return Ok(Some(object));
            }
        }
        Ok(None)
    }

    fn encode(&mut self, region: &Region, mut group: Group) -> Result<Option<(String, Bytes)>> {
        let naming = Naming::of(&self.stream);
        let named = naming.apply(&self.stream);
        let table = if group.holds_guests { guests::table(&named) } else { named };
        // Flushes wait for the workspace, so the store must not be asked while it is held.
        group.objects.iter_mut().try_for_each(ColdPiece::fetch)?;
        let mut inputs = group.objects.iter().map(ColdPiece::open).collect::<Result<Vec<_>>>()?;
        inputs.extend(group.segments.iter().cloned());
        let _workspace = region.workspace(group.rows, group.plain_bytes);
        let all = Merged::new(&table, &inputs)?;
        let kept = self.kept(region, (&table, &group), &inputs, &all)?;

        self.replacement.removed.extend(group.objects.iter().map(|it| it.object.key()));
        let purged_through = Some(self.purges_through);
        if let ([only], [], 0) = (&group.objects[..], &group.segments[..], kept.false_count()) {
            self.replacement.added.push(Object { purged_through, ..Object::clone(&only.object) });
            return Ok(None);
        }
        if kept.true_count() == 0 {
            return Ok(None);
        }
        let (rows, homes) = (Survivors { all, kept }, &self.moment.homes);
        let is_home = match table.shard_by() {
            Some(key) => all_at_home(
                &rows.column(&table, key)?,
                (crate::guests::host_of(table.id).unwrap_or(table.id), region.id),
                homes,
            )?,
            None => true,
        };
        let (info, trailer, contents) = encode_object(&table, &rows)?;
        let name = self.names.pop().ok_or_else(|| Error::internal("an object has no name"))?;
        let (object, is_home_among) =
            (Object::new(name, &table, &info, trailer), if is_home { homes.regions } else { 0 });
        let known = self.list.namings.iter().position(|known| *known == naming);
        self.replacement.naming = known.is_none().then_some(naming);
        let naming = known.unwrap_or(self.list.namings.len()) as u32;
        self.replacement.added.push(Object { naming, purged_through, is_home_among, ..object });
        Ok(Some((self.list.url(name), contents)))
    }

    /// Whether each of a group's rows, in log order, belongs in its object.
    fn kept(
        &mut self,
        region: &Region,
        (table, group): (&Relation, &Group),
        inputs: &[Arc<Segment>],
        all: &Merged,
    ) -> Result<BooleanArray> {
        let (mut within, mut spans) = (BooleanBufferBuilder::new(group.rows), Vec::new());
        for (index, input) in inputs.iter().enumerate() {
            let is_hot = index >= group.objects.len();
            let after = if is_hot { self.start.max(self.list.through) } else { self.start };
            for span in input.read_writes()? {
                let is_within = after < span.position && span.position <= self.replacement.through;
                within.append_n(span.rows as usize, is_within);
                spans.push(span);
            }
        }
        let deleted = self.buried.deleted(group.holds_guests, self.purges_through);
        let guests = deleted.has_foreign(region.id).then(|| surviving_guests(table, all, &deleted));
        let survivors = deleted.survivors(region.id, &spans).into_iter().chain(guests.transpose()?);
        let within = within.finish();
        let kept = survivors.fold(within.clone(), |kept, survivors| &kept & &survivors);
        self.has_purged |= kept != within;
        Ok(kept.into())
    }

    /// Takes the rows that expire into the remains, as [`Region::expire`] does. Blocks. It fails
    /// while the store is away, but an object that is lost only leaves a gap.
    pub fn sum_up(&mut self, summarize: Option<Summarize>) -> Result<()> {
        let Some((pieces, reach)) = &mut self.expiring else { return Ok(()) };
        match pieces.iter_mut().try_for_each(Piece::fetch) {
            Err(error) if error.code == Code::LOST_OBJECT => {
                self.expired.add(&[], *reach, summarize.and(Some(&|_, _, _| None)))
            }
            fetched => fetched.map(|()| self.expired.add(pieces, *reach, summarize))?,
        }
        (self.expired.epoch, self.has_own_remains) = (self.moment.cut.epoch, true);
        Ok(())
    }

    /// The entry that makes the change. Every object must be known to be whole by then.
    pub fn finish(self) -> Bytes {
        let Self { stream, moment, version, mut expired, mut replacement, .. } = self;
        assert!(self.groups.is_empty(), "a plan is finished before its objects are written");
        if self.expiring.is_some() || self.start > Position(0) {
            replacement.oldest_whole = replacement.oldest_whole.max(moment.oldest.epoch);
        }
        replacement.final_epoch =
            if self.has_purged { self.purges_through } else { self.buried.final_epoch };
        expired.confine_to(replacement.through);
        replacement.expired = self.has_own_remains.then_some(expired);
        let step = Step::Replace(Box::new(replacement));
        Entry::Cold { stream: stream.id, version, at: moment.now, step }.seal(&[])
    }
}
