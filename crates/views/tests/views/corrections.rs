//! Corrections of streams that race each other and other writes, with every view checked against
//! its query at every epoch. Each takes the steps of a real writer, with pauses between them.

use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use itertools::Itertools;
use tidemark_base::{Parcel, Position, RegionId, RowSet, Timestamp, WriteAt};
use tidemark_catalog::{Change, Op, Relation};
use tidemark_dataflow::correct::{Age, Correction, Inquiry, Note, Parts, Rescan};
use tidemark_dataflow::{Limits, Reader, Step};
use tidemark_sql::Zone;

use crate::world::{Row, World, batch_of};
use crate::{deferral, halvard, life, schema, shapes};

/// All of a stream's rows count as one write's, and are numbered as they come.
const ORIGIN: WriteAt = WriteAt { region: RegionId(0), position: Position(1) };

#[derive(Clone)]
struct Writer {
    stream: Arc<Relation>,
    note: Note,
    ordinals: Vec<u32>,
    old: Vec<Row>,
    new: Vec<Row>,
    /// Where its write stands, in the epoch that it is sent to.
    at: Option<WriteAt>,
}

impl Writer {
    fn read(&self, step: &Arc<Step>) -> Vec<Parcel> {
        let Some(at) = self.at else { return Vec::new() };
        let mut reader = Reader::new(step.clone());
        let delete = Op::Delete { read_at: Default::default() };
        let (id, parts) = (self.stream.id, [(delete, &self.old), (Op::Insert, &self.new)]);
        let parts = parts.map(|(op, rows)| (op, batch_of(&self.stream, rows)));
        parts.iter().for_each(|(op, rows)| reader.push(at, true, id, *op, rows).unwrap());
        let parts: &Parts = &|_, visit| {
            parts.iter().for_each(|(op, rows)| visit(id, *op, rows));
            Ok(())
        };
        let correction = Correction { step, at, note: &self.note, parts };
        [reader.finish().unwrap(), correction.read(None, 2).unwrap()].concat()
    }
}

struct Race {
    world: World,
    random: Rng,
    writers: Vec<Writer>,
    /// The ordinal of each row of each stream, in the order of the world's.
    ordinals: std::collections::BTreeMap<String, Vec<u32>>,
    last_ordinal: u32,
    accepted: usize,
    mended: usize,
    conflicts: usize,
    /// The column of which each correction takes one value, if they keep to that.
    narrowed_by: Option<usize>,
}

impl Race {
    fn new(mut world: World) -> Self {
        let (random, (writers, ordinals)) = (world.random.fork(), Default::default());
        Self {
            world,
            random,
            writers,
            ordinals,
            last_ordinal: 0,
            accepted: 0,
            mended: 0,
            conflicts: 0,
            narrowed_by: None,
        }
    }

    fn rows(&mut self, stream: &str) -> Vec<(u32, Row)> {
        let (rows, ordinals) =
            (&self.world.tables[stream], self.ordinals.entry(stream.into()).or_default());
        ordinals.resize_with(rows.len(), || (self.last_ordinal += 1, self.last_ordinal).1);
        ordinals.iter().copied().zip(rows.iter().cloned()).collect()
    }

    /// Reads some rows, to delete them or to give one column the values of other rows.
    fn begin(&mut self) {
        let streams = self.world.engine.catalog.live().filter(|it| it.is_stream()).collect_vec();
        let stream = self.random.choice(streams).unwrap().clone();
        let (mut all, mut one_in) =
            (self.rows(&stream.name), [2, 6, 20, 60][self.random.usize(..4)]);
        if let Some(column) = self.narrowed_by {
            let value = self.random.choice(&all).unwrap().1[column].clone();
            all.retain(|row| row.1[column] == value);
            one_in = self.random.u8(1..4);
        }
        let (ordinals, old): (Vec<u32>, Vec<Row>) =
            all.iter().filter(|_| self.random.u8(..one_in) == 0).cloned().unzip();
        let (column, mut new) = (self.random.usize(..stream.columns.len()), old.clone());
        new.iter_mut()
            .for_each(|row| row[column] = self.random.choice(&all).unwrap().1[column].clone());
        new.truncate(if self.random.bool() { 0 } else { usize::MAX });
        self.add_writer(stream, ordinals, old, new);
    }

