//! Writing rows in COPY's formats.

use std::sync::Arc;

use bytes::{BufMut, BytesMut};
use tidemark_base::Result;
use tidemark_catalog::Column;
use tidemark_sql::value::{ColumnWriter, Format};

use super::binary::SIGNATURE;
use super::delimited::BYTE_ORDER_MARK;
use super::{Header, Layout, Options};

pub struct Encoder {
    options: Arc<Options>,
    always_quoted: Vec<bool>,
    value: BytesMut,
    /// Nothing precedes the next value.
    is_at_start: bool,
}

impl Encoder {
    pub fn new(options: Arc<Options>, columns: &[Column]) -> Result<Self> {
        options.force_quote.check(columns.iter())?;
        let always_quoted = columns.iter().map(|c| options.force_quote.contains(&c.name)).collect();
        let is_at_start = options.header == Header::Absent;
        Ok(Self { options, always_quoted, value: BytesMut::new(), is_at_start })
    }

    pub fn format(&self) -> Format {
        self.options.format()
    }

    /// What precedes the rows. It may be empty.
    pub fn header(&self, columns: &[Column]) -> BytesMut {
        let mut out = BytesMut::new();
        if self.options.layout == Layout::Binary {
            out.put_slice(SIGNATURE);
            out.put_u64(0);
        } else if self.options.header != Header::Absent {
            for (index, column) in columns.iter().enumerate() {
                self.put_field(column.name.as_bytes(), false, index == 0, &mut out);
                self.end_field(index, &mut out);
            }
        }
        out
    }

    /// What follows the rows. It may be empty.
    pub fn trailer(&self) -> &'static [u8] {
        if self.options.layout == Layout::Binary { &[0xff, 0xff] } else { &[] }
    }

    pub fn put_row(
        &mut self,
        columns: &[ColumnWriter],
        row: usize,
        out: &mut BytesMut,
    ) -> Result<()> {
        if self.options.layout == Layout::Binary {
            return ColumnWriter::put_row(columns, row, out);
        }
        for (index, column) in columns.iter().enumerate() {
            if column.is_null(row) {
                out.put_slice(self.options.null.as_bytes());
            } else {
                self.value.clear();
                column.put(row, &mut self.value)?;
                self.put_field(&self.value, self.always_quoted[index], self.is_at_start, out);
            }
            self.is_at_start = false;
            self.end_field(index, out);
        }
        Ok(())
    }

    fn end_field(&self, index: usize, out: &mut BytesMut) {
        out.put_u8(if index + 1 < self.always_quoted.len() {
            self.options.delimiter
        } else {
            b'\n'
        });
    }

    fn put_field(&self, value: &[u8], always_quoted: bool, is_first: bool, out: &mut BytesMut) {
        let Options { layout, delimiter, quote, escape, ref null, .. } = *self.options;
        // A reader drops a bare one.
        let is_marked = is_first && value.starts_with(BYTE_ORDER_MARK);
        if layout == Layout::Text {
            out.put_bytes(b'\\', is_marked.into());
            let escaped = |byte| match byte {
                8..=13 => Some(b"btnvfr"[usize::from(byte) - 8]),
                _ => (byte == b'\\' || byte == delimiter).then_some(byte),
            };
            return put_escaped(value, b'\\', escaped, out);
        }
        let is_special = |byte: &u8| [delimiter, quote, b'\n', b'\r'].contains(byte);
        let looks_like_marker = is_marked || value == null.as_bytes() || value == b"\\.";
        if !always_quoted && !looks_like_marker && !value.iter().any(is_special) {
            return out.put_slice(value);
        }
        out.put_u8(quote);
        put_escaped(value, escape, |byte| (byte == quote || byte == escape).then_some(byte), out);
        out.put_u8(quote);
    }
}

fn put_escaped(value: &[u8], escape: u8, escaped: impl Fn(u8) -> Option<u8>, out: &mut BytesMut) {
    let mut plain_from = 0;
    for (at, &byte) in value.iter().enumerate() {
        if let Some(letter) = escaped(byte) {
            out.put_slice(&value[plain_from..at]);
            out.put_slice(&[escape, letter]);
            plain_from = at + 1;
        }
    }
    out.put_slice(&value[plain_from..]);
}
