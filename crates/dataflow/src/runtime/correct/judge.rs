//! An owner's verdict on the corrections of an epoch.
//!
//! Stage 0 decides what this partition's keys and groups say of each, and tells all partitions.
//! Stage 1 knows every verdict, and stores the claims, mends and watches that follow from them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use serde::de::DeserializeOwned;
use tidemark_base::{ArrangementId, PartitionId, Result, Timestamp, WriteAt, codec as stored};
use tidemark_state::KeyRange;

use super::claims::Claims;
use super::watch::{self, GroupId, MARKER, Mending, Replacement, Watch, Watched};
use super::{Effects, Loss, Objection, Port, Submission};
use crate::operators::arrangement::Overlay;
use crate::operators::ids::{CLAIMS, WATCHES};
use crate::plan::best::Best;
use crate::plan::contest::{Site, Tally};
use crate::row::mail::{Inbox, Outbox};
use crate::runtime::workspace::Workspace;
use crate::{Edits, Step};

/// A writer that has not come back by then has to start its rescan again.
const WATCH_FOR: Duration = Duration::from_secs(600);

/// What the corrections of one epoch do in one partition.
#[derive(Default)]
pub(crate) struct Corrections {
    pub(crate) sites: BTreeMap<ArrangementId, Mending>,
    /// Each correction's id.
    submitted: BTreeMap<WriteAt, u64>,
    claims: Claims,
    losses: Vec<(GroupId, Judged)>,
    /// Changes to the stored watches.
    edits: Edits,
    effects: Effects,
}

/// A loss, and what it does to its group.
struct Judged {
    at: WriteAt,
    removed: Vec<Tally>,
    /// By contest: whether it takes a winner, and the rest cannot be told from what is stored.
    needs_rescan: Vec<bool>,
    /// Absent if it lacks a valid mend.
    replacement: Option<Replacement>,
}

impl Judged {
    fn new(site: &Site, loss: Loss, stored: &[Tally], watch: Option<&Watch>) -> Self {
        let (mut needs_rescan, mut replacement) =
            (vec![false; stored.len()], Some(vec![None; stored.len()]));
        for (contest, (removed, stored)) in loss.removed.iter().zip(stored).enumerate() {
            if removed.best.first().is_none_or(|best| Some(best) > stored.best.last()) {
                continue;
            }
            let winners = survivors(site, stored, removed).or_else(|| {
                needs_rescan[contest] = true;
                watch?.winners(loss.mend.as_ref()?, contest, site.limit())
            });
            match (&mut replacement, winners) {
                (Some(replacement), Some(winners)) => replacement[contest] = Some(winners),
                _ => replacement = None,
            }
        }
        Self { at: loss.at, removed: loss.removed, needs_rescan, replacement }
    }

    fn mends(&self) -> bool {
        self.replacement.iter().flatten().any(Option::is_some)
    }
}

/// What is left of a contest, if all its rows are stored or all are removed.
fn survivors(site: &Site, stored: &Tally, removed: &Tally) -> Option<Best> {
    if site.is_aggregate() {
        return (removed.rows == stored.rows).then(Best::default);
    }
    (stored.best.len() < site.limit()).then(|| stored.best.without(&removed.best))
}

fn values<T: DeserializeOwned>(inbox: &mut Inbox, port: Port) -> Result<Vec<T>> {
    let letters = inbox.take(port.into());
    letters.open()?.into_iter().map(|(_, value)| stored::from_slice(value)).collect()
}

