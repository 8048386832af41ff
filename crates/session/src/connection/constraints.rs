//! Testing a table's rows against the constraints that a transaction adds, as it commits.
//!
//! The rows are read while others go on writing. Those wait only while the rest is read: the rows that a
//! stream has gained meanwhile, or a keyed table once more.

use std::collections::{BTreeMap, BTreeSet};
use std::future::ready;
use std::sync::Arc;
use std::time::{Duration, Instant};

use arrow::array::RecordBatch;
use futures::TryStreamExt;
use tidemark_base::{Code, Error, Position, RelationId, Result};
use tidemark_catalog::{Catalog, Check, Fallback, Relation};
use tidemark_node::Snapshot;

use super::Connection;
use super::transaction::Transaction;
use super::unsaved::Replaced;
use tidemark_sql::statement::{qualified, quote};

/// The rest is read before writers wait, until that takes no longer than this, or this often.
const SHORT_ROUND: Duration = Duration::from_secs(1);
const MAX_ROUNDS: usize = 4;
/// Regions whose logs are of similar length share one of so many queries for the rest.
const QUERIES_FOR_THE_REST: usize = 8;

pub struct NewConstraints {
    tests: Vec<Test>,
    /// By region, how far streams' rows have passed.
    passed: Vec<Position>,
    /// The rows that need not pass, as the transaction's write takes them away.
    replaced: BTreeMap<RelationId, Replaced>,
}

struct Test {
    table: Arc<Relation>,
    /// What a row must not make false.
    condition: String,
    time_zone: Option<String>,
    failure: Error,
}

impl NewConstraints {
    /// Those that these tables have, and do not have in the catalog.
    pub fn of<'a>(tables: impl Iterator<Item = &'a Arc<Relation>>, catalog: &Catalog) -> Self {
        let both = tables.filter_map(|new| Some((catalog.get(new.id).ok()?, new)));
        let tests = both.flat_map(|(old, new)| new_not_nulls(old, new).chain(new_checks(old, new)));
        Self { tests: tests.collect(), passed: Vec::new(), replaced: BTreeMap::new() }
    }

    pub fn tables(&self) -> BTreeSet<RelationId> {
        self.tests.iter().map(|test| test.table.id).collect()
    }

    /// Conditions that together take in the rows of a table which have yet to pass.
    fn rest_of(&self, table: &Relation, ends: &[Position]) -> Vec<String> {
        if self.passed.is_empty() || !table.is_stream() {
            return vec!["true".into()];
        }
        let start = |region: usize| (self.passed.get(region).copied().unwrap_or_default(), region);
        let mut written = Vec::from_iter((0..ends.len()).map(start).filter(|it| it.0 < ends[it.1]));
        written.sort_unstable();
        let condition = |alike: &[(Position, usize)]| {
            let regions = Vec::from_iter(alike.iter().map(|it| it.1.to_string())).join(", ");
            format!("_position > {} AND _region IN ({regions})", alike[0].0.0)
        };
        written.chunks(written.len().div_ceil(QUERIES_FOR_THE_REST).max(1)).map(condition).collect()
    }
}

fn new_not_nulls(old: &Relation, new: &Arc<Relation>) -> impl Iterator<Item = Test> {
    let may_have_nulls = |id: &&usize| match **id < old.columns.len() {
        true => !old.is_required(old.position_of_id(**id)),
        false => !matches!(new.design.fallbacks.get(id), Some(Fallback::Value(_))),
    };
    new.design.required.iter().filter(may_have_nulls).map(|id| {
        let (column, table) = (&new.columns[new.position_of_id(*id)].name, &new.name);
        let message = format!("column \"{column}\" of relation \"{table}\" contains null values");
        Test {
            table: new.clone(),
            condition: format!("{} IS NOT NULL", quote(column)),
            time_zone: None,
            failure: Code::NOT_NULL_VIOLATION.error(message),
        }
    })
}

