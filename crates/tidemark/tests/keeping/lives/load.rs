//! Lives beside a steady load, so that their steps meet deferred rows.
//!
//! The load has sites of its own. All views group by site, so the model leaves it out.

use std::time::Duration;

use tokio::sync::oneshot::{self, error::TryRecvError};
use tokio::task::JoinHandle;
use tokio_postgres::error::SqlState;

use super::Life;
use super::model::Name;
use crate::harness::{eventually, rows};

pub const STREAM: Name = "a";
/// It names each key, as a view that is often read whole is not deferred.
pub const OTHER_ROWS: &str = "WHERE site IN (0, 1, 2)";
const STEPS: usize = 12;
const ROWS_PER_WRITE: usize = 2000;
const PAUSE: Duration = Duration::from_millis(50);
const MAX_PAUSES: usize = 20;

pub struct Load {
    stop: oneshot::Sender<()>,
    writing: JoinHandle<Result<(), tokio_postgres::Error>>,
}

/// Returns the kinds of step that began while rows were deferred.
#[tokio::main(flavor = "current_thread")]
pub async fn live(seed: u64) -> Vec<&'static str> {
    let (mut life, mut steps) = (Life::begin(seed, true).await, Vec::new());
    life.define("v4").await;
    life.insert_and_expire(STREAM).await;
    for number in 0..STEPS {
        life.start_load().await;
        // A correction or a backlog may stop deferral for a while, so only the first step waits for it.
        if number == 0 {
            eventually("rows are deferred", async || life.is_deferring().await.then_some(())).await;
        }
        for _ in 0..4 {
            life.insert(STREAM, "now() + interval '1 day'").await;
            life.run("FLUSH").await;
        }
        life.check().await;
        let (is_deferring, step) = (life.soon_defers().await, life.step().await);
        steps.push(if is_deferring { step } else { "any step, with no row deferred" });
        life.check().await;
        life.stop_load().await;
    }
    life.end().await;
    steps
}

impl Life {
    async fn is_deferring(&self) -> bool {
        self.cluster.metric("tidemark_deferred_rows").await > 0.0
    }

    /// An epoch without rows, which `FLUSH` may start, merges all that waited.
    async fn soon_defers(&self) -> bool {
        for _ in 0..MAX_PAUSES {
            if self.is_deferring().await {
                return true;
            }
            tokio::time::sleep(PAUSE).await;
        }
        false
    }

    async fn start_load(&mut self) {
        let (client, (stop, mut stopped)) = (self.cluster.connect(0).await, oneshot::channel());
        let write = format!(
            "INSERT INTO {STREAM} SELECT 0, '2999-01-01', 100 + n % 1000, 1 + n % 7 \
             FROM generate_series(1, {ROWS_PER_WRITE}) n"
        );
        let writing = tokio::spawn(async move {
            while stopped.try_recv() == Err(TryRecvError::Empty) {
                match rows(&client, &write).await {
                    // A step's definition may overtake a write.
                    Err(error) if error.code() != Some(&SqlState::T_R_SERIALIZATION_FAILURE) => {
                        return Err(error);
                    }
                    _ => tokio::time::sleep(PAUSE).await,
                }
            }
            Ok(())
        });
        self.load = Some(Load { stop, writing });
    }

    /// Waits for the last write of the load, if there is one, and demands that none has failed.
    pub(super) async fn stop_load(&mut self) {
        let Some(Load { stop, writing }) = self.load.take() else { return };
        drop(stop);
        writing.await.unwrap().expect("the load has failed");
    }
}
