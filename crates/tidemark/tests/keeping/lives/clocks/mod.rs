//! Lives in which rows and changes come just before and just after a view lets them expire, while
//! views are suspended, fail, fall behind, and are filled, replaced, killed and restored.
//!
//! No step needs to know whether it came in time. An [audit] reads every epoch afterwards.

mod audit;
mod queries;

use std::collections::BTreeMap;
use std::time::Duration;

use chrono::{TimeDelta, Utc};
use fastrand::Rng;
use itertools::Itertools;
use tempfile::TempDir;
use tokio::time::sleep;
use tokio_postgres::Client;

use self::audit::Audit;
use self::queries::{Definition, TABLE, VIEWS, retention_ms};
use super::model::Name;
use super::{REFUSED, Script, any_cluster, ask};
use crate::backups::{succeeds, text};
use crate::harness::{Cluster, connect, eventually};

const STEPS: usize = 30;
const HUGE_SITE: u8 = 3;
/// A view fails on the first, and a reader on the second.
const BAD_VALUES: [i64; 2] = [0, -1_000_000];
/// It would lose history, a source is stopped, or it meets a bad row or a change of plan.
const REFUSALS: [&str; 4] = [REFUSED, "53400", "22012", "40001"];

/// Returns what kinds of step it took, and what its audit met.
#[tokio::main(flavor = "current_thread")]
pub async fn live(seed: u64) -> Vec<&'static str> {
    let (mut life, mut steps) = (Life::begin(seed).await, Vec::new());
    for _ in 0..STEPS {
        steps.push(life.step().await);
        // An audit gives backlogs the time to end, so most steps follow each other at once.
        if life.random.u8(..5) == 0 {
            life.check().await;
        }
    }
    life.end().await;
    [steps, life.audit.sights].concat()
}

struct Life {
    random: Rng,
    cluster: Cluster,
    client: Client,
    audit: Audit,
    views: BTreeMap<Name, Definition>,
    /// Those of the table's rows, in the order of their first writes.
    times: Vec<String>,
    /// Of rows and definitions.
    last_number: u32,
    script: Script,
}

impl Life {
    async fn begin(seed: u64) -> Self {
        let mut random = Rng::with_seed(seed);
        let (cluster, client) = any_cluster(&mut random).await;
        let key = if random.u8(..4) == 0 { " PRIMARY KEY" } else { "" };
        let (audit, views, times, last_number) = Default::default();
        let script = Script::of(seed);
        let mut life = Self { random, cluster, client, audit, views, times, last_number, script };
        // Epochs come only when they are asked for, so an audit keeps up on any machine.
        life.run("ALTER SYSTEM SET epoch_interval = '1min'").await;
        life.run("ALTER SYSTEM SET epoch_history = '1h'").await;
        let columns = format!("id bigint{key}, ts timestamptz, site int, kw bigint, size int");
        life.run(&format!("CREATE TABLE {TABLE} ({columns})")).await;
        life.run("CREATE TABLE k (site int PRIMARY KEY, kw bigint)").await;
        life.run("INSERT INTO k VALUES (0, 1), (1, 2), (2, 3), (3, 4)").await;
        let epoch = life.flush().await;
        life.audit.start_after(epoch);
        life.create().await;
        life
    }

    /// Mends everything, after which every view must run, and every clock must go on.
    async fn end(&mut self) {
        self.mend().await;
        self.resume_all().await;
        let time = self.ask("SELECT max(trusted_at) FROM system.epochs").await.remove(0);
        for name in self.views.keys().copied().collect_vec() {
            self.ask(&format!("SELECT count(*) FROM {name}")).await;
            let Some(ms) = retention_ms(name) else { continue };
            let overdue = format!(
                "SET LOCAL read_held = on; SELECT ts FROM {name} WHERE ts + interval '{ms} ms' < '{time}'"
            );
            eventually("every clock goes on", async || {
                self.flush().await;
                self.ask(&overdue).await.is_empty().then_some(())
            })
            .await;
        }
        self.check().await;
        assert_eq!(self.ask("SELECT name FROM system.views WHERE outdated <> ''").await, [""; 0]);
    }

