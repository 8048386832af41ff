//! The meters' readings as binary COPY and as Arrow columns, with the types of the table.

use std::sync::Arc;

use arrow::array::{
    ArrayRef, Float64Array, Int16Array, Int32Array, Int64Array, RecordBatch,
    TimestampMicrosecondArray,
};
use bytes::Bytes;

use super::Read;
use crate::clock::YEAR_2000;
use crate::workload::binary;

const ROW_BYTES: usize = 64;

impl Read {
    fn kwh(&self) -> f64 {
        f64::from(self.wh) / 1000.0
    }

    fn volts(&self) -> f64 {
        f64::from(self.decivolts) / 10.0
    }
}

pub fn encode_copy(rows: impl ExactSizeIterator<Item = Read>) -> Bytes {
    binary::encode(rows, 6, ROW_BYTES, |row, fields| {
        fields.put((row.ts - YEAR_2000).to_be_bytes());
        fields.put(row.meter.to_be_bytes());
        fields.put(row.kwh().to_be_bytes());
        fields.put(row.register.to_be_bytes());
        fields.put(row.volts().to_be_bytes());
        fields.put(row.quality.to_be_bytes());
    })
}

pub fn encode_columns(rows: impl Iterator<Item = Read>) -> RecordBatch {
    let rows: Vec<_> = rows.collect();
    let times = TimestampMicrosecondArray::from_iter_values(rows.iter().map(|row| row.ts));
    let columns: [(_, ArrayRef); 6] = [
        ("ts", Arc::new(times.with_timezone("+00:00"))),
        ("meter", Arc::new(Int32Array::from_iter_values(rows.iter().map(|row| row.meter)))),
        ("kwh", Arc::new(Float64Array::from_iter_values(rows.iter().map(Read::kwh)))),
        ("register", Arc::new(Int64Array::from_iter_values(rows.iter().map(|row| row.register)))),
        ("volts", Arc::new(Float64Array::from_iter_values(rows.iter().map(Read::volts)))),
        ("quality", Arc::new(Int16Array::from_iter_values(rows.iter().map(|row| row.quality)))),
    ];
    RecordBatch::try_from_iter(columns).expect("the columns are equally long")
}