    fn add_writer(
        &mut self,
        stream: Arc<Relation>,
        ordinals: Vec<u32>,
        old: Vec<Row>,
        new: Vec<Row>,
    ) {
        let claimed = RowSet::from([(ORIGIN, ordinals.iter().copied().collect())]);
        let note = Note {
            id: self.random.u64(..),
            read_at: self.world.engine.now,
            deadline: Timestamp(i64::MAX),
            claims: [(stream.id, Arc::new(claimed))].into(),
            ..Note::default()
        };
        self.writers.push(Writer { stream, note, ordinals, old, new, at: None });
    }

    fn epoch(&mut self, write: impl Fn(&mut World)) {
        while self.writers.len() < 3 {
            self.begin();
        }
        write(&mut self.world);
        for (writer, region) in self.writers.iter_mut().zip(100..) {
            let at =
                WriteAt { region: RegionId(region), position: Position(self.world.engine.epoch.0) };
            writer.at = self.random.bool().then_some(at);
        }
        self.send();
    }

    /// Commits an epoch with the writes that have a place in it.
    fn send(&mut self) {
        let writers = self.writers.clone();
        let read = move |step: &Arc<Step>| writers.iter().flat_map(|it| it.read(step)).collect();
        self.world.engine.corrections = Some(Box::new(read));
        self.world.engine.commit(Duration::from_secs(self.random.u64(0..25)));
        let rejected = self.world.engine.rejected.clone();
        let (sent, waiting): (Vec<_>, _) = self.writers.drain(..).partition(|it| it.at.is_some());
        self.writers = waiting;
        let (refused, accepted): (Vec<_>, Vec<_>) =
            sent.iter().partition(|it| rejected.contains(&it.at.unwrap()));
        accepted.into_iter().for_each(|writer| self.apply(writer));
        refused.into_iter().for_each(|writer| self.rescan(writer.clone(), &sent));
        self.world.check();
    }

    /// Sends the only writer's correction, and says whether it is accepted.
    fn try_once(&mut self) -> bool {
        let position = Position(self.world.engine.epoch.0);
        self.writers[0].at = Some(WriteAt { region: RegionId(100), position });
        self.send();
        self.writers.is_empty()
    }

    fn apply(&mut self, writer: &Writer) {
        let name = &writer.stream.name;
        let (gone, left): (Vec<_>, Vec<_>) =
            self.rows(name).into_iter().partition(|row| writer.ordinals.contains(&row.0));
        assert_eq!(gone.len(), writer.ordinals.len(), "a row was deleted twice");
        let (ordinals, rows): (_, Vec<_>) = left.into_iter().unzip();
        self.ordinals.insert(name.clone(), ordinals);
        self.world.tables.insert(name.clone(), [rows, writer.new.clone()].concat());
        self.accepted += 1;
        self.mended += writer.note.mends.len();
    }

    fn rescan(&mut self, mut writer: Writer, sent: &[Writer]) {
        let engine = &self.world.engine;
        let (plan, states) = engine.judged.clone().unwrap_or_else(|| engine.state());
        let found = states.iter().map(|state| plan.postponement(&**state, writer.note.id).unwrap());
        let (epochs, inquiries): (Vec<_>, Vec<_>) =
            found.map(|it| (it.since, it.inquiries)).unzip();
        if epochs[0].is_none() {
            let left = self.rows(&writer.stream.name).into_iter().map(|row| row.0).collect_vec();
            let mut earlier =
                sent.iter().filter(|it| it.at < writer.at).flat_map(|it| &it.ordinals);
            let is_stale = !writer.ordinals.iter().all(|own| left.contains(own));
            assert!(is_stale || earlier.any(|it| writer.ordinals.contains(it)), "a false conflict");
            self.conflicts += 1;
            return;
        }
        writer.note.mends.clear();
        for inquiry in Inquiry::regroup(inquiries.concat(), 7) {
            let mut rescan = Rescan::new(&plan, &inquiry).unwrap();
            for (id, _) in rescan.streams().unwrap() {
                let stream = self.world.engine.catalog.get(id).unwrap().clone();
                let others = self
                    .rows(&stream.name)
                    .into_iter()
                    .filter(|row| !writer.ordinals.contains(&row.0));
                rescan.push(
                    id,
                    &batch_of(&stream, &others.map(|row| row.1).collect_vec()),
                    Age::Live,
                );
            }
            let findings = vec![rescan.finish()];
            writer.note.mends.push(plan.mends(inquiry, findings).unwrap());
        }
        self.writers.push(writer);
    }

