//! The functions and operators of `json` and `jsonb`. They take texts apart a level at a time.
//!
//! Those that edit a `jsonb` put its normal parts together in the normal way, so their results are not read again.

use std::borrow::Cow;
use std::collections::HashSet;
use std::sync::Arc;

use arrow::array::{ArrayRef, BooleanArray, Int32Array, StringArray};
use arrow::datatypes::DataType;
use bytes::BytesMut;
use serde::{Deserialize, Serialize};
use tidemark_base::release::Since;
use tidemark_base::{Code, Error, Result, stop};
use tidemark_catalog::ColumnType::{self, *};
use tidemark_catalog::Element;

use super::operands::Operand;
use super::{Args, cast, text};
use crate::Zone;
use crate::value::json::{self, Member, Node, as_text, quoted};
use crate::value::{ColumnWriter, Format, array, utf8};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum OfJson {
    /// The part at a key, an index or a path. It is a document or a text, as the result's type says.
    Get,
    Contains,
    /// Whether all or any of some keys are there.
    Has {
        all: bool,
    },
    Concat,
    /// Drops the members or items that a key, some keys or an index name.
    Delete,
    DeletePath,
    Set,
    StripNulls,
    Kind,
    Length,
    /// These three give arrays, for the functions that give rows.
    Items,
    Keys,
    Values,
    /// `to_json`.
    Of(Zone),
    /// These take their arguments as documents.
    BuildObject,
    BuildArray,
    /// One array of an array of documents, or one object of all their members.
    Gather {
        as_object: bool,
    },
    /// As `Get` for the text at a path. With an empty one, a `json` scalar keeps the blanks before it.
    TextAtPath(Since<5>),
}

