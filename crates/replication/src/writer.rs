//! The one task that writes to the log. Whatever queues during a sync shares the next, and
//! patient writes wait a little longer for company.
//!
//! Each group's writes keep their order. Between groups, small writes overtake large ones, so that
//! a burst of view state delays a commit record by one bounded batch and not by the whole burst.

use std::sync::Arc;
use std::time::Duration;

use tidemark_base::usage::Wait;
use tidemark_base::{Code, GroupId, Set, env};
use tidemark_net::{Gather, Pace};
use tokio::sync::oneshot;
use tokio::time::sleep;

use crate::log::{Log, Placed, Write};
use crate::strain::SyncTimer;

/// A write of at most this size is small.
const SMALL_BYTES: usize = 256 << 10;
/// A batch takes no more large writes once it has this much of them.
const LARGE_BATCH_BYTES: usize = 4 << 20;
/// A batch takes nothing more once it has this much.
const BATCH_BYTES: usize = 32 << 20;
const FULL_DISK_RETRY: Duration = Duration::from_millis(200);
const SLOW_SYNC: Duration = Duration::from_secs(1);
/// Patient writes cause at most one sync in this time.
const PATIENT_SPACING: Duration = Duration::from_millis(14);
/// Leaders append one period's writes within about this time of each other.
const BATCH_LINGER: Duration = Duration::from_millis(1);

/// Names a write. Tickets rise over a node's boot.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Ticket(pub u64);

/// What one sync saved.
#[derive(Default)]
pub(crate) struct Synced {
    pub tickets: Vec<(GroupId, Ticket, Vec<Placed>)>,
    /// The size of the writes with those tickets.
    pub bytes: usize,
}

enum Receipt {
    Ticket(Ticket),
    Signal(oneshot::Sender<()>),
}

type Queued = (Write, Receipt);

/// The queue is bounded by `Limits::unsynced_bytes` and `Limits::proposed_bytes`.
#[derive(Clone)]
pub(crate) struct Writer {
    incoming: Arc<Gather<Queued>>,
    pub timer: Arc<SyncTimer>,
}

impl Writer {
    /// Returns the handle, and the task to run.
    pub fn new(
        log: Arc<dyn Log>,
        report: impl Fn(Synced) + Send + 'static,
    ) -> (Self, impl Future<Output = ()> + Send) {
        let incoming = Arc::new(Gather::new(PATIENT_SPACING, BATCH_LINGER));
        let writer = Self { incoming, timer: Arc::default() };
        (writer.clone(), run(log, writer, report))
    }

    /// Causes a sync, even if there is nothing to write.
    pub fn submit(&self, writes: impl Iterator<Item = (Write, Ticket)>, pace: Pace) {
        self.incoming.push(writes.map(|(write, ticket)| (write, Receipt::Ticket(ticket))), pace);
    }

    pub async fn save(&self, write: Write) {
        let (signal, saved) = oneshot::channel();
        self.incoming.push([(write, Receipt::Signal(signal))], Pace::Prompt);
        if saved.await.is_err() {
            // The host is stopping, and is about to drop the caller.
            std::future::pending().await
        }
    }
}

async fn run(log: Arc<dyn Log>, Writer { incoming, timer }: Writer, report: impl Fn(Synced)) {
    let mut queue = Vec::new();
    loop {
        queue.extend(if queue.is_empty() { incoming.take().await } else { incoming.take_now() });
        let (writes, receipts): (Vec<_>, Vec<_>) = take_batch(&mut queue).into_iter().unzip();
        let writes = Arc::new(writes);
        timer.start();
        let mut places = vec![Vec::new(); writes.len()];
        loop {
            match log.write(writes.clone()).await {
                Ok(placed) => break placed.into_iter().for_each(|it| places[it.write].push(it)),
                // Meanwhile the disk counts as stuck, and the node as dead.
                Err(error) if error.code == Code::DISK_FULL => sleep(FULL_DISK_RETRY).await,
                Err(error) => env::halt(format_args!("the log cannot be written: {error}")),
            }
        }
        let took = timer.stop();
        Wait::LogSync.note(took);
        if took >= SLOW_SYNC {
            let bytes: usize = writes.iter().map(Write::bytes).sum();
            tracing::warn!(?took, bytes, "the disk is slow to sync the log");
        }
        let mut synced = Synced::default();
        for ((write, receipt), places) in writes.iter().zip(receipts).zip(places) {
            match receipt {
                Receipt::Signal(signal) => _ = signal.send(()),
                Receipt::Ticket(ticket) => {
                    synced.tickets.push((write.group, ticket, places));
                    synced.bytes += write.bytes();
                }
            }
        }
        report(synced);
    }
}

fn take_batch(queue: &mut Vec<Queued>) -> Vec<Queued> {
    let (mut total_bytes, mut large_bytes, mut held_back) = (0, 0, Set::default());
    let goes_now = |(write, _): &mut Queued| {
        let bytes = write.bytes();
        let is_large = bytes > SMALL_BYTES;
        let fits = total_bytes < BATCH_BYTES && (!is_large || large_bytes < LARGE_BATCH_BYTES);
        if !fits || held_back.contains(&write.group) {
            held_back.insert(write.group);
            return false;
        }
        total_bytes += bytes;
        large_bytes += if is_large { bytes } else { 0 };
        true
    };
    queue.extract_if(.., goes_now).collect()
}

#[cfg(test)]
mod tests {
    use tidemark_base::RegionId;

    use super::*;
    use crate::wire::{Mark, new_entry};

    #[test]
    fn small_writes_overtake_only_other_groups() {
        let queued = |(region, bytes): (u32, usize)| {
            let write = Write {
                group: GroupId::Region(RegionId(region)),
                wipes: false,
                entries: vec![new_entry(Mark::default(), false, vec![0; bytes].into())],
                truncates_through: None,
                record: <_>::default(),
                is_only_copy: false,
            };
            (write, Receipt::Ticket(Ticket(0)))
        };
        let mut queue = Vec::from([(1, 5 << 20), (2, 6 << 20), (2, 10), (3, 20)].map(queued));
        let mut next_sizes = || -> Vec<_> {
            take_batch(&mut queue).iter().map(|(write, _)| write.entries[0].data.len()).collect()
        };
        assert_eq!(next_sizes(), [5 << 20, 20]);
        assert_eq!(next_sizes(), [6 << 20, 10]);
    }
}
