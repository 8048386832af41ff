//! Threads that help with a stage, and are kept for the next.
//!
//! A new thread costs a mapped stack, and starts with an empty heap of its own. An epoch would start
//! about a hundred. The thread that has rested least goes first, since its memory is the warmest.

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Condvar, Mutex, MutexGuard};
use tidemark_base::env;

/// A thread that has had no work for this long ends, which frees its memory.
const LONGEST_REST: Duration = Duration::from_secs(2);

static RESTING: Mutex<Vec<Arc<Worker>>> = Mutex::new(Vec::new());

type Job<'a> = Box<dyn FnOnce() + Send + 'a>;

#[derive(Default)]
struct Worker {
    state: Mutex<State>,
    changed: Condvar,
}

#[derive(Default)]
enum State {
    #[default]
    Free,
    Asked(Job<'static>),
    Busy,
    Done(std::thread::Result<()>),
}

impl Worker {
    fn hire() -> Option<Arc<Self>> {
        let resting = RESTING.lock().pop();
        resting.or_else(|| {
            let worker = Arc::<Self>::default();
            let (own, thread) =
                (Arc::clone(&worker), std::thread::Builder::new().name("views".into()));
            thread.stack_size(env::STACK_BYTES).spawn(move || own.serve()).ok().map(|_| worker)
        })
    }

    fn serve(self: Arc<Self>) {
        let mut state = self.state.lock();
        loop {
            if let State::Asked(_) = *state
                && let State::Asked(job) = std::mem::replace(&mut *state, State::Busy)
            {
                let run = || catch_unwind(AssertUnwindSafe(job));
                *state = State::Done(MutexGuard::unlocked(&mut state, run));
                self.changed.notify_all();
            } else if self.changed.wait_for(&mut state, LONGEST_REST).timed_out()
                && RESTING.lock().extract_if(.., |it| Arc::ptr_eq(it, &self)).count() > 0
            {
                return;
            }
        }
    }

    /// Waits for its job to end, or drops one that has not begun.
    fn dismiss(self: Arc<Self>) -> std::thread::Result<()> {
        let mut state = self.state.lock();
        self.changed.wait_while(&mut state, |it| matches!(it, State::Busy));
        let last = std::mem::take(&mut *state);
        drop(state);
        RESTING.lock().push(self);
        if let State::Done(outcome) = last { outcome } else { Ok(()) }
    }
}

/// Calls `serve` for each of `desks`, the first on this thread. Any other is left out if the system
/// refuses its thread, or that has not begun when the first ends. So each must take all work that is left.
pub(crate) fn side_by_side<D: Send>(desks: &mut [D], serve: impl Fn(&mut D) + Sync) {
    let ((own, others), serve) = (desks.split_first_mut().expect("there is a desk"), &serve);
    let mut hired = Vec::with_capacity(others.len());
    let outcome = catch_unwind(AssertUnwindSafe(|| {
        for (desk, worker) in others.iter_mut().zip(std::iter::from_fn(Worker::hire)) {
            let job: Job = Box::new(move || serve(desk));
            hired.push(Arc::clone(&worker));
            // SAFETY: every hired worker is dismissed below, even after a panic. So the job has ended
            // or is dropped before anything that it borrows is.
            #[allow(unsafe_code)]
            let job = unsafe { std::mem::transmute::<Job, Job<'static>>(job) };
            *worker.state.lock() = State::Asked(job);
            worker.changed.notify_all();
        }
        serve(own);
    }));
    if let Err(panic) = hired.into_iter().map(Worker::dismiss).fold(outcome, Result::and) {
        resume_unwind(panic);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;

    use super::*;

    #[test]
    fn no_desk_is_in_use_afterwards_even_if_another_panics() {
        for panicking in 0..5 {
            let (mut desks, all_begun) = ([0, 1, 2, 3], Barrier::new(4));
            let serve = |desk: &mut usize| {
                all_begun.wait();
                assert_ne!(*desk, panicking);
                std::thread::sleep(Duration::from_millis(5 * *desk as u64));
                *desk += 10;
            };
            let outcome = catch_unwind(AssertUnwindSafe(|| side_by_side(&mut desks, serve)));
            assert_eq!(outcome.is_err(), panicking < 4);
            assert_eq!(desks, [0, 1, 2, 3].map(|it| if it == panicking { it } else { it + 10 }));
        }
    }
}
