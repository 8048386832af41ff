//! What a long list of objects costs a replica. One object is encoded, and listed many times.

use std::sync::Arc;
use std::time::{Duration, Instant};

use tidemark_base::machine::StateMachine;
use tidemark_base::{Timestamp, codec, env};

use super::list::{Replacement, Step};
use super::object::{Name, Object};
use super::{Goal, Moment};
use crate::entry::Entry;
use crate::survey::tests::{Aged, between, flushed};

fn micros(mut work: impl FnMut()) -> u128 {
    let times = (0..20).map(|_| {
        let began = Instant::now();
        work();
        began.elapsed().as_micros()
    });
    times.min().unwrap_or_default()
}

#[test]
#[ignore = "it only prints sizes and times"]
fn costs_by_the_number_of_objects() {
    const HOUR_US: i64 = 3_600_000_000;
    for count in [1000, 10_000, 100_000] {
        let Aged { region, table, cut, .. } = &flushed(1);
        let stream = Arc::new(tidemark_catalog::Relation {
            cold_after: Some(Duration::ZERO),
            ..(**table).clone()
        });
        let (now, oldest) = (Timestamp(0), Default::default());
        let moment = Moment { cut: cut.clone(), now, oldest, homes: 1.into() };
        let log = |entry| region.apply(region.applied().next(), entry);
        let replace = |added| {
            let (version, through) = (region.applied(), cut.end);
            let step = Step::Replace(Box::new(Replacement { through, added, ..<_>::default() }));
            log(Entry::Cold { stream: stream.id, version, at: now, step }.seal(&[]));
        };
        log(region.begin_entry(stream.id, (Some("store".into()), 1), &moment).unwrap());
        let mut plan = region.plan_cold(Goal::Offload { merges: true }, &stream, &moment).unwrap();
        plan.next_object(region).unwrap();
        let hour = |number: u64| (500_000 + number as i64) * HOUR_US;
        let object = |number: u64| Object {
            name: Name { folder: 0, id: env::random() },
            rows: 1 << 20,
            plain_bytes: 50 << 20,
            newest: Some(hour(number + 1) - 1),
            bounds: [(0, hour(number), hour(number + 1) - 1), (1, 1, 48_000)].into(),
            ..plan.replacement.added[0].clone()
        };
        replace((0..count).map(object).collect());

        let wanted = between(hour(7), hour(7));
        let scan = micros(|| assert_eq!(region.scan_where(table, cut, &wanted).unwrap().len(), 1));
        let goals = [Goal::Truncate, Goal::Purge, Goal::Expire { sums_up: true }];
        let idle = micros(|| {
            assert!(goals.iter().all(|it| region.plan_cold(*it, &stream, &moment).is_none()))
        });
        let step = micros(|| replace(vec![object(count)]));
        let saved_bytes = codec::encode(&region.contents.lock().tail).len() as u64 / count;
        println!(
            "{count} objects of {} bytes, {saved_bytes} in a checkpoint: lookup {scan} µs, \
             a leader's round {idle} µs, a step {step} µs",
            size_of::<Object>() + size_of_val(&*object(0).bounds) + 3 * size_of::<usize>(),
        );
    }
}
