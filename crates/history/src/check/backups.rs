//! A backup is of an epoch that it may be of. What a restored cluster answers is judged with the
//! other reads.

use super::writes::Places;
use super::{History, Promise, Timeline, Verdict};
use crate::record::Action;

pub fn check(history: &History, places: &Places, verdict: &mut Verdict) {
    let saved = places
        .iter()
        .filter_map(|(id, place)| Some((history.writes[id].acknowledged_us()?, place.epoch)));
    let seen = history.reads.iter().map(|read| (read.event.end_us, read.reading.epoch));
    let floors: Timeline<i64> = saved.chain(seen).collect();
    for event in history.events {
        match &event.action {
            Action::Backup(Ok(epoch)) => {
                if let Some(floor) = floors.greatest_before(event.start_us).filter(|it| it > epoch)
                {
                    let detail = format!("the backup of epoch {epoch} must cover epoch {floor}");
                    verdict.broken(Promise::Backups, detail);
                }
            }
            Action::Continued(shape, answers) if answers[0].digest != answers[1].digest => {
                let detail = format!("after changes, a restored {shape:?} gives {answers:?}");
                verdict.broken(Promise::Backups, detail);
            }
            _ => {}
        }
    }
}
