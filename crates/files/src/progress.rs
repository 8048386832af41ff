//! A bar on standard error, if that is a terminal. It is wiped when it is dropped.

use std::cell::Cell;
use std::io::{self, IsTerminal, Write};

const WIDTH: u64 = 40;

pub struct Progress {
    label: String,
    /// The percentage on the screen.
    shown: Cell<Option<u64>>,
}

impl Progress {
    pub fn new(label: String) -> Self {
        Self { label, shown: Cell::new(None) }
    }

    pub fn show(&self, done: u64, total: u64) {
        let percent = (100 * done / total.max(1)).min(100);
        if self.shown.replace(Some(percent)) != Some(percent) {
            let full = WIDTH * percent / 100;
            let bar = "█".repeat(full as usize) + "░".repeat((WIDTH - full) as usize).as_str();
            draw(&format!("{bar} {percent:3}%  {}", self.label));
        }
    }
}

impl Drop for Progress {
    fn drop(&mut self) {
        draw("");
    }
}

/// Wrapping is off meanwhile, so that the line takes one row of a narrow terminal.
fn draw(line: &str) {
    if io::stderr().is_terminal() {
        _ = write!(io::stderr(), "\r\x1b[K\x1b[?7l{line}\x1b[?7h");
    }
}