impl OfJson {
    pub(super) fn name(self) -> &'static str {
        match self {
            Self::Get | Self::TextAtPath(_) => "json_part",
            Self::Contains => "json_contains",
            Self::Has { all: true } => "json_has_all",
            Self::Has { all: false } => "json_has_any",
            Self::Concat => "json_concat",
            Self::Delete => "json_delete",
            Self::DeletePath => "json_delete_path",
            Self::Set => "json_set",
            Self::StripNulls => "json_strip_nulls",
            Self::Kind => "json_typeof",
            Self::Length => "json_array_length",
            Self::Items => "json_items",
            Self::Keys => "json_keys",
            Self::Values => "json_values",
            Self::Of(_) => "to_json",
            Self::BuildObject => "json_build_object",
            Self::BuildArray => "json_build_array",
            Self::Gather { as_object: false } => "json_gather_items",
            Self::Gather { as_object: true } => "json_gather_members",
        }
    }

    /// Whether a NULL argument always gives NULL.
    pub(super) fn is_strict(self) -> bool {
        !matches!(self, Self::BuildObject | Self::BuildArray)
    }

    pub(super) fn evaluate(self, args: &Args, returns: ColumnType) -> Result<ArrayRef> {
        let all = (0..args.values.len()).map(|it| args.textual(it)).collect::<Result<Vec<_>>>()?;
        let is_known = |row| !self.is_strict() || !all.iter().any(|it| it.is_null(row));
        let known = |row| stop::check().map(|()| is_known(row));
        let (document, rows) = (|at: usize, row| all[at].text(row).unwrap_or("null"), 0..args.rows);
        let tests = |test: &dyn Fn(usize) -> Result<bool>| {
            let results = rows.clone().map(|row| known(row)?.then(|| test(row)).transpose());
            Ok(Arc::new(results.collect::<Result<BooleanArray>>()?) as ArrayRef)
        };
        // A text that is put together is read as a client's is.
        let documents = |make: &dyn Fn(usize) -> Result<String>| {
            let mut value = BytesMut::new();
            let texts = args.build_texts(|row, out| {
                value.clear();
                let read = is_known(row).then(|| json::read(&make(row)?, returns, &mut value));
                read.transpose()?.map(|()| out.push(utf8(&value)?)).transpose()
            });
            Ok(json::column(texts?, &returns.arrow()))
        };
        let edited = |edit: &dyn Fn(usize) -> Result<String>| {
            let texts = args.build_texts(|row, out| {
                let text = is_known(row).then(|| edit(row)).transpose()?;
                text.map(|text| json::check_limits(&text).and_then(|()| out.push(&text)))
                    .transpose()
            });
            Ok(json::column(texts?, &returns.arrow()))
        };
        match self {
            Self::Get | Self::TextAtPath(_) | Self::Kind => {
                let is_normal = *all[0].data_type() == Jsonb.arrow();
                let texts = args.build_texts(|row, out| {
                    let found = match self {
                        _ if !is_known(row) => None,
                        Self::Kind => Some(json::kind(document(0, row)).into()),
                        Self::TextAtPath(_)
                            if all[1].places(row).is_some_and(|path| path.is_empty())
                                && matches!(json::kind(document(0, row)), "number" | "boolean") =>
                        {
                            Some(document(0, row).trim_ascii_end().into())
                        }
                        _ => get(&all[0], &all[1], row, is_normal)?
                            .map_or(Ok(None), |it| shown(it, returns))?,
                    };
                    found.map(|text| out.push(&text)).transpose()
                });
                Ok(json::column(texts?, &returns.arrow()))
            }
            Self::Contains => tests(&|row| contains_at_top(document(0, row), document(1, row))),
            Self::Has { all: needs_all } => tests(&|row| {
                for name in names(&all[1], row) {
                    stop::check()?;
                    if has_name(document(0, row), name) != needs_all {
                        return Ok(!needs_all);
                    }
                }
                Ok(needs_all)
            }),
            Self::Concat => edited(&|row| concat(document(0, row), document(1, row))),
            Self::Delete => edited(&|row| delete(document(0, row), &all[1], row)),
            Self::DeletePath | Self::Set => edited(&|row| {
                let creates = all.get(3).is_some_and(|it| it.boolean(row));
                let change = Change { value: all.get(2).and_then(|it| it.text(row)), creates };
                change.apply(document(0, row), &all[1].texts(row).unwrap_or_default())
            }),
            Self::StripNulls => edited(&|row| strip_nulls(document(0, row))),
            Self::Length => {
                let length =
                    |row| items(document(0, row), "get the length of").map(|it| it.len() as i32);
                let lengths = rows.map(|row| known(row)?.then(|| length(row)).transpose());
                Ok(Arc::new(lengths.collect::<Result<Int32Array>>()?))
            }
            Self::Items | Self::Keys | Self::Values => {
                let element = returns.element().unwrap_or(Text);
                let parts = |row| self.parts(document(0, row), element);
                args.text_arrays(&element.arrow(), |row| {
                    is_known(row).then(|| parts(row)).transpose()
                })
            }
            Self::Of(zone) => {
                let values = args.array(0)?;
                let values = ColumnWriter::new(&values, Format::Text, zone)?;
                documents(&|row| {
                    let mut text = BytesMut::new();
                    values.put_json(row, &mut text)?;
                    Ok(utf8(&text)?.into())
                })
            }
            Self::BuildArray => {
                documents(&|row| Ok(array_of((0..all.len()).map(|at| document(at, row)))))
            }
            Self::BuildObject => documents(&|row| {
                let member = |at: usize| {
                    Ok(format!("{} : {}", key_of(all[at].text(row))?, document(at + 1, row)))
                };
                let members = (0..all.len()).step_by(2).map(member).collect::<Result<Vec<_>>>()?;
                Ok(format!("{{{}}}", members.join(", ")))
            }),
            Self::Gather { as_object } => documents(&|row| {
                let parts = all[0].texts(row).into_iter().flatten().map(|it| it.unwrap_or("null"));
                Ok(match as_object {
                    true => format!(
                        "{{ {} }}",
                        Vec::from_iter(parts.map(|it| &it[1..it.len() - 1])).join(", ")
                    ),
                    false => array_of(parts),
                })
            }),
        }
    }

    fn parts(self, document: &str, element: ColumnType) -> Result<Vec<Option<Cow<'_, str>>>> {
        if self == Self::Items {
            let items = items(document, "extract elements from")?;
            return items.into_iter().map(|it| shown(it, element)).collect();
        }
        match (self, Node::of(document)?) {
            (Self::Keys, Node::Object(members)) => {
                Ok(members.into_iter().map(|it| Some(it.0)).collect())
            }
            (_, Node::Object(members)) => {
                members.into_iter().map(|it| shown(it.1, element)).collect()
            }
            _ => Err(cannot("extract members from", document)),
        }
    }
}

