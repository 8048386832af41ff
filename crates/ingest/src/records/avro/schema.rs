//! An Avro schema, with its names resolved.

use std::collections::HashMap;

use arrow::datatypes::TimeUnit::*;
use serde_json::Value;

use crate::records::connect::{Logical, fields};
use crate::records::values::Clock;

/// Its types name each other by their indexes.
pub struct Schema {
    types: Vec<Type>,
    pub root: usize,
}

pub struct Type {
    pub form: Form,
    pub logical: Option<Logical>,
    /// Whether Avro's own logical types do not say the same.
    pub is_connects: bool,
    /// Its full name and its aliases, if it has a name.
    pub names: Vec<String>,
}

pub struct Field {
    pub name: String,
    pub of: usize,
    pub aliases: Vec<String>,
}

pub enum Form {
    Null,
    Boolean,
    Int,
    Long,
    Float,
    Double,
    Bytes,
    String,
    Fixed(usize),
    Duration,
    Enum(Vec<String>),
    Array(usize),
    Map(usize),
    Union(Vec<usize>),
    Record(Vec<Field>),
}

/// Each with the namespace that encloses it.
type References<'a> = HashMap<String, (&'a Value, String)>;

struct Parser<'a> {
    types: Vec<Type>,
    /// By full names: the types so far, and the schemas that may be referred to.
    named: HashMap<String, usize>,
    references: References<'a>,
    is_debezium: bool,
}

impl std::ops::Index<usize> for Schema {
    type Output = Type;

    fn index(&self, index: usize) -> &Type {
        &self.types[index]
    }
}

impl Schema {
    /// Nothing if it is not valid. It may name a reference, or any type that one defines.
    pub fn new(schema: &Value, referred: &[(String, Value)], is_debezium: bool) -> Option<Self> {
        let mut references = References::new();
        referred.iter().for_each(|(_, it)| list_types(it, "", &mut references));
        for (name, it) in referred {
            references.entry(name.clone()).or_insert((it, String::new()));
        }
        let mut parser =
            Parser { types: Vec::new(), named: HashMap::new(), references, is_debezium };
        let root = parser.parse(schema, "")?;
        Some(Self { types: parser.types, root })
    }
}

fn full_name(name: &str, space: &str) -> String {
    if name.contains('.') || space.is_empty() { name.into() } else { format!("{space}.{name}") }
}

fn aliases(of: &Value) -> impl Iterator<Item = &str> {
    of["aliases"].as_array().into_iter().flatten().filter_map(Value::as_str)
}

fn list_types<'a>(of: &'a Value, space: &str, all: &mut References<'a>) {
    let mut inner = space.to_owned();
    if let (Some("fixed" | "enum" | "record" | "error"), Some(name)) =
        (of["type"].as_str(), of["name"].as_str())
    {
        let name = full_name(name, of["namespace"].as_str().unwrap_or(space));
        inner = name.rsplit_once('.').map_or("", |it| it.0).into();
        all.insert(name, (of, space.into()));
    }
    let parts = ["type", "fields", "items", "values"].into_iter().filter_map(|it| of.get(it));
    parts.chain(of.as_array().into_iter().flatten()).for_each(|it| list_types(it, &inner, all));
}

