//! How work that never yields learns that nobody wants it any more.
//!
//! Whoever starts the work runs it [under](Stop::during) a [`Stop`]. Code that can take long, however
//! deep inside a library's callbacks, calls [`check`] now and then and passes the error on.

use std::cell::{Cell, RefCell};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use tokio::sync::Notify;

use crate::{Code, Result};

thread_local! {
    static CURRENT: RefCell<Option<Stop>> = const { RefCell::new(None) };
    static WATCH: RefCell<Option<Watch>> = const { RefCell::new(None) };
    static ON_CHECK: Cell<Option<fn()>> = const { Cell::new(None) };
}

/// A signal that is raised once and stays so. Its clones share it.
#[derive(Clone, Debug, Default)]
pub struct Stop(Arc<Signal>);

#[derive(Debug, Default)]
struct Signal {
    is_raised: AtomicBool,
    raised: Notify,
}

/// Raises its signal when it is dropped.
pub struct RaiseOnDrop(pub Stop);

/// A condition on which the thread gives up its own work.
struct Watch {
    is_due: Box<dyn Fn() -> bool>,
    was_due: bool,
}

/// Fails if this thread's work should stop. It takes a few nanoseconds.
pub fn check() -> Result<()> {
    ON_CHECK.get().inspect(|hook| hook());
    let is_due = |watch: &mut Watch| {
        watch.was_due = watch.was_due || (watch.is_due)();
        watch.was_due
    };
    let is_due = WATCH.with_borrow_mut(|watch| watch.as_mut().is_some_and(is_due));
    match is_due || CURRENT.with_borrow(|stop| stop.as_ref().is_some_and(Stop::is_raised)) {
        // Whoever still waits for the result may ask another node.
        true => Err(Code::RETRY.error("the node has given up the work")),
        false => Ok(()),
    }
}

/// Runs `work`, in which [`check`] fails once `is_due`. Its outcome then means nothing, and is dropped.
pub fn unless<T>(is_due: impl Fn() -> bool + 'static, work: impl FnOnce() -> T) -> Option<T> {
    struct Restore(Option<Watch>);
    impl Drop for Restore {
        fn drop(&mut self) {
            WATCH.set(self.0.take());
        }
    }
    let _outer = Restore(WATCH.replace(Some(Watch { is_due: Box::new(is_due), was_due: false })));
    let outcome = work();
    WATCH.take().is_some_and(|watch| !watch.was_due).then_some(outcome)
}

/// Has each [`check`] on this thread call `hook` first.
pub fn on_check(hook: fn()) {
    ON_CHECK.set(Some(hook));
}

impl Stop {
    pub fn new() -> Self {
        Self::default()
    }

    /// The signal that this thread's work runs under.
    pub fn current() -> Option<Self> {
        CURRENT.with_borrow(Clone::clone)
    }

    pub fn raise(&self) {
        self.0.is_raised.store(true, SeqCst);
        self.0.raised.notify_waiters();
    }

    pub fn is_raised(&self) -> bool {
        self.0.is_raised.load(SeqCst)
    }

    pub async fn raised(&self) {
        let raised = self.0.raised.notified();
        if !self.is_raised() {
            raised.await;
        }
    }

    /// The outcome of `work`, unless the signal is raised first.
    pub async fn unless_raised<T>(&self, work: impl Future<Output = T>) -> Option<T> {
        tokio::select! {
            biased;
            () = self.raised() => None,
            outcome = work => Some(outcome),
        }
    }

    /// Runs `work`, in which [`check`] fails once the signal is raised.
    pub fn during<T>(&self, work: impl FnOnce() -> T) -> T {
        struct Restore(Option<Stop>);
        impl Drop for Restore {
            fn drop(&mut self) {
                CURRENT.set(self.0.take());
            }
        }
        let _outer = Restore(CURRENT.replace(Some(self.clone())));
        work()
    }
}

impl Drop for RaiseOnDrop {
    fn drop(&mut self) {
        self.0.raise();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_check_answers_for_the_innermost_signal() {
        let (outer, inner) = (Stop::new(), Stop::new());
        outer.during(|| {
            check().unwrap();
            drop(RaiseOnDrop(outer.clone()));
            inner.during(check).unwrap();
            check().unwrap_err();
        });
        check().unwrap();
    }
}
