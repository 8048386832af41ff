//! Epochs are numbered without gaps, each starts where the last ended, and none ever changes.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use super::{Promise, Verdict};
use crate::record::{Action, Event};
use crate::stamps::Times;

/// An epoch, with its start and end positions in one region.
type Pin = (i64, (i64, i64));

pub struct Pins {
    /// Each region's pins, in order.
    regions: BTreeMap<i64, Vec<Pin>>,
    pub times: BTreeMap<i64, Times>,
}

impl Pins {
    /// Gathers every listing of pins, which together must cover `epochs`.
    pub fn check(events: &[Event], epochs: RangeInclusive<i64>, verdict: &mut Verdict) -> Self {
        let mut broken = |detail| verdict.broken(Promise::PinsWithoutGaps, detail);
        let mut regions = BTreeMap::<i64, BTreeMap<i64, (i64, i64)>>::new();
        let (mut times, mut behind) = (BTreeMap::new(), BTreeSet::<i64>::new());
        for event in events {
            if let Action::Pins(rows) = &event.action {
                for &[epoch, region, start, end] in rows {
                    let known =
                        *regions.entry(region).or_default().entry(epoch).or_insert((start, end));
                    if known != (start, end) {
                        broken(format!(
                            "epoch {epoch} pins region {region} to {known:?}, then ({start}, {end})"
                        ));
                    }
                }
            }
            if let Action::FadingBehind(epochs) = &event.action {
                behind.extend(epochs);
            }
            if let Action::Epochs(rows) = &event.action {
                for &[epoch, pinned_us, trusted_us] in rows {
                    let time = Times { pinned_us, trusted_us, fading_us: trusted_us };
                    if *times.entry(epoch).or_insert(time) != time {
                        broken(format!("epoch {epoch} has two values of pinned_at"));
                    }
                }
            }
        }
        for epoch in epochs.clone() {
            if !times.contains_key(&epoch) {
                broken(format!("epoch {epoch} is not listed"));
            } else if times.get(&(epoch - 1)).is_some_and(|last| !times[&epoch].may_follow(*last)) {
                broken(format!("pinned_at goes back in epoch {epoch}"));
            }
        }
        // A view's clock moves exactly after the epochs that leave it and its readers caught up.
        for epoch in behind {
            let Some(&Times { fading_us, .. }) = times.get(&epoch) else { continue };
            times.entry(epoch + 1).and_modify(|next| next.fading_us = fading_us);
        }
        for (region, pins) in &regions {
            // A region that is added begins later, at the start of its log.
            let first = pins.first_key_value().filter(|(_, (start, _))| *start == 0);
            for epoch in epochs.clone().skip_while(|it| Some(it) < first.map(|first| first.0)) {
                let last_end = pins.get(&(epoch - 1)).map(|&(_, end)| end);
                match pins.get(&epoch) {
                    Some(&(start, end))
                        if start <= end && last_end.is_none_or(|last| last == start) => {}
                    pin => broken(format!(
                        "epoch {epoch} pins region {region} to {pin:?} after {last_end:?}"
                    )),
                }
            }
        }
        let regions =
            regions.into_iter().map(|(region, pins)| (region, pins.into_iter().collect()));
        Self { regions: regions.collect(), times }
    }

    /// Whether a region was added after another.
    pub fn is_newer(&self, region: i64, other: i64) -> bool {
        let first_epoch = |region| Some(self.regions.get(&region)?.first()?.0);
        first_epoch(region) > first_epoch(other)
    }

    pub fn epoch_of(&self, region: i64, position: i64) -> Option<i64> {
        let pins = self.regions.get(&region)?;
        let &(epoch, (start, _)) =
            pins.get(pins.partition_point(|&(_, (_, end))| end < position))?;
        (start < position).then_some(epoch)
    }
}
