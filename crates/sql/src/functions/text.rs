//! Casts from and to text, which read and write values as clients do.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, StringBuilder};
use bytes::BytesMut;
use tidemark_base::Result;
use tidemark_catalog::ColumnType;

use crate::value::{ColumnReader, ColumnWriter, Format, Zone, utf8};

pub(super) fn parse_array(texts: &ArrayRef, to: ColumnType, zone: Zone) -> Result<ArrayRef> {
    let mut column = ColumnReader::new(to, zone);
    for text in texts.as_string::<i32>() {
        match text {
            Some(text) => column.push_text(text.as_bytes())?,
            None => column.push_null(),
        }
    }
    Ok(column.finish())
}

pub(super) fn format_array(values: &ArrayRef, zone: Zone) -> Result<ArrayRef> {
    written(&ColumnWriter::new(values, Format::Text, zone)?, values.len())
}

pub(super) fn written(column: &ColumnWriter, rows: usize) -> Result<ArrayRef> {
    let (mut texts, mut text) = (StringBuilder::with_capacity(rows, 0), BytesMut::new());
    for row in 0..rows {
        if column.is_null(row) {
            texts.append_null();
            continue;
        }
        text.clear();
        column.put(row, &mut text)?;
        texts.append_value(utf8(&text)?);
    }
    Ok(Arc::new(texts.finish()))
}
