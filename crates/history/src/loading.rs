//! `tidemark load` of files that take several transactions. Commands race, are killed and are run
//! again, and each file grows once it is loaded. Some always end in half a line.

use std::fs::{self, File};
use std::io::Write as _;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use futures::future::join_all;
use tokio::process::Command;
use tokio::time::{sleep, timeout};

use crate::cluster::output;
use crate::connection::{Connection, Shared};
use crate::record::{Action, Failure};
use crate::run::PATIENCE;

/// Rows are wide, so that few of them fill a transaction.
const PAD_BYTES: usize = 2000;
/// What a file starts with or grows by: up to three transactions of 8 MiB.
const ROWS: std::ops::Range<i64> = 3000..12_000;
const READ_TIMEOUT: Duration = Duration::from_secs(8);

pub struct Files {
    binary: PathBuf,
    dir: PathBuf,
    random: Rng,
}

/// A file whose rows are numbered from 1.
struct Growing {
    id: u64,
    path: PathBuf,
    rows: i64,
}

impl Growing {
    fn grow(&mut self, rows: i64) -> std::io::Result<()> {
        let pad = "x".repeat(PAD_BYTES);
        let lines = (1..=rows).map(|n| format!("{},{},{pad}\n", self.id, self.rows + n));
        let mut file = File::options().create(true).append(true).open(&self.path)?;
        let text: String = lines.collect();
        let (now, later) = text.split_at(text.len() - (self.id % 2) as usize * PAD_BYTES / 2);
        // Every line ends alike, so this finishes the one that was left half-written.
        let rest = if self.rows > 0 { later } else { "" };
        file.write_all([rest, now].concat().as_bytes())?;
        self.rows += rows;
        Ok(())
    }
}

impl Files {
    pub fn new(binary: &Path, dir: &Path, seed: u64) -> Self {
        Self { binary: binary.into(), dir: dir.into(), random: Rng::with_seed(seed).fork() }
    }

    pub async fn load_all(mut self, shared: &Arc<Shared>) {
        while shared.is_running() {
            let id = shared.next_id();
            let mut file = Growing { id, path: self.dir.join(format!("file{id}.csv")), rows: 0 };
            for _ in 0..2 {
                file.grow(self.random.i64(ROWS)).expect("the run's folder takes a file");
                while shared.is_running() && self.round(shared, &file).await.is_err() {
                    sleep(Duration::from_millis(self.random.u64(..1000))).await;
                }
            }
            // However the others ended, one more command must succeed and leave the file whole.
            let attempt = async || {
                self.load(shared, &file, any_node(shared), PATIENCE).await?;
                count(shared, &file, any_node(shared)).await
            };
            let _ = shared.demand("a file is loaded", PATIENCE * 2, attempt).await;
            let _ = fs::remove_file(&file.path);
            sleep(Duration::from_millis(self.random.u64(..3000))).await;
        }
    }

    /// One command or two at once, of which most are soon killed. Succeeds if one does.
    async fn round(&mut self, shared: &Arc<Shared>, file: &Growing) -> Result<(), Failure> {
        let lives_ms: Vec<_> = (0..self.random.u32(1..3))
            .map(|_| self.random.u64(100..200) << self.random.u32(..7))
            .collect();
        let load = |&ms| self.load(shared, file, any_node(shared), Duration::from_millis(ms));
        let outcomes = join_all(lives_ms.iter().map(load)).await;
        let _ = count(shared, file, any_node(shared)).await;
        outcomes.into_iter().reduce(Result::or).expect("there is a command")
    }

    async fn load(
        &self,
        shared: &Shared,
        file: &Growing,
        node: usize,
        life: Duration,
    ) -> Result<(), Failure> {
        let addresses = shared.addresses(node).ok_or(Failure::NoAnswer("it is retired".into()))?;
        let mut command = Command::new(&self.binary);
        command.args(["load", "--no-header", "history_files"]).arg(&file.path);
        let start_us = shared.recorder.now_us();
        let result = timeout(life, output(command.env("TIDEMARK_URL", addresses.sql))).await;
        let result = result.unwrap_or(Err(Failure::NoAnswer("killed".into()))).map(drop);
        shared.recorder.push(start_us, 0, node, Action::Load(file.id, file.rows, result.clone()));
        result
    }
}

async fn count(shared: &Arc<Shared>, file: &Growing, node: usize) -> Result<(), Failure> {
    let connection = Connection::open(shared, node, READ_TIMEOUT).await?;
    connection.flush().await?;
    // A half-written row must have been put right before any later one is saved.
    let sql = format!(
        "SELECT count(*), least(count(DISTINCT n), min(CASE WHEN length(pad) < {PAD_BYTES} THEN n END)), \
         coalesce(max(n), 0) FROM history_files WHERE f = {}",
        file.id
    );
    let describe = |rows: Vec<[i64; 3]>| match rows[..] {
        [counts] => Ok(Action::Loaded(file.id, counts)),
        _ => Err(Failure::Malformed(format!("an aggregate has the rows {rows:?}"))),
    };
    connection.observe(&sql, describe).await
}

fn any_node(shared: &Shared) -> usize {
    fastrand::choice(shared.nodes()).expect("some node remains")
}
