//! The views of `shapes.sql` against their queries, under random changes.

use std::time::Duration;

use datafusion::common::ScalarValue;
use fastrand::Rng;
use itertools::Itertools;
use tidemark_base::Timestamp;
use tidemark_catalog::{Column, ColumnType};

use crate::halvard::time;
use crate::schema;
use crate::world::World;

pub const SCRIPT: &str = include_str!("shapes.sql");

fn value(random: &mut Rng, column: &Column, now: Timestamp) -> ScalarValue {
    match column.data_type {
        _ if column.nullable && random.u8(..7) == 0 => ScalarValue::Null,
        _ if column.name == "id" => random.i32(0..16).into(),
        ColumnType::Boolean => random.bool().into(),
        ColumnType::Double => (f64::from(random.i32(-6..10)) / 2.0).into(),
        ColumnType::Numeric { .. } => ScalarValue::Decimal128(Some(random.i128(-3..9) * 133), 8, 2),
        ColumnType::Text => ["", "a", "ab", "é"][random.usize(..4)].into(),
        ColumnType::TimestampTz => time(now.0 + random.i64(-9..5) * 10_000_000),
        _ => random.i32(0..5).into(),
    }
}

pub fn change_tables(world: &mut World) {
    let (mut random, now) = (world.random.fork(), world.engine.now);
    let is_first = world.engine.epoch.0 == 0;
    for table in world.engine.catalog.live().filter(|table| !table.is_view()).cloned().collect_vec()
    {
        if !table.is_stream() {
            let one_in = if random.u8(..8) == 0 { 1 } else { 8 };
            world.delete(&table.name, |_| random.u8(..one_in) == 0);
        }
        let count = if is_first { 20 } else { [0, 1, 4, 12, 24][random.usize(..5)] };
        let mut row =
            |_| table.columns.iter().map(|column| value(&mut random, column, now)).collect();
        world.insert(&table.name, (0..count).map(&mut row).collect());
    }
}

pub fn epoch(world: &mut World) {
    change_tables(world);
    let elapsed_s = [0, 10, 10, 20, 30, 70, 300][world.random.usize(..7)];
    world.commit_and_check(Duration::from_secs(elapsed_s));
}

/// The tables, with no views.
pub fn world(seed: u64) -> World {
    let mut world = World::new(seed);
    let tables = &SCRIPT[..SCRIPT.find("CREATE MATERIALIZED").unwrap()];
    schema::tables(tables).into_iter().for_each(|table| world.create_table(table));
    world
}

/// The views to test, whose equivalents the world is told.
pub fn views(world: &mut World) -> Vec<(&'static str, &'static str)> {
    for (view, next) in SCRIPT.lines().tuple_windows() {
        if let Some(query) = next.strip_prefix("-- Means:") {
            world.equivalents.insert(schema::views(view)[0].0.into(), query.into());
        }
    }
    let only = std::env::var("TIDEMARK_VIEW").ok();
    let mut views = schema::views(SCRIPT);
    views.retain(|(name, _)| only.as_ref().is_none_or(|only| only.split(',').contains(name)));
    views
}

pub fn with_views(seed: u64) -> World {
    let mut world = world(seed);
    views(&mut world).iter().for_each(|(name, query)| world.create_view(name, query));
    world
}

/// Runs the views, created in this many groups with an epoch before each but the first.
fn run(seed: u64, groups: usize) -> World {
    let mut world = world(seed);
    let views = views(&mut world);
    for group in views.chunks(views.len().div_ceil(groups)) {
        for (name, query) in group {
            world.engine.shares_cohort = groups == 1 || world.random.u8(..4) > 0;
            world.create_view(name, query);
        }
        epoch(&mut world);
    }
    (groups..14).for_each(|_| epoch(&mut world));
    world
}

#[test]
fn views_stay_right_as_those_that_share_their_state_are_dropped() {
    for seed in crate::seeds(1) {
        let mut world = with_views(seed);
        for _ in 0..4 {
            (0..2).for_each(|_| epoch(&mut world));
            world.drop_some_views(3);
        }
        epoch(&mut world);
    }
}

#[test]
pub fn views_of_many_shapes_match_their_queries() {
    let worlds =
        crate::seeds(2).into_iter().map(|seed| run(seed, if seed % 2 == 0 { 1 } else { 4 }));
    let empty =
        worlds.map(|world| world.always_empty().into_iter().map(String::from).collect_vec());
    let empty = empty.reduce(|a, b| a.into_iter().filter(|name| b.contains(name)).collect());
    assert_eq!(empty, Some(Vec::new()));
}
