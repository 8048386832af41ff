//! The graphs that a format gives hundreds of views, as lines of a name and a digest.

use std::collections::BTreeMap;

use itertools::Itertools;
use tidemark_base::{codec, stable_hash};
use tidemark_catalog::Catalog;
use tidemark_views::Planner;

use crate::format_4::with_tables;
use crate::schema::{HALVARD_TABLES, HALVARD_VIEWS};
use crate::{schema, shapes, tpch};

pub const CORNERS: &str = include_str!("corners.sql");

/// The catalog once a format has defined a view of this name and query, unless it refuses that.
/// The flag says whether the view shares the last cohort.
type Define = fn(&Catalog, &str, &str, bool) -> Option<Catalog>;

pub fn of_last_cohort(catalog: &Catalog) -> Option<String> {
    let graphs = Planner::default().report(catalog).unwrap()?.graphs;
    let graph = graphs.get(catalog.cohorts.keys().last()?)?;
    Some(format!("{:016x}", stable_hash(codec::unseal(graph).unwrap())))
}

/// That of each view by itself, and of all together under the name of the set.
fn of_set(
    set: &str,
    tables: &str,
    views: &[(&str, &str)],
    define: Define,
) -> Vec<(String, String)> {
    let (mut apart, mut digests) = (with_tables(tables), Vec::new());
    let mut together = apart.clone();
    for (name, query) in views {
        let is_read = views.iter().any(|(_, other)| other.contains(name));
        let planned = define(&apart, name, query, false)
            .and_then(|next| Some((of_last_cohort(&next)?, next)));
        let Some((digest, next)) = planned else {
            digests.push((format!("{set}.{name}"), "refused".into()));
            continue;
        };
        digests.push((format!("{set}.{name}"), digest));
        together = define(&together, name, query, true).unwrap();
        if is_read {
            apart = next;
        }
    }
    digests.push((set.into(), of_last_cohort(&together).unwrap()));
    digests
}

pub fn of_all(is_wanted: impl Fn(&str) -> bool, define: Define) -> BTreeMap<String, String> {
    let queries = Vec::from_iter((1..=22).map(|n| (format!("q{n}"), tpch::query(n))));
    let queries = Vec::from_iter(queries.iter().map(|(name, query)| (&**name, &**query)));
    let mut found = BTreeMap::from_iter(of_set("tpch", tpch::TABLES, &queries, define));
    // The binder makes this a constant, which each release would give another text.
    let version = [("version", "SELECT id, version() FROM sites")];
    found.extend(of_set("release", CORNERS, &version, define));
    for (set, tables, script) in [
        ("shapes", shapes::SCRIPT, shapes::SCRIPT),
        ("corners", CORNERS, CORNERS),
        ("halvard", HALVARD_TABLES, HALVARD_VIEWS),
    ] {
        let mut views = schema::views(script);
        views.retain(|(name, _)| is_wanted(&format!("{set}.{name}")));
        found.extend(of_set(set, tables, &views, define));
    }
    found
}

pub fn check(record: &str, define: Define) {
    // Later views are left out, as they would change the graph of all together.
    let found = of_all(|name| record.contains(&format!("{name} ")), define);
    let recorded = record.split_whitespace().tuples();
    let changed = recorded.filter(|(name, digest)| found.get(*name).is_none_or(|it| it != digest));
    let changed = changed.map(|(name, _)| name).join(", ");
    assert!(changed.is_empty(), "these graphs changed; docs/format.md says what to do: {changed}");
}
