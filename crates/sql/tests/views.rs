//! The plans of views keep the binder's invariants.

use datafusion::common::DFSchema;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{Expr, LogicalPlan};
use tidemark_base::{Code, Timestamp};
use tidemark_catalog::{Catalog, Change, Column, Kind, Relation};
use tidemark_sql::lexer::Lexer;
use tidemark_sql::sqlparser::ast::Statement;
use tidemark_sql::{Zone, column_type, parse, physical_expr, plan_view, plan_view_of_format_1};

const SCHEMA: &str = include_str!("../../bench/halvard/schema.sql");
const VIEWS: &str = include_str!("../../bench/halvard/views.sql");

fn catalog(sql: &str) -> Catalog {
    let mut catalog = Catalog::default();
    let mut statements = Lexer::new(sql);
    while let Some(statement) = statements.next_statement() {
        let mut view = Lexer::new(statement);
        let relation = match view.words("create materialized view") {
            false if let Statement::CreateTable(table) = parse(statement).unwrap().remove(0) => {
                let columns = table.columns.iter();
                let columns = columns.map(|it| {
                    Column::new(&it.name.value, column_type(&it.data_type).unwrap(), true)
                });
                Relation::new(
                    table.name.to_string(),
                    columns.collect(),
                    Kind::Stream { shard_by: None },
                )
            }
            true => {
                let name = view.name().unwrap();
                while !view.words("as") {
                    view.next();
                }
                let query = view.rest().to_owned();
                let planned = plan_view(&catalog, &query, None, Zone::UTC)
                    .unwrap_or_else(|error| panic!("{query}: {error}"));
                check(&planned.plan, &planned.columns);
                Relation::new(name, planned.columns, Kind::View { query, sources: planned.sources })
            }
            false => panic!("unexpected {statement}"),
        };
        catalog = catalog.with(Change::Create(relation), |_| true).unwrap();
    }
    catalog
}

/// Each column has its declared type, and each projection evaluates to the types that it claims.
fn check(plan: &LogicalPlan, columns: &[Column]) {
    for (field, column) in plan.schema().fields().iter().zip(columns) {
        assert_eq!(*field.data_type(), column.data_type.arrow(), "{plan}");
    }
    plan.apply_with_subqueries(|node| {
        if let LogicalPlan::Projection(projection) = node {
            let input: DFSchema = merge_schema(&node.inputs());
            for (expr, field) in projection.expr.iter().zip(node.schema().fields()) {
                let physical = physical_expr(&Expr::clone(expr), &input, Timestamp(0)).unwrap();
                assert_eq!(physical.data_type(input.as_arrow()).unwrap(), *field.data_type());
            }
        }
        Ok(TreeNodeRecursion::Continue)
    })
    .unwrap();
}

#[test]
fn every_view_of_the_workload_plans() {
    assert_eq!(catalog(&format!("{SCHEMA}{VIEWS}")).live().filter(|it| it.is_view()).count(), 150);
}

#[test]
fn a_view_refuses_what_varies_within_an_epoch() {
    let catalog = catalog(SCHEMA);
    let code = |query| plan_view(&catalog, query, None, Zone::UTC).unwrap_err().code;
    assert_eq!(code("SELECT random() FROM readings"), Code::NOT_SUPPORTED);
    assert_eq!(code("SELECT current_epoch()"), Code::NOT_SUPPORTED);
    assert_eq!(code("SELECT * FROM system.nodes"), Code::NOT_SUPPORTED);
    assert_eq!(code("SELECT count(*), count(ts) FROM readings"), Code::DUPLICATE_COLUMN);
}

#[test]
fn statements_past_the_limits_are_refused() {
    let catalog = catalog(SCHEMA);
    let doubling = (1..40).map(|n| format!(", t{n} AS (SELECT 1 FROM t{0} a, t{0} b)", n - 1));
    for query in [
        format!("SELECT {}1{}", "(".repeat(5000), ")".repeat(5000)),
        format!("SELECT 1{}", " + 1".repeat(500_000)),
        format!("SELECT phase{} FROM readings", " + 1".repeat(1500)),
        format!("SELECT 1, 1{}", " UNION SELECT 1, 1".repeat(100_000)),
        format!("SELECT {}phase{} FROM readings", "coalesce(".repeat(60), ", 1)".repeat(60)),
        format!("SELECT {}phase{} FROM readings", "coalesce(".repeat(16), ", 1)".repeat(16)),
        format!("WITH t0 AS (SELECT 1){} SELECT * FROM t39", doubling.collect::<String>()),
    ] {
        assert_eq!(
            plan_view(&catalog, &query, None, Zone::UTC).unwrap_err().code,
            Code::TOO_COMPLEX,
            "{:.60}",
            query
        );
    }
}

#[test]
fn a_view_of_format_1_keeps_its_intervals() {
    let catalog = catalog(SCHEMA);
    let old = |value: &str| {
        let query = format!("SELECT ts + {value} AS later FROM readings");
        plan_view_of_format_1(&catalog, &query, None, Zone::UTC).unwrap().plan
    };
    for value in
        ["interval '1 day 1 day'", "'1 day 1 day'", "'1.999999999999999999 days'::interval"]
    {
        assert_eq!(old(value), old("interval '2 days'"), "{value}");
    }
    let today = plan_view(&catalog, "SELECT interval '1 day 1 day'", None, Zone::UTC);
    assert_eq!(today.unwrap_err().code, Code::INVALID_DATETIME);
}

