//! How long faults keep the majority from serving, a subscriber from hearing anything, and a write
//! from the views.

use std::collections::BTreeMap;

use super::writes::Places;
use super::{History, Promise, Timeline, Verdict};
use crate::record::{Action, Event, Timing, When};

const LONGEST_OUTAGE_US: u64 = 3_000_000;
const REFRESH_US: u64 = 10_000_000;
const LONGEST_SILENCE_US: u64 = 10_000_000;

/// From when to when fewer than half of the nodes would finish a probe that began at the start.
/// Of outages that overlap, this has the longest.
pub fn outages_us(events: &[Event]) -> Vec<(u64, u64)> {
    let mut probes = Vec::new();
    // For each node, the first end of a probe that succeeded and began at or after the one in hand.
    let mut served_us = BTreeMap::new();
    for event in events {
        let Action::Probe(is_served) = event.action else { continue };
        probes.push((event.start_us, event.node, is_served.then_some(event.end_us)));
        served_us.insert(event.node, u64::MAX);
    }
    probes.sort_unstable();
    let last_us = probes.last().map_or(0, |probe| probe.0);
    let mut outages: Vec<(u64, u64)> = Vec::new();
    for &(start_us, node, end_us) in probes.iter().rev() {
        served_us.entry(node).and_modify(|at_us| *at_us = end_us.unwrap_or(u64::MAX).min(*at_us));
        let mut ends_us: Vec<_> = served_us.values().copied().collect();
        ends_us.sort_unstable();
        let end_us = Some(ends_us[ends_us.len() / 2]).filter(|&at_us| at_us < u64::MAX);
        let outage = (start_us, end_us.unwrap_or(last_us));
        match outages.last_mut() {
            Some(later) if later.0 < outage.1 => {
                if later.1 - later.0 < outage.1 - outage.0 {
                    *later = outage;
                }
            }
            _ => outages.push(outage),
        }
    }
    outages.reverse();
    outages
}

fn is_timed(events: &[Event], timing: Timing) -> bool {
    events.iter().any(|event| matches!(event.action, Action::Timed(it) if it == timing))
}

pub fn check(events: &[Event], verdict: &mut Verdict) {
    let (promise, limit_us) = match is_timed(events, Timing::Refresh) {
        true => (Promise::Freshness, REFRESH_US),
        false => (Promise::Promptness, LONGEST_OUTAGE_US),
    };
    for (start_us, end_us) in outages_us(events) {
        if end_us - start_us > limit_us {
            let detail = format!("no majority served from {start_us} to {end_us} us");
            verdict.broken(promise, detail);
        }
    }
    for Event { start_us, end_us, node, action, .. } in events {
        if matches!(action, Action::Silence) && end_us - start_us > LONGEST_SILENCE_US {
            let detail = format!("node index {node} was silent from {start_us} to {end_us} us");
            verdict.broken(Promise::Promptness, detail);
        }
    }
}

/// A read has every write that was acknowledged a refresh before it was asked.
/// How long an answer may take is for the probes to say, as its node may be frozen.
pub fn check_staleness(history: &History, places: &Places, verdict: &mut Verdict) {
    if !is_timed(history.events, Timing::Refresh) {
        return;
    }
    let saved: Timeline<i64> = places
        .iter()
        .filter_map(|(id, place)| Some((history.writes[id].acknowledged_us()?, place.epoch)))
        .collect();
    for read in history.reads.iter().filter(|read| read.when == When::Latest) {
        let due = saved.greatest_before(read.event.start_us.saturating_sub(REFRESH_US));
        if let Some(epoch) = due.filter(|&epoch| epoch > read.reading.epoch) {
            verdict
                .broken(Promise::Freshness, format!("{read} lacks an old write of epoch {epoch}"));
        }
    }
}
