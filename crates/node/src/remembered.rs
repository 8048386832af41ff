//! Each node's own copy of the newest definitions, roles and settings that it has heard of.
//!
//! The meta group's survivor may lag, while other nodes have enforced a later catalog and saved rows
//! under it. With this copy they still know that one after a restart. Only a recovery reads it.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tidemark_base::{Epoch, Shelf, codec, env};
use tidemark_catalog::Catalog;
use tidemark_meta::{EpochRecord, Settings};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

pub(crate) const FILE: &str = "catalog";
/// A large catalog that keeps changing is written at about this rate.
const BYTES_PER_SECOND: f64 = 1e6;
const RETRY_AFTER: Duration = Duration::from_secs(5);

/// An epoch and its catalog.
pub type Known = (Arc<EpochRecord>, Arc<Catalog>);
/// The settings come with their epoch.
pub type Remembered = (Known, (Epoch, Settings));

pub(crate) async fn recall(shelf: Shelf) -> Option<Remembered> {
    env::blocking(move || codec::decode(&shelf.get().ok()??).ok()).await
}

/// `earlier` is what the node started with. It stands until a later epoch is heard of, which that of a
/// revived meta group need not be.
pub(crate) async fn keep_remembering(
    mut updates: watch::Receiver<tidemark_cluster::Known>,
    shelf: Shelf,
    earlier: Arc<Mutex<Option<Remembered>>>,
) {
    let mut saved = None;
    while updates.changed().await.is_ok() {
        let known = updates.borrow_and_update().clone();
        let current = known.current.as_ref().filter(|_| known.has_heard());
        let Some(current) = current.map(|(it, _)| (it.record.clone(), it.catalog.clone())) else {
            continue;
        };
        let settings = (known.news.epoch, known.news.settings);
        // It would keep its epoch readable.
        drop(known);
        let (heard, shelf) = (Some((current.1.version, settings.1)), shelf.clone());
        earlier.lock().take_if(|((record, _), _)| record.epoch <= current.0.epoch);
        if heard == saved || earlier.lock().is_some() {
            continue;
        }
        let (remembered, began): (Remembered, _) = ((current, settings), Instant::now());
        let save = move || {
            let bytes = codec::encode(&remembered);
            shelf.put(bytes.clone()).map(|()| bytes.len())
        };
        let pause = match env::blocking(save).await {
            Ok(bytes) => {
                saved = heard;
                Duration::from_secs_f64(bytes as f64 / BYTES_PER_SECOND)
            }
            Err(error) => {
                tracing::debug!(%error, "cannot save the catalog");
                RETRY_AFTER
            }
        };
        sleep(pause.saturating_sub(began.elapsed())).await;
    }
}
