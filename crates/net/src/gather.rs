//! A queue that lets patient items wait for company.
//!
//! A wake-up, a system call, a packet and a sync cost about the same for one item as for twenty. So
//! the consumer takes patient items at most once in each *spacing*, and is not woken for each. An
//! item that follows a quiet spacing goes at once. So does a prompt one, and it takes all along.
//!
//! Batched items have had their wait at the gateway, and come in bursts. They only *linger*, for as
//! long as the rest of their burst takes to arrive. Scattered items do so only at their leader, which
//! is the one place where they come from many sides.

use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};

/// Whether something may wait a few milliseconds to share its costs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Pace {
    #[default]
    Prompt = 0,
    Patient = 3,
    /// It was held back for the start of a period, as were others on every node.
    Batched = 1,
    /// The same in a large cluster, where the few writes of a gateway's period all go different ways.
    Scattered = 2,
}

impl Pace {
    pub fn awaits_period(self) -> bool {
        matches!(self, Self::Batched | Self::Scattered)
    }
}

/// It has one consumer, and is bounded by its producers.
pub struct Gather<T> {
    spacing: Duration,
    linger: Duration,
    scattered_linger: Duration,
    state: Mutex<State<T>>,
    wake: Notify,
}

struct State<T> {
    items: Vec<T>,
    /// When the most pressing item is due.
    due: Option<Instant>,
    taken_at: Option<Instant>,
}

impl<T> Gather<T> {
    pub fn new(spacing: Duration, linger: Duration) -> Self {
        let state = Mutex::new(State { items: Vec::new(), due: None, taken_at: None });
        Self { spacing, linger, scattered_linger: Duration::ZERO, state, wake: Notify::new() }
    }

    /// Has scattered items linger too.
    #[must_use]
    pub fn collecting_for(self, scattered_linger: Duration) -> Self {
        Self { scattered_linger, ..self }
    }

    /// Adds items. The consumer gets a batch even if there are none.
    pub fn push(&self, items: impl IntoIterator<Item = T>, pace: Pace) {
        let mut state = self.state.lock();
        state.items.extend(items);
        let now = Instant::now();
        let due = match pace {
            Pace::Prompt => now,
            Pace::Patient => state.taken_at.map_or(now, |at| now.max(at + self.spacing)),
            Pace::Batched => now + self.linger,
            Pace::Scattered => now + self.scattered_linger,
        };
        // A timer fires up to a millisecond late, which a prompt item must not wait for.
        if due == now || state.due.is_none_or(|held| due < held) {
            state.due = Some(due);
            drop(state);
            self.wake.notify_one();
        }
    }

    /// Waits until a batch is due. Dropping the future loses nothing.
    pub async fn take(&self) -> Vec<T> {
        loop {
            let due = self.state.lock().due;
            match due {
                Some(due) if due <= Instant::now() => break,
                Some(due) => _ = timeout_at(due, self.wake.notified()).await,
                None => self.wake.notified().await,
            }
        }
        self.take_now()
    }

    /// Takes what there is, due or not.
    pub fn take_now(&self) -> Vec<T> {
        let mut state = self.state.lock();
        (state.due, state.taken_at) = (None, Some(Instant::now()));
        std::mem::take(&mut state.items)
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_patient_items_in_a_crowd_wait() {
        let [spacing, linger, scattered_linger] = [10, 2, 5].map(Duration::from_millis);
        let gather = Gather::new(spacing, linger).collecting_for(scattered_linger);
        let start = Instant::now();
        let take = async || (gather.take().await, start.elapsed().as_millis());
        gather.push([1], Pace::Patient);
        assert_eq!(take().await, (vec![1], 0));
        gather.push([2, 3], Pace::Patient);
        assert_eq!(take().await, (vec![2, 3], 10));
        gather.push([4], Pace::Patient);
        let hurry = async {
            sleep(Duration::from_millis(3)).await;
            gather.push([5], Pace::Prompt);
        };
        assert_eq!(tokio::join!(take(), hurry).0, (vec![4, 5], 13));
        gather.push([6], Pace::Patient);
        gather.push([7], Pace::Batched);
        assert_eq!(take().await, (vec![6, 7], 15));
        sleep(Duration::from_millis(100)).await;
        gather.push([8], Pace::Batched);
        assert_eq!(take().await, (vec![8], 117));
        gather.push([9], Pace::Scattered);
        assert_eq!(take().await, (vec![9], 122));
    }
}