    fn run(mut world: World, epochs: usize, write: impl Fn(&mut World)) {
        write(&mut world);
        world.commit_and_check(Duration::from_secs(1));
        let mut race = Self::new(world);
        (0..epochs).for_each(|_| race.epoch(&write));
        while race.accepted == 0 || race.mended == 0 {
            assert!(race.world.engine.epoch.0 < 60, "no correction was mended");
            race.epoch(&write);
        }
        race.world.engine.is_strained = true;
        (0..epochs / 2).for_each(|_| race.epoch(&write));
        // Some corrections are still waiting for their rescans.
        for _ in 0..2 {
            race.world.drop_some_views(2);
            (0..2).for_each(|_| race.epoch(&write));
        }
        race.world.catch_up_and_check();
        println!(
            "{} accepted, {} rescans, {} conflicts",
            race.accepted, race.mended, race.conflicts
        );
    }
}

#[test]
pub fn corrections_reach_views_of_many_shapes() {
    for seed in crate::seeds(1) {
        Race::run(shapes::with_views(seed), 14, shapes::change_tables);
    }
}

#[test]
fn corrections_reach_halvards_views() {
    for seed in crate::seeds(1) {
        let mut world = halvard::halvard(seed);
        schema::views(schema::HALVARD_VIEWS)
            .iter()
            .for_each(|(name, query)| world.create_view(name, query));
        Race::run(world, 10, |world| halvard::change_tables(world, 40));
    }
}

/// Most facts are too late for `recent`, so they wait while it is behind. `all` shares its probe.
#[test]
fn corrections_reach_facts_that_wait_for_a_rollup() {
    let rollup = "SELECT date_trunc('minute', m.ts) AS bucket, team, sum(f), max(x), min(f)
                  FROM s AS m JOIN t USING (k) GROUP BY 1, 2";
    for seed in crate::seeds(4) {
        let mut world = deferral::world(seed, "", false);
        let engine = &mut world.engine;
        let view = engine.planner.define(&engine.catalog, "recent", rollup, Zone::UTC).unwrap();
        let retention = Some(Duration::from_secs(30).into());
        engine.create(Relation { time_column: Some(0), retention, ..view });
        world.create_view("all", rollup);
        world.create_view("reader", "SELECT bucket FROM recent WHERE team < -1");
        let write = |world: &mut World| {
            deferral::move_keys(world, 3);
            deferral::write(world, 8, 40);
        };
        let mut race = Race::new(world);
        write(&mut race.world);
        race.world.commit_and_check(Duration::from_secs(1));
        race.world.engine.is_strained = true;
        for epoch in 1..=60 {
            race.epoch(write);
            (epoch % 15 == 0).then(|| race.world.catch_up_and_check());
        }
        assert!(race.accepted >= 5 && race.mended > 0, "{} were accepted", race.accepted);
    }
}

/// Each takes rows of one key, so the other stripes go on waiting, and its own waits again later.
#[test]
fn corrections_reach_rows_that_are_deferred() {
    for seed in crate::seeds(1) {
        let mut world = deferral::world(seed, deferral::VIEWS, false);
        world.engine.limits.deferral.cycle *= 10;
        deferral::move_keys(&mut world, 1);
        let write = |world: &mut World| deferral::write(world, 8, 100);
        write(&mut world);
        world.commit_and_check(Duration::from_secs(1));
        let mut race = Race { narrowed_by: Some(1), ..Race::new(world) };
        (0..40).for_each(|_| race.epoch(write));
        assert!(race.accepted >= 5 && race.mended > 0, "{} were accepted", race.accepted);
    }
}