fn new_checks(old: &Relation, new: &Arc<Relation>) -> impl Iterator<Item = Test> {
    let is_as_before = |check: &Check| {
        old.design.checks.contains(check)
            && check.columns.values().all(|id| old.position_of_id(*id) == new.position_of_id(*id))
    };
    new.design.checks.iter().filter(move |it| it.is_valid && !is_as_before(it)).map(|check| Test {
        table: as_named_by(check, new),
        condition: check.sql.clone(),
        time_zone: check.time_zone.clone(),
        failure: Code::CHECK_VIOLATION.error(format!(
            "check constraint \"{}\" of relation \"{}\" is violated by some row",
            check.name, new.name
        )),
    })
}

/// The table with the names that its columns had when a check was written.
fn as_named_by(check: &Check, table: &Relation) -> Arc<Relation> {
    let mut own = table.clone();
    own.columns.iter_mut().enumerate().for_each(|(at, it)| it.name = format!("\u{1}{at}"));
    for (name, id) in &check.columns {
        own.columns[table.position_of_id(*id)].name.clone_from(name);
    }
    own.into()
}

impl Connection {
    pub(super) fn spare_replaced_rows(&mut self, new: &mut NewConstraints) -> Result<()> {
        let Transaction { draft, unsaved, .. } = &mut self.transaction;
        for table in draft.tables().filter(|it| new.tests.iter().any(|own| own.table.id == it.id)) {
            let memory = self.shared.node.query_budget().charge(0);
            let replaced = match unsaved {
                // The lock keeps others' rows from coming between a truncation and the commit.
                _ if draft.truncates(table.id) => Some(Replaced::All),
                Some(unsaved) => unsaved.replaced_in(table, memory)?,
                None => None,
            };
            new.replaced.extend(replaced.map(|it| (table.id, it)));
        }
        Ok(())
    }

    /// Tests most rows, without holding up any writer.
    pub(super) async fn test_most_rows(&self, new: &mut NewConstraints) -> Result<()> {
        for _ in 0..if new.tests.is_empty() { 0 } else { MAX_ROUNDS } {
            let (snapshot, started) = (self.shared.node.flush().await?, Instant::now());
            self.test_the_rest(new, &snapshot).await?;
            if started.elapsed() < SHORT_ROUND || new.tests.iter().any(|it| !it.table.is_stream()) {
                break;
            }
        }
        Ok(())
    }

    pub(super) async fn test_the_rest(
        &self,
        new: &mut NewConstraints,
        snapshot: &Arc<Snapshot>,
    ) -> Result<()> {
        let (ends, snapshot) = (&snapshot.record().ends, snapshot.with_held_rows());
        self.transaction.draft.check_not_overtaken(&snapshot.catalog)?;
        let mut catalog = self.transaction.draft.for_queries(snapshot.catalog.clone());
        for Test { table, condition, time_zone, failure } in &new.tests {
            Arc::make_mut(&mut catalog).relations.insert(table.id, table.clone());
            let (name, replaced) = (qualified(&catalog, &table.name), new.replaced.get(&table.id));
            let (verb, limit) = match replaced {
                None => ("SELECT 1", "LIMIT 1"),
                Some(Replaced::All) => continue,
                Some(_) => ("DELETE", ""),
            };
            let breaks = |rows: RecordBatch| {
                ready(rows.num_rows() > 0 && replaced.is_none_or(|it| !it.covers(table, &rows)))
            };
            for rest in new.rest_of(table, ends) {
                let sql =
                    format!("{verb} FROM {name} WHERE {rest} AND ({condition}) IS FALSE {limit}");
                let rows = self.start_in(&catalog, &sql, time_zone.clone(), snapshot.clone())?;
                if rows.try_any(breaks).await? {
                    return Err(failure.clone());
                }
            }
        }
        new.passed.clone_from(ends);
        Ok(())
    }
}
