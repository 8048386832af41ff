//! Generated views over generated tables, against their queries.

use std::time::Duration;

use datafusion::common::ScalarValue;
use tidemark_base::Code;
use tidemark_catalog::{Column, Kind, Relation};
use tidemark_sql::Zone;

use crate::generator::{Generator, Table};
use crate::schema;
use crate::world::World;

const VIEWS: usize = 40;
const VIEWS_PER_EPOCH: usize = 6;
const EPOCHS: usize = 8;
const STRAINED_EPOCHS: usize = 5;

fn relation(table: &Table) -> Relation {
    let plain = format!("CREATE TABLE {} ({})", table.name, table.definition());
    let columns: Vec<Column> = schema::tables(&plain).remove(0).columns;
    let kind = match table.keys {
        0 => Kind::Stream { shard_by: table.shard_by },
        keys => Kind::Keyed { primary_key: (0..keys).collect() },
    };
    Relation::new(&table.name, columns, kind)
}

fn epoch(world: &mut World, tables: &[Table]) {
    let (mut random, now) = (world.random.fork(), world.engine.now.0);
    for table in tables {
        if table.keys > 0 {
            let one_in = if random.u8(..8) == 0 { 1 } else { 8 };
            world.delete(&table.name, |_| random.u8(..one_in) == 0);
        }
        let is_first = world.engine.epoch.0 == 0;
        let count = if is_first { 28 } else { [0, 1, 4, 8, 16][random.usize(..5)] };
        let mut row = |_| {
            let values = (0..table.columns.len()).map(|at| table.value(at, &mut random, now));
            values.map(ScalarValue::Utf8).collect()
        };
        world.insert(&table.name, (0..count).map(&mut row).collect());
    }
    world.commit_and_check(Duration::from_secs([0, 10, 10, 20, 30, 70, 300][random.usize(..7)]));
}

/// Says whether the next view was simple enough to be created.
fn create_view(world: &mut World, generator: &mut Generator, seed: u64, view: usize) -> bool {
    let (name, query) = (format!("v{view}"), generator.view(view));
    world.engine.zone = Zone::parse(&generator.zone()).unwrap();
    world.engine.shares_cohort = world.random.u8(..10) > 0;
    match world.engine.create_view(&name, &query) {
        Err(error) if error.code == Code::TOO_COMPLEX => return false,
        outcome => outcome.unwrap_or_else(|error| panic!("seed {seed}, {query}: {error}")),
    }
    generator.created(&name, &query);
    true
}

/// The tables get their first rows one after another, and views read those that have had no row.
#[test]
fn generated_views_of_empty_tables_and_views_match_their_queries() {
    for seed in crate::seeds(2) {
        let mut world = World::new(seed);
        let mut generator = Generator::new(world.random.fork(), world.has_postgres());
        let mut tables = generator.tables.clone();
        tables.iter().for_each(|table| world.create_table(relation(table)));
        world.random.shuffle(&mut tables);
        for filled in 0..=tables.len() {
            for view in 0..VIEWS_PER_EPOCH {
                create_view(&mut world, &mut generator, seed, filled * VIEWS_PER_EPOCH + view);
            }
            (0..2).for_each(|_| epoch(&mut world, &tables[..filled]));
            generator.views.retain(|name| world.always_empty().contains(&name.as_str()));
        }
        (0..3).for_each(|_| epoch(&mut world, &tables));
        assert!(world.most_rows.values().any(|&rows| rows > 1), "seed {seed} filled no view");
    }
}

#[test]
pub fn generated_views_match_their_queries() {
    check(crate::seeds(2), false);
}

#[test]
fn generated_views_of_payloads_match_their_queries() {
    check(crate::seeds(1), true);
}

fn check(seeds: Vec<u64>, has_payloads: bool) {
    let (mut created, mut empty) = (0, 0);
    for seed in seeds {
        let mut world = World::new(seed);
        let mut generator =
            Generator::new(world.random.fork(), world.has_postgres()).with_payloads(has_payloads);
        generator.tables.iter().for_each(|table| world.create_table(relation(table)));
        for view in 0..VIEWS {
            if !create_view(&mut world, &mut generator, seed, view) {
                continue;
            }
            created += 1;
            if view % VIEWS_PER_EPOCH == VIEWS_PER_EPOCH - 1 && view < VIEWS * 3 / 4 {
                epoch(&mut world, &generator.tables);
                generator.views.retain(|name| !world.always_empty().contains(&name.as_str()));
            }
        }
        (1..EPOCHS).for_each(|_| epoch(&mut world, &generator.tables));
        empty += world.always_empty().len();
        world.engine.is_strained = true;
        (0..STRAINED_EPOCHS).for_each(|_| epoch(&mut world, &generator.tables));
        for _ in 0..3 {
            world.drop_some_views(3);
            epoch(&mut world, &generator.tables);
        }
        world.catch_up_and_check();
    }
    println!("{empty} of {created} views never had a row");
    assert!(empty * 3 < created, "{empty} of {created} views never had a row");
}
