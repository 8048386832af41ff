//! `backup` and `restore`. They move files between the nodes and the place where a backup is kept,
//! and need the cluster's secret. `docs/backup.md` is their manual.
//!
//! | module | job |
//! |---|---|
//! | `place` | a folder or a prefix in an object store |
//! | `manifest` | the list of a backup's files, with their checksums |
//! | `series` | the backups in one place, and deleting the old ones |
//! | `claim` | keeping other backups out meanwhile |
//! | `take`, `restore` | the two commands |

mod claim;
mod manifest;
pub mod place;
pub mod restore;
mod series;
pub mod take;

use std::io::{IsTerminal, Write};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Instant;

use bytesize::ByteSize;
use tidemark_base::Code;

use manifest::Entry;

/// Whether a call may succeed if it is made again, or of another node.
fn is_passing(error: &tidemark_base::Error) -> bool {
    use Code as C;
    [C::CONNECTION_FAILURE, C::RETRY, C::OUTCOME_UNKNOWN, C::SHUTTING_DOWN, C::NOT_READY]
        .contains(&error.code)
}

#[derive(clap::Args)]
struct Jobs {
    /// How many files each node works on at a time
    #[arg(long, value_name = "N", default_value_t = 4)]
    #[arg(value_parser = clap::value_parser!(u16).range(1..=64))]
    jobs: u16,
}

impl Jobs {
    /// Each job has a file or two in this process's memory.
    const MAX_IN_ALL: usize = 128;

    fn in_all(&self, nodes: usize) -> usize {
        (usize::from(self.jobs) * nodes).clamp(1, Self::MAX_IN_ALL)
    }
}

/// Counts the bytes that have been moved, on a line of the terminal if there is one.
struct Progress {
    started: Instant,
    bytes: AtomicU64,
}

impl Progress {
    fn start() -> Self {
        Self { started: Instant::now(), bytes: 0.into() }
    }

    fn add(&self, file: &Entry) {
        let bytes = ByteSize(self.bytes.fetch_add(file.bytes, Relaxed) + file.bytes);
        self.show(format_args!("{bytes} in {} s", self.started.elapsed().as_secs()));
    }

    fn show(&self, line: std::fmt::Arguments) {
        let mut terminal = std::io::stderr().lock();
        if terminal.is_terminal() {
            let _ = write!(terminal, "\r\x1b[K{line}");
        }
    }
}

impl Drop for Progress {
    fn drop(&mut self) {
        self.show(format_args!(""));
    }
}
