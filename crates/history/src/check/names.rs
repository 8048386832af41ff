//! A repeat says that it is one, and a backup has the names of exactly its writes.

use super::writes::Places;
use super::{History, Promise, Verdict};
use crate::record::Action;

pub fn check(history: &History, places: &Places, verdict: &mut Verdict) {
    for (id, attempts) in &history.writes {
        let told = |is_repeat| {
            attempts
                .acknowledged
                .iter()
                .filter(move |(_, saved)| saved.is_repeat == Some(is_repeat))
        };
        let is_silent = told(false).count() > 1
            || told(false).any(|(event, _)| attempts.acknowledged_us() < Some(event.start_us));
        let is_false = !attempts.is_in_doubt && told(true).count() == attempts.acknowledged.len();
        if is_silent || (is_false && attempts.may_be_saved()) {
            let told: Vec<_> = attempts.acknowledged.iter().map(|(_, saved)| saved).collect();
            verdict.broken(Promise::Repeats, format!("write {id} was told {told:?}"));
        }
    }
    for event in history.events {
        let Action::Resent { epoch, write, is_repeat, copies } = event.action else { continue };
        let Some(place) = places.get(&write) else { continue };
        if copies != 1 || is_repeat != (place.epoch <= epoch) {
            verdict.broken(Promise::Backups, format!("{:?}, of {place:?}", event.action));
        }
    }
}