fn cannot(action: &str, document: &str) -> Error {
    Code::INVALID_PARAMETER.error(format!("cannot {action} a JSON {}", json::kind(document)))
}

fn shown(part: &str, of: ColumnType) -> Result<Option<Cow<'_, str>>> {
    if of.is_json() { Ok(Some(part.trim_ascii().into())) } else { as_text(part) }
}

fn items<'a>(document: &'a str, action: &str) -> Result<Vec<&'a str>> {
    match Node::of(document)? {
        Node::Array(items) => Ok(items),
        _ => Err(cannot(action, document)),
    }
}

fn array_of<T: AsRef<str>>(items: impl IntoIterator<Item = T>) -> String {
    let items = Vec::from_iter(items);
    format!("[{}]", Vec::from_iter(items.iter().map(AsRef::as_ref)).join(", "))
}

/// It is normal if its values are.
fn object_of<'a, T: AsRef<str>>(members: impl IntoIterator<Item = (Cow<'a, str>, T)>) -> String {
    let members = json::in_normal_order(Vec::from_iter(members));
    let bytes = members.iter().map(|(key, value)| key.len() + value.as_ref().len() + 6).sum();
    let mut object = String::with_capacity(bytes) + "{";
    for (index, (key, value)) in members.iter().enumerate() {
        let start = if index > 0 { ", \"" } else { "\"" };
        object.extend([start, &json::escaped(key), "\": ", value.as_ref()]);
    }
    object + "}"
}

/// A scalar as the key of an object.
fn key_of(document: Option<&str>) -> Result<Cow<'_, str>> {
    match document {
        Some(string) if string.starts_with('"') => Ok(string.into()),
        Some(other) => Ok(quoted(other).into()),
        None => Err(Code::INVALID_PARAMETER.error("the key of a JSON object must not be null")),
    }
}

/// The place of an item. A negative index counts from the end.
fn place(index: i64, length: usize) -> Option<usize> {
    usize::try_from(if index < 0 { index + length as i64 } else { index })
        .ok()
        .filter(|&it| it < length)
}

fn index_of(step: &str) -> Option<i64> {
    step.trim_ascii_start().parse::<i32>().ok().map(i64::from)
}

fn get<'a>(
    documents: &'a Operand,
    step: &Operand,
    row: usize,
    is_normal: bool,
) -> Result<Option<&'a str>> {
    let document = documents.text(row).unwrap_or("null");
    if step.data_type().is_nested() {
        let path: Option<Vec<_>> = step.texts(row).unwrap_or_default().into_iter().collect();
        return path.map_or(Ok(None), |path| follow(document, &path, is_normal));
    }
    let is_index = *step.data_type() == DataType::Int32;
    if !is_index && is_normal {
        return Ok(step.text(row).and_then(|key| member(document, key)));
    }
    let item = |items: &[&'a str]| Some(items[place(step.integer(row)?, items.len())?]);
    Ok(match Node::of(document)? {
        Node::Object(_) if is_index => None,
        Node::Object(members) => {
            members.iter().rfind(|it| Some(&*it.0) == step.text(row)).map(|it| it.1)
        }
        Node::Array(items) if is_index => item(&items),
        // PostgreSQL holds a lone scalar as an array of one item.
        _ if is_index && is_normal => item(&[document]),
        _ => None,
    })
}

/// A normal text has each key once, and has one way to write it.
fn member<'a>(normal: &'a str, key: &str) -> Option<&'a str> {
    let (mut pairs, key) =
        (normal.starts_with('{').then(|| json::pairs(normal))?, json::escaped(key));
    pairs.find(|(own, _)| own[1..own.len() - 1] == *key).map(|it| it.1)
}