impl Corrections {
    /// Adds the corrections that are in conflict to `rejected`, and broadcasts the postponed ones.
    /// Those that are `early` cannot be judged yet, because the stored groups lack deferred rows.
    pub fn judge(
        step: &Step,
        workspace: &mut Workspace,
        (inbox, outbox): (&mut Inbox, &mut Outbox),
        (early, rejected): (&BTreeSet<WriteAt>, &mut BTreeSet<WriteAt>),
    ) -> Result<()> {
        let (mut this, mut postponed) = (Self::default(), BTreeSet::new());
        this.load_watches(step, workspace)?;
        for Submission { at, id, objection } in values(inbox, Port::Submissions)? {
            this.submitted.insert(at, id);
            match objection {
                Some(Objection::Conflict) => _ = rejected.insert(at),
                Some(Objection::NotNow) => _ = postponed.insert(at),
                None => postponed.extend(early.get(&at)),
            }
        }
        this.claims = Claims::open(&inbox.take(Port::Claims.into()))?;
        this.claims.judge(&workspace.arrangement(CLAIMS), step.now, rejected)?;
        let mut losses = BTreeMap::<_, BTreeMap<Vec<u8>, Vec<Loss>>>::new();
        for (key, value) in inbox.take(Port::Losses.into()).open()? {
            let loss: Loss = stored::from_slice(value)?;
            if early.contains(&loss.at) {
                continue;
            }
            losses.entry(loss.vertex).or_default().entry(key.to_vec()).or_default().push(loss);
        }
        for (vertex, groups) in losses {
            let Some(site) = step.plan.sites()?.get(&vertex) else { continue };
            this.judge_losses(site, workspace, groups, &mut postponed)?;
        }
        for at in postponed {
            outbox.broadcast(Port::Postponed.into(), &[], &stored::to_vec(&at));
        }
        workspace.corrections = this;
        Ok(())
    }

    /// Whether any group of this partition is watched.
    pub fn is_watching(&self) -> bool {
        !self.sites.is_empty()
    }

    fn mending(&mut self, site: &Arc<Site>) -> &mut Mending {
        let (watches, mends) = Default::default();
        self.sites.entry(site.vertex).or_insert(Mending { site: Arc::clone(site), watches, mends })
    }

    fn load_watches(&mut self, step: &Step, overlay: &mut Overlay) -> Result<()> {
        let stored = overlay.arrangement(WATCHES);
        let watches = watch::read(|ranges, visit| stored.scan(ranges, visit), KeyRange::all())?;
        let mut stale = BTreeMap::new();
        let mut is_stale =
            |stream| *stale.entry(stream).or_insert_with(|| step.holds_corrections(stream));
        for (id, group, watch) in watches {
            match step.plan.sites()?.get(&group.0) {
                _ if watch.until < step.now => self.edits.delete(&watch::key_of(id, &group)),
                // The rescan has seen rows that would be noted as added once more.
                Some(site) if site.paths.iter().any(|it| is_stale(it.stream.id)) => {
                    self.edits.delete(&watch::key_of(id, &group))
                }
                Some(site) => {
                    _ = self.mending(site).watches.entry(group.1).or_default().insert(id, watch)
                }
                None => {}
            }
        }
        Ok(())
    }

    /// A mend knows nothing of the epoch's other losses, so it has its group to itself.
    fn judge_losses(
        &mut self,
        site: &Site,
        overlay: &mut Overlay,
        groups: BTreeMap<Vec<u8>, Vec<Loss>>,
        postponed: &mut BTreeSet<WriteAt>,
    ) -> Result<()> {
        let keys: Vec<&[u8]> = groups.keys().map(Vec::as_slice).collect();
        let arrangement = overlay.arrangement(site.vertex);
        let stored = site.stored(&keys, |keys, found| arrangement.get_many(keys, found))?;
        for ((key, losses), stored) in groups.into_iter().zip(stored) {
            let watches = self.sites.get(&site.vertex).and_then(|own| own.watches.get(&key));
            let judge = |loss: Loss| {
                let watch = watches.and_then(|own| own.get(self.submitted.get(&loss.at)?));
                Judged::new(site, loss, &stored, watch)
            };
            let judged: Vec<Judged> = losses.into_iter().map(judge).collect();
            let mender = judged.iter().filter(|it| it.mends()).map(|it| it.at).min();
            for judged in judged {
                if judged.replacement.is_none() || mender.is_some_and(|at| at != judged.at) {
                    postponed.insert(judged.at);
                }
                self.losses.push(((site.vertex, key.clone()), judged));
            }
        }
        Ok(())
    }

