//! Turns an attempt's changes into those of the store, and adds a slice of each pass to them.
//!
//! A slice is read from the version that the attempt builds on, and changes nothing that a reader
//! can see. The attempt's own changes go on top of it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tidemark_base::{ArrangementId, Result};
use tidemark_state::{Changes, Run, RunBuilder, StateRead, compare};

use crate::directory::{Directory, Sealed};
use crate::pass::{Moves, Slice};
use crate::watch::{Kind, MAX_PARTS, Watch};
use crate::{Form, Forms, Policy, Strings, ids};

/// A pass may take this many entries for each that is written, so it keeps up.
const CREDIT_PER_WRITE: usize = 3;
/// It takes at most so many of the policy's slices in one epoch.
const MAX_SLICES: usize = 8;
const SAMPLES_PER_RUN: usize = 64;
/// Arrangements that have no pass and no writes are looked at so many times in a unit.
const ROUNDS_PER_UNIT: i64 = 3600;

/// The arrangements whose keys have a time.
pub type Sealable = BTreeMap<ArrangementId, Arc<dyn Form>>;

/// What an epoch may seal.
#[derive(Clone, Copy)]
pub struct Work<'a> {
    pub policy: Policy,
    pub sealable: &'a Sealable,
    /// In microseconds. No later time is sealed.
    pub now: i64,
}

/// A partition's owner keeps one from epoch to epoch. A new one, or one that has seen attempts which
/// were aborted, does just as well but for when it starts passes.
#[derive(Default)]
pub struct Sealer {
    watches: BTreeMap<ArrangementId, Watch>,
    /// The arrangements that had a pass after the last attempt.
    busy: BTreeSet<ArrangementId>,
    /// The one of those that last had a slice whatever was written.
    last_turn: ArrangementId,
    last_round: i64,
    /// How many hot entries it has put in tiles.
    pub sealed_entries: u64,
}

impl Sealer {
    /// Whether it is likely to replace the next attempt's run of an arrangement.
    pub fn is_busy_with(&self, id: ArrangementId) -> bool {
        self.busy.contains(&id)
    }

    /// Every attempt's changes must pass through here, with or without `work`. They are to be staged on
    /// `stored`, which is the store's version and not a [layered](crate::Layered) one.
    pub fn amend(
        &mut self,
        (stored, forms): (&dyn StateRead, Forms),
        changes: &mut Changes,
        work: Option<Work>,
    ) -> Result<()> {
        let has_sealed = ids::DIRECTORIES.into_iter().any(|all| stored.stored_bytes(all) > 0);
        if !has_sealed && work.is_none() {
            return Ok(());
        }
        let mut due = BTreeSet::from_iter(changes.runs.keys().copied());
        due.extend(work.iter().flat_map(|work| self.due(work)));
        due.retain(|id| !changes.dropped.iter().any(|range| range.contains(id)));
        let companions = changes.dropped.iter().filter_map(ids::companions);
        let companions =
            companions.filter(|[.., directories]| stored.stored_bytes(directories.clone()) > 0);
        changes.dropped.extend(Vec::from_iter(companions.flatten()));
        for id in due {
            let work = work.filter(|it| it.sealable.contains_key(&id));
            let known = Sealed::exists(stored, id).then(|| Sealed::read(stored, id, forms));
            let sealed = known.transpose()?.flatten().or_else(|| {
                let work =
                    work.filter(|it| stored.stored_bytes(id..id.next()) > it.policy.least_bytes)?;
                let form = work.sealable[&id].clone();
                let directory = Directory { form: form.to_bytes(), ..Directory::default() };
                Some(Sealed::new(id, form, directory))
            });
            if let Some(sealed) = sealed {
                self.amend_one((stored, sealed), changes, work)?;
            }
        }
        Ok(())
    }

    /// The arrangements to look at even if nothing has written to them.
    fn due(&mut self, work: &Work) -> Vec<ArrangementId> {
        let next = self.busy.range(self.last_turn.next()..).chain(&self.busy).next();
        self.last_turn = next.copied().unwrap_or_default();
        if work.now.abs_diff(self.last_round) < (work.policy.unit_micros() / ROUNDS_PER_UNIT) as u64
        {
            return vec![self.last_turn];
        }
        self.last_round = work.now;
        self.watches.retain(|id, _| work.sealable.contains_key(id));
        self.busy.clear();
        work.sealable.keys().copied().collect()
    }

