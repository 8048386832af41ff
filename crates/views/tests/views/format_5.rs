//! A cohort of format 5 must get the graph that release 0.4.0 gives it, byte for byte.
//! `format-5.digests` has those.

use itertools::Itertools;
use tidemark_base::release;
use tidemark_catalog::{Catalog, Change, Relation};
use tidemark_sql::Zone;
use tidemark_views::Planner;

use crate::digests;

const RECORD: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/views/format-5.digests");

fn with_view(catalog: &Catalog, name: &str, query: &str, shares: bool) -> Option<Catalog> {
    let view = Planner::default().define(catalog, name, query, Zone::UTC).ok()?;
    let create = Change::Create(Relation { reviewed_in: 5, ..view });
    Some(release::applying(5, || catalog.with(create, |_| shares)).unwrap())
}

#[test]
#[ignore = "it replaces the digests, which is only for a format that has not been released"]
fn write_the_digests_of_format_5() {
    let found = digests::of_all(|_| true, with_view);
    let lines = found.iter().map(|(name, digest)| format!("{name} {digest}\n")).join("");
    std::fs::write(RECORD, lines).unwrap();
}

#[test]
fn cohorts_of_format_5_have_the_graphs_of_its_release() {
    digests::check(&std::fs::read_to_string(RECORD).unwrap(), with_view);
}
