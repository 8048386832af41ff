//! Letting reads begin only as fast as the clients' threads get through them.
//!
//! A small read is computed and encoded on those threads. If thousands were runnable at once, each step
//! of a write or a login would wait for them all, and every client would time out together. So a read
//! holds one of a few passes while it lets the other tasks run once. That bounds the reads in each
//! round of the scheduler, however long any of them then waits for other nodes.
//!
//! Once the queue is long, most passes go to its newest reads, whose clients are still waiting. The
//! others keep a patient client from starving.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::oneshot;
use tokio::time::Instant;

const PASSES_PER_THREAD: usize = 2;
/// The queue is long once its oldest read has waited for this time. One pass in so many then goes to that.
const LONG_WAIT: Duration = Duration::from_millis(200);
const PASSES_PER_OLDEST: u32 = 4;

#[derive(Clone)]
pub(crate) struct Door(Arc<Mutex<Queue>>);

/// It has at most one read of each connection, beside those that have just been given up.
struct Queue {
    free_passes: usize,
    waiting: VecDeque<(Instant, oneshot::Sender<Pass>)>,
    passed: u32,
}

/// It goes to the next read when it is dropped.
struct Pass(Option<Door>);

impl Door {
    /// For the threads of the current runtime.
    pub fn new() -> Self {
        let free_passes = Handle::current().metrics().num_workers() * PASSES_PER_THREAD;
        Self(Arc::new(Mutex::new(Queue { free_passes, waiting: VecDeque::new(), passed: 0 })))
    }

    pub async fn enter(&self) {
        let _pass = match self.take_or_queue() {
            Ok(pass) => Some(pass),
            Err(turn) => turn.await.ok(),
        };
        tokio::task::yield_now().await;
    }

    fn take_or_queue(&self) -> Result<Pass, oneshot::Receiver<Pass>> {
        let mut queue = self.0.lock();
        if let Some(left) = queue.free_passes.checked_sub(1) {
            queue.free_passes = left;
            return Ok(Pass(Some(self.clone())));
        }
        let (sender, turn) = oneshot::channel();
        queue.waiting.push_back((Instant::now(), sender));
        Err(turn)
    }
}

impl Queue {
    /// Who gets a pass that has come back. It is free if nobody does.
    fn next(&mut self) -> Option<oneshot::Sender<Pass>> {
        while self.waiting.pop_front_if(|(_, turn)| turn.is_closed()).is_some() {}
        let is_long = self.waiting.front().is_some_and(|(since, _)| since.elapsed() >= LONG_WAIT);
        self.passed = self.passed.wrapping_add(1);
        let next = match is_long && !self.passed.is_multiple_of(PASSES_PER_OLDEST) {
            true => self.waiting.pop_back(),
            false => self.waiting.pop_front(),
        };
        self.free_passes += usize::from(next.is_none());
        next.map(|(_, turn)| turn)
    }
}

impl Drop for Pass {
    fn drop(&mut self) {
        let Some(door) = self.0.take() else { return };
        let next = || door.0.lock().next();
        while let Some(Err(mut unwanted)) = next().map(|turn| turn.send(Self(Some(door.clone())))) {
            unwanted.0 = None;
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    /// The order in which eight reads pass that have waited so long. The client of the first has left.
    async fn order_after(wait: Duration) -> Vec<usize> {
        let door = Door::new();
        let [mut pass, _other] = [(); PASSES_PER_THREAD].map(|()| door.take_or_queue().ok());
        let queue = |number| (number, door.take_or_queue().err().unwrap());
        let (mut turns, mut order) = (Vec::from_iter((0..8).map(queue)), Vec::new());
        turns.remove(0);
        tokio::time::advance(wait).await;
        while pass.take().is_some() {
            turns.retain_mut(|(number, turn)| {
                let Ok(given) = turn.try_recv() else { return true };
                order.push(*number);
                pass = Some(given);
                false
            });
        }
        assert!(door.take_or_queue().is_ok(), "no pass is lost");
        order
    }

    #[tokio::test(start_paused = true)]
    async fn reads_pass_in_order_until_the_queue_is_long_and_then_mostly_newest_first() {
        assert_eq!(order_after(Duration::ZERO).await, [1, 2, 3, 4, 5, 6, 7]);
        assert_eq!(order_after(LONG_WAIT).await, [7, 6, 5, 1, 4, 3, 2]);
    }

    #[tokio::test]
    async fn a_read_that_is_given_up_gives_its_pass_back() {
        let door = Door::new();
        (0..10).for_each(|_| assert!(door.enter().now_or_never().is_none()));
        assert_eq!(door.0.lock().free_passes, PASSES_PER_THREAD);
    }
}
