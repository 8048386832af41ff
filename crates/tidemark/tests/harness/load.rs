//! Clients that check the promises while a test injects faults.
//!
//! Producers send numbered writes, one after the other, and retry each under its name on any node
//! until it is acknowledged. So at every epoch a producer's rows must be exactly those of its first
//! so many writes, and at the end those of all of them. Every third write also adds one to a row of
//! a keyed table in the same transaction, and producers share those rows, so that some conflict.

use std::fmt::Write;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use futures::SinkExt;
use tokio::task::JoinSet;
use tokio_postgres::{Client, Error};

use super::{Cluster, PATIENCE, connect, eventually, rows};

const PRODUCERS: usize = 6;
const ROWS_PER_WRITE: u64 = 20;
/// Enough for a region to flush at once, so that restarts open segments and not only the log.
const HISTORY_ROWS: u64 = 1_400_000;
/// The errors that a fault may cause. Any other is a failure.
pub const TRANSIENT: [&str; 5] = ["40001", "40003", "57P01", "57P03", "08006"];

const SCHEMA: [&str; 9] = [
    "CREATE TABLE events (producer int NOT NULL, seq bigint NOT NULL, item int NOT NULL)
       WITH (shard_by = 'producer')",
    "CREATE TABLE history (id bigint NOT NULL)",
    "CREATE TABLE producers (id int PRIMARY KEY, team int NOT NULL)",
    "CREATE TABLE counters (team int PRIMARY KEY, n bigint NOT NULL)",
    "INSERT INTO producers VALUES (0, 0), (1, 1), (2, 2), (3, 0), (4, 1), (5, 2)",
    "INSERT INTO counters VALUES (0, 0), (1, 0), (2, 0)",
    "CREATE MATERIALIZED VIEW by_producer AS
       SELECT producer, count(*) AS n, max(seq) AS last, sum(seq) AS total FROM events GROUP BY producer",
    "CREATE MATERIALIZED VIEW by_team AS
       SELECT team, count(*) AS n FROM events JOIN producers ON producer = id GROUP BY team",
    "CREATE MATERIALIZED VIEW overall AS SELECT sum(n) AS n FROM by_team",
];

/// Reads every table and view at one epoch, as `(kind, key, rows, last, total, epoch)`.
const EVERYTHING: &str = "
    SELECT kind, k, n::bigint, last::bigint, total::bigint, current_epoch() FROM (
                SELECT 'events' AS kind, producer AS k, count(*) AS n, max(seq) AS last, sum(seq) AS total
                  FROM events GROUP BY producer
      UNION ALL SELECT 'by_producer', producer, n, last, total FROM by_producer
      UNION ALL SELECT 'by_team', team, n, 0, 0 FROM by_team
      UNION ALL SELECT 'counters', team, n, 0, 0 FROM counters WHERE n > 0
      UNION ALL SELECT 'overall', 0, coalesce(n, 0), 0, 0 FROM overall
    ) AS everything";

/// Checks the rows of [`EVERYTHING`]. Returns the epoch, and how many writes each producer has in it.
fn check(answer: &[String]) -> (u64, [u64; PRODUCERS]) {
    let (mut epoch, mut writes) = (0, [0; PRODUCERS]);
    for row in answer {
        let fields: Vec<_> = row.split(' ').collect();
        epoch = fields[5].parse().unwrap();
        if fields[0] == "events" {
            writes[fields[1].parse::<usize>().unwrap()] = fields[3].parse().unwrap();
        }
    }
    let mut expected = Vec::new();
    let mut expect = |kind: &str, key: usize, n: u64, last: u64| {
        let total = n * (last + 1) / 2 * last.min(1);
        if n > 0 || kind == "overall" {
            expected.push(format!("{kind} {key} {n} {last} {total} {epoch}"));
        }
    };
    for (producer, &last) in writes.iter().enumerate() {
        expect("events", producer, last * ROWS_PER_WRITE, last);
        expect("by_producer", producer, last * ROWS_PER_WRITE, last);
    }
    for team in 0..3 {
        let members = [writes[team], writes[team + 3]];
        expect("by_team", team, members.iter().sum::<u64>() * ROWS_PER_WRITE, 0);
        expect("counters", team, members.iter().map(|writes| writes / 3).sum(), 0);
    }
    expect("overall", 0, writes.iter().sum::<u64>() * ROWS_PER_WRITE, 0);

    let mut answer = answer.to_vec();
    answer.sort();
    expected.sort();
    assert_eq!(answer, expected);
    (epoch, writes)
}