impl Parser<'_> {
    /// `space` is the enclosing namespace.
    fn parse(&mut self, of: &Value, space: &str) -> Option<usize> {
        let form = match of.get("type").unwrap_or(of) {
            Value::Array(all) => {
                Form::Union(all.iter().map(|it| self.parse(it, space)).collect::<Option<_>>()?)
            }
            Value::String(word) => match &**word {
                "null" => Form::Null,
                "boolean" => Form::Boolean,
                "int" => Form::Int,
                "long" => Form::Long,
                "float" => Form::Float,
                "double" => Form::Double,
                "bytes" => Form::Bytes,
                "string" => Form::String,
                "array" => Form::Array(self.parse(&of["items"], space)?),
                "map" => Form::Map(self.parse(&of["values"], space)?),
                "fixed" | "enum" | "record" | "error" => return self.define(of, space),
                name => return self.find(name, space),
            },
            _ => return self.parse(of.get("type")?, space),
        };
        let is_connects = of["logicalType"].as_str().is_none_or(|it| it.starts_with("timestamp"));
        self.types.push(Type { form, logical: self.logical(of), is_connects, names: Vec::new() });
        Some(self.types.len() - 1)
    }

    fn define(&mut self, of: &Value, space: &str) -> Option<usize> {
        let name = full_name(of["name"].as_str()?, of["namespace"].as_str().unwrap_or(space));
        // Its own fields may name it.
        let (index, space) = (self.types.len(), name.rsplit_once('.').map_or("", |it| it.0));
        let names = aliases(of).map(|it| full_name(it, space)).chain([name.clone()]).collect();
        self.types.push(Type {
            form: Form::Null,
            logical: self.logical(of),
            is_connects: false,
            names,
        });
        self.named.insert(name.clone(), index);
        let text = |it: &Value| it.as_str().map(String::from);
        self.types[index].form = match of["type"].as_str()? {
            "fixed" if of["logicalType"] == "duration" && of["size"] == 12 => Form::Duration,
            "fixed" => Form::Fixed(of["size"].as_u64()? as usize),
            "enum" => {
                Form::Enum(of["symbols"].as_array()?.iter().map(text).collect::<Option<_>>()?)
            }
            _ => {
                let field = |it: &Value| {
                    let (name, of) = (text(&it["name"])?, self.parse(&it["type"], space)?);
                    let aliases = aliases(it).map(String::from).collect();
                    Some(Field { name, of, aliases })
                };
                Form::Record(fields(of).map(field).collect::<Option<_>>()?)
            }
        };
        Some(index)
    }

    /// A short name that its namespace lacks may mean a type without one, or the only such reference.
    fn find(&mut self, name: &str, space: &str) -> Option<usize> {
        let mut alike = self.references.keys().filter(|it| it.rsplit('.').next() == Some(name));
        let only = alike.next().filter(|_| alike.next().is_none()).map(|it| it.to_string());
        let is_known =
            |it: &String| self.named.contains_key(it) || self.references.contains_key(&**it);
        let name = [full_name(name, space), name.into()].into_iter().chain(only).find(is_known)?;
        if !self.named.contains_key(&name) {
            // Should it be no more than its own name, it is then not valid.
            let (schema, space) =
                self.references.insert(name.clone(), (&Value::Null, String::new()))?;
            let index = self.parse(schema, &space)?;
            self.named.insert(name.clone(), index);
        }
        Some(self.named[&name])
    }

    fn logical(&self, of: &Value) -> Option<Logical> {
        let scale = &of["connect.parameters"]["scale"];
        let connects = of["connect.name"].as_str();
        connects.and_then(|it| Logical::named(it, scale, self.is_debezium)).or_else(|| {
            Some(Logical::Time(match of["logicalType"].as_str()? {
                "decimal" => {
                    return of.get("scale").map_or(Some(0), Value::as_i64).map(Logical::Decimal);
                }
                "uuid" => return Some(Logical::Uuid),
                "date" => Clock::Days,
                "time-millis" => Clock::Span(Millisecond),
                "time-micros" => Clock::Span(Microsecond),
                "timestamp-millis" => Clock::Instant(Millisecond),
                "timestamp-micros" => Clock::Instant(Microsecond),
                "timestamp-nanos" => Clock::Instant(Nanosecond),
                "local-timestamp-millis" => Clock::Local(Millisecond),
                "local-timestamp-micros" => Clock::Local(Microsecond),
                "local-timestamp-nanos" => Clock::Local(Nanosecond),
                _ => return None,
            }))
        })
    }
}
