//! Halvard's 150 views against their queries, over a small grid whose readings are wild enough to
//! set off every alarm.

use std::time::Duration;

use datafusion::common::ScalarValue;
use fastrand::Rng;
use tidemark_base::Timestamp;
use tidemark_catalog::UTC;

use crate::schema::{self, HALVARD_TABLES, HALVARD_VIEWS};
use crate::world::{Row, World};

const DISTRICTS: i32 = 4;
const SUBSTATIONS: i32 = 12;
const WORK_ORDERS: i64 = 60;

fn pick<T: Copy>(random: &mut Rng, choices: &[T]) -> T {
    choices[random.usize(..choices.len())]
}

pub fn time(micros: i64) -> ScalarValue {
    ScalarValue::TimestampMicrosecond(Some(micros), Some(UTC.into()))
}

fn district(random: &mut Rng, id: i32) -> Row {
    let name = format!("district {}", random.i32(..=DISTRICTS).rem_euclid(DISTRICTS));
    vec![id.into(), name.into(), pick(random, &["north", "south"]).into()]
}

fn substation(random: &mut Rng, id: i32) -> Row {
    let kind = pick(random, &["urban", "rural", "rural", "industrial", "solar"]);
    let capacity_kw = pick(random, &[250.0, 630.0, 1000.0, 2500.0]);
    // One district in five does not exist.
    vec![id.into(), random.i32(0..=DISTRICTS).into(), kind.into(), capacity_kw.into()]
}

fn work_order(random: &mut Rng, now: Timestamp) -> Row {
    let cost = (random.u8(..5) > 0).then(|| random.i128(0..20) * 1250);
    vec![
        random.i64(0..WORK_ORDERS).into(),
        random.i32(0..2 * SUBSTATIONS).into(),
        time(now.0 - random.i64(0..1000) * 1_000_000),
        pick(random, &["open", "open", "assigned", "done"]).into(),
        ScalarValue::Decimal128(cost, 12, 2),
    ]
}

fn reading(random: &mut Rng, now: Timestamp) -> Row {
    let age_s = if random.u8(..12) == 0 { random.i64(0..6 * 3600) } else { random.i64(0..20) };
    // Substation 0 never reports, the last few are in no table, and the low ones are busiest.
    let substation = random.i32(1..SUBSTATIONS + 2).min(random.i32(1..2 * SUBSTATIONS));
    let voltage = f64::from(random.i32(2000..2560)) / 10.0;
    let current_a = f64::from(random.i32(0..1200)) / 4.0;
    let sign = if random.bool() { -1.0 } else { 1.0 };
    let frequency_hz = (random.u8(..4) > 0).then(|| f64::from(random.i32(49_900..50_100)) / 1000.0);
    vec![
        time((now.0 / 1_000_000 - age_s) * 1_000_000),
        substation.into(),
        random.i16(0..4).into(),
        random.i16(1..=3).into(),
        voltage.into(),
        current_a.into(),
        (sign * (voltage * current_a).round() / 1000.0).into(),
        frequency_hz.into(),
        pick(random, &[0i16, 0, 0, 1, 2, 3, 3]).into(),
    ]
}

pub fn change_tables(world: &mut World, readings: usize) {
    let (mut random, now) = (world.random.fork(), world.engine.now);
    for (table, one_in) in [("districts", 20), ("substations", 16), ("work_orders", 5)] {
        world.delete(table, |_| random.u8(..one_in) == 0);
    }
    let is_first = world.engine.epoch.0 == 0;
    let chosen = |random: &mut Rng, ids| -> Vec<i32> {
        (0..ids).filter(|_| is_first || random.u8(..5) == 0).collect()
    };
    let ids = chosen(&mut random, DISTRICTS);
    world.insert("districts", ids.into_iter().map(|id| district(&mut random, id)).collect());
    let ids = chosen(&mut random, SUBSTATIONS);
    world.insert("substations", ids.into_iter().map(|id| substation(&mut random, id)).collect());
    world.insert("work_orders", (0..20).map(|_| work_order(&mut random, now)).collect());
    for _ in 0..4 {
        world.insert("readings", (0..readings / 4).map(|_| reading(&mut random, now)).collect());
    }
}

