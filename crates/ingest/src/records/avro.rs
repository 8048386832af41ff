//! Avro records, each after a zero byte and the id of its schema in a registry.

use std::collections::HashMap;
use std::sync::{Arc, LazyLock};

use arrow::array::{Array, ArrayRef, AsArray, Float64Array, StringArray, StructArray, UnionArray};
use arrow::compute::interleave;
use arrow::datatypes::{DataType, FieldRef, Int32Type};
use arrow::error::ArrowError;
use arrow::json::writer::{Encoder, EncoderFactory, EncoderOptions, NullableEncoder, make_encoder};
use arrow_avro::reader::{Decoder, ReaderBuilder};
use arrow_avro::schema::{AvroSchema, Fingerprint, FingerprintAlgorithm, SchemaStore};
use serde_json::Value;
use tidemark_catalog::ColumnType;

use super::connect::{Logical, is_placeholder, scaled};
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

    /// Also if it is not known.
    pub(super) fn may_be_of_events(&self, id: u32) -> bool {
        let schema = self.0.get(&id).and_then(|it| serde_json::from_str::<Value>(it).ok());
        schema.is_none_or(|it| connect::fields(&it).any(|field| field["name"] == "op"))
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
    let mut push = |op, row: &StructArray| {
        out.push(target, op, columns(reading, target, (op, &records[0]), row)?)
    };
    if records[0].is_tombstone {
        return push(Op::Remove, &fields);
    } else if !reading.is_debezium {
        return push(Op::Insert, &fields);
    }
    let kinds = fields.column_by_name("op").and_then(|it| it.as_string_opt::<i32>());
    let kinds = kinds.map_or_else(|| vec![None], |kinds| kinds.iter().collect());
    let meanings = kinds
        .into_iter()
        .map(|kind| records[0].meaning_of_event(kind))
        .collect::<Result<Vec<_>>>()?;
    let mut first = 0;
    for run in meanings.chunk_by(|one, other| one == other) {
        let (op, name) = run[0];
        let rows_in =
            |name| Some(fields.column_by_name(name)?.as_struct_opt()?.slice(first, run.len()));
        let rows =
            rows_in(name).filter(|it| it.null_count() == 0).ok_or_else(|| lacks_row(name))?;
        let before =
            rows_in("before").filter(|_| (op, records[0].aspect) == (Op::Insert, Aspect::Plain));
        if before.is_some_and(|before| changes_key(table, &before, &rows)) {
            return Err(needs_earlier_row());
        }
        push(op, &rows)?;
        first += run.len();
    }
    Ok(())
}

fn changes_key(table: &Relation, before: &StructArray, after: &StructArray) -> bool {
    let is_key = |name| column_for(table, name).is_some_and(|it| is_needed(table, Op::Remove, it));
    let mut keys = after.column_names().into_iter().zip(after.columns()).filter(|it| is_key(it.0));
    keys.any(|(name, new)| {
        let differs = |row| {
            before.column_by_name(name).is_some_and(|old| *old.slice(row, 1) != *new.slice(row, 1))
        };
        (0..after.len()).any(|row| before.is_valid(row) && differs(row))
    })
}

fn has_placeholder(field: &FieldRef, array: &ArrayRef) -> bool {
    match array.data_type() {
        DataType::Utf8 => array.as_string::<i32>().iter().flatten().any(is_placeholder),
        DataType::Binary => {
            array.as_binary::<i32>().iter().flatten().flat_map(str::from_utf8).any(is_placeholder)
        }
        DataType::List(_) | DataType::Map(..) => {
            as_json(field, array).is_ok_and(|texts| has_placeholder(field, &texts))
        }
        _ => false,
    }
}

