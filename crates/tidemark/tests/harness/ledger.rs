//! Clients that correct one stream while its rows are being moved, and a test injects faults.
//!
//! Clerks add rows, delete their own, and transfer amounts between a few shared ones, each step
//! named and retried until it is acknowledged. So at the end every row's amount is known. At every
//! epoch the amounts add up to zero, no id is there twice, and the views equal their queries. A
//! subscriber keeps a copy of one view, and compares it with the view at the copy's epoch.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};

use futures::TryStreamExt;
use tokio::task::JoinSet;

use super::load::{Roaming, TRANSIENT};
use super::{Cluster, connect, eventually, rows};

const CLERKS: i64 = 4;
const SHARED_ROWS: i64 = 12;
const SITES: i64 = 5;

const SCHEMA: [&str; 7] = [
    "ALTER SYSTEM SET compaction_delay = '1s'",
    "ALTER SYSTEM SET epoch_history = '3s'",
    "CREATE TABLE ledger (id bigint NOT NULL, site int NOT NULL, amount bigint NOT NULL) WITH (shard_by = 'id')",
    "CREATE TABLE sites (id int PRIMARY KEY, area int)",
    "CREATE MATERIALIZED VIEW by_site AS
       SELECT site, count(*) AS n, min(amount) AS low, max(amount) AS high FROM ledger GROUP BY site",
    "CREATE MATERIALIZED VIEW by_area AS
       SELECT area, sum(amount) AS total, max(amount) AS high FROM ledger JOIN sites s ON s.id = site GROUP BY area",
    "CREATE MATERIALIZED VIEW largest AS SELECT id, amount FROM ledger ORDER BY amount DESC, id LIMIT 3",
];

/// Lists whatever is wrong at one epoch.
const FAULTS: &str = "
    WITH expected AS (
                SELECT 'site' AS kind, site::bigint AS k, count(*) AS a, min(amount) AS b, max(amount) AS c FROM ledger GROUP BY site
      UNION ALL SELECT 'area', area, sum(amount)::bigint, max(amount), 0 FROM ledger JOIN sites s ON s.id = site GROUP BY area
      UNION ALL (SELECT 'top', id, amount, 0, 0 FROM ledger ORDER BY amount DESC, id LIMIT 3)
    ), actual AS (
                SELECT 'site' AS kind, site::bigint AS k, n AS a, low AS b, high AS c FROM by_site
      UNION ALL SELECT 'area', area, total::bigint, high, 0 FROM by_area
      UNION ALL SELECT 'top', id, amount, 0, 0 FROM largest
    )
              SELECT kind, k FROM (SELECT * FROM expected UNION ALL SELECT * FROM actual) AS rows_of_both
                GROUP BY kind, k, a, b, c HAVING count(*) <> 2
    UNION ALL SELECT 'twice', id FROM ledger GROUP BY id HAVING count(*) > 1
    UNION ALL SELECT 'sum', sum(amount)::bigint FROM ledger HAVING sum(amount) <> 0";

type Amounts = BTreeMap<i64, i64>;

#[derive(Default)]
struct Progress {
    is_stopped: AtomicBool,
    /// Each clerk's, then the reader's and the subscriber's.
    steps: [AtomicU64; CLERKS as usize + 2],
}

/// A clerk's step, whose effect is added to `amounts`. Its own rows come in pairs that cancel.
fn step(clerk: i64, number: i64, amounts: &mut Amounts) -> String {
    let pairs = |number: i64| {
        (1..=4).map(move |pair| ((clerk + 1) * 1_000_000 + number * 10 + pair * 2, number + pair))
    };
    let rows = |number| pairs(number).flat_map(|(id, amount)| [(id, amount), (id + 1, -amount)]);
    match number % 6 {
        0 | 3 => {
            amounts.extend(rows(number));
            let values: Vec<_> = rows(number)
                .map(|(id, amount)| format!("({id}, {}, {amount})", id % SITES))
                .collect();
            format!("INSERT INTO ledger VALUES {}", values.join(", "))
        }
        2 => {
            let ids: Vec<_> =
                rows(number - 2).map(|(id, _)| id).inspect(|id| _ = amounts.remove(id)).collect();
            format!("DELETE FROM ledger WHERE id BETWEEN {} AND {}", ids[0], ids[ids.len() - 1])
        }
        _ => {
            let from = (number * 7 + clerk) % SHARED_ROWS;
            let to = (from + 1 + number % 5) % SHARED_ROWS;
            *amounts.entry(from).or_default() -= number;
            *amounts.entry(to).or_default() += number;
            format!(
                "UPDATE ledger SET amount = amount + CASE id WHEN {to} THEN {number} ELSE -{number} END WHERE id IN ({from}, {to})"
            )
        }
    }
}

async fn work(mut client: Roaming, clerk: i64, progress: Arc<Progress>) -> Amounts {
    let mut amounts = Amounts::new();
    for number in (0..).take_while(|_| !progress.is_stopped.load(SeqCst)) {
        let write = step(clerk, number, &mut amounts);
        client.run(&[format!("SET write_id = 'clerk-{clerk}:{number}'; {write}")]).await;
        progress.steps[clerk as usize].fetch_add(1, SeqCst);
    }
    amounts
}

async fn read(mut client: Roaming, progress: Arc<Progress>) -> Amounts {
    while !progress.is_stopped.load(SeqCst) {
        assert_eq!(client.run(&[FAULTS.into()]).await, [""; 0]);
        progress.steps[CLERKS as usize].fetch_add(1, SeqCst);
        client.move_on();
    }
    Amounts::new()
}

