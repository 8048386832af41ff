//! Each reader of a view with a retention has what that view showed, whatever fails or is stopped.

use std::time::Duration;

use arrow::array::RecordBatch;
use arrow::compute::filter_record_batch;
use tidemark_base::{RelationId, Timestamp};
use tidemark_catalog::Change;
use tidemark_dataflow::Expiry;

use crate::expiry::{pass, put, remove};
use crate::halvard::time;
use crate::lateness::SHAPES;
use crate::life::{seeded_world_with, start_creating};
use crate::world::{Row, World, rows_of, sorted};

const BAD: i32 = 99;

/// What a client knows who reads `v` in every epoch.
#[derive(Default)]
struct Watcher {
    clock: Timestamp,
    /// The views that could not be read in the last epoch, and the rows of `v` unless it is one.
    stopped: Vec<RelationId>,
    shown: Option<Vec<RecordBatch>>,
    expired: Vec<Row>,
    /// Each view that copies `v`, and how many rows had expired when its fill began.
    copies: Vec<(String, usize)>,
}

impl Watcher {
    fn check(&mut self, world: &World, case: &str) {
        let (engine, view) = (&world.engine, world.engine.catalog.find("v").unwrap());
        let clock = view.clock.at(engine.now);
        assert!(clock >= self.clock, "the clock went back: {case}");
        if std::mem::replace(&mut self.clock, clock) < clock {
            let expiry = Expiry::of(view, clock).unwrap();
            // Suspending `v` gives up a reader that is being created.
            let is_free = self.stopped.iter().all(|id| engine.catalog.was_dropped(*id));
            assert!(is_free, "the clock moved though a view was stopped: {case}");
            for rows in self.shown.iter().flatten() {
                let expired = expiry.expired(rows.column(expiry.column)).unwrap();
                self.expired
                    .extend(rows_of(&[filter_record_batch(rows, &expired.into()).unwrap()]));
            }
        }
        self.shown = engine.rows("v").ok();
        for (name, missed) in &self.copies {
            if let (Some(shown), Ok(rows)) = (&self.shown, engine.rows(name)) {
                let expected = [&self.expired[*missed..], &rows_of(shown)].concat();
                assert_eq!(sorted(rows_of(&rows)), sorted(expected), "{name} of {case}");
            }
        }
        let views = engine.catalog.defined().filter(|it| it.is_view());
        self.stopped = views.filter(|it| engine.rows(&it.name).is_err()).map(|it| it.id).collect();
    }
}

#[test]
fn each_reader_has_what_its_source_showed() {
    let failing = [
        "SELECT bucket, 1 AS k, sum(100 / team) AS cost FROM t GROUP BY 1",
        "SELECT t.bucket, k, 100 * n / team AS cost FROM s JOIN t USING (k)",
        "SELECT bucket, 1 AS k, 100 / low AS cost FROM (SELECT bucket, min(team) AS low FROM t
         GROUP BY 1 UNION ALL SELECT ts, min(n) FROM s GROUP BY 1) parts",
    ];
    let mut expired_rows = 0;
    for (query, seed) in itertools::iproduct!(failing.into_iter().chain(SHAPES), crate::seeds(2)) {
        expired_rows += watch(seed, query);
    }
    assert!(expired_rows > 100, "{expired_rows}");
}

/// Gives `v` late rows and bad ones, under strain and with new readers. Returns how many rows expired.
fn watch(seed: u64, query: &str) -> usize {
    let mut world = seeded_world_with(seed, &[("v", Some(3), query)]);
    world.engine.shares_cohort = seed.is_multiple_of(2);
    world.create_view("copy", "SELECT * FROM v");
    world.create_view("ratio", "SELECT sum(100 / cost) FROM v");
    let copies = vec![("copy".into(), 0)];
    let mut watcher = Watcher { shown: Some(Vec::new()), copies, ..Watcher::default() };
    let mut random = fastrand::Rng::with_seed(seed);
    for epoch in 0..100 {
        let (is_calm, now) = (epoch % 20 >= 8, world.engine.now.0);
        let mut row = || {
            let at = time(now - random.i64(0..30) * 10_000_000);
            [at, random.i32(0..4).into(), random.i32(1..4).into()]
        };
        let ([at, k, team], reading) = (row(), row());
        world.insert("s", vec![reading.into()]);
        let is_bad = !is_calm && random.u8(..4) == 0;
        world.delete("t", |row| is_calm && row[1] == 0.into());
        world.insert("t", vec![vec![k, if is_bad { 0.into() } else { team }, at]]);
        world.engine.is_strained = !is_calm;
        if let Some(&view) = world.engine.catalog.suspended.keys().next().filter(|_| is_calm) {
            world.engine.alter(Change::Resume(view));
        }
        let (name, creates) = (format!("copy_{epoch}"), epoch % 40 == 12);
        if creates {
            start_creating(&mut world, &[(name.clone(), "SELECT * FROM v".into())]);
        }
        world.engine.commit(Duration::from_secs(10 * random.u64(..6)));
        watcher.check(&world, &format!("seed {seed} in epoch {epoch}: {query}"));
        watcher.copies.extend(creates.then_some((name, watcher.expired.len())));
    }
    watcher.expired.len()
}

#[test]
fn late_changes_count_until_all_run_again_whichever_view_fails_or_is_suspended() {
    // In the first the view fails, and in the second its reader.
    let queries = [("sum(100 / team)", "total + 0", "150"), ("min(team)", "100 / total", "100")];
    for ((total, share, expected), suspended, seed) in
        itertools::iproduct!(queries, ["resting", "running", "v"], 0..2)
    {
        let query = format!("SELECT bucket, {total} AS total FROM t GROUP BY 1");
        let mut world = seeded_world_with(seed, &[("v", Some(3), &query)]);
        world.engine.shares_cohort = seed == 0;
        world.create_view("running", "SELECT * FROM v");
        world.create_view("resting", &format!("SELECT {share} FROM v"));
        put(&mut world, 1, 2, 0);
        pass(&mut world, 1);
        world.engine.alter(Change::Pause(world.engine.id(suspended)));
        pass(&mut world, 7);
        put(&mut world, BAD, 0, 0);
        pass(&mut world, 1);
        remove(&mut world, BAD);
        pass(&mut world, 7);
        put(&mut world, 2, 1, 0);
        pass(&mut world, 1);
        world.engine.catch_up();
        let shown = world.show("v");
        put(&mut world, BAD, 0, 0);
        pass(&mut world, 1);
        let views = ["v", "running", "resting"].map(|it| world.show(it));
        assert_eq!(views, ["", &shown, expected], "{suspended} was suspended: {query}");
    }
}