    /// Given every conflict in `rejected`, adds the postponed corrections and acts on the verdicts.
    pub fn admit(
        step: &Step,
        partition: PartitionId,
        workspace: &mut Workspace,
        inbox: &mut Inbox,
        rejected: &mut BTreeSet<WriteAt>,
    ) -> Result<()> {
        let mut this = std::mem::take(&mut workspace.corrections);
        let mut postponed: BTreeSet<WriteAt> =
            values(inbox, Port::Postponed)?.into_iter().collect();
        postponed.retain(|at| rejected.insert(*at));
        this.claims.store(&mut workspace.arrangement(CLAIMS), step.now, rejected)?;
        for (at, intents, homed) in
            values::<(WriteAt, Vec<WriteAt>, Option<_>)>(inbox, Port::Intents)?
        {
            if !rejected.contains(&at) {
                this.effects.enacted.extend(intents);
                this.effects.homed.extend(homed.map(|(stream, epoch)| (stream, at.region, epoch)));
            }
        }
        this.effects.decided = values::<Vec<WriteAt>>(inbox, Port::Decided)?.concat();
        if !this.submitted.is_empty() {
            this.end_watches(partition);
        }
        for at in postponed.iter().filter(|_| partition.0 == 0) {
            this.start_watch(step, *at, &(MARKER, Vec::new()), Vec::new());
        }
        for (group, judged) in std::mem::take(&mut this.losses) {
            if !rejected.contains(&judged.at) {
                this.accept(&step.plan.sites()?[&group.0], group.1, judged);
            } else if postponed.contains(&judged.at) && judged.needs_rescan.contains(&true) {
                let watched = |(removed, is_lost): (&Tally, bool)| Watched {
                    losing: is_lost.then_some(removed.rows),
                    ..Watched::default()
                };
                let contests = judged.removed.iter().zip(judged.needs_rescan).map(watched);
                this.start_watch(step, judged.at, &group, contests.collect());
            }
        }
        workspace.corrections = this;
        Ok(())
    }

    /// Ends the watches of this epoch's corrections, whatever their verdict.
    fn end_watches(&mut self, partition: PartitionId) {
        let ids: BTreeSet<u64> = self.submitted.values().copied().collect();
        for id in ids.iter().filter(|_| partition.0 == 0) {
            self.edits.delete(&watch::key_of(*id, &(MARKER, Vec::new())));
        }
        for (vertex, mending) in &mut self.sites {
            for (key, watches) in &mut mending.watches {
                for (id, _) in watches.extract_if(.., |id, _| ids.contains(id)) {
                    self.edits.delete(&watch::key_of(id, &(*vertex, key.clone())));
                }
            }
        }
    }

    /// The watch is only stored, so it sees nothing of this epoch.
    fn start_watch(&mut self, step: &Step, at: WriteAt, group: &GroupId, contests: Vec<Watched>) {
        let until = Timestamp(step.now.0.saturating_add(WATCH_FOR.as_micros() as i64));
        let watch = Watch { since: step.epoch, until, contests, is_changed: false };
        self.edits.put(&watch::key_of(self.submitted[&at], group), &stored::to_vec(&watch));
    }

    fn accept(&mut self, site: &Arc<Site>, key: Vec<u8>, judged: Judged) {
        let others = self.sites.get_mut(&site.vertex).and_then(|own| own.watches.get_mut(&key));
        for watch in others.into_iter().flat_map(BTreeMap::values_mut) {
            for (watched, removed) in watch.contests.iter_mut().zip(&judged.removed) {
                watched.removed.offer_all(&removed.best, 1);
            }
            watch.is_changed = true;
        }
        if judged.mends() {
            self.mending(site).mends.extend(judged.replacement.map(|it| (key, it)));
        }
    }

    /// Stores the watches as the epoch leaves them.
    pub fn finish(workspace: &mut Workspace) -> Effects {
        let mut this = std::mem::take(&mut workspace.corrections);
        let mut edits = std::mem::take(&mut this.edits);
        for (vertex, mending) in &this.sites {
            for (key, watches) in &mending.watches {
                for (id, watch) in watches.iter().filter(|(_, watch)| watch.is_changed) {
                    edits.put(&watch::key_of(*id, &(*vertex, key.clone())), &stored::to_vec(watch));
                }
            }
        }
        workspace.arrangement(WATCHES).write(edits);
        this.effects
    }
}