    async fn step(&mut self) -> &'static str {
        let view = self.random.choice(self.views.keys().copied().collect_vec());
        let step = match (self.random.u8(..40), view) {
            (0..4, _) => self.correct().await,
            (4..7, _) => self.spoil().await,
            (7..10, _) => self.mend().await,
            (10..12, _) => self.write_much().await,
            (12..15, _) => self.pause().await,
            (15, _) => self.truncate().await,
            (16, _) => self.kill().await,
            (17..19, _) => self.restore().await,
            (19..21, Some(view)) => self.suspend(view).await,
            (21..24, _) => self.resume_all().await,
            (24..26, Some(view)) => self.create_again(view).await,
            (26..30, _) if self.views.len() < VIEWS.len() => self.create().await,
            (26..30, Some(view)) => self.replace(view).await,
            _ => {
                let write = self.any_write();
                self.run(&write).await;
                "write"
            }
        };
        self.flush().await;
        step
    }

    async fn ask(&self, sql: &str) -> Vec<String> {
        ask(&self.client, sql).await.unwrap_or_else(|error| panic!("{sql}: {error}"))
    }

    async fn run(&mut self, sql: &str) {
        self.script.run(&self.client, sql, &[]).await;
    }

    /// Returns the new epoch.
    async fn flush(&mut self) -> u64 {
        self.ask("FLUSH").await;
        let found = self.ask("SELECT current_epoch(), now()").await.remove(0);
        self.script.note(&format!("epoch {found}"));
        found.split(' ').next().unwrap().parse().unwrap()
    }

    async fn check(&mut self) {
        let epoch = self.flush().await;
        self.audit.read_up_to(&self.client, epoch).await;
        self.audit.keep_only(self.views.values().map(|it| it.birth).collect());
    }

    fn next_number(&mut self) -> u32 {
        self.last_number += 1;
        self.last_number
    }

    fn recent_time(&mut self) -> Option<String> {
        self.random.choice(&self.times[self.times.len().saturating_sub(4)..]).cloned()
    }

    /// Inserts a value, at a time that is about to expire or has just done so.
    fn insertion(&mut self, kw: i64) -> String {
        let age = TimeDelta::hours(1) - TimeDelta::milliseconds(self.random.i64(-1000..1500));
        let known = self.random.bool().then(|| self.recent_time()).flatten();
        let time = known.unwrap_or_else(|| {
            self.times.push_mut((Utc::now() - age).format("%F %T%.3f").to_string()).clone()
        });
        let rows = [(0, 1), (self.random.u8(1..3), kw)];
        let rows =
            rows.map(|(site, kw)| format!("({}, '{time}', {site}, {kw}, 1)", self.next_number()));
        format!("INSERT INTO {TABLE} VALUES {}", rows.join(", "))
    }

    /// A write that waits for no fill.
    fn any_write(&mut self) -> String {
        let (site, kw) = (self.random.u8(..=HUGE_SITE), self.random.i64(1..50));
        match self.random.u8(..4) {
            0 => format!("INSERT INTO k VALUES ({site}, {kw}), ({HUGE_SITE}, {kw})"),
            _ => self.insertion(kw),
        }
    }

    async fn correct(&mut self) -> &'static str {
        let (site, time) = (self.random.u8(1..3), self.recent_time());
        let sql = match (self.random.u8(..5), time) {
            (0, Some(time)) => format!("UPDATE {TABLE} SET ts = '{time}' WHERE kw % 2 = 0 AND"),
            (1, _) => format!("DELETE FROM {TABLE} WHERE kw % 2 = 1 AND"),
            (2, _) => "DELETE FROM k WHERE".into(),
            _ => format!("UPDATE {TABLE} SET kw = kw + 1 WHERE"),
        };
        self.run(&format!("{sql} site = {site}")).await;
        "correct"
    }

    async fn spoil(&mut self) -> &'static str {
        let kw = BAD_VALUES[self.random.usize(..2)];
        let insertion = self.insertion(kw);
        self.run(&insertion).await;
        "write a bad row"
    }

    async fn mend(&mut self) -> &'static str {
        let verb = match self.random.bool() {
            true => format!("DELETE FROM {TABLE}"),
            false => format!("UPDATE {TABLE} SET kw = 7"),
        };
        self.run(&format!("{verb} WHERE kw <= 0")).await;
        "correct the bad rows"
    }

    /// Writes many rows or slow ones, and then a few that may have to wait behind them.
    async fn write_much(&mut self) -> &'static str {
        let (rows, size) = if self.random.bool() { (60_000, "1") } else { (600, "1000000 + g") };
        let first_id = i64::from(self.next_number()) << 32;
        self.run(&format!(
            "INSERT INTO {TABLE} SELECT {first_id} + g, '2999-01-01', {HUGE_SITE}, g, {size} \
             FROM generate_series(1, {rows}) g"
        ))
        .await;
        for _ in 0..3 {
            self.flush().await;
            let write = self.any_write();
            self.run(&write).await;
        }
        "write much"
    }

    async fn pause(&mut self) -> &'static str {
        sleep(Duration::from_millis(self.random.u64(300..1500))).await;
        "pause"
    }

    async fn truncate(&mut self) -> &'static str {
        if !self.script.run(&self.client, &format!("TRUNCATE {TABLE}"), &REFUSALS).await {
            self.run(&format!("TRUNCATE {TABLE} WITH (forget_expired)")).await;
        }
        self.times.clear();
        "truncate"
    }

    async fn suspend(&mut self, view: Name) -> &'static str {
        self.run(&format!("ALTER MATERIALIZED VIEW {view} SUSPEND")).await;
        "suspend"
    }

    async fn resume_all(&mut self) -> &'static str {
        let suspended = self.ask("SELECT name FROM system.views WHERE state = 'suspended'").await;
        for view in VIEWS.into_iter().filter(|it| suspended.iter().any(|name| name == it)) {
            let sql = format!("ALTER MATERIALIZED VIEW {view} RESUME");
            self.script.run(&self.client, &sql, &["22012"]).await;
        }
        "resume"
    }

    /// Sends definitions while another connection writes. Returns false if they are refused.
    async fn define(&mut self, sql: &str) -> bool {
        let writes = [(); 3].map(|()| (self.random.u64(..60), self.any_write()));
        writes.iter().for_each(|(_, write)| self.script.note(&format!("meanwhile: {write}")));
        let other = self.cluster.connect(0).await;
        let write = async {
            for (pause_ms, write) in writes {
                sleep(Duration::from_millis(pause_ms)).await;
                ask(&other, &write).await.unwrap();
            }
        };
        tokio::join!(self.script.run(&self.client, sql, &REFUSALS), write).0
    }

    /// Creates the missing views, one by one or in one block, where they may share state.
    async fn create(&mut self) -> &'static str {
        let missing = VIEWS.into_iter().filter(|it| !self.views.contains_key(it)).collect_vec();
        for names in missing.chunks(if self.random.bool() { 1 } else { VIEWS.len() }) {
            let (mut views, mut statements) = (self.views.clone(), Vec::new());
            for &name in names {
                let (number, existing) = (self.next_number(), views.keys().copied().collect_vec());
                if let Some(view) = Definition::any(&mut self.random, name, number, &existing) {
                    self.audit.expect(&self.client, &view).await;
                    statements.push(view.statement(false));
                    views.insert(name, view);
                }
            }
            self.define(&statements.join(";\n")).await;
            // A block's views are filled after its commit, and only those that fail are given up.
            let created = eventually("the fills end", async || {
                let found = self.ask("SELECT name, state FROM system.views").await;
                found.iter().all(|it| !it.ends_with("backfilling")).then_some(found)
            })
            .await;
            views.retain(|name, _| created.iter().any(|it| it.starts_with(name)));
            self.views = views;
        }
        if self.views.len() == VIEWS.len() { "create" } else { "create: refused" }
    }

    async fn create_again(&mut self, view: Name) -> &'static str {
        self.run(&format!("DROP MATERIALIZED VIEW {view} CASCADE")).await;
        let left = self.ask("SELECT name FROM system.views").await;
        self.views.retain(|name, _| left.iter().any(|it| it == name));
        self.create().await
    }

    async fn replace(&mut self, name: Name) -> &'static str {
        let (number, forgets) = (self.next_number(), self.random.bool());
        let mut view = self.views[name].varied(&mut self.random, number);
        if forgets && retention_ms(name).is_none() {
            view.birth = number;
        }
        self.audit.expect(&self.client, &view).await;
        if !self.define(&view.statement(true)).await {
            return "replace: refused";
        }
        self.views.insert(name, view);
        "replace"
    }

    /// Kills one node or all, and starts them again.
    async fn kill(&mut self) -> &'static str {
        let (count, is_outage) = (self.cluster.nodes.len(), self.random.bool());
        let killed =
            if is_outage { Vec::from_iter(0..count) } else { vec![self.random.usize(..count)] };
        self.script.note(&format!("kill {killed:?}"));
        self.cluster.kill(&killed).await;
        killed.into_iter().for_each(|node| self.cluster.restart(node));
        self.cluster.await_ready().await;
        let url = &self.cluster.nodes[0].sql;
        self.client = eventually("a node takes clients", async || connect(url).await.ok()).await;
        "kill"
    }

    async fn restore(&mut self) -> &'static str {
        let place = TempDir::new().unwrap();
        succeeds(self.cluster.command(&["backup", text(place.path())]));
        let manifest = std::fs::read(place.path().join("manifest.json")).unwrap();
        let manifest: serde_json::Value = serde_json::from_slice(&manifest).unwrap();
        let epoch = manifest["backup"]["outline"]["epoch"].as_u64().unwrap();
        self.audit.read_up_to(&self.client, epoch).await;
        self.script.note(&format!("restore a backup of epoch {epoch}"));
        (self.cluster, self.client) = any_cluster(&mut self.random).await;
        self.run("ALTER SYSTEM SET epoch_history = '1h'").await;
        let epoch = self.flush().await;
        succeeds(self.cluster.command(&["restore", text(place.path())]));
        // A restored cluster counts on from a far later number.
        let first: u64 = self.ask("SELECT min(epoch) FROM system.epochs").await[0].parse().unwrap();
        self.audit.start_after(epoch.max(first - 1));
        "back up and restore"
    }
}
