//! One question that many ask at once, and whose answer must be from after each of them asked.
//!
//! Callers gather while earlier rounds are in flight. The first of them then asks for all, and all
//! are woken together.

use parking_lot::Mutex;
use tokio::sync::{Semaphore, watch};

/// With one, a caller would on average wait for half of the round before its own.
const IN_FLIGHT: usize = 2;

pub(crate) struct Rounds<T> {
    /// The answer of the round that has yet to be asked.
    gathering: Mutex<Option<watch::Receiver<Option<T>>>>,
    flights: Semaphore,
}

impl<T> Default for Rounds<T> {
    fn default() -> Self {
        Self { gathering: Mutex::default(), flights: Semaphore::new(IN_FLIGHT) }
    }
}

impl<T: Clone> Rounds<T> {
    /// The outcome of `ask`, or of another caller's that was first polled after this call began.
    pub async fn share(&self, ask: impl Future<Output = T>) -> T {
        let sender = loop {
            let mut answer = {
                let mut gathering = self.gathering.lock();
                match gathering.as_ref().filter(|round| round.has_changed().is_ok()) {
                    Some(round) => round.clone(),
                    None => {
                        let (sender, receiver) = watch::channel(None);
                        *gathering = Some(receiver);
                        break sender;
                    }
                }
            };
            // If whoever was to ask has given up, the next takes its place.
            if let Ok(answer) = answer.wait_for(Option::is_some).await {
                return answer.clone().expect("it has come");
            }
        };
        let _flight = self.flights.acquire().await;
        *self.gathering.lock() = None;
        let answer = ask.await;
        sender.send_replace(Some(answer.clone()));
        answer
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::time::Duration;

    use futures::future::join_all;
    use tokio::time::{Instant, sleep, timeout};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn each_answer_was_asked_for_after_its_call_even_if_askers_give_up() {
        let (rounds, asked) = (Rounds::default(), Cell::new(0));
        let call = async |number: u64| {
            sleep(Duration::from_millis(number)).await;
            let (began, patience) =
                (Instant::now(), if number.is_multiple_of(3) { 7 } else { 900 });
            let ask = async {
                let asked_at = Instant::now();
                asked.set(asked.get() + 1);
                sleep(Duration::from_millis(20)).await;
                asked_at
            };
            match timeout(Duration::from_millis(patience), rounds.share(ask)).await {
                Ok(asked_at) => assert!(asked_at >= began),
                Err(_) => assert_eq!(patience, 7),
            }
        };
        join_all((0..200).map(call)).await;
        assert!(asked.get() < 50, "{}", asked.get());
    }
}