pub fn halvard(seed: u64) -> World {
    let mut world = World::new(seed);
    schema::tables(HALVARD_TABLES).into_iter().for_each(|table| world.create_table(table));
    world
}

fn epoch(world: &mut World, readings: usize) {
    change_tables(world, readings);
    let elapsed_s = pick(&mut world.random, &[0, 1, 10, 25, 50, 200, 500]);
    world.commit_and_check(Duration::from_secs(elapsed_s));
}

#[test]
fn all_views_match_their_queries_in_one_cohort() {
    for seed in crate::seeds(1) {
        let mut world = halvard(seed);
        let views = schema::views(HALVARD_VIEWS);
        assert_eq!(views.len(), 150);
        views.iter().for_each(|(name, query)| world.create_view(name, query));
        change_tables(&mut world, 1200);
        world.commit_and_check(Duration::from_secs(1));
        for readings in [40, 0, 200, 8, 100, 0, 100, 20] {
            epoch(&mut world, readings);
        }
        assert_eq!(world.always_empty(), [""; 0], "seed {seed}");
    }
}

#[test]
fn only_an_epoch_that_changes_a_dimension_takes_all_seven_stages() {
    let (mut world, mut random) = (halvard(1), Rng::with_seed(1));
    (world.engine.is_unruly, world.engine.limits) = (false, <_>::default());
    schema::views(HALVARD_VIEWS).iter().for_each(|(name, query)| world.create_view(name, query));
    epoch(&mut world, 400);
    for (changed, stages) in [("", 4), ("substations", 7), ("work_orders", 4), ("districts", 7)] {
        let now = world.engine.now;
        world.insert("readings", (0..100).map(|_| reading(&mut random, now)).collect());
        match changed {
            "substations" => world.insert(changed, vec![substation(&mut random, 1)]),
            "districts" => world.insert(changed, vec![district(&mut random, 1)]),
            "work_orders" => world.insert(changed, vec![work_order(&mut random, now)]),
            _ => {}
        }
        world.commit_and_check(Duration::from_secs(1));
        assert_eq!(world.engine.costs.stages.len(), stages, "with a change of {changed:?}");
    }
}

#[test]
fn views_created_and_dropped_under_load_match_their_queries() {
    for seed in crate::seeds(1) {
        let mut world = halvard(seed);
        epoch(&mut world, 200);
        for group in schema::views(HALVARD_VIEWS).chunks(25) {
            for (name, query) in group {
                world.engine.shares_cohort = world.random.u8(..12) > 0;
                world.create_view(name, query);
            }
            epoch(&mut world, 100);
        }
        for _ in 0..3 {
            for _ in 0..20 {
                world.engine.shares_cohort = world.random.u8(..40) == 0;
                let views = world.engine.catalog.live().filter(|relation| relation.is_view());
                let names: Vec<_> = views.map(|view| view.name.clone()).collect();
                world.engine.drop(world.random.choice(&names).unwrap());
            }
            epoch(&mut world, 100);
        }
    }
}

/// The layout of stored state follows from the graph, so a change here needs a new state format.
#[test]
fn the_graph_is_the_recorded_one_whatever_was_cached() {
    let mut world = halvard(0);
    for (name, query) in schema::views(HALVARD_VIEWS) {
        world.create_view(name, query);
    }
    let catalog = &world.engine.catalog;
    let text = |planner: &tidemark_views::Planner| planner.explain_cohorts(catalog).unwrap();
    let plan = text(&world.engine.planner);
    assert_eq!(plan, text(&Default::default()));
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/views/halvard.plan");
    if std::env::var_os("TIDEMARK_RECORD").is_some() {
        std::fs::write(path, &plan).unwrap();
    }
    let recorded = std::fs::read_to_string(path).unwrap();
    assert!(plan == recorded, "the graph changed; TIDEMARK_RECORD=1 records the new one");
}
