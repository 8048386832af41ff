//! What concerns the process as a whole: output, signals and panics.

use std::backtrace::{Backtrace, BacktraceStatus};
use std::fmt::Display;
use std::io;

use nix::sys::resource::{Resource, getrlimit, setrlimit};
pub use tidemark_client::output::say;
use tokio::signal::unix::{Signal, SignalKind, signal};

/// The name of the threads that serve clients and run queries.
pub const CLIENT_THREADS: &str = "client";

/// Goes to the log, in a process that has one.
pub fn warn(line: impl Display) {
    match crate::logs::is_started() {
        true => tracing::error!("{line}"),
        false => tidemark_client::output::warn(line),
    }
}

/// Makes a panic stop the node, unless it belongs to one statement or one attempt at an epoch.
///
/// Tokio would otherwise end only the task, and leave a node that looks alive without, say, its log.
pub fn halt_on_panics() {
    std::panic::set_hook(Box::new(|panic| {
        let (thread, trace) = (std::thread::current(), Backtrace::capture());
        let backtrace = (trace.status() == BacktraceStatus::Captured).then(|| trace.to_string());
        tracing::error!(thread = thread.name(), backtrace, "{panic}");
        let is_named = |prefix| thread.name().is_some_and(|name| name.starts_with(prefix));
        // The threads that read the log at the start have no names, and pass panics to its opener.
        let is_contained = tidemark_base::env::is_contained() || thread.name().is_none();
        if !is_named(CLIENT_THREADS) && !is_named("query") && !is_contained {
            warn("stopping this node after a panic outside a query");
            std::process::abort();
        }
    }));
}

/// Every connection and every segment in a scan takes a descriptor, and the usual limit is 1,024.
pub fn raise_file_limit() {
    if let Ok((_, hard)) = getrlimit(Resource::RLIMIT_NOFILE) {
        let _ = setrlimit(Resource::RLIMIT_NOFILE, hard, hard);
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Stop {
    Interrupt,
    Terminate,
}

/// SIGINT and SIGTERM. None is missed from the moment that this is made.
pub struct Signals {
    interrupt: Signal,
    terminate: Signal,
}

impl Signals {
    pub fn listen() -> io::Result<Self> {
        let interrupt = signal(SignalKind::interrupt())?;
        Ok(Self { interrupt, terminate: signal(SignalKind::terminate())? })
    }

    pub async fn next(&mut self) -> Stop {
        tokio::select! {
            _ = self.interrupt.recv() => Stop::Interrupt,
            _ = self.terminate.recv() => Stop::Terminate,
        }
    }
}
