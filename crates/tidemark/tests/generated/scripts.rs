//! Scripts that both systems run, and must answer alike: with the same rows, count or error code.
//!
//! A statement ends with `;` and a line break. After each write, every materialized view is compared
//! with a plain view of PostgreSQL's. A statement after `-- refused` must get `0A000` here, and
//! PostgreSQL does not run it. Rows are compared in their order only after `-- ordered`.

use itertools::Itertools;
use tokio_postgres::types::Type;
use tokio_postgres::{Client, SimpleQueryMessage};

use super::{judge, run};
use crate::harness::{Cluster, connect};

/// Each column's name and type, and the rows and the count. Or an error's code.
type Answer = Result<(Vec<(String, Type)>, Vec<String>), String>;

async fn answer(client: &Client, sql: &str, is_ordered: bool) -> (Answer, String) {
    let outcome = async {
        let prepared = client.prepare(sql).await?;
        let columns = prepared.columns().iter().map(|it| (it.name().into(), it.type_().clone()));
        let line = |message| match message {
            SimpleQueryMessage::Row(row) => {
                Some((0..row.len()).map(|at| row.get(at).unwrap_or("NULL")).join(" | "))
            }
            SimpleQueryMessage::CommandComplete(count) if !sql.starts_with("CREATE") => {
                Some(format!("({count} rows)"))
            }
            _ => None,
        };
        let mut rows = client.simple_query(sql).await?.into_iter().filter_map(line).collect_vec();
        if !is_ordered {
            rows.sort();
        }
        Ok::<_, tokio_postgres::Error>((columns.collect(), rows))
    };
    match outcome.await {
        Ok(answer) => (Ok(answer), String::new()),
        Err(error) => {
            let error = error.as_db_error().unwrap_or_else(|| panic!("{sql}: {error:?}"));
            (Err(error.code().code().into()), error.message().into())
        }
    }
}

async fn difference(
    ours: &Client,
    postgres: &Client,
    sql: &str,
    is_ordered: bool,
) -> Option<String> {
    let own = answer(ours, sql, is_ordered).await;
    let theirs =
        answer(postgres, &sql.replacen(" MATERIALIZED VIEW", " VIEW", 1), is_ordered).await;
    (own.0 != theirs.0).then(|| format!("{sql}\n  ours: {own:?}\n  PostgreSQL: {theirs:?}"))
}

/// `name` is that of a new database in PostgreSQL.
pub async fn check(name: &str, script: &str) {
    let cluster = Cluster::start(&[]).await;
    run(&judge().await, &format!("CREATE DATABASE {name}")).await;
    let url = format!("{} dbname={name}", std::env::var("TIDEMARK_POSTGRES").unwrap());
    let (ours, postgres) = (cluster.connect(0).await, connect(&url).await.unwrap());
    run(&postgres, "SET TIME ZONE 'UTC'").await;
    let (mut views, mut faults) = (Vec::new(), Vec::new());
    for text in script.split_terminator(";\n").filter(|text| !text.trim().is_empty()) {
        let sql = text.lines().filter(|line| !line.starts_with("--")).join("\n");
        let (sql, has) = (sql.trim(), |mark| text.lines().any(|line| line == mark));
        if has("-- refused") {
            let own = answer(&ours, sql, false).await;
            faults
                .extend((own.0 != Err("0A000".into())).then(|| format!("{sql}\n  ours: {own:?}")));
            continue;
        }
        faults.extend(difference(&ours, &postgres, sql, has("-- ordered")).await);
        let changed = match sql.split_whitespace().collect_vec()[..] {
            ["CREATE", "MATERIALIZED", "VIEW", view, ..] => {
                views.push(view.to_owned());
                &views[views.len() - 1..]
            }
            ["DROP", "MATERIALIZED", "VIEW", view] => {
                views.retain(|it| it != view);
                continue;
            }
            ["INSERT" | "UPDATE" | "DELETE" | "MERGE", ..] => &views[..],
            _ => continue,
        };
        run(&ours, "FLUSH").await;
        for view in changed {
            let fault = difference(&ours, &postgres, &format!("SELECT * FROM {view}"), false).await;
            faults.extend(fault.map(|fault| format!("after {sql}\n{fault}")));
        }
    }
    assert!(faults.is_empty(), "{} faults:\n{}", faults.len(), faults.join("\n"));
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn series_match_postgres() {
    check("series", include_str!("scripts/series.sql")).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn times_match_postgres() {
    check("times", include_str!("scripts/times.sql")).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn merge_matches_postgres() {
    check("merges", include_str!("scripts/merge.sql")).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn recursion_matches_postgres() {
    check("recursion", include_str!("scripts/recursion.sql")).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn periods_and_frames_match_postgres() {
    check("periods", include_str!("scripts/periods.sql")).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn arrays_match_postgres() {
    check("arrays", include_str!("scripts/arrays.sql")).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn documents_match_postgres() {
    check("documents", include_str!("scripts/json.sql")).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn payloads_among_other_features_match_postgres() {
    check("payloads", include_str!("scripts/payloads.sql")).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn upserts_match_postgres() {
    check("upserts", include_str!("scripts/upserts.sql")).await;
}