/// A client that moves on to the next node whenever something fails.
pub struct Roaming {
    urls: Vec<String>,
    index: usize,
    client: Option<Client>,
}

impl Roaming {
    pub fn new(cluster: &Cluster, index: usize) -> Self {
        let urls = cluster.nodes.iter().map(|node| node.sql.clone()).collect();
        Self { urls, index, client: None }
    }

    pub fn move_on(&mut self) {
        (self.index, self.client) = (self.index + 1, None);
    }

    async fn try_once(&mut self, statements: &[String]) -> Result<Vec<String>, Error> {
        let client = match self.client.take() {
            Some(client) => client,
            None => connect(&self.urls[self.index % self.urls.len()]).await?,
        };
        let mut last = Vec::new();
        for statement in statements {
            last = rows(&client, statement).await?;
        }
        self.client = Some(client);
        Ok(last)
    }

    /// Runs the statements until all succeed on one connection. Returns the rows of the last.
    pub async fn run(&mut self, statements: &[String]) -> Vec<String> {
        let deadline = tokio::time::Instant::now() + PATIENCE;
        let mut last_error = None;
        while let Ok(outcome) = tokio::time::timeout_at(deadline, self.try_once(statements)).await {
            let error = match outcome {
                Ok(rows) => return rows,
                Err(error) => last_error.insert(error),
            };
            assert!(error.code().is_none_or(|code| TRANSIENT.contains(&code.code())), "{error:?}");
            self.move_on();
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        panic!("{:.80} never succeeded; the last error was {last_error:?}", statements[0]);
    }
}

fn write(producer: usize, seq: u64) -> Vec<String> {
    let values: Vec<_> =
        (0..ROWS_PER_WRITE).map(|item| format!("({producer}, {seq}, {item})")).collect();
    let name = format!("SET write_id = 'producer-{producer}:{seq}'");
    let insert = format!("INSERT INTO events VALUES {}", values.join(", "));
    if !seq.is_multiple_of(3) {
        return vec![format!("{name}; {insert}")];
    }
    let update = format!("UPDATE counters SET n = n + 1 WHERE team = {}", producer % 3);
    vec!["BEGIN".into(), name, update, insert, "COMMIT".into()]
}

#[derive(Default)]
struct Progress {
    is_stopped: AtomicBool,
    acknowledged: [AtomicU64; PRODUCERS],
    reads: AtomicU64,
}

async fn produce(mut client: Roaming, producer: usize, progress: Arc<Progress>) {
    for seq in (1..).take_while(|_| !progress.is_stopped.load(SeqCst)) {
        client.run(&write(producer, seq)).await;
        progress.acknowledged[producer].store(seq, SeqCst);
        // As if the reply to an earlier write had been lost, perhaps from before a crash.
        if seq.is_multiple_of(5) {
            client.move_on();
            client.run(&write(producer, seq / 2)).await;
        }
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
}

async fn read(mut client: Roaming, progress: Arc<Progress>) {
    let mut before = (0, [0; PRODUCERS]);
    while !progress.is_stopped.load(SeqCst) {
        let now = check(&client.run(&[EVERYTHING.into()]).await);
        let has_kept_all = now.1.iter().zip(&before.1).all(|(now, before)| now >= before);
        assert!(now.0 >= before.0 && has_kept_all, "{now:?} came after {before:?}");
        before = now;
        progress.reads.fetch_add(1, SeqCst);
        client.move_on();
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}

/// Producers and a reader that run until the end of a test.
pub struct Load {
    progress: Arc<Progress>,
    tasks: JoinSet<()>,
    auditor: Roaming,
}

impl Load {
    pub async fn start(cluster: &Cluster) -> Self {
        let client = cluster.connect(0).await;
        for statement in SCHEMA {
            client.batch_execute(statement).await.unwrap();
        }
        let (progress, mut tasks) = (Arc::<Progress>::default(), JoinSet::new());
        for producer in 0..PRODUCERS {
            tasks.spawn(produce(Roaming::new(cluster, producer), producer, progress.clone()));
        }
        tasks.spawn(read(Roaming::new(cluster, 0), progress.clone()));
        load_history(cluster, &client).await;
        Self { progress, tasks, auditor: Roaming::new(cluster, 0) }
    }

    fn counts(&self) -> Vec<u64> {
        let counters = self.progress.acknowledged.iter().chain([&self.progress.reads]);
        counters.map(|counter| counter.load(SeqCst)).collect()
    }

    /// Waits until every client has got further, then checks that nothing acknowledged is missing.
    pub async fn advance(&mut self, when: &str) {
        let before = self.counts();
        eventually(&format!("every client advances {when}"), async || {
            assert!(self.tasks.try_join_next().is_none(), "a client failed {when}");
            self.counts().iter().zip(&before).all(|(now, before)| *now >= before + 4).then_some(())
        })
        .await;
        let (acknowledged, saved) = (self.counts(), self.audit().await);
        let has_all = saved.iter().zip(&acknowledged).all(|(saved, known)| saved >= known);
        assert!(has_all, "{when}, {saved:?} are saved of {acknowledged:?}");
    }

    async fn audit(&mut self) -> [u64; PRODUCERS] {
        check(&self.auditor.run(&["FLUSH".into(), EVERYTHING.into()]).await).1
    }

    /// Stops the clients, and checks that every node has exactly what was acknowledged.
    pub async fn finish(mut self) {
        self.progress.is_stopped.store(true, SeqCst);
        std::mem::take(&mut self.tasks).join_all().await;
        let twice = "SELECT producer, seq, item FROM events GROUP BY 1, 2, 3 HAVING count(*) > 1";
        let history = "SELECT count(*), sum(id) FROM history";
        let whole = format!("{HISTORY_ROWS} {}", (0..HISTORY_ROWS).sum::<u64>());
        for _ in 0..self.auditor.urls.len() {
            self.auditor.move_on();
            assert_eq!(self.audit().await, self.counts()[..PRODUCERS]);
            assert_eq!(self.auditor.run(&[twice.into()]).await, [""; 0]);
            assert_eq!(self.auditor.run(&[history.into()]).await, [whole.as_str()]);
        }
    }
}

/// Saves one write of many chunks, and waits until every replica has flushed it.
async fn load_history(cluster: &Cluster, client: &Client) {
    let mut text = String::new();
    (0..HISTORY_ROWS).for_each(|id| writeln!(text, "{id}").unwrap());
    let mut copy = std::pin::pin!(client.copy_in("COPY history FROM STDIN").await.unwrap());
    for chunk in text.as_bytes().chunks(1 << 16) {
        copy.send(bytes::Bytes::copy_from_slice(chunk)).await.unwrap();
    }
    assert_eq!(copy.finish().await.unwrap(), HISTORY_ROWS);
    let holders = || cluster.nodes.iter().filter(|node| !segments(&node.dir).is_empty()).count();
    eventually("every replica has a segment", async || (holders() >= 3).then_some(())).await;
}

pub fn segments(path: &Path) -> Vec<PathBuf> {
    files(path, "parquet")
}

/// The files under a folder that have this extension.
pub fn files(path: &Path, extension: &str) -> Vec<PathBuf> {
    let entries = path.read_dir().into_iter().flatten().flatten();
    let own = path.extension().is_some_and(|e| e == extension).then(|| path.to_owned());
    entries.flat_map(|entry| files(&entry.path(), extension)).chain(own).collect()
}
