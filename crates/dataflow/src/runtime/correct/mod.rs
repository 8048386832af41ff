//! Corrections: writes that delete rows of a stream.
//!
//! The deleted rows travel like any others, with a weight of -1, which is all that counts, sums and
//! the operators that store their input need. Two things are added.
//!
//! **A row is deleted once.** Each correction *claims* its rows by identity, and is rejected if
//! another has claimed one of them since it read them ([`claims`]).
//!
//! **Extremes are mended.** Over a stream, `min`, `max` and top-N keep only the winners of their
//! *contests* ([`contest`]). If a correction deletes one, only the stream's rows can tell who is
//! next, and no epoch waits for that scan:
//!
//! 1. The epoch *postpones* the correction: it rejects the write, and starts a *watch* on each such
//!    group, which notes the best rows that come and go from then on ([`judge`], [`watch`]).
//! 2. The writer scans those groups' rows at that epoch, without its own ([`rescan`]). Those
//!    that retention has deleted were tallied as they went ([`remains`]).
//! 3. It sends the write again with the runners-up. Together with the watch they give the group's
//!    extremes at any later epoch, unless one of them has been deleted, which postpones it again.

mod claims;
mod heirlooms;
mod judge;
mod remains;
mod rescan;
mod watch;

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use arrow::array::RecordBatch;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidemark_base::{
    ArrangementId, CohortId, Epoch, Map, Parcel, PartitionId, RegionId, RelationId, Result, RowSet,
    Timestamp, WriteAt, codec as stored, env,
};
use tidemark_catalog::Op;

pub use claims::LONGEST_CORRECTION;

use crate::plan::contest::{Site, Standings, Tally, Wanted};
pub(crate) use heirlooms::{Heirloom, heirlooms_of};
pub(crate) use judge::Corrections;
pub use remains::Summarizer;
pub use rescan::{Age, Findings, Inquiry, KeyValues, Postponement, Rescan};
pub(crate) use watch::Mending;

use crate::operators::ids::cohort_of;
use crate::plan::threads::side_by_side;
use crate::row::mail::{Outbox, Port};
use crate::{Batch, Step, codec};

/// What the epoch needs to know of a correction, besides its rows.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Note {
    /// Random, and the same each time that the write is sent.
    pub id: u64,
    /// When the oldest epoch that it read was pinned.
    pub read_at: Timestamp,
    /// An epoch that is pinned after this rejects it, because its intents may be abandoned.
    pub deadline: Timestamp,
    pub intents: Vec<WriteAt>,
    pub claims: BTreeMap<RelationId, Arc<RowSet>>,
    pub mends: Vec<Mends>,
    /// For a move: the stream and the epoch whose last strays in this write's region it takes.
    pub homed: Option<(RelationId, Epoch)>,
}

/// Some groups of one site, each as its key and its [`Mend`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Mends {
    vertex: ArrangementId,
    encoded: Bytes,
}

/// The runners-up of one group's lost contests, as of the epoch that began to watch it.
#[derive(Serialize, Deserialize)]
struct Mend {
    since: Epoch,
    best: watch::Replacement,
}

/// What the epoch's record must say of corrections and moves. Only partition 0 has any.
#[derive(Debug, Default)]
pub struct Effects {
    /// The intents of the accepted writes.
    pub enacted: Vec<WriteAt>,
    /// The intents that their regions have logged as enacted.
    pub decided: Vec<WriteAt>,
    pub homed: Vec<(RelationId, RegionId, Epoch)>,
}

/// What a reader can tell of a correction by itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Objection {
    /// It can never be accepted.
    Conflict,
    /// It may be sent again.
    NotNow,
}

fn post(outbox: &mut Outbox, port: Port, to: PartitionId, key: &[u8], value: &impl Serialize) {
    outbox.post(port.into(), to, key, |bytes| bytes.extend(stored::to_vec(value)));
}

/// Tells every partition of a correction.
#[derive(Serialize, Deserialize)]
struct Submission {
    at: WriteAt,
    id: u64,
    objection: Option<Objection>,
}

/// What a correction takes from one group's contests. Its letter's key is the group's.
#[derive(Serialize, Deserialize)]
struct Loss {
    at: WriteAt,
    vertex: ArrangementId,
    removed: Vec<Tally>,
    mend: Option<Mend>,
}

