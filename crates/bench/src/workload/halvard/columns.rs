//! Readings as binary COPY and as Arrow columns, with the types of the table.

use std::sync::{Arc, LazyLock};

use arrow::array::{
    ArrayRef, Float64Array, Int16Array, Int32Array, RecordBatch, TimestampMicrosecondArray,
};
use arrow::datatypes::{DataType, Field, Schema, SchemaRef, TimeUnit};
use bytes::Bytes;

use super::Reading;
use crate::clock::YEAR_2000;
use crate::workload::binary;

const ROW_BYTES: usize = 88;
const ZONE: &str = "+00:00";

pub static READINGS: LazyLock<SchemaRef> = LazyLock::new(|| {
    let fields = [
        ("ts", DataType::Timestamp(TimeUnit::Microsecond, Some(ZONE.into()))),
        ("substation_id", DataType::Int32),
        ("feeder", DataType::Int16),
        ("phase", DataType::Int16),
        ("voltage", DataType::Float64),
        ("current_a", DataType::Float64),
        ("power_kw", DataType::Float64),
        ("frequency_hz", DataType::Float64),
        ("quality", DataType::Int16),
    ];
    let field = |(name, data_type)| Field::new(name, data_type, name == "frequency_hz");
    Arc::new(Schema::new(fields.map(field).to_vec()))
});

pub fn encode_copy(rows: impl ExactSizeIterator<Item = Reading>) -> Bytes {
    binary::encode(rows, 9, ROW_BYTES, |row, fields| {
        fields.put((row.ts - YEAR_2000).to_be_bytes());
        fields.put(row.substation.to_be_bytes());
        fields.put(i16::from(row.feeder).to_be_bytes());
        fields.put(i16::from(row.phase).to_be_bytes());
        fields.put(row.voltage().to_be_bytes());
        fields.put(row.current_a().to_be_bytes());
        fields.put(row.power_kw().to_be_bytes());
        match row.frequency_hz() {
            Some(frequency) => fields.put(frequency.to_be_bytes()),
            None => fields.put_null(),
        }
        fields.put(i16::from(row.quality).to_be_bytes());
    })
}

pub fn encode_columns(rows: impl Iterator<Item = Reading>) -> RecordBatch {
    let rows: Vec<_> = rows.collect();
    let small = |of: fn(&Reading) -> u8| -> ArrayRef {
        Arc::new(Int16Array::from_iter_values(rows.iter().map(|row| of(row).into())))
    };
    let times = TimestampMicrosecondArray::from_iter_values(rows.iter().map(|row| row.ts));
    let columns: Vec<ArrayRef> = vec![
        Arc::new(times.with_timezone(ZONE)),
        Arc::new(Int32Array::from_iter_values(rows.iter().map(|row| row.substation))),
        small(|row| row.feeder),
        small(|row| row.phase),
        Arc::new(Float64Array::from_iter_values(rows.iter().map(Reading::voltage))),
        Arc::new(Float64Array::from_iter_values(rows.iter().map(Reading::current_a))),
        Arc::new(Float64Array::from_iter_values(rows.iter().map(Reading::power_kw))),
        Arc::new(Float64Array::from_iter(rows.iter().map(Reading::frequency_hz))),
        small(|row| row.quality),
    ];
    RecordBatch::try_new(READINGS.clone(), columns).expect("the columns follow the schema")
}
