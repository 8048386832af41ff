//! Room that is kept back for the log on a disk that is filling up.
//!
//! Flushes go on after writes are refused, and can take the last byte. The log's old files go only
//! once it has written that they are no longer needed, so without this it would wait for ever.

use std::fs::File;
use std::io::{self, Read};
use std::path::PathBuf;

const MAX_BYTES: u64 = 64 << 20;

pub struct Reserve(pub PathBuf);

impl Reserve {
    /// Does nothing if room is set aside already. One that comes out short still helps.
    pub fn set_aside(&self, bytes: u64) {
        if let Ok(mut file) = File::create_new(&self.0) {
            _ = io::copy(&mut io::repeat(u8::MAX).take(bytes.min(MAX_BYTES)), &mut file);
        }
    }

    /// Returns whether there was any.
    pub fn release(&self) -> bool {
        std::fs::remove_file(&self.0).is_ok()
    }
}