#[test]
fn a_view_of_format_1_is_read_as_its_release_read_it() {
    let catalog = catalog("CREATE TABLE t (k int, ts timestamptz)");
    let old = |query: &str| {
        let planned = plan_view_of_format_1(&catalog, query, None, Zone::UTC).unwrap();
        (planned.plan, planned.columns)
    };
    for (own, plain) in [
        ("ts + interval '2' hours", "ts + interval '2 hours'"),
        ("ts - interval '1' WEEK AS due", "ts - interval '7 days' AS due"),
        ("k!=-1", "k != -1"),
        ("max(k) AS 'It''s'", "max(k) AS \"It's\""),
        ("other.t.k", "t.k"),
        ("make_interval(DISTINCT k)", "make_interval(k)"),
    ] {
        assert_eq!(old(&format!("SELECT {own} FROM t")), old(&format!("SELECT {plain} FROM t")));
    }
    let steps = |query: &str| {
        let mut steps = Vec::new();
        let note = |node: &LogicalPlan| {
            match node {
                LogicalPlan::Limit(it) if it.fetch.is_some() => steps.push("limit"),
                LogicalPlan::Limit(_) => steps.push("offset"),
                LogicalPlan::Sort(_) => steps.push("sort"),
                _ => {}
            }
            Ok(TreeNodeRecursion::Continue)
        };
        old(query).0.apply(note).unwrap();
        steps
    };
    assert_eq!(steps("(SELECT k FROM t ORDER BY k OFFSET 1) LIMIT 1"), ["limit", "offset", "sort"]);
    assert_eq!(
        steps("(SELECT k FROM t ORDER BY k DESC LIMIT 9) ORDER BY k"),
        ["sort", "limit", "sort"]
    );
    for query in ["SELECT k!=-1 FROM t", "SELECT k AS 'n' FROM t", "SELECT other.t.k FROM t"] {
        assert!(plan_view(&catalog, query, None, Zone::UTC).is_err(), "{query}");
    }
}

#[test]
fn a_view_of_format_1_is_grouped_as_its_release_grouped_it() {
    let catalog = catalog("CREATE TABLE t (k int, s text, b bool, c bool)");
    let old = |query: &str| plan_view_of_format_1(&catalog, query, None, Zone::UTC).unwrap().plan;
    let today = |query: &str| plan_view(&catalog, query, None, Zone::UTC).ok().map(|it| it.plan);
    for (own, plain) in [
        ("WHERE s ~ '^x' || k", "WHERE s ~ ('^x' || k)"),
        ("WHERE s !~* '^x' || k AND b", "WHERE (s !~* ('^x' || k)) AND b"),
        ("WHERE k NOT NULL", "WHERE k IS NOT NULL"),
        ("WHERE b IS DISTINCT FROM c IS NULL", "WHERE b IS DISTINCT FROM (c IS NULL)"),
        (
            "WHERE NOT EXISTS (SELECT 1 FROM t) IS NULL",
            "WHERE (NOT EXISTS (SELECT 1 FROM t)) IS NULL",
        ),
        ("ORDER BY k FETCH FIRST 2 ROWS", "ORDER BY k FETCH FIRST 2 ROWS ONLY"),
        ("ORDER BY k FETCH 2", "ORDER BY k FETCH FIRST 2 ROWS ONLY"),
    ] {
        let [own, plain] = [own, plain].map(|rest| format!("SELECT k FROM t {rest}"));
        assert_eq!(old(&own), old(&plain), "{own}");
        assert_ne!(today(&own), today(&plain), "{own}");
    }
}

#[test]
fn a_view_of_format_1_has_the_negation_inside_its_exists() {
    let catalog = catalog("CREATE TABLE t (k int)");
    let query = "SELECT k FROM t WHERE NOT (NOT EXISTS (SELECT 1 FROM t))";
    let plan = plan_view_of_format_1(&catalog, query, None, Zone::UTC).unwrap().plan;
    let mut tests = Vec::new();
    let note = |node: &LogicalPlan| {
        if let LogicalPlan::Filter(filter) = node
            && let Expr::Not(inner) = &filter.predicate
            && let Expr::Exists(test) = &**inner
        {
            tests.push(test.negated);
        }
        Ok(TreeNodeRecursion::Continue)
    };
    plan.apply(note).unwrap();
    assert_eq!(tests, [true]);
}

#[test]
fn a_stored_view_keeps_sql_that_a_new_one_may_not_have() {
    let catalog = catalog("CREATE TABLE t (id int, day date)");
    let sources = plan_view(&catalog, "SELECT id FROM t", None, Zone::UTC).unwrap().sources;
    for query in [
        "SELECT day + '30' AS due FROM t",
        "SELECT id, pg_typeof(sum(id)) FROM t",
        "SELECT id > 1.5 AS n FROM t GROUP BY ROLLUP (id, id::numeric)",
        "SELECT '1' AS n FROM t GROUP BY ROLLUP (1) UNION ALL SELECT id FROM t",
    ] {
        assert!(plan_view(&catalog, query, None, Zone::UTC).is_err(), "{query}");
        plan_view(&catalog, query, Some(&sources), Zone::UTC).unwrap();
        plan_view_of_format_1(&catalog, query, Some(&sources), Zone::UTC).unwrap();
    }
}
