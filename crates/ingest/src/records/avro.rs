//! Avro records, each after a zero byte and the id of its schema in a registry.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, StringArray, StructArray};
use arrow::datatypes::{DataType, FieldRef};
use arrow::json::writer::{EncoderOptions, make_encoder};
use arrow_avro::reader::{Decoder, ReaderBuilder};
use arrow_avro::schema::{AvroSchema, Fingerprint, FingerprintAlgorithm, SchemaStore};
use serde_json::Value;
use tidemark_catalog::ColumnType;

use super::connect::Logical;
use super::*;
use crate::arrays::{cast, converted};

/// The schemas that have been fetched, by their ids.
#[derive(Clone, Default)]
pub struct AvroSchemas(HashMap<u32, Arc<str>>);

pub fn schema_id(record: &Record) -> Option<u32> {
    record.bytes.strip_prefix(&[0])?.first_chunk().copied().map(u32::from_be_bytes)
}

impl AvroSchemas {
    pub fn has(&self, id: u32) -> bool {
        self.0.contains_key(&id)
    }

    pub fn add(&mut self, id: u32, mut schema: Value) {
        restate_types(&mut schema);
        self.0.insert(id, schema.to_string().into());
    }

    fn decoder(&self, record: &Record, rows: usize) -> Result<Decoder> {
        let id = schema_id(record);
        let id = id.ok_or_else(|| malformed("the record does not begin with a schema's id"))?;
        let schema = self.0.get(&id);
        let schema =
            schema.ok_or_else(|| malformed(format!("the registry has no Avro schema {id}")))?;
        let (mut store, id) =
            (SchemaStore::new_with_type(FingerprintAlgorithm::Id), Fingerprint::Id(id));
        store.set(id, AvroSchema::new(schema.to_string())).map_err(malformed)?;
        let builder = ReaderBuilder::new().with_writer_schema_store(store);
        builder.with_active_fingerprint(id).with_batch_size(rows).build_decoder().map_err(malformed)
    }
}

/// Gives Kafka Connect's times Avro's own types, and leaves a UUID as its text.
fn restate_types(schema: &mut Value) {
    match schema {
        Value::Array(items) => items.iter_mut().for_each(restate_types),
        Value::Object(members) => {
            members.retain(|key, value| key != "logicalType" || value != "uuid");
            let name = members.get("connect.name").and_then(Value::as_str);
            let own = name.and_then(Logical::of_time).map(|logical| match logical {
                Logical::Instant(TimeUnit::Millisecond) => "timestamp-millis",
                Logical::Instant(TimeUnit::Microsecond) => "timestamp-micros",
                Logical::Instant(_) => "timestamp-nanos",
                _ => "date",
            });
            members.extend(own.map(|own| ("logicalType".into(), own.into())));
            members.values_mut().for_each(restate_types);
        }
        _ => {}
    }
}

/// The records have one schema, and either all or none are tombstones.
pub fn decode(
    reading: &Reading,
    target @ (table, _): Target,
    schemas: &AvroSchemas,
    records: &[Record],
    out: &mut Decoded,
) -> Result<()> {
    records[0].bytes_for(table)?;
    let mut decoder = schemas.decoder(&records[0], records.len())?;
    for (record, left) in records.iter().zip((0..records.len()).rev()) {
        let used = decoder.decode(record.bytes).map_err(malformed)?;
        // The decoder takes a stream, and would complete a short record with the next.
        if (used, decoder.capacity()) != (record.bytes.len(), left) {
            return Err(malformed("the record's length does not fit its schema"));
        }
    }
    let fields = StructArray::from(decoder.flush().map_err(malformed)?.expect("it has rows"));
    let mut push = |op, row: &StructArray| out.push(target, op, columns(reading, target, op, row)?);
    if records[0].is_tombstone {
        return push(Op::Remove, &fields);
    } else if !reading.is_debezium {
        return push(Op::Insert, &fields);
    }
    let kinds = fields.column_by_name("op").and_then(|it| it.as_string_opt::<i32>());
    let kinds = kinds.map_or_else(|| vec![None], |kinds| kinds.iter().collect());
    let meanings = kinds.into_iter().map(meaning_of_event).collect::<Result<Vec<_>>>()?;
    let mut first = 0;
    for run in meanings.chunk_by(|one, other| one == other) {
        let (op, name) = run[0];
        let rows = fields.column_by_name(name).and_then(|it| it.as_struct_opt());
        let rows = rows.map(|it| it.slice(first, run.len())).filter(|it| it.null_count() == 0);
        push(op, &rows.ok_or_else(|| lacks_row(name))?)?;
        first += run.len();
    }
    Ok(())
}

fn columns(
    reading: &Reading,
    (table, writer): Target,
    op: Op,
    rows: &StructArray,
) -> Result<Vec<ArrayRef>> {
    let mut sent = Vec::<(usize, ArrayRef)>::new();
    let mut places =
        Vec::from_iter(rows.fields().iter().map(|it| (it.name(), column_for(table, it.name()))));
    prefer_exact(table, &mut places);
    for ((field, array), (_, place)) in rows.fields().iter().zip(rows.columns()).zip(places) {
        let Some(place) = place.filter(|it| is_needed(table, op, *it)) else { continue };
        let column = &table.columns[place];
        let array = match sent.iter().any(|(other, _)| *other == place) {
            true => Err(given_twice()),
            false => as_column(reading, field, array, column),
        };
        sent.push((place, array.map_err(|error| in_column(column, error))?));
    }
    if sent.is_empty() {
        return Err(lacks_columns(table));
    }
    rows::complete(table, sent, rows.len(), writer)
}

fn as_column(
    reading: &Reading,
    field: &FieldRef,
    array: &ArrayRef,
    column: &Column,
) -> Result<ArrayRef> {
    let (sent, name) = (array.data_type(), &column.name);
    match column.data_type {
        ColumnType::Timestamp | ColumnType::TimestampTz if sent.is_integer() => {
            let times = DataType::Timestamp(reading.time_unit.ok_or_else(lacks_time_unit)?, None);
            converted(
                &cast(&cast(array, &DataType::Int64, name)?, &times, name)?,
                column,
                Zone::UTC,
            )
        }
        // Debezium counts a time without a zone as if it were in UTC.
        ColumnType::Timestamp => converted(array, column, Zone::UTC),
        ColumnType::Interval if sent.is_numeric() => Err(lacks_interval_unit()),
        _ if sent.is_nested() => converted(&as_json(field, array)?, column, reading.zone),
        _ => converted(array, column, reading.zone),
    }
}

fn as_json(field: &FieldRef, array: &ArrayRef) -> Result<ArrayRef> {
    let options = EncoderOptions::default().with_explicit_nulls(true);
    let mut encoder = make_encoder(field, array, &options).map_err(malformed)?;
    let text = |row| {
        let mut bytes = array.is_valid(row).then(Vec::new)?;
        encoder.encode(row, &mut bytes);
        Some(String::from_utf8(bytes).expect("JSON is UTF-8"))
    };
    Ok(Arc::new((0..array.len()).map(text).collect::<StringArray>()))
}
