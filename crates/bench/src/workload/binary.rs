//! PostgreSQL's binary COPY format.

use bytes::{BufMut, Bytes};

const HEADER: &[u8] = b"PGCOPY\n\xff\r\n\0\0\0\0\0\0\0\0\0";

pub struct Fields(Vec<u8>);

impl Fields {
    /// The value is big-endian.
    pub fn put<const N: usize>(&mut self, value: [u8; N]) {
        self.0.extend_from_slice(&(N as i32).to_be_bytes());
        self.0.extend_from_slice(&value);
    }

    pub fn put_null(&mut self) {
        self.0.put_i32(-1);
    }
}

/// Rows of so many `columns`, which `put` writes in at most `row_bytes`.
pub fn encode<R>(
    rows: impl ExactSizeIterator<Item = R>,
    columns: i16,
    row_bytes: usize,
    put: impl Fn(R, &mut Fields),
) -> Bytes {
    let mut out = Fields(Vec::with_capacity(HEADER.len() + rows.len() * row_bytes + 2));
    out.0.extend_from_slice(HEADER);
    for row in rows {
        out.0.extend_from_slice(&columns.to_be_bytes());
        put(row, &mut out);
    }
    out.0.put_i16(-1);
    out.0.into()
}