/// A `json` may repeat a key. The last that leads anywhere counts.
#[recursive::recursive]
fn follow<'a>(document: &'a str, path: &[&str], is_normal: bool) -> Result<Option<&'a str>> {
    let [step, rest @ ..] = path else { return Ok(Some(document)) };
    if is_normal && document.starts_with('{') {
        return member(document, step).map_or(Ok(None), |part| follow(part, rest, true));
    }
    let parts = match Node::of(document)? {
        Node::Object(members) => {
            members.into_iter().filter(|it| it.0 == *step).map(|it| it.1).collect()
        }
        Node::Array(items) => {
            Vec::from_iter(index_of(step).and_then(|it| place(it, items.len())).map(|at| items[at]))
        }
        _ => Vec::new(),
    };
    parts.into_iter().rev().find_map(|part| follow(part, rest, is_normal).transpose()).transpose()
}

fn is_scalar(document: &str) -> bool {
    !document.starts_with(['[', '{'])
}

/// Only at the top does an array contain a scalar.
fn contains_at_top(whole: &str, part: &str) -> Result<bool> {
    match whole.starts_with('[') && is_scalar(part) {
        true => contains(whole, &array_of([part])),
        false => contains(whole, part),
    }
}

#[recursive::recursive]
fn contains(whole: &str, part: &str) -> Result<bool> {
    stop::check()?;
    let is_decisive = |found: &Result<bool>, usual| found.as_ref().ok() != Some(&usual);
    let lacking = match (json::kind(whole), json::kind(part)) {
        ("object", "object") => {
            let has = |(key, part)| {
                let own = json::pairs(whole).find(|it| it.0 == key);
                own.map_or(Ok(false), |it| contains(it.1, part))
            };
            json::pairs(part).map(has).find(|it| is_decisive(it, true))
        }
        ("array", "array") => {
            let own = Vec::from_iter(json::parts(whole));
            let has = |part| {
                let mut found = own.iter().map(|it| contains(it, part));
                found.find(|it| is_decisive(it, false)).unwrap_or(Ok(false))
            };
            json::parts(part).map(has).find(|it| is_decisive(it, true))
        }
        ("number", "number") => return Ok(without_last_zeros(whole) == without_last_zeros(part)),
        _ => return Ok(whole == part),
    };
    lacking.unwrap_or(Ok(true))
}

/// Equal normal numbers differ only in those.
fn without_last_zeros(number: &str) -> &str {
    if number.contains('.') { number.trim_end_matches('0').trim_end_matches('.') } else { number }
}

/// The text of a row, or those of its array that are not NULL.
fn names(operand: &Operand, row: usize) -> Vec<&str> {
    match operand.data_type().is_nested() {
        true => operand.texts(row).into_iter().flatten().flatten().collect(),
        false => Vec::from_iter(operand.text(row)),
    }
}

/// Whether it is a key of an object, or a string that a document is or lists.
fn has_name(document: &str, name: &str) -> bool {
    match json::kind(document) {
        "object" => member(document, name).is_some(),
        "array" => {
            let name = quoted(name);
            json::parts(document).any(|item| item == name)
        }
        _ => document == quoted(name),
    }
}

fn concat(left: &str, right: &str) -> Result<String> {
    let listed =
        |node, document| if let Node::Array(items) = node { items } else { vec![document] };
    Ok(match (Node::of(left)?, Node::of(right)?) {
        (Node::Object(a), Node::Object(b)) => object_of(a.into_iter().chain(b)),
        (a, b) => array_of([listed(a, left), listed(b, right)].concat()),
    })
}

fn delete(document: &str, what: &Operand, row: usize) -> Result<String> {
    let is_index = *what.data_type() == DataType::Int32;
    Ok(match Node::of(document)? {
        Node::Array(mut items) if is_index => {
            if let Some(at) = what.integer(row).and_then(|it| place(it, items.len())) {
                items.remove(at);
            }
            array_of(items)
        }
        Node::Array(items) => {
            let strings: HashSet<_> = names(what, row).into_iter().map(quoted).collect();
            array_of(items.into_iter().filter(|item| !strings.contains(*item)))
        }
        Node::Object(members) if !is_index => {
            let keys: HashSet<_> = names(what, row).into_iter().collect();
            object_of(members.into_iter().filter(|it| !keys.contains(&*it.0)))
        }
        _ => return Err(cannot("delete that from", document)),
    })
}

/// What happens at the end of a path. Without a value, that part is dropped.
#[derive(Clone, Copy)]
struct Change<'a> {
    value: Option<&'a str>,
    creates: bool,
}