/// A view as of an epoch, kept from a subscription.
#[derive(Default)]
struct Copy {
    epoch: Option<u64>,
    rows: BTreeMap<String, i64>,
}

impl Copy {
    async fn follow(
        &mut self,
        url: &str,
        progress: &Progress,
    ) -> Result<(), tokio_postgres::Error> {
        let (client, checker) = (connect(url).await?, connect(url).await?);
        let after = self.epoch.map(|epoch| format!("AFTER EPOCH {epoch}")).unwrap_or_default();
        let lines = client.copy_out(&format!("COPY (SUBSCRIBE by_site {after}) TO STDOUT")).await?;
        let (mut lines, mut rows) = (std::pin::pin!(lines), self.rows.clone());
        while let Some(line) = lines.try_next().await?.filter(|_| !progress.is_stopped.load(SeqCst))
        {
            let line = String::from_utf8_lossy(&line).trim_end().replace('\t', " ");
            let [epoch, diff, row] = line.splitn(3, ' ').collect::<Vec<_>>()[..] else {
                panic!("{line}")
            };
            let (epoch, diff): (u64, i64) = (epoch.parse().unwrap(), diff.parse().unwrap());
            assert!(
                self.epoch.is_none_or(|last| epoch == last + 1),
                "{epoch} follows {:?}",
                self.epoch
            );
            *rows.entry(row.into()).or_default() += diff;
            rows.retain(|_, count| *count != 0);
            if diff == 0 {
                (self.epoch, self.rows) = (Some(epoch), rows.clone());
            }
            if diff == 0 && epoch % 4 == 0 {
                let view = self::rows(
                    &checker,
                    &format!("SET read_epoch = {epoch}; SELECT * FROM by_site"),
                )
                .await?;
                assert_eq!(self.rows, view.into_iter().map(|row| (row, 1)).collect(), "at {epoch}");
                progress.steps[CLERKS as usize + 1].fetch_add(1, SeqCst);
            }
        }
        Ok(())
    }
}

async fn subscribe(urls: Vec<String>, progress: Arc<Progress>) -> Amounts {
    let mut copy = Copy::default();
    for url in urls.iter().cycle().take_while(|_| !progress.is_stopped.load(SeqCst)) {
        let Err(error) = copy.follow(url, &progress).await else { break };
        match error.code().map(|code| code.code()) {
            Some("72000") => copy = Copy::default(),
            code => assert!(code.is_none_or(|code| TRANSIENT.contains(&code)), "{error:?}"),
        }
        tokio::time::sleep(std::time::Duration::from_millis(20)).await;
    }
    Amounts::new()
}

/// Clerks, a reader and a subscriber that run until the end of a test.
pub struct Ledger {
    progress: Arc<Progress>,
    tasks: JoinSet<Amounts>,
}

impl Ledger {
    pub async fn start(cluster: &Cluster) -> Self {
        let sites = format!("INSERT INTO sites SELECT i, i % 2 FROM generate_series(0, {SITES}) i");
        let shared = format!(
            "INSERT INTO ledger SELECT i, i % {SITES}, 0 FROM generate_series(0, {SHARED_ROWS} - 1) i"
        );
        let client = cluster.connect(0).await;
        for statement in SCHEMA.into_iter().chain([&sites[..], &shared]) {
            client.batch_execute(statement).await.unwrap();
        }
        let (progress, mut tasks) = (Arc::<Progress>::default(), JoinSet::new());
        for clerk in 0..CLERKS {
            tasks.spawn(work(Roaming::new(cluster, clerk as usize), clerk, progress.clone()));
        }
        tasks.spawn(read(Roaming::new(cluster, 0), progress.clone()));
        tasks.spawn(subscribe(
            cluster.nodes.iter().map(|node| node.sql.clone()).collect(),
            progress.clone(),
        ));
        Self { progress, tasks }
    }

    /// Waits until every client has got further, and more rows have been moved.
    pub async fn advance(&mut self, cluster: &Cluster, when: &str) {
        let counts = || self.progress.steps.each_ref().map(|steps| steps.load(SeqCst));
        let (before, moved) = (counts(), cluster.metric("tidemark_moved_rows_total").await);
        eventually(&format!("every client advances and rows move {when}"), async || {
            assert!(self.tasks.try_join_next().is_none(), "a client failed {when}");
            let has_advanced = counts().iter().zip(before).all(|(now, before)| *now >= before + 6);
            (has_advanced && cluster.metric("tidemark_moved_rows_total").await > moved)
                .then_some(())
        })
        .await;
    }

    /// Stops the clients, and checks that every node has exactly what was acknowledged.
    pub async fn finish(self, cluster: &Cluster) {
        self.progress.is_stopped.store(true, SeqCst);
        let mut amounts: Amounts = (0..SHARED_ROWS).map(|id| (id, 0)).collect();
        for (id, amount) in self.tasks.join_all().await.into_iter().flatten() {
            *amounts.entry(id).or_default() += amount;
        }
        let expected: Vec<_> =
            amounts.iter().map(|(id, amount)| format!("{id} {amount}")).collect();
        for index in 0..cluster.nodes.len() {
            let mut auditor = Roaming::new(cluster, index);
            assert_eq!(
                auditor
                    .run(&["FLUSH".into(), "SELECT id, amount FROM ledger ORDER BY id".into()])
                    .await,
                expected
            );
            assert_eq!(auditor.run(&[FAULTS.into()]).await, [""; 0]);
        }
    }
}