    fn amend_one(
        &mut self,
        (stored, mut sealed): (&dyn StateRead, Sealed),
        changes: &mut Changes,
        work: Option<Work>,
    ) -> Result<()> {
        let (id, before, mut moves) = (sealed.id, sealed.directory.clone(), None);
        let own = changes.runs.get(&id).filter(|run| !run.is_empty()).cloned();
        let mut watch =
            work.map(|it| (self.watches.entry(id).or_insert_with(|| Watch::new(it.now)), it));
        if let Some((watch, work)) = &mut watch {
            let turn = if self.last_turn == id { work.policy.slice_rows } else { 0 };
            let credit = turn + CREDIT_PER_WRITE * own.as_ref().map_or(0, Run::len);
            let mut passes = Passes { stored, sealed: &mut sealed, watch, work, moves: &mut moves };
            match passes.go_on(Kind::Sealing, credit)? | passes.go_on(Kind::Rewriting, credit)? {
                true => self.busy.insert(id),
                false => self.busy.remove(&id),
            };
        }
        let deleted = own.as_ref().map(|run| note_changes(&mut sealed, run, watch)).transpose()?;
        let Moves { hot, tombstones, tiles } = moves.unwrap_or_default();
        self.sealed_entries += hot.len() as u64;
        let runs = [
            (id, with_deletes(own, &hot)?),
            (ids::tombstones(id), with_deletes(deleted, &tombstones)?),
            (ids::tiles(id), tiles),
            (ids::directory(id), (sealed.directory != before).then(|| sealed.directory.to_run())),
        ];
        let runs = runs.into_iter().filter_map(|(id, run)| Some((id, run?)));
        changes.runs.extend(runs.filter(|it| !it.1.is_empty()));
        Ok(())
    }
}

/// One arrangement's passes in one epoch.
struct Passes<'a> {
    stored: &'a dyn StateRead,
    sealed: &'a mut Sealed,
    watch: &'a mut Watch,
    work: &'a Work<'a>,
    /// Those of the epoch's one slice. A second would not find what the first has written.
    moves: &'a mut Option<Moves>,
}

impl Passes<'_> {
    /// Takes a slice if it has the credit for one. Returns whether there is more to do.
    fn go_on(&mut self, kind: Kind, credit: usize) -> Result<bool> {
        let (Work { policy, now, .. }, directory) = (self.work, &self.sealed.directory);
        let place =
            directory.passes.iter().position(|it| it.sources.is_empty() == (kind == Kind::Sealing));
        let due = match (place, kind) {
            (Some(place), _) => Some((directory.passes[place].times.clone(), 0)),
            (None, Kind::Sealing) => {
                self.watch.next_sealing(directory, policy, *now).map(|it| (it, MAX_PARTS))
            }
            (None, Kind::Rewriting) => self.watch.next_rewrite(directory, policy, *now),
        };
        let Some((times, parts)) = due else { return Ok(false) };
        let credits = &mut self.watch.credits[kind as usize];
        *credits += credit;
        if *credits < policy.slice_rows || self.moves.is_some() {
            return Ok(true);
        }
        let quota = std::mem::take(credits).min(MAX_SLICES * policy.slice_rows);
        let pass =
            place.map_or_else(|| directory.plan_pass(times), |it| directory.passes[it].clone());
        let slice = Slice::read((self.stored, self.sealed), &pass, quota)?;
        if kind == Kind::Sealing {
            if place.is_none() {
                self.watch.note_sealing(pass.times.end);
            }
            self.watch.left_rows += slice.skipped;
            if place.is_none() && slice.is_last() && slice.len() < policy.tile_rows {
                self.watch.left_rows += slice.len();
                return Ok(false);
            }
        }
        if place.is_none() {
            slice.start(self.sealed, pass, policy, parts);
        }
        let place = place.unwrap_or(self.sealed.directory.passes.len().saturating_sub(1));
        *self.moves = Some(slice.write((self.stored, self.sealed), (place, policy))?);
        Ok(true)
    }
}

/// Marks the periods that a run changes, and returns the tombstones of its deletes.
fn note_changes(
    sealed: &mut Sealed,
    run: &Run,
    mut watch: Option<(&mut Watch, Work)>,
) -> Result<Run> {
    let (mut tombstones, mut times) = (RunBuilder::new(), Vec::new());
    let (horizon, stride) = (sealed.directory.horizon(), run.len().div_ceil(SAMPLES_PER_RUN));
    let mut until_sample = 0;
    run.for_each(|key, value| {
        let Some(time) = sealed.form.time(key) else { return };
        if until_sample == 0 {
            times.push(time);
            until_sample = stride;
        }
        until_sample -= 1;
        if time >= horizon {
            return;
        }
        if value.is_none() && sealed.directory.period_of(time, key).is_some() {
            tombstones.push(key, Some(&[]));
        }
        if sealed.directory.pass_before(time, key).is_none_or(|it| !it.takes_hot) {
            let place = sealed.directory.place_of(time);
            let period = &mut sealed.directory.periods[place];
            period.is_changed = true;
            watch.iter_mut().for_each(|(watch, work)| watch.note_change(period.id, work.now));
        }
    })?;
    if let Some((watch, work)) = watch {
        watch.note_writes((&times, run.len()), &work.policy, work.now);
    }
    Ok(tombstones.finish())
}

/// A run, and deletes of those of some ascending keys that it lacks.
fn with_deletes(run: Option<Run>, keys: &Strings) -> Result<Option<Run>> {
    if keys.is_empty() {
        return Ok(run);
    }
    let (mut keys, mut all) = (keys.iter().peekable(), RunBuilder::new());
    let mut push = |key: &[u8], value: Option<&[u8]>| {
        while let Some(gone) = keys.next_if(|it| compare(it, key).is_le()) {
            if gone != key {
                all.push(gone, None);
            }
        }
        all.push(key, value);
    };
    run.map_or(Ok(()), |run| run.for_each(&mut push))?;
    keys.for_each(|key| all.push(key, None));
    Ok(Some(all.finish()))
}