#[test]
fn a_correction_waits_for_deferred_rows_in_the_epoch_that_ends_their_deferral() {
    let gets_a_reader: fn(&mut World) = |world| {
        life::start_creating(world, &[("total".into(), "SELECT sum(n) FROM by_minute".into())]);
    };
    let gets_a_retention: fn(&mut World) = |world| {
        let old = Relation::clone(world.engine.catalog.find("by_minute").unwrap());
        let (same_as, retention) = (Some(old.id), Some(Duration::from_secs(86_400).into()));
        let view = Relation { time_column: Some(1), retention, ..old };
        world.engine.alter(Change::Redefine { view, same_as, forgets_expired: false });
    };
    for change_plan in [gets_a_retention, gets_a_reader] {
        let by_minute = deferral::VIEWS.split_inclusive(';').next().unwrap();
        let mut race = deleting_a_deferred_spike(by_minute);
        assert!(race.world.engine.defers("by_minute"));
        change_plan(&mut race.world);
        while !race.try_once() {
            assert!(race.world.engine.epoch.0 < 9, "the correction is never accepted");
        }
        assert_eq!(race.accepted, 1);
        assert!(race.world.show("by_minute").ends_with(" 2 0 7"));
    }
}

fn row_of_key_1(world: &World, x: i32) -> Row {
    vec![halvard::time(world.engine.now.0), 1.into(), 0i16.into(), x.into(), 0.0.into()]
}

/// One writer is about to delete the last and greatest of a key's three rows.
fn deleting_a_deferred_spike(views: &str) -> Race {
    let mut world = deferral::world(1, views, false);
    world.insert("s", [5, 7, 9999].map(|x| row_of_key_1(&world, x)).into());
    world.commit_and_check(Duration::from_secs(1));
    let (stream, mut race) = (world.engine.catalog.find("s").unwrap().clone(), Race::new(world));
    let (ordinal, spike) = race.rows("s").pop().unwrap();
    race.add_writer(stream, vec![ordinal], vec![spike], Vec::new());
    race
}

/// With no extreme to judge, nothing else would postpone it.
#[test]
fn a_correction_of_a_sum_waits_until_its_rows_are_merged() {
    let view = "CREATE MATERIALIZED VIEW v AS SELECT k, sum(x) AS xs FROM s GROUP BY 1;";
    let mut race = deleting_a_deferred_spike(view);
    assert!(race.world.engine.defers("v"));
    assert!(!race.try_once(), "it is accepted while its rows wait");
    assert!(race.try_once());
    assert_eq!(race.world.show("v"), "1 12");
}

#[test]
fn no_row_of_a_corrected_key_waits_while_its_rescan_runs_however_long() {
    let view = "CREATE MATERIALIZED VIEW v AS SELECT k, max(x) AS hi FROM s GROUP BY 1;";
    let mut race = deleting_a_deferred_spike(view);
    assert!(race.world.engine.defers("v"));
    // The first try has the rows merged, and the second learns which extreme to look for.
    assert_eq!([race.try_once(), race.try_once()], [false, false]);
    for _ in 0..12 {
        race.world.insert("s", vec![row_of_key_1(&race.world, 6); 3]);
        race.world.commit_and_check(Duration::from_secs(10));
    }
    assert!(race.try_once(), "it has to start again");
    assert_eq!(race.world.show("v"), "1 7");
}

/// A correction may then pass the gate in any epoch, and no owner hears of it beforehand.
#[test]
fn no_row_is_deferred_while_its_stream_has_a_backlog() {
    let view = "CREATE MATERIALIZED VIEW v AS SELECT k, sum(x) AS xs FROM s GROUP BY 1;";
    let mut world = deferral::world(1, view, false);
    world.engine.limits.deferral.cycle *= 100;
    deferral::write(&mut world, 40, 600);
    world.commit_and_check(Duration::from_secs(1));
    assert!(world.engine.defers("v"));
    let usual = world.engine.limits.clone();
    let [free_bytes, write_bytes, spool_bytes] = [16 << 10; 3];
    let small = Limits { free_bytes, write_bytes, spool_bytes, ..usual };
    world.engine.limits = Limits { bytes: 0, pausing_bytes: 0, ..small };
    deferral::write(&mut world, 40_000, 60_000);
    for _ in 0..2 {
        world.engine.commit(Duration::from_secs(1));
        assert!(!world.engine.backlogs.is_empty());
    }
    assert!(!world.engine.defers("v"));
    world.catch_up_and_check();
}
