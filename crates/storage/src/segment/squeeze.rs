//! Zstandard for the pages of integers, where it serves as an entropy coder.

use std::io::{self, Write};

use zstd::stream::write::Encoder;
use zstd::zstd_safe::{CCtx, CParameter};

/// The quickest level that still codes bytes by their frequencies.
const LEVEL: i32 = 1;
/// Shorter repeats among numbers are mostly chance, and cost more than the bytes that they replace.
const MIN_MATCH_BYTES: u32 = 7;

/// A page before compression.
#[derive(Default)]
pub struct Body {
    pub bytes: Vec<u8>,
    /// Where stretches of unlike bytes start, such as the values' second bytes after their first.
    pub cuts: Vec<usize>,
}

/// Compresses one page after another.
#[derive(Default)]
pub struct Squeezer(CCtx<'static>);

impl Squeezer {
    /// Each stretch gets a block, and so a code, of its own.
    pub fn squeeze(&mut self, Body { bytes, cuts }: &Body) -> io::Result<Vec<u8>> {
        let mut encoder = Encoder::with_context(Vec::with_capacity(bytes.len() / 2), &mut self.0);
        encoder.set_parameter(CParameter::CompressionLevel(LEVEL))?;
        encoder.set_parameter(CParameter::MinMatch(MIN_MATCH_BYTES))?;
        encoder.set_pledged_src_size(Some(bytes.len() as u64))?;
        let mut start = 0;
        for &cut in cuts {
            encoder.write_all(&bytes[start..cut])?;
            encoder.flush()?;
            start = cut;
        }
        encoder.write_all(&bytes[start..])?;
        encoder.finish()
    }
}
