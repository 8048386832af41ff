//! What a command prints. A reader that has gone away is no reason to stop.

use std::fmt::Display;
use std::io::{self, Write};

pub fn say(line: impl Display) {
    let _ = writeln!(io::stdout(), "{line}");
}

pub fn warn(line: impl Display) {
    let _ = writeln!(io::stderr(), "tidemark: {line}");
}
