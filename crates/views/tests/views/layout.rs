//! Only a view's SQL is stored, and its state is read by the graph that is planned from that at each
//! start. So a new DataFusion, or a new rule of ours, must give a view the graph that it had.

use std::collections::BTreeMap;

use itertools::Itertools;
use tidemark_base::stable_hash;

use crate::world::World;
use crate::{schema, shapes, tpch};

const RECORD: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/views/layout-1.digests");

/// Each view has a cohort of its own, so that adding one changes no other's digest.
fn digests(mut world: World, views: Vec<(String, String)>) -> BTreeMap<String, String> {
    world.engine.shares_cohort = false;
    let digest = |(name, query): (String, String)| {
        world.create_view(&name, &query);
        let catalog = &world.engine.catalog;
        let graph = world.engine.planner.explain(catalog, catalog.find(&name).unwrap().id);
        (name, format!("{:016x}", stable_hash(graph.unwrap().as_bytes())))
    };
    views.into_iter().map(digest).collect()
}

#[test]
fn views_have_the_graphs_of_layout_1() {
    let views =
        schema::views(shapes::SCRIPT).into_iter().map(|(name, sql)| (name.into(), sql.into()));
    let mut found = digests(shapes::world(0), views.collect());
    let mut world = World::new(0);
    schema::tables(tpch::TABLES).into_iter().for_each(|table| world.create_table(table));
    found.extend(digests(world, (1..=22).map(|n| (format!("q{n}"), tpch::query(n))).collect()));
    if std::env::var_os("TIDEMARK_RECORD").is_some() {
        let lines = found.iter().map(|(name, digest)| format!("{name} {digest}\n"));
        std::fs::write(RECORD, lines.collect::<String>()).unwrap();
    }
    let recorded = std::fs::read_to_string(RECORD).unwrap();
    let recorded = recorded.split_whitespace().tuples();
    let changed = recorded.filter(|(name, digest)| found.get(*name).is_none_or(|it| it != digest));
    let changed = changed.map(|(name, _)| name).join(", ");
    assert!(changed.is_empty(), "these graphs changed; docs/format.md says what to do: {changed}");
}