impl Change<'_> {
    fn apply(self, document: &str, path: &[Option<&str>]) -> Result<String> {
        match document {
            _ if is_scalar(document) => Err(cannot("follow a path in", document)),
            "[]" | "{}" if !self.creates => Ok(document.into()),
            _ => self.within(document, path),
        }
    }

    #[recursive::recursive]
    fn within(self, document: &str, path: &[Option<&str>]) -> Result<String> {
        let [step, rest @ ..] = path else { return Ok(document.into()) };
        let step = step.ok_or_else(|| Code(*b"22004").error("an element of the path is null"))?;
        let changed = |part| match rest {
            [] => Ok(self.value.map(String::from)),
            _ => self.within(part, rest).map(Some),
        };
        let new = self.value.filter(|_| self.creates && rest.is_empty());
        Ok(match Node::of(document)? {
            Node::Object(mut members) => {
                let at = members.iter().position(|it| it.0 == step);
                let part =
                    at.map_or(Ok(new.map(String::from)), |at| changed(members.remove(at).1))?;
                let member: Option<Member> = part.as_deref().map(|part| (step.into(), part));
                object_of(members.into_iter().chain(member))
            }
            Node::Array(items) => {
                let no_index = || {
                    Code::INVALID_TEXT.error(format!(
                        "an element of the path is not an integer: {}",
                        quoted(step)
                    ))
                };
                let index = index_of(step).ok_or_else(no_index)?;
                let (range, part) = match place(index, items.len()) {
                    Some(at) => (at..at + 1, changed(items[at])?),
                    None if index < 0 => (0..0, new.map(String::from)),
                    None => (items.len()..items.len(), new.map(String::from)),
                };
                array_of(
                    [&items[..range.start], part.as_deref().as_slice(), &items[range.end..]]
                        .concat(),
                )
            }
            _ => document.into(),
        })
    }
}

#[recursive::recursive]
fn strip_nulls(document: &str) -> Result<String> {
    Ok(match Node::of(document)? {
        Node::Array(items) => {
            array_of(items.into_iter().map(strip_nulls).collect::<Result<Vec<_>>>()?)
        }
        Node::Object(members) => {
            let kept = members.into_iter().filter(|it| it.1 != "null");
            object_of(
                kept.map(|(key, it)| Ok((key, strip_nulls(it)?))).collect::<Result<Vec<_>>>()?,
            )
        }
        _ => document.into(),
    })
}

/// Casts texts or `json` to `jsonb`, which may be hundreds of times as long: it writes out exponents.
pub(super) fn normalized(args: &Args) -> Result<ArrayRef> {
    let (given, mut value) = (args.textual(0)?, BytesMut::new());
    let texts = args.build_texts(|row, out| {
        value.clear();
        let read = given.text(row).map(|text| json::read(text, Jsonb, &mut value));
        read.transpose()?.map(|()| out.push(utf8(&value)?)).transpose()
    });
    Ok(json::column(texts?, &Jsonb.arrow()))
}

/// The same for each element of arrays, or of their texts.
pub(super) fn normalized_arrays(mut arrays: ArrayRef, args: &Args) -> Result<ArrayRef> {
    if *arrays.data_type() == Text.arrow() {
        arrays = text::parse_array(&arrays, Array(Element::Text), Zone::UTC)?;
    }
    array::map_elements(&arrays, |all| {
        normalized(&Args { values: vec![all.clone().into()], rows: all.len(), ..*args })
    })
}

/// Casts to the other type of JSON, and from `jsonb` to a number or a boolean.
pub(super) fn cast(documents: &ArrayRef, to: ColumnType) -> Result<ArrayRef> {
    let texts: StringArray = json::texts(documents);
    let (wanted, through) =
        if to == Boolean { ("boolean", Boolean) } else { ("number", AnyNumeric) };
    for document in texts.iter().flatten().filter(|_| !to.is_json()) {
        let kind = json::kind(document);
        if kind != wanted {
            return Err(
                Code::INVALID_PARAMETER.error(format!("cannot cast jsonb {kind} to type {to}"))
            );
        }
    }
    let values = text::parse_array(
        &(Arc::new(texts) as _),
        if to.is_json() { to } else { through },
        Zone::UTC,
    )?;
    cast::cast(&values, to, Zone::UTC, true)
}
