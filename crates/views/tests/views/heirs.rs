//! A view whose meaning an upgrade changes keeps what expired rows gave it, and has the new values for
//! all other rows. Here the change is that of a constant in its query.

use std::sync::Arc;
use std::time::Duration;

use tidemark_catalog::{Change, Expired, Kind, Omission, Refill, Relation};
use tidemark_dataflow::Limits;
use tidemark_views::Planner;

use crate::deferral::{world, write};
use crate::world::World;
use crate::{schema, seeds};

const OLD: &str = "100";
const NEW: &str = "700";
/// These share the old view's groups.
const OTHERS: &str = "
CREATE MATERIALIZED VIEW by_key AS SELECT k, max(f) AS f, sum(x) AS x FROM s GROUP BY 1;
CREATE MATERIALIZED VIEW in_all AS SELECT min(x) AS x, sum(f) AS f FROM s;";
/// A constant in parentheses is applied to whole groups, and so also to their history.
const QUERIES: [&str; 7] = [
    "SELECT count(*) AS n FROM s WHERE x > $c",
    "SELECT k, count(*) AS n, sum(x) AS x, avg(f) AS f FROM s WHERE x < $c GROUP BY 1",
    "SELECT k, date_trunc('minute', ts) AS m, count(f) AS n, sum(f * $c) AS a, sum(f + $c) AS b FROM s GROUP BY 1, 2",
    "SELECT date_trunc('hour', ts) AS h, count(*) FILTER (WHERE x > $c) AS n, var_pop(f) AS f FROM s WHERE g > 0 GROUP BY 1",
    "SELECT x > $c AS high, count(*) AS n FROM s GROUP BY 1",
    "SELECT g, count(x) + ($c) AS n, sum(x % 7) AS x FROM s GROUP BY 1",
    "SELECT k, count(*) AS n, sum(x % $c) AS x FROM s GROUP BY 1 HAVING count(*) > 3",
];

fn epoch(world: &mut World) {
    write(world, 40, 60);
    world.engine.commit(Duration::from_secs(1));
}

/// A view `v` that has run with the old constant, whose first rows have expired, and that has just been reviewed.
fn upgraded(seed: u64, query: &str) -> (World, Expired) {
    let mut world = world(seed, "", false);
    let stream = Relation::clone(world.engine.catalog.find("s").unwrap());
    world.create_table(Relation { name: "gone".into(), ..stream.clone() });
    schema::views(OTHERS).into_iter().for_each(|(name, query)| world.create_view(name, query));
    world.create_view("v", &query.replace("$c", OLD));
    if seed % 2 == 1 {
        world.create_view("reader", "SELECT count(*) AS groups, max(n) AS n FROM v");
    }
    (0..2).for_each(|_| epoch(&mut world));
    let gone = world.tables.insert("s".into(), Vec::new()).unwrap();
    world.tables.insert("gone".into(), gone);
    world.engine.history = Some(Vec::new());
    (0..3).for_each(|_| epoch(&mut world));

    let all = format!("FROM (SELECT *, {OLD} AS c FROM gone UNION ALL SELECT *, {NEW} FROM s) s");
    for (name, query) in schema::views(OTHERS).into_iter().chain([("v", query)]) {
        world.equivalents.insert(
            name.into(),
            query.replace("($c)", NEW).replace("$c", "c").replace("FROM s", &all),
        );
    }
    let (id, engine) = (world.engine.id("v"), &mut world.engine);
    let mut catalog = engine.catalog.successor();
    catalog.record(&engine.planner.report(&engine.catalog).unwrap().unwrap());
    catalog.cohorts.values_mut().for_each(|cohort| cohort.layout = 2);
    let view = Arc::make_mut(catalog.relations.get_mut(&id).unwrap());
    let Kind::View { query: own, .. } = &mut view.kind else { unreachable!() };
    (*own, view.reviewed_in) = (query.replace("$c", NEW), 0);
    catalog.record(&Planner::default().report(&catalog).unwrap().unwrap());
    let sources = [(catalog.home(id).unwrap(), stream.id)].into();
    (engine.catalog, engine.planner) = (catalog, Planner::default());
    (world, Expired { sources, ..Expired::default() })
}

#[test]
fn a_changed_view_has_its_history_and_new_values_for_all_other_rows() {
    for (seed, query) in itertools::iproduct!(seeds(4), QUERIES) {
        let (mut world, expired) = upgraded(seed, query);
        let (engine, mut catalog) = (&world.engine, world.engine.catalog.successor());
        let views = catalog.renewable(&expired);
        assert!(views.contains(&engine.id("v")), "{query}");
        catalog.try_renewal(&views);
        catalog.start_fill(engine.now, &[], |_| Refill::Cheap, &expired).unwrap();
        world.engine.catalog = catalog;
        let usual = world.engine.limits.clone();
        let tight = Limits { cpu: Duration::ZERO, cpu_per_row: Duration::ZERO, ..usual.clone() };
        world.engine.keep_history_for_fill();
        while world.engine.catalog.is_filling() {
            assert!(world.engine.epoch.0 < 2000, "seed {seed}: {query}");
            let is_tight = seed % 4 >= 2 && world.engine.epoch.0 < 40 && world.random.u8(..3) == 0;
            world.engine.limits = if is_tight { tight.clone() } else { usual.clone() };
            match world.engine.epoch.0 < 40 {
                true => epoch(&mut world),
                false => world.engine.commit(Duration::ZERO),
            }
        }
        world.engine.limits = usual;
        world.catch_up_and_check();
        epoch(&mut world);
        world.catch_up_and_check();
        let catalog = &world.engine.catalog;
        assert_eq!(catalog.outdated(catalog.find("v").unwrap(), &expired), None);
    }
}

#[test]
fn history_that_does_not_subtract_stays_under_its_old_graph() {
    for query in [
        "SELECT count(*) AS n, max(f) AS f FROM s WHERE x > $c",
        "SELECT count(DISTINCT k) AS n FROM s WHERE x > $c",
        "SELECT count(*) AS n FROM s JOIN t USING (k) WHERE x > $c",
        "SELECT x AS n FROM s WHERE x > $c",
    ] {
        let (world, expired) = upgraded(0, query);
        let catalog = &world.engine.catalog;
        assert!(!catalog.renewable(&expired).contains(&world.engine.id("v")), "{query}");
        assert!(catalog.outdated(catalog.find("v").unwrap(), &expired).is_some(), "{query}");
    }
}

#[test]
fn an_heir_is_given_up_if_its_stream_is_held_or_gets_another_view_before_its_fill() {
    for is_held in [false, true] {
        let (World { engine, .. }, expired) = upgraded(0, QUERIES[0]);
        let (old, mut catalog) = (engine.id("v"), engine.catalog.successor());
        catalog.try_renewal(&[old].into());
        if is_held {
            let hold = Omission { expired_at: engine.now, ends: Vec::new() };
            catalog.revise_holds(&[engine.id("s")].into(), &[].into(), hold);
        } else {
            let twin =
                Relation { name: "twin".into(), ..Relation::clone(&catalog.relations[&old]) };
            catalog = catalog.altered(Change::Create(twin)).unwrap();
        }
        catalog.start_fill(engine.now, &[], |_| Refill::Partial, &expired);
        assert_eq!(catalog.replacement_of(old), None);
        assert_eq!(catalog.home(old), engine.catalog.home(old));
    }
}
