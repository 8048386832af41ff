//! Parquet. Values pass through their text, so that they are checked and rounded as in COPY.

use std::fs::File;

use anyhow::Context;
use arrow::compute::{CastOptions, cast_with_options};
use arrow::datatypes::DataType;
use arrow::util::display::{ArrayFormatter, FormatOptions};
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;

use super::source::Source;
use super::spelling::whole;
use super::table::Kind;

pub fn read(file: File, source: &mut Source) -> anyhow::Result<()> {
    let reader = ParquetRecordBatchReaderBuilder::try_new(file)?;
    let (table, skips_extra) = (source.table, source.options.skip_extra_columns);
    let places =
        reader.schema().fields().iter().map(|field| table.place(field.name(), skips_extra));
    let places: Vec<_> = places.collect::<anyhow::Result<_>>()?;
    source.take_header(&places)?;
    let rows = reader.metadata().file_metadata().num_rows() as u64;
    let (mut number, mut text) = (0, String::new());
    for batch in reader.build()? {
        let batch = batch?;
        let mut columns = Vec::new();
        for (array, place) in batch.columns().iter().zip(&places) {
            let Some(place) = *place else { continue };
            // Some writers store text without saying so, and bytes would be shown in hexadecimal.
            let strict = CastOptions { safe: false, ..Default::default() };
            let array = match array.data_type().is_binary() {
                true => cast_with_options(array, &DataType::Utf8, &strict)?,
                false => array.clone(),
            };
            columns.push((place, array));
        }
        let mut shown = Vec::new();
        for (place, array) in &columns {
            let formatter = ArrayFormatter::try_new(array, &FormatOptions::new())?;
            shown.push((*place, array.logical_nulls(), formatter));
        }
        for row in 0..batch.num_rows() {
            number += 1;
            for (place, nulls, formatter) in &shown {
                if nulls.as_ref().is_some_and(|nulls| nulls.is_null(row)) {
                    continue;
                }
                text.clear();
                let column = &table.columns[*place];
                let written = formatter.value(row).write(&mut text);
                written.with_context(|| format!("row {number}: column {}", column.name))?;
                source.set(*place, if column.kind == Kind::Integer { whole(&text) } else { &text });
            }
            source.end_row(number)?;
        }
        source.progress.show(number, rows);
    }
    Ok(())
}