fn columns(
    reading: &Reading,
    (table, writer): Target,
    (op, record): (Op, &Record),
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
            false if reading.is_debezium && has_placeholder(field, array) => {
                Ok(record.kept(place)?)
            }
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
        _ if let Some(union) = array.as_union_opt() => of_union(reading, union, column),
        _ if let Some(texts) = wide_decimals(array)? => converted(&texts, column, reading.zone),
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

/// Each value is read as a field of its own type would be.
fn of_union(reading: &Reading, union: &UnionArray, column: &Column) -> Result<ArrayRef> {
    let (mut places, mut branches) = (HashMap::new(), Vec::new());
    for (id, field) in union.fields().iter().filter(|it| union.type_ids().contains(&it.0)) {
        places.insert(id, branches.len());
        branches.push(as_column(reading, field, union.child(id), column)?);
    }
    let rows = (0..union.len()).map(|row| (places[&union.type_id(row)], union.value_offset(row)));
    let branches = Vec::from_iter(branches.iter().map(AsRef::as_ref));
    interleave(&branches, &Vec::from_iter(rows)).map_err(malformed)
}

/// The texts of decimals of over 38 digits, or of Debezium's for a `numeric` without a scale.
fn wide_decimals(array: &ArrayRef) -> Result<Option<ArrayRef>> {
    if let DataType::Decimal256(..) = array.data_type() {
        return arrow::compute::cast(array, &DataType::Utf8).map(Some).map_err(malformed);
    }
    let parts = array.as_struct_opt().filter(|it| it.column_names() == ["scale", "value"]);
    let parts = parts.and_then(|it| {
        it.column(0).as_primitive_opt::<Int32Type>().zip(it.column(1).as_binary_opt::<i32>())
    });
    let Some((scales, values)) = parts else { return Ok(None) };
    let text =
        |row| array.is_valid(row).then(|| scaled(values.value(row), scales.value(row).into()));
    let texts = (0..array.len()).map(|row| text(row).transpose());
    Ok(Some(Arc::new(texts.collect::<Result<StringArray>>()?)))
}

/// Writes NaN and the infinities as strings, as PostgreSQL does. Arrow would write `null`.
#[derive(Debug)]
struct WholeFloats;

struct FloatEncoder<'a>(Float64Array, NullableEncoder<'a>);

impl EncoderFactory for WholeFloats {
    fn make_default_encoder<'a>(
        &self,
        field: &'a FieldRef,
        array: &'a dyn Array,
        _: &'a EncoderOptions,
    ) -> std::result::Result<Option<NullableEncoder<'a>>, ArrowError> {
        static PLAIN: LazyLock<EncoderOptions> = LazyLock::new(Default::default);
        if !array.data_type().is_floating() {
            return Ok(None);
        }
        let values = arrow::compute::cast(array, &DataType::Float64)?.as_primitive().clone();
        let encoder = FloatEncoder(values, make_encoder(field, array, &PLAIN)?);
        Ok(Some(NullableEncoder::new(Box::new(encoder), array.nulls().cloned())))
    }
}

impl Encoder for FloatEncoder<'_> {
    fn encode(&mut self, row: usize, out: &mut Vec<u8>) {
        match self.0.value(row) {
            f64::INFINITY => out.extend(br#""Infinity""#),
            f64::NEG_INFINITY => out.extend(br#""-Infinity""#),
            value if value.is_nan() => out.extend(br#""NaN""#),
            _ => self.1.encode(row, out),
        }
    }
}

fn as_json(field: &FieldRef, array: &ArrayRef) -> Result<ArrayRef> {
    let options = EncoderOptions::default()
        .with_explicit_nulls(true)
        .with_encoder_factory(Arc::new(WholeFloats));
    let mut encoder = make_encoder(field, array, &options).map_err(malformed)?;
    let text = |row| {
        let mut bytes = array.is_valid(row).then(Vec::new)?;
        encoder.encode(row, &mut bytes);
        Some(String::from_utf8(bytes).expect("JSON is UTF-8"))
    };
    Ok(Arc::new((0..array.len()).map(text).collect::<StringArray>()))
}
