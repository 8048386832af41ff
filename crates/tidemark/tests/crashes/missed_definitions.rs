//! A node that has missed a definition runs no statement by the old one.

use std::pin::pin;

use bytes::Bytes;
use futures::SinkExt;
use itertools::iproduct;
use nix::sys::signal::Signal;
use tokio_postgres::{Client, Error};

use crate::harness::{Cluster, eventually, rows};

/// A cluster with a node that leads nothing, so that the others go on at once without it.
struct Scene {
    cluster: Cluster,
    away: usize,
    admin: Client,
    /// A connection to that node.
    client: Client,
}

impl Scene {
    async fn start(setup: &str) -> Self {
        let cluster = Cluster::start(&[]).await;
        let coordinator = cluster.coordinator().await;
        let away = (coordinator + 1) % 3;
        let (admin, client) = (cluster.connect(coordinator).await, cluster.connect(away).await);
        admin.batch_execute(setup).await.unwrap();
        let drain = format!("ALTER SYSTEM DRAIN NODE {}", cluster.nodes[away].id);
        admin.batch_execute(&drain).await.unwrap();
        Self { cluster, away, admin, client }
    }

    /// Freezes the node, and makes a definition without it.
    async fn miss(&self, definition: &str) {
        eventually("it serves", async || rows(&self.client, "FLUSH").await.ok()).await;
        self.cluster.nodes[self.away].signal(Signal::SIGSTOP);
        self.admin.batch_execute(definition).await.unwrap();
    }

    /// The request is in the node's socket when it wakes.
    async fn wake_with<T>(&self, request: impl Future<Output = T>) -> T {
        let wake = async {
            tokio::task::yield_now().await;
            self.cluster.nodes[self.away].signal(Signal::SIGCONT);
        };
        tokio::join!(request, wake).0
    }
}

/// `None` if the client is told to try again.
#[track_caller]
fn unless_refused<T>(outcome: Result<T, Error>) -> Option<T> {
    let is_passing =
        |it: &Error| it.code().is_some_and(|it| ["40001", "40003", "57P03"].contains(&it.code()));
    outcome.inspect_err(|error| assert!(is_passing(error), "{error:?}")).ok()
}

#[tokio::test]
async fn no_row_goes_to_a_table_that_has_been_hidden() {
    let scene = Scene::start("CREATE SCHEMA app").await;
    let Scene { admin, client, .. } = &scene;
    client.batch_execute("SET search_path = app, public").await.unwrap();
    let copy = client.prepare("COPY t FROM STDIN").await.unwrap();
    for (hiding, is_copy) in [
        ("CREATE TABLE app.t (n int)", false),
        ("CREATE TABLE app.t (n int)", true),
        ("ALTER TABLE app.new RENAME TO t", false),
        ("CREATE TABLE app.t AS SELECT n FROM app.new", false),
    ] {
        let setup = "DROP TABLE IF EXISTS t, app.t, app.new;
                     CREATE TABLE t (n int); CREATE TABLE app.new (n int)";
        admin.batch_execute(setup).await.unwrap();
        scene.miss(hiding).await;
        let write = async {
            if !is_copy {
                return client.batch_execute("INSERT INTO t VALUES (1)").await;
            }
            let mut sink = pin!(client.copy_in(&copy).await?);
            sink.send(Bytes::from("1\n")).await?;
            sink.finish().await.map(drop)
        };
        let is_saved = unless_refused(scene.wake_with(write).await).is_some();
        assert!(rows(admin, "FLUSH; SELECT n FROM t").await.unwrap().is_empty(), "{hiding}");
        assert!(
            !is_saved || rows(admin, "SELECT n FROM app.t").await.unwrap() == ["1"],
            "{hiding}"
        );
    }
}

#[tokio::test]
async fn a_definition_that_is_cut_short_hides_a_table_from_all_writers_or_none() {
    let scene = Scene::start("CREATE SCHEMA app").await;
    let Scene { admin, client, .. } = &scene;
    client.batch_execute("SET search_path = app, public").await.unwrap();
    for (hiding, timeout_ms) in iproduct!(
        ["CREATE TABLE app.t (n int)", "ALTER TABLE app.new RENAME TO t"],
        [2, 4, 8, 16, 32, 64, 128, 256, 60_000]
    ) {
        let setup = "DROP TABLE IF EXISTS public.t, app.t, app.new;
                     CREATE TABLE public.t (n int); CREATE TABLE app.new (n int)";
        eventually("the tables are new", async || admin.batch_execute(setup).await.ok()).await;
        scene.miss(&format!("SET statement_timeout = {timeout_ms}")).await;
        let outcome = admin.batch_execute(hiding).await;
        let reset = async || admin.batch_execute("RESET statement_timeout").await.ok();
        eventually("the timeout is off", reset).await;
        let is_hidden = rows(admin, "FLUSH; FLUSH; TABLE app.t").await.is_ok();
        assert!(is_hidden || outcome.is_err(), "{hiding}");
        unless_refused(scene.wake_with(client.batch_execute("INSERT INTO t VALUES (1)")).await);
        let astray = rows(admin, "FLUSH; TABLE public.t").await.unwrap();
        assert!(!is_hidden || astray.is_empty(), "{hiding}, {timeout_ms} ms: {outcome:?}");
    }
}

#[tokio::test]
async fn a_replaced_view_is_neither_run_nor_described() {
    let scene = Scene::start("CREATE VIEW v AS SELECT 0 AS a; CREATE TABLE t (a int)").await;
    let Scene { admin, client, .. } = &scene;
    let mut columns = String::new();
    for round in 1..=5 {
        let replace =
            |a: i32, rest: &str| format!("CREATE OR REPLACE VIEW v AS SELECT {a} AS a{rest}");
        scene.miss(&replace(round, &columns)).await;
        let read = unless_refused(scene.wake_with(rows(client, "SELECT a FROM v")).await);
        assert!(read.as_ref().is_none_or(|it| *it == [round.to_string()]), "{read:?}");

        scene.miss(&replace(0, &columns)).await;
        unless_refused(scene.wake_with(rows(client, "INSERT INTO t SELECT a FROM v")).await);
        assert!(rows(admin, "FLUSH; SELECT a FROM t WHERE a > 0").await.unwrap().is_empty());

        columns += &format!(", 0 AS c{round}");
        scene.miss(&replace(0, &columns)).await;
        let described = unless_refused(scene.wake_with(client.prepare("SELECT * FROM v")).await);
        assert!(described.is_none_or(|it| it.columns().len() == 1 + round as usize));
    }
}
