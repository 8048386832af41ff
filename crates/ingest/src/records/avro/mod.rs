//! Avro records, each after a zero byte and the id of its schema in a registry.
//!
//! Only the fields that fill a column are read. `journal/reading-records.md` says why no library does it.

mod input;
mod schema;
mod versions;

use std::borrow::Cow;
use std::collections::HashMap;
use std::sync::Arc;

use tidemark_base::Result;
use tidemark_catalog::{ColumnType, Relation};

use self::input::{Input, misfit, with_rounding_of};
use self::schema::{Field, Form, Schema};
pub use self::versions::Renaming;
use super::named::{Fields, Syntax};
use super::values::Sent;
use super::{Reading, Record, connect, malformed, only_key};

/// No form of Debezium's placeholder is longer.
const PLACEHOLDER_BYTES: usize = 256;

/// The schemas that have been fetched, by their ids, with nothing for one that is not valid Avro.
#[derive(Clone, Default)]
pub struct AvroSchemas(HashMap<u32, Option<Arc<Schema>>>);

/// That of a record's key or value.
pub fn schema_id(bytes: &[u8]) -> Option<u32> {
    bytes.strip_prefix(&[0])?.first_chunk().copied().map(u32::from_be_bytes)
}

impl AvroSchemas {
    pub fn has(&self, id: u32) -> bool {
        self.0.contains_key(&id)
    }

    /// Also if it is not known.
    pub(super) fn may_be_of_events(&self, id: u32) -> bool {
        let Some(Some(schema)) = self.0.get(&id) else { return true };
        matches!(&schema[schema.root].form, Form::Record(all) if all.iter().any(|it| it.name == "op"))
    }

    fn unframed<'a>(&'a self, bytes: &'a [u8]) -> Result<Value<'a>> {
        let id = schema_id(bytes);
        let id = id.ok_or_else(|| malformed("the record does not begin with a schema's id"))?;
        match self.0.get(&id) {
            Some(Some(schema)) => {
                Ok(Value { schema, of: schema.root, bytes: &bytes[5..], field: None })
            }
            Some(None) => Err(malformed(format!("the registry's schema {id} is not valid Avro"))),
            None => Err(malformed(format!("the registry has no Avro schema {id}"))),
        }
    }

    /// `references` has the schemas that it refers to, with their full names.
    pub fn add(
        &mut self,
        (id, schema): (u32, &serde_json::Value),
        references: &[(String, serde_json::Value)],
        reading: &Reading,
    ) {
        self.0.insert(id, Schema::new(schema, references, reading.is_debezium()).map(Arc::new));
    }
}

pub struct Avro<'a> {
    reading: &'a Reading,
    table: &'a Relation,
    schemas: &'a AvroSchemas,
    /// The names of the fields of records that have aliases, by their schemas' ids and their types.
    names: HashMap<(Option<u32>, usize), Vec<&'a str>>,
}

#[derive(Clone, Copy)]
pub struct Value<'a> {
    schema: &'a Schema,
    of: usize,
    bytes: &'a [u8],
    field: Option<&'a Field>,
}

impl PartialEq for Value<'_> {
    fn eq(&self, other: &Self) -> bool {
        self.bytes == other.bytes
    }
}

impl<'a> Value<'a> {
    fn next(schema: &'a Schema, of: usize, input: &mut Input<'a>) -> Result<Self> {
        let (of, start) = (input.branch(of)?, input.rest);
        input.pass(of, 0)?;
        Ok(Self { schema, of, bytes: &start[..start.len() - input.rest.len()], field: None })
    }

    fn is_record(self) -> bool {
        matches!(self.schema[self.of].form, Form::Record(_))
    }

    fn is_placeholder(self) -> bool {
        match self.schema[self.of].form {
            _ if self.bytes.len() > PLACEHOLDER_BYTES => false,
            Form::String | Form::Bytes => self.input().string().is_ok_and(connect::is_placeholder),
            Form::Array(_) | Form::Map(_) => matches!(
                self.input().untyped().read(self.of, PLACEHOLDER_BYTES),
                Ok(Sent::Json(text)) if connect::is_placeholder(&text)
            ),
            _ => false,
        }
    }

