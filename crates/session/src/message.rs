//! The frame of a message in PostgreSQL's protocol. Subscribers share their rows in this form.

use bytes::{BufMut, BytesMut};
use tidemark_base::Result;

pub const HEADER_BYTES: usize = 5;
pub const COPY_DATA: u8 = b'd';

/// Appends a message whose body is written in place. If that fails, nothing is appended.
#[inline]
pub fn put_message(
    out: &mut BytesMut,
    tag: u8,
    body: impl FnOnce(&mut BytesMut) -> Result<()>,
) -> Result<()> {
    let start = out.len();
    out.put_slice(&[tag, 0, 0, 0, 0]);
    body(out).inspect_err(|_| out.truncate(start))?;
    let length = (out.len() - start - 1) as u32;
    out[start + 1..start + HEADER_BYTES].copy_from_slice(&length.to_be_bytes());
    Ok(())
}
