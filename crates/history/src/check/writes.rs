//! Compares the last scan of the streams with what writers were told.

use std::collections::{BTreeMap, BTreeSet};

use super::epochs::Pins;
use super::{Attempts, History, Promise, Timeline, Verdict};
use crate::record::{Action, Change, Event, Failure, Placed};
use crate::schema::STREAMS;

/// Where a saved write stands. Writes to keyed tables take effect in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Place {
    pub epoch: i64,
    pub region: i64,
    pub position: i64,
}

pub type Places = BTreeMap<u64, Place>;

/// Finds the place of each write that has stream rows, and checks that it should have one.
pub fn place(
    history: &History,
    census: &[Placed],
    pins: &Pins,
    last_epoch: i64,
    verdict: &mut Verdict,
) -> Places {
    let mut found = BTreeMap::<u64, Vec<Placed>>::new();
    census.iter().for_each(|placed| found.entry(placed.write).or_default().push(*placed));
    for (id, attempts) in &history.writes {
        if let (Some(at_us), true) = (attempts.acknowledged_us(), attempts.write.has_rows())
            && !found.contains_key(id)
        {
            verdict.broken(
                Promise::ExactlyOnce,
                format!("write {id}, acknowledged at {at_us} us, is lost"),
            );
        }
    }
    let mut places = Places::new();
    for (id, parts) in found {
        let Some(attempts) = history.writes.get(&id) else {
            verdict.broken(Promise::FailedWritesInvisible, format!("nobody sent {parts:?}"));
            continue;
        };
        if !attempts.may_be_saved() {
            verdict.broken(
                Promise::FailedWritesInvisible,
                format!("write {id} failed, yet has {parts:?}"),
            );
        }
        check_parts(attempts, &parts, pins, verdict);
        let Placed { region, position, .. } = parts[0];
        match pins.epoch_of(region, position) {
            Some(epoch) if epoch <= last_epoch => {
                places.insert(id, Place { epoch, region, position });
            }
            epoch => verdict.broken(
                Promise::PinsWithoutGaps,
                format!(
                    "epoch {last_epoch} shows {region}/{position}, which is pinned by {epoch:?}"
                ),
            ),
        }
    }
    places
}

fn check_parts(attempts: &Attempts, parts: &[Placed], pins: &Pins, verdict: &mut Verdict) {
    let write = attempts.write;
    let mut broken = |promise| verdict.broken(promise, format!("{write:?} is stored as {parts:?}"));
    let totals = |stream| {
        let parts = parts.iter().filter(|part| part.stream == stream);
        parts.fold((0, 0), |(count, sum), part| (count + part.count, sum + part.sum))
    };
    let sent = |stream| {
        (i64::from(write.rows[stream]), write.rows_of(stream).map(|row| row[2]).sum::<i64>())
    };
    let positions: BTreeSet<_> = parts.iter().map(|part| (part.region, part.position)).collect();
    if (0..STREAMS.len()).any(|stream| totals(stream).0 > i64::from(write.rows[stream])) {
        return broken(Promise::ExactlyOnce);
    }
    if positions.len() > 1 || (0..STREAMS.len()).any(|stream| totals(stream) != sent(stream)) {
        return broken(Promise::Atomicity);
    }
    let Placed { region, position, .. } = parts[0];
    for told in attempts.acknowledged.iter().filter_map(|(_, saved)| saved.place) {
        // A repeat is told a position at or after the original's, or a later epoch's in a newer region.
        let is_later = match pins.is_newer(told.0, region) {
            true => pins.epoch_of(told.0, told.1) > pins.epoch_of(region, position),
            false => told.0 == region && told.1 > position,
        };
        let is_repeat = write.name.is_some() && is_later;
        if told != (region, position) && !is_repeat {
            verdict.broken(
                Promise::LastWrite,
                format!("write {} is at {region}/{position}, not {told:?}", write.id),
            );
        }
    }
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Producer<'a> {
    Named(&'a str),
    Connection(u64),
}

/// A write that begins after another of its producer was acknowledged stands after that one.
pub fn check_order(history: &History, places: &Places, verdict: &mut Verdict) {
    let mut producers = BTreeMap::<Producer, Vec<(&Attempts, Place)>>::new();
    for (id, &place) in places {
        let attempts = &history.writes[id];
        let producer = match (&attempts.write.name, attempts.acknowledged.first()) {
            (Some(name), _) => {
                Producer::Named(name.rsplit_once(':').map_or(name, |(producer, _)| producer))
            }
            (None, Some((event, _))) => Producer::Connection(event.connection),
            (None, None) => continue,
        };
        producers.entry(producer).or_default().push((attempts, place));
    }
    for writes in producers.values() {
        let saved = writes
            .iter()
            .filter_map(|&(attempts, place)| Some((attempts.acknowledged_us()?, place)));
        let saved: Timeline<Place> = saved.collect();
        for (attempts, place) in writes {
            if let Some(earlier) =
                saved.greatest_before(attempts.first_start_us).filter(|earlier| earlier >= place)
            {
                let id = attempts.write.id;
                verdict.broken(
                    Promise::ProducerOrder,
                    format!("write {id} at {place:?} follows one at {earlier:?}"),
                );
            }
        }
    }
}

/// A write on another node gets no error during a handover, unless it can meet a conflict.
pub fn check_handovers(events: &[Event], verdict: &mut Verdict) {
    for handover in events.iter().filter(|event| matches!(event.action, Action::Handover)) {
        let span = handover.start_us..=handover.end_us;
        for event in events.iter().filter(|event| span.contains(&event.start_us)) {
            if let Action::Write(write, Err(error @ Failure::Error(..))) = &event.action
                && write.change.is_none_or(Change::is_append)
                && event.node != handover.node
                && span.contains(&event.end_us)
            {
                verdict.broken(Promise::Handover, format!("write {} got {error:?}", write.id));
            }
        }
    }
}
