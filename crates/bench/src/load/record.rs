//! What all shares did, brought together in the first.
//!
//! Reads are few and travel whole. Writes are tens of millions, so they stay in their share's
//! ledger, and only sums travel. Freshness stays exact: it needs only each epoch's oldest write.

use std::collections::BTreeMap;
use std::mem::take;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use serde::{Deserialize, Serialize};
use tokio::task::spawn_blocking;

use super::points::Points;
use super::{Asked, Load, Oldest, SAVE_WITHIN, Watched};
use crate::clock::{Micros, SECOND};
use crate::measure::Spread;

#[derive(Default, Serialize, Deserialize)]
pub struct Record {
    pub watched: Vec<Watched>,
    /// In the order of their ends.
    pub asked: Vec<Asked>,
    pub points: Points,
    pub faults: Vec<(Micros, Micros)>,
    /// For each second of the load.
    pub writes: Vec<Writes>,
    pub statement_acks: Spread,
    /// For each epoch, the oldest write that first shows in it.
    pub oldest: BTreeMap<u64, Oldest>,
    pub rows_saved: u64,
    pub rows_saved_in_time: u64,
    /// When the last rows were saved.
    pub last_saved: Micros,
    /// When the last client ended.
    pub drained: Micros,
    /// Of each share.
    pub efforts: Vec<Effort>,
    /// The most by which a share's clock differed from the first's, at the end.
    pub clock_error: Micros,
}

/// What one share's process did.
#[derive(Default, Serialize, Deserialize)]
pub struct Effort {
    pub cpu_s: f64,
    /// Of readings: from when a write was due until its lane was free, and from then until it was sent.
    pub queued: Spread,
    pub send_delays: Spread,
    pub longest_stall: Micros,
    /// As [`Record::oldest`], of this share's writes.
    pub oldest: BTreeMap<u64, Oldest>,
}

/// The writes that were due in one second.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Writes {
    pub rows_due: u64,
    /// Saved in this second, whenever they were due.
    pub rows_saved: u64,
    /// Of readings.
    pub acks: Spread,
    /// With a try that failed.
    pub retried: u64,
    pub unsaved: u64,
    /// The longest of [`Effort::send_delays`].
    pub send_delay: Micros,
}

impl Record {
    /// Gives the first share the whole record, and the others an empty one.
    pub async fn gather(load: &Arc<Load>, drained: Micros, cpu_s: f64) -> anyhow::Result<Self> {
        let (team, owned) = (&load.bench.team, load.clone());
        let own = spawn_blocking(move || Self::own(&owned, drained, cpu_s)).await?;
        let mut all = team.gather(own).await?.into_iter().reduce(Self::merge).unwrap_or_default();
        all.asked.sort_by_key(|asked| asked.finished);
        all.clock_error = team.clock_error().await?;
        load.bench.pool_findings().await?;
        Ok(all)
    }

    fn own(load: &Load, drained: Micros, cpu_s: f64) -> Self {
        let second_of = |time: Micros| ((time - load.start) / SECOND) as usize;
        let mut own = Self {
            watched: load.dashboards.iter().map(|board| board.watched(0..Micros::MAX)).collect(),
            asked: take(&mut load.asked.lock()),
            faults: take(&mut load.faults.lock()),
            writes: vec![Writes::default(); second_of(load.end)],
            oldest: load.epochs.lock().oldest(load.ledger.entries()),
            drained,
            points: take(&mut load.points.lock()),
            ..Self::default()
        };
        for entry in load.ledger.entries() {
            let (rows, saved_at) = (entry.rows(), entry.saved.get().map(|saved| saved.at));
            let due = &mut own.writes[second_of(entry.due)];
            due.rows_due += rows;
            due.retried += u64::from(entry.has_failed());
            due.unsaved += u64::from(saved_at.is_none());
            let acks = if rows > 0 { &mut due.acks } else { &mut own.statement_acks };
            acks.add_coarse(saved_at.unwrap_or(drained) - entry.due);
            let Some(at) = saved_at.filter(|_| rows > 0) else { continue };
            own.rows_saved += rows;
            own.rows_saved_in_time += if at - entry.due <= SAVE_WITHIN { rows } else { 0 };
            own.last_saved = own.last_saved.max(at);
            if let Some(second) = own.writes.get_mut(second_of(at)) {
                second.rows_saved += rows;
            }
        }
        let longest_stall = load.longest_stall.load(Ordering::Relaxed);
        let mut effort =
            Effort { cpu_s, longest_stall, oldest: own.oldest.clone(), ..Effort::default() };
        for lane in &load.ledger.lanes {
            let mut free = load.start;
            for entry in lane.entries.iter().filter(|entry| entry.rows() > 0) {
                let ready = free.max(entry.due);
                effort.queued.add_coarse(ready - entry.due);
                if let Some(sent) = entry.sent.get() {
                    effort.send_delays.add_coarse(sent - ready);
                    let longest = &mut own.writes[second_of(entry.due)].send_delay;
                    *longest = (sent - ready).max(*longest);
                }
                free = entry.saved.get().map_or(drained, |saved| saved.at);
            }
        }
        own.efforts.push(effort);
        own
    }

    fn merge(mut self, other: Self) -> Self {
        self.watched.extend(other.watched);
        self.asked.extend(other.asked);
        self.points.merge(other.points);
        self.faults.extend(other.faults);
        for (own, theirs) in self.writes.iter_mut().zip(other.writes) {
            own.rows_due += theirs.rows_due;
            own.rows_saved += theirs.rows_saved;
            own.acks.merge(&theirs.acks);
            own.retried += theirs.retried;
            own.unsaved += theirs.unsaved;
            own.send_delay = own.send_delay.max(theirs.send_delay);
        }
        self.statement_acks.merge(&other.statement_acks);
        for (epoch, theirs) in other.oldest {
            self.oldest.entry(epoch).and_modify(|own| *own = theirs.min(*own)).or_insert(theirs);
        }
        self.rows_saved += other.rows_saved;
        self.rows_saved_in_time += other.rows_saved_in_time;
        self.last_saved = self.last_saved.max(other.last_saved);
        self.drained = self.drained.max(other.drained);
        self.efforts.extend(other.efforts);
        self
    }
}