    fn input(self) -> Input<'a> {
        Input::new(self.schema, self.bytes)
    }

    fn split(self, fields: &mut Fields<'a, Self>) -> Result<()> {
        let (schema, mut input) = (self.schema, self.input());
        let Form::Record(all) = &schema[input.branch(self.of)?].form else {
            return Err(malformed("its Avro type is not a record"));
        };
        fields.clear();
        for field in all {
            let value = Self::next(schema, field.of, &mut input)?;
            fields.push(((&field.name).into(), Self { field: Some(field), ..value }));
        }
        input.rest.is_empty().then_some(()).ok_or_else(misfit)
    }
}

impl<'a> Avro<'a> {
    pub fn new(reading: &'a Reading, table: &'a Relation, schemas: &'a AvroSchemas) -> Self {
        Self { reading, table, schemas, names: HashMap::new() }
    }
}

impl<'a> Syntax<'a> for Avro<'a> {
    type Value = Value<'a>;

    fn open(&mut self, record: &Record<'a>, fields: &mut Fields<'a, Value<'a>>) -> Result<()> {
        let whole = self.schemas.unframed(record.bytes)?;
        if record.is_tombstone {
            let mut input = whole.input();
            let key = Value::next(whole.schema, whole.of, &mut input)?;
            if !key.is_record() && input.rest.is_empty() {
                *fields = vec![((&self.table.columns[only_key(self.table)?].name).into(), key)];
                return Ok(());
            }
        }
        whole.split(fields)?;
        let of = whole.input().branch(whole.of)?;
        if let Form::Record(all) = &whole.schema[of].form
            && all.iter().any(|it| !it.aliases.is_empty())
        {
            let names = self.names.entry((schema_id(record.bytes), of));
            let names = names.or_insert_with(|| versions::names(all, self.table));
            fields.iter_mut().zip(names).for_each(|(field, name)| field.0 = Cow::Borrowed(*name));
        }
        Ok(())
    }

    fn open_key(&self, key: &'a [u8], fields: &mut Fields<'a, Value<'a>>) -> bool {
        self.schemas.unframed(key).is_ok_and(|it| self.enter(it, fields))
    }

    fn enter(&self, value: Value<'a>, fields: &mut Fields<'a, Value<'a>>) -> bool {
        value.is_record() && value.split(fields).is_ok()
    }

    fn length(&self, value: Value<'a>) -> usize {
        value.bytes.len()
    }

    fn string(&self, value: Value<'a>) -> Option<Cow<'a, str>> {
        match value.input().read(value.of, 0) {
            Ok(Sent::Text(text)) => Some(text),
            _ => None,
        }
    }

    fn integer(&self, value: Value<'a>) -> Option<i64> {
        match value.input().read(value.of, 0) {
            Ok(Sent::Integer(number)) => Some(number),
            _ => None,
        }
    }

    fn is_true(&self, value: Value<'a>) -> bool {
        match value.input().read(value.of, 0) {
            Ok(Sent::Boolean(own)) => own,
            Ok(Sent::Text(text)) => text == "true",
            _ => false,
        }
    }

    fn is_placeholder(&self, value: Value<'a>) -> bool {
        value.is_placeholder()
    }

    fn is_for_arrays(&self, _: &str, Value { schema, field, .. }: Value<'a>) -> bool {
        let is_array = |of: &usize| matches!(schema[*of].form, Form::Array(_));
        field.is_some_and(
            |it| matches!(&schema[it.of].form, Form::Union(all) if all.iter().any(is_array)),
        )
    }

    fn sent(&self, _: &str, value: Value<'a>, place: usize) -> Result<Sent<'a>> {
        let (reading, to) = (self.reading, self.table.columns[place].data_type);
        let mut input = value.input().for_source(reading);
        if let (Form::Array(item), ColumnType::Array(_)) = (&value.schema[value.of].form, to) {
            return input.read_elements(*item, to, reading);
        }
        let sent = input.read(value.of, reading.max_row_bytes)?;
        Ok(with_rounding_of(reading, input.taken(sent, value.of, to), to))
    }
}
