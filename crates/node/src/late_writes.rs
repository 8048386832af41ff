//! Which writes wait for [admission](tidemark_cluster::Admission): those of many late rows, to a
//! stream that views read, and all to one that gets more rows than views can take.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tidemark_base::{RelationId, Timestamp};
use tidemark_catalog::Relation;
use tidemark_cluster::{LateRows, Ticket};
use tidemark_storage::Appended;

use crate::Node;

/// A live producer's rows are younger than this, also after a failover.
const LATE_AFTER: Duration = Duration::from_secs(10);
/// Rows without times are taken to be late if one write has this many.
const UNTIMED_ROWS: u64 = 16_384;
/// Smaller writes ask together, each time that they add up to this.
const ASKED_ROWS: u64 = 4096;

/// By stream, the rows of the small writes since the last that asked. It is locked while one does.
#[derive(Default)]
pub(crate) struct Unasked(Mutex<BTreeMap<RelationId, Arc<tokio::sync::Mutex<u64>>>>);

impl Node {
    /// What a write must be [admitted](Self::admit) with, unless it may be saved at once.
    pub fn lateness(&self, Appended { stream, rows, time, .. }: Appended) -> Option<LateRows> {
        let cluster = self.cluster().ok()?;
        let now = Timestamp::now().0.saturating_add(cluster.clock_offset_us());
        let age = time.map(|time| Timestamp(now).since(time.max(Timestamp(0))));
        let age = age.or((rows >= UNTIMED_ROWS).then_some(LATE_AFTER));
        let age = age.filter(|age| *age >= LATE_AFTER);
        let age = age.or_else(|| cluster.is_held(stream).then_some(Duration::ZERO))?;
        self.has_views(stream).then_some(LateRows { stream, rows, age })
    }

    /// The same for a piece of a spool. Readers wait for those, so they count as hardly late.
    pub(crate) fn bulk_lateness(&self, table: &Relation, rows: u64) -> Option<LateRows> {
        let late = LateRows { stream: table.id, rows, age: LATE_AFTER };
        (table.is_stream() && self.has_views(table.id)).then_some(late)
    }

    pub fn has_views(&self, table: RelationId) -> bool {
        self.known_catalog().defined().any(|it| it.sources().contains(&table))
    }

    /// Waits until the epochs have room for a write. It is then saved with the ticket's id, if it has one.
    pub async fn admit(&self, late: LateRows) -> Option<Ticket> {
        let cluster = self.cluster().ok()?;
        if late.rows >= ASKED_ROWS {
            return Some(cluster.admit(late).await);
        }
        let unasked = {
            let mut all = self.unasked.0.lock();
            if !all.contains_key(&late.stream) {
                let catalog = self.known_catalog();
                all.retain(|stream, _| !catalog.was_dropped(*stream));
            }
            all.entry(late.stream).or_default().clone()
        };
        let mut rows = unasked.lock().await;
        *rows += late.rows;
        if *rows < ASKED_ROWS {
            return None;
        }
        Some(cluster.admit(LateRows { rows: std::mem::take(&mut rows), ..late }).await)
    }
}
