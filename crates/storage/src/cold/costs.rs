//! What a long list of objects costs a replica. One object is encoded, and listed many times.

use std::sync::Arc;
use std::time::{Duration, Instant};

use tidemark_base::machine::StateMachine;
use tidemark_base::{Position, Timestamp, codec, env};
use tidemark_catalog::Relation;

use super::list::{Replacement, Step};
use super::object::{Bounded, Name, Object};
use super::{Goal, Moment};
use crate::entry::Entry;
use crate::survey::tests::{Aged, between, flushed};

const HOUR_US: i64 = 3_600_000_000;

/// A region with an object for each hour, and a position for each object.
struct History {
    aged: Aged,
    stream: Arc<Relation>,
    moment: Moment,
    model: Object,
    objects: u64,
}

fn hour(number: u64) -> i64 {
    (500_000 + number as i64) * HOUR_US
}

impl History {
    fn new() -> Self {
        let aged = flushed(1);
        let Aged { region, table, cut, .. } = &aged;
        let stream = Arc::new(Relation { cold_after: Some(Duration::ZERO), ..(**table).clone() });
        let (now, oldest) = (Timestamp(0), Default::default());
        let moment = Moment { cut: cut.clone(), now, oldest, homes: 1.into() };
        let begin = region.begin_entry(stream.id, (Some("store".into()), 1), &moment).unwrap();
        region.apply(region.applied().next(), begin);
        let plan = region.plan_cold(Goal::Offload { merges: true }, &stream, &moment);
        let mut plan = plan.unwrap().unwrap();
        plan.next_object(region).unwrap();
        Self { aged, stream, moment, model: plan.replacement.added.remove(0), objects: 0 }
    }

    fn grow(&mut self, count: u64) {
        let object = |number: u64| Object {
            name: Name { folder: 0, id: env::random() },
            first: Position(number + 1),
            last: Position(number + 1),
            rows: 1 << 20,
            plain_bytes: 50 << 20,
            newest: Some(hour(number + 1) - 1),
            bounds: Bounded([(0, hour(number), hour(number + 1) - 1), (1, 1, 48_000)].into()),
            ..self.model.clone()
        };
        let added = (self.objects..self.objects + count).map(object).collect();
        let (region, through) = (&self.aged.region, Position(self.objects + count));
        let step = Step::Replace(Box::new(Replacement { through, added, ..<_>::default() }));
        let (stream, version, at) = (self.stream.id, region.applied(), self.moment.now);
        region.apply(version.next(), Entry::Cold { stream, version, at, step }.seal(&[]));
        self.objects += count;
    }

    /// In memory, in each checkpoint, and in pages.
    fn bytes(&self) -> [usize; 3] {
        let tail = &self.aged.region.contents.lock().tail;
        let pages = tail.page_files().into_iter().map(|it| it.path().metadata().unwrap().len());
        let memory = tail.cold[&self.stream.id].list.objects.memory_bytes();
        [memory, codec::encode(tail).len(), pages.sum::<u64>() as usize]
    }

    fn look_up(&self, number: u64) -> tidemark_base::Result<usize> {
        let Aged { region, table, cut, .. } = &self.aged;
        Ok(region.scan_where(table, cut, &between(hour(number), hour(number)))?.len())
    }

    fn idle_round(&self) {
        for goal in [Goal::Truncate, Goal::Purge, Goal::Expire { sums_up: true }] {
            assert!(
                self.aged.region.plan_cold(goal, &self.stream, &self.moment).unwrap().is_none()
            );
        }
    }
}

#[test]
fn a_long_list_takes_under_a_byte_for_an_object_and_only_wanted_pages_are_read() {
    let mut history = History::new();
    for _ in 0..10 {
        history.grow(1000);
        history.aged.region.maintain_pages().unwrap();
    }
    let [memory, checkpoint, _] = history.bytes();
    assert!(memory < 10_000 && checkpoint < 10_000, "{memory}, {checkpoint}");
    let files = history.aged.region.contents.lock().tail.page_files();
    files[1..].iter().for_each(|file| std::fs::write(file.path(), "damaged").unwrap());
    history.idle_round();
    let found = [0, 20_000, 5000].map(|it| history.look_up(it).map_err(|error| error.code));
    assert_eq!(found, [Ok(1), Ok(0), Err(tidemark_base::Code::CORRUPTED)]);
}

fn micros(mut work: impl FnMut()) -> u128 {
    let times = (0..15).map(|_| {
        let began = Instant::now();
        work();
        began.elapsed().as_micros()
    });
    times.min().unwrap_or_default()
}

#[test]
#[ignore = "it only prints sizes and times"]
fn costs_by_the_number_of_objects() {
    // The second is one node of 600 with 200 TB, and the last has all the objects of that cluster.
    for (regions, objects) in [(60, 250), (60, 2500), (60, 25_000), (1, 30_000_000)] {
        let mut all = Vec::from_iter((0..regions).map(|_| History::new()));
        for history in &mut all {
            while history.objects < objects {
                history.grow(objects.min(100_000));
                history.aged.region.maintain_pages().unwrap();
            }
        }
        let [memory, checkpoint, pages] =
            [0, 1, 2].map(|at| all.iter().map(|it| it.bytes()[at]).sum::<usize>());
        let lookup = micros(|| assert_eq!(all[0].look_up(0), Ok(1)));
        let (idle, step) = (micros(|| all[0].idle_round()), micros(|| all[0].grow(1)));
        println!(
            "{regions} regions of {objects} objects: {memory} bytes of memory, {checkpoint} in \
             checkpoints, {pages} in pages; lookup {lookup} µs, idle round {idle} µs, step {step} µs"
        );
    }
}
