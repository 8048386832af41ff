//! Quoted fields of CSV that may be several rows, which two stray quotes have joined.

use super::records::{Record, Records};

/// The fields that fall into whole rows when their quotes are taken as text. Each comes
/// with the values that those rows would have, each with its place in its row.
pub fn find(record: &Record, delimiter: u8) -> impl Iterator<Item = (usize, Vec<(usize, &[u8])>)> {
    let width = record.len();
    // Whoever doubles the quotes inside a field has meant those around it.
    let fields = record.fields().enumerate().filter(move |(_, field)| {
        field.is_quoted && field.bytes.iter().any(is_line_end) && !field.bytes.contains(&b'"')
    });
    fields.filter_map(move |(index, field)| {
        let mut lines: Vec<_> = field.bytes.split(is_line_end).collect();
        let (first, last) = (lines.remove(0), lines.pop()?);
        let whole = lines.into_iter().filter(|line| !line.is_empty()).map(|line| (0..width, line));
        let mut cells = Vec::new();
        for (places, line) in [(index..width, first), (0..index + 1, last)].into_iter().chain(whole)
        {
            let values: Vec<_> = line.split(|byte| *byte == delimiter).collect();
            (values.len() == places.len()).then(|| cells.extend(places.zip(values)))?;
        }
        (width > 1).then_some((index, cells))
    })
}

/// Whether any of these rows, whose delimiter is a comma, has such a field.
pub fn is_in(rows: &[u8]) -> anyhow::Result<bool> {
    let ends_in_quotes = |line: &[u8]| line.iter().filter(|it| **it == b'"').count() % 2 == 1;
    if !rows.split(is_line_end).any(ends_in_quotes) {
        return Ok(false);
    }
    let mut records = Records::new(rows, b',');
    while records.advance()? {
        if find(&records.record, b',').next().is_some() {
            return Ok(true);
        }
    }
    Ok(false)
}

fn is_line_end(byte: &u8) -> bool {
    matches!(byte, b'\r' | b'\n')
}