/// Gives each part of a write that has rows of a corrected stream to a visitor, without the rows that
/// it deletes and that this cohort never had.
pub type Parts<'a> =
    dyn Fn(CohortId, &mut dyn FnMut(RelationId, Op, &RecordBatch)) -> Result<()> + Sync + 'a;

/// A reader's work on one correction, beside giving its rows to a [`Reader`](crate::Reader).
pub struct Correction<'a> {
    pub step: &'a Step,
    pub at: WriteAt,
    pub note: &'a Note,
    pub parts: &'a Parts<'a>,
}

impl Correction<'_> {
    /// Up to `threads` work on the plan's sites, one site each at a time.
    pub fn read(&self, objection: Option<Objection>, threads: usize) -> Result<Vec<Parcel>> {
        let Self { step, at, note, .. } = *self;
        let mut outbox = Outbox::new(step.partitions);
        let is_late = step.now > note.deadline || step.now.since(note.read_at) > LONGEST_CORRECTION;
        let is_early = note.claims.keys().any(|stream| step.holds_corrections(*stream));
        let objection = match objection {
            _ if is_late => Some(Objection::Conflict),
            None if is_early => Some(Objection::NotNow),
            objection => objection,
        };
        let submission = stored::to_vec(&Submission { at, id: note.id, objection });
        outbox.broadcast(Port::Submissions.into(), &[], &submission);
        if objection.is_some() {
            return Ok(outbox.take_all());
        }
        post(&mut outbox, Port::Intents, PartitionId(0), &[], &(at, &note.intents, note.homed));
        claims::post(at, note, &mut outbox);
        let is_touched = |site: &&Arc<Site>| note.claims.keys().any(|stream| site.reads(*stream));
        let sites = Mutex::new(step.plan.sites()?.values().filter(is_touched));
        let others = (1..threads).map(|_| Outbox::new(step.partitions));
        let mut desks = Vec::from_iter([outbox].into_iter().chain(others).map(|it| (it, Ok(()))));
        side_by_side(&mut desks, |(outbox, outcome)| {
            let mut sites = std::iter::from_fn(|| sites.lock().ok()?.next());
            *outcome = env::contain(|| sites.try_for_each(|site| self.post_losses(site, outbox)));
        });
        let mut parcels = Vec::new();
        for (mut outbox, outcome) in desks {
            parcels.extend(outcome.map(|()| outbox.take_all())?);
        }
        Ok(parcels)
    }

    fn post_losses(&self, site: &Site, outbox: &mut Outbox) -> Result<()> {
        let (mut removed, mut added) = (Standings::default(), Standings::default());
        let wanted = Wanted::All(self.step.partitions);
        (self.parts)(cohort_of(site.vertex), &mut |table, op, rows| match op {
            Op::Insert if !site.is_aggregate() => {}
            Op::Insert => site.enter(table, &Batch::inserting(rows), wanted, &mut added),
            _ => site.enter(table, &Batch::inserting(rows), wanted, &mut removed),
        })?;
        let mut mends = Map::<&[u8], &[u8]>::default();
        for Mends { encoded, .. } in self.note.mends.iter().filter(|it| it.vertex == site.vertex) {
            let mut rest = &encoded[..];
            while !rest.is_empty() {
                mends.insert(codec::take_bytes(&mut rest)?, codec::take_bytes(&mut rest)?);
            }
        }
        for (key, owner, mut removed) in removed.into_groups() {
            let added = added.get(&key).unwrap_or_default();
            removed.iter_mut().zip(added).for_each(|(removed, added)| removed.offset(added));
            if removed.iter().any(|tally| !tally.best.is_empty()) {
                let mend = mends.get(&key[..]).map(|mend| stored::from_slice(mend)).transpose()?;
                let loss = Loss { at: self.at, vertex: site.vertex, removed, mend };
                post(outbox, Port::Losses, owner, &key, &loss);
            }
        }
        Ok(())
    }
}

/// Passes on to the epoch's record that a region has logged these intents as enacted.
pub fn report_decided(step: &Step, intents: &[WriteAt]) -> Vec<Parcel> {
    let mut outbox = Outbox::new(step.partitions);
    post(&mut outbox, Port::Decided, PartitionId(0), &[], &intents);
    outbox.take_all()
}
