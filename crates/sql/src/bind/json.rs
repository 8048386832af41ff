//! `json` and `jsonb`: their operators, functions and builders.

use datafusion::sql::sqlparser::ast::{BinaryOperator, Subscript};
use tidemark_base::{Code, Result};
use tidemark_catalog::ColumnType::{self, *};
use tidemark_catalog::Element;

use super::expand::{SetColumn, each};
use super::operator::no_operator;
use super::scope::Place;
use super::{Binder, Typed};
use crate::Zone;
use crate::functions::{Kernel, OfJson};
use crate::types::array_of;

const TEXTS: ColumnType = Array(Element::Text);

/// The type that a function is for, and the rest of its name.
fn of_name(name: &str) -> Option<(ColumnType, &str)> {
    match name.split_once('_')? {
        ("json", rest) => Some((Json, rest)),
        ("jsonb", rest) => Some((Jsonb, rest)),
        _ => None,
    }
}

pub(super) fn gives_rows(name: &str) -> bool {
    let rest = of_name(name).map(|(_, rest)| rest);
    matches!(
        rest,
        Some("array_elements" | "array_elements_text" | "each" | "each_text" | "object_keys")
    )
}

impl Binder<'_> {
    /// The columns of a function that [gives rows](gives_rows).
    pub(super) fn json_rows(
        &mut self,
        name: &str,
        args: &[Typed],
    ) -> Result<Option<Vec<SetColumn>>> {
        let Some((of, name)) = of_name(name) else { return Ok(None) };
        let Some(args) = self.arguments(args, &[of])? else { return Ok(None) };
        let value = if name.ends_with("_text") { Text } else { of };
        let columns: &[_] = match name.trim_end_matches("_text") {
            "array_elements" => &[(Some("value"), OfJson::Items, value)],
            "each" => &[(Some("key"), OfJson::Keys, Text), (Some("value"), OfJson::Values, value)],
            _ => &[(None, OfJson::Keys, Text)],
        };
        let column = |&(name, function, element)| {
            let parts = Typed::call(Kernel::Json(function), args.clone(), array_of(element)?);
            Ok(SetColumn { name, value: each(parts.expr, element) })
        };
        columns.iter().map(column).collect::<Result<_>>().map(Some)
    }

    /// Absent unless the operator is one of JSON, or is given a document.
    pub(super) fn json_operator(
        &mut self,
        left: &Typed,
        op: &BinaryOperator,
        right: &Typed,
    ) -> Result<Option<Typed>> {
        let of = left.data_type.unwrap_or(Jsonb);
        let is_given = of == Jsonb && left.data_type.or(right.data_type) == Some(Jsonb);
        let step = match right.data_type {
            Some(SmallInt | Int) => Int,
            _ => Text,
        };
        let mut sides = [left.clone(), right.clone()];
        let (function, parameters, returns) = match op.to_string().as_str() {
            "->" | "->>" | "#>" | "#>>" if !left.type_or_text().is_json() => {
                return Err(no_operator(left, op, right));
            }
            "->" => (OfJson::Get, [of, step], of),
            "->>" => (OfJson::Get, [of, step], Text),
            "#>" => (OfJson::Get, [of, TEXTS], of),
            "#>>"
                if of == Json
                    && let Some(since) = self.since_5("#>>")? =>
            {
                (OfJson::TextAtPath(since), [of, TEXTS], Text)
            }
            "#>>" => (OfJson::Get, [of, TEXTS], Text),
            "?" => (OfJson::Has { all: true }, [Jsonb, Text], Boolean),
            "?&" => (OfJson::Has { all: true }, [Jsonb, TEXTS], Boolean),
            "?|" => (OfJson::Has { all: false }, [Jsonb, TEXTS], Boolean),
            "#-" => (OfJson::DeletePath, [Jsonb, TEXTS], Jsonb),
            _ if !is_given => return Ok(None),
            "@>" => (OfJson::Contains, [Jsonb; 2], Boolean),
            "<@" => {
                sides.reverse();
                (OfJson::Contains, [Jsonb; 2], Boolean)
            }
            "||" if right.data_type.is_none_or(|it| it == Jsonb) => {
                (OfJson::Concat, [Jsonb; 2], Jsonb)
            }
            "-" if right.element_type().is_some() => (OfJson::Delete, [Jsonb, TEXTS], Jsonb),
            "-" => (OfJson::Delete, [Jsonb, step], Jsonb),
            _ => return Ok(None),
        };
        let value = self.ours(Kernel::Json(function), &sides, &parameters, returns)?;
        value.ok_or_else(|| no_operator(left, op, right)).map(Some)
    }

    /// `document['a'][0]`.
    pub(super) fn part_of_document(
        &mut self,
        whole: Typed,
        path: &[&Subscript],
        at: Place,
    ) -> Result<Typed> {
        let wrong =
            || Code::DATATYPE_MISMATCH.error("a subscript of jsonb must be an integer or a text");
        let mut steps = Vec::new();
        for step in path {
            let Subscript::Index { index } = step else { return Err(wrong()) };
            let step = self.expr(index, at)?;
            if !matches!(step.type_or_text(), SmallInt | Int | Text | Varchar { .. }) {
                return Err(wrong());
            }
            steps.push(Typed::new(self.convert(step, Text)?, Text));
        }
        let path = self.array_from(steps)?;
        Ok(Typed::call(Kernel::Json(OfJson::Get), vec![whole.expr, path.expr], Jsonb))
    }

    pub(super) fn of_json(&mut self, name: &str, args: &[Typed]) -> Result<Option<Typed>> {
        match (name, args) {
            ("to_json", [value]) => return self.document_of(value.clone(), Json).map(Some),
            ("to_jsonb", [value]) => return self.document_of(value.clone(), Jsonb).map(Some),
            ("array_to_json", [value]) if value.element_type().is_some() => {
                return self.of_json("to_json", args);
            }
            _ => {}
        }
        let Some((of, name)) = of_name(name) else { return Ok(None) };
        let mut plain = |function, parameters: &[ColumnType], returns| {
            self.ours(Kernel::Json(function), args, parameters, returns)
        };
        match (name, args) {
            ("typeof", _) => plain(OfJson::Kind, &[of], Text),
            ("array_length", _) => plain(OfJson::Length, &[of], Int),
            ("strip_nulls", _) if of == Jsonb => plain(OfJson::StripNulls, &[of], of),
            ("set", [_, _, _, _]) if of == Jsonb => {
                plain(OfJson::Set, &[of, TEXTS, of, Boolean], of)
            }
            ("set", [_, _, _]) if of == Jsonb => {
                self.of_json("jsonb_set", &[args, &[Typed::untyped(Some("true".into()))]].concat())
            }
            ("extract_path" | "extract_path_text", [whole, steps @ ..]) if !steps.is_empty() => {
                let Some(steps) = self.arguments(steps, &vec![Text; steps.len()])? else {
                    return Ok(None);
                };
                let path =
                    self.array_from(steps.into_iter().map(|it| Typed::new(it, Text)).collect())?;
                let returns = if name == "extract_path" { of } else { Text };
                self.ours(Kernel::Json(OfJson::Get), &[whole.clone(), path], &[of, TEXTS], returns)
            }
            ("build_object", _) => self.build_object(args, of).map(Some),
            ("build_array", _) => self.build(OfJson::BuildArray, args, of, "[]").map(Some),
            _ => Ok(None),
        }
    }

    /// `to_json` or `to_jsonb`.
    pub(super) fn document_of(&mut self, value: Typed, returns: ColumnType) -> Result<Typed> {
        let of = value.type_or_text();
        let zone = if of.element().unwrap_or(of) == TimestampTz { self.zone } else { Zone::UTC };
        let value = self.convert(value, of)?;
        Ok(if of == returns {
            Typed::new(value, of)
        } else {
            Typed::call(Kernel::Json(OfJson::Of(zone)), vec![value], returns)
        })
    }

    pub(super) fn build_object(&mut self, args: &[Typed], returns: ColumnType) -> Result<Typed> {
        if !args.len().is_multiple_of(2) {
            return Err(
                Code::INVALID_PARAMETER.error("argument list must have even number of elements")
            );
        }
        if args.iter().step_by(2).any(|key| key.type_or_text().is_nested()) {
            return Err(
                Code::INVALID_PARAMETER.error("key value must be scalar, not array or json")
            );
        }
        self.build(OfJson::BuildObject, args, returns, "{}")
    }

    fn build(
        &mut self,
        function: OfJson,
        args: &[Typed],
        returns: ColumnType,
        empty: &str,
    ) -> Result<Typed> {
        if args.is_empty() {
            return self.adopt(Typed::untyped(Some(empty.into())), returns);
        }
        let parts = args.iter().map(|arg| Ok(self.document_of(arg.clone(), Json)?.expr));
        Ok(Typed::call(Kernel::Json(function), parts.collect::<Result<_>>()?, returns))
    }
}
