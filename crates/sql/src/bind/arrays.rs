//! Arrays: their constructor, subscripts, operators and functions.

use datafusion::logical_expr::{Expr, Operator, lit};
use datafusion::sql::sqlparser::ast::{self, AccessExpr, BinaryOperator, Expr as Sql, Subscript};
use tidemark_base::{Code, Error, Result};
use tidemark_catalog::ColumnType::{self, *};

use super::expand::{SetColumn, each};
use super::gathering::unnested;
use super::operator::no_operator;
use super::scope::Place;
use super::sets::elements;
use super::{Binder, Typed, refuse};
use crate::Zone;
use crate::functions::{Kernel, OfArrays};
use crate::types::{Context, array_of, common_type, operand_type};
use crate::value::array::several_dimensions;

fn call(function: OfArrays, args: Vec<Expr>, returns: ColumnType) -> Typed {
    Typed::call(Kernel::Arrays(function), args, returns)
}

impl Typed {
    pub(super) fn element_type(&self) -> Option<ColumnType> {
        self.data_type?.element()
    }
}

/// A column for each array.
pub(super) fn unnest(arrays: &[Typed]) -> Option<Vec<SetColumn>> {
    let column = |it: &Typed| {
        Some(SetColumn { name: None, value: each(it.expr.clone(), it.element_type()?) })
    };
    arrays.iter().map(column).collect::<Option<_>>().filter(|_| !arrays.is_empty())
}

impl Binder<'_> {
    /// `generate_subscripts`.
    pub(super) fn subscripts(&mut self, args: &[Typed]) -> Result<Option<Typed>> {
        let Some(own) = args.first().and_then(|it| it.element_type().and(it.data_type)) else {
            return Ok(None);
        };
        let numbers =
            self.ours(Kernel::Arrays(OfArrays::Subscripts), args, &[own, Int], array_of(Int)?)?;
        Ok(numbers.map(|it| each(it.expr, Int)))
    }

    /// `ARRAY[a, b]`. A cast around it gives the type of each element.
    pub(super) fn array(
        &mut self,
        array: &ast::Array,
        cast_to: Option<ColumnType>,
        at: Place,
    ) -> Result<Typed> {
        refuse(&[(!array.named, "an array with several dimensions")])?;
        let mut values = self.exprs(&array.elem, at)?;
        let Some(element) = cast_to.and_then(ColumnType::element) else {
            return self.array_from(values);
        };
        if values.is_empty() {
            return self.adopt(Typed::untyped(Some("{}".into())), array_of(element)?);
        }
        for value in &mut values {
            value.element_type().map_or(Ok(()), |_| Err(several_dimensions()))?;
            *value = Typed::new(self.cast(value.clone(), element, Context::Explicit)?, element);
        }
        self.array_from(values)
    }

    pub(super) fn array_from(&mut self, values: Vec<Typed>) -> Result<Typed> {
        if values.is_empty() {
            return Err(Code(*b"42P18").error("cannot determine type of empty array"));
        }
        let (values, common) = self.unify(values, "ARRAY")?;
        let returns = array_of(common)?;
        let element = returns.element().unwrap_or(common);
        let values = values.into_iter().map(|it| self.convert(Typed::new(it, common), element));
        Ok(call(OfArrays::Make, values.collect::<Result<_>>()?, returns))
    }

    /// `array[1]`, `array[1:2]` or `document['a'][0]`.
    pub(super) fn element(&mut self, root: &Sql, path: &[AccessExpr], at: Place) -> Result<Typed> {
        if let [AccessExpr::Subscript(Subscript::Index { index })] = path
            && let Some(first) = self.first_of_aggregated_list(root, index, at)?
        {
            return Ok(first);
        }
        let subscripts = path.iter().map(|step| match step {
            AccessExpr::Subscript(subscript) => Ok(subscript),
            AccessExpr::Dot(_) => Err(Error::unsupported("a field of a row value")),
        });
        let (subscripts, whole) = (subscripts.collect::<Result<Vec<_>>>()?, self.expr(root, at)?);
        if whole.data_type == Some(Jsonb) {
            return self.part_of_document(whole, &subscripts, at);
        }
        let Some(element) = whole.element_type() else {
            let message = format!("cannot subscript type {}", whole.type_name());
            return Err(Code::DATATYPE_MISMATCH.error(message));
        };
        let mut number = |sql: Option<&Sql>, absent: i32| {
            let Some(sql) = sql else { return Ok(lit(absent)) };
            let value = self.expr(sql, at)?;
            self.cast(value, Int, Context::Assignment)
        };
        Ok(match subscripts[..] {
            [Subscript::Index { index }] => {
                call(OfArrays::Element, vec![whole.expr, number(Some(index), 0)?], element)
            }
            [Subscript::Slice { lower_bound, upper_bound, .. }] => {
                let (from, to) =
                    (number(lower_bound.as_ref(), 1)?, number(upper_bound.as_ref(), i32::MAX)?);
                call(OfArrays::Slice, vec![whole.expr, from, to], array_of(element)?)
            }
            _ => return Err(several_dimensions()),
        })
    }

    /// Absent unless one of the operands is an array, and the operator is one of arrays.
    pub(super) fn array_operator(
        &mut self,
        left: &Typed,
        op: &BinaryOperator,
        right: &Typed,
    ) -> Result<Option<Typed>> {
        if left.element_type().or(right.element_type()).is_none() {
            return Ok(None);
        }
        let is_element = |it: &Typed| it.data_type.is_some() && it.element_type().is_none();
        let (name, sides) = match op.to_string().as_str() {
            "||" if is_element(right) => ("array_append", [left, right]),
            "||" if is_element(left) => ("array_prepend", [left, right]),
            "||" => ("array_cat", [left, right]),
            "@>" => ("arraycontains", [left, right]),
            "<@" => ("arraycontains", [right, left]),
            "&&" => ("arrayoverlap", [left, right]),
            _ => return Ok(None),
        };
        self.of_arrays(name, &sides.map(Typed::clone))?
            .ok_or_else(|| no_operator(left, op, right))
            .map(Some)
    }

    pub(super) fn of_arrays(&mut self, name: &str, args: &[Typed]) -> Result<Option<Typed>> {
        use OfArrays::*;
        let own = args.first().and_then(|it| it.element_type().and(it.data_type));
        let mut plain = |function, parameters: &[ColumnType], returns| {
            self.ours(Kernel::Arrays(function), args, parameters, returns)
        };
        match (name, args, own) {
            ("cardinality", _, Some(own)) => plain(Cardinality, &[own], Int),
            ("array_length" | "array_upper" | "array_lower", _, Some(own)) => {
                plain(Bound { is_upper: name != "array_lower" }, &[own, Int], Int)
            }
            ("string_to_array", [_, _] | [_, _, _], _) => {
                plain(Split, &[Text; 3][..args.len()], array_of(Text)?)
            }
            ("array_ndims", [array], Some(_)) => {
                self.of_arrays("array_lower", &[array.clone(), Typed::new(lit(1), Int)])
            }
            ("array_to_string", [array, _] | [array, _, _], Some(own)) => {
                let zone =
                    if array.element_type() == Some(TimestampTz) { self.zone } else { Zone::UTC };
                self.ours(Kernel::Arrays(Join(zone)), args, &[own, Text, Text][..args.len()], Text)
            }
            ("array_cat" | "arraycontains" | "arrayoverlap", [a, b], _) => {
                let (a, b) = (a.data_type.or(b.data_type), b.data_type.or(a.data_type));
                let common = a.zip(b).and_then(|(a, b)| common_type(a, b));
                let Some(common) = common.filter(|it| it.element().is_some()) else {
                    return Ok(None);
                };
                match name {
                    "array_cat" => plain(Concat, &[common; 2], common),
                    "arraycontains" => plain(Contains, &[common; 2], Boolean),
                    _ => plain(Overlaps, &[common; 2], Boolean),
                }
            }
            ("array_append" | "array_position" | "array_remove", [array, value], _)
            | ("array_prepend", [value, array], _) => {
                let Some(([array, value], of)) = self.with_element(array, value, common_type)?
                else {
                    return Ok(None);
                };
                Ok(Some(match name {
                    "array_append" => {
                        call(Concat, vec![array, call(Make, vec![value], of).expr], of)
                    }
                    "array_prepend" => {
                        call(Concat, vec![call(Make, vec![value], of).expr, array], of)
                    }
                    "array_position" => call(Position, vec![array, value], Int),
                    _ => call(Remove, vec![array, value], of),
                }))
            }
            _ => Ok(None),
        }
    }

    /// An array and a value whose elements and type are the same, and the type of that array.
    fn with_element(
        &mut self,
        array: &Typed,
        value: &Typed,
        choose: fn(ColumnType, ColumnType) -> Option<ColumnType>,
    ) -> Result<Option<([Expr; 2], ColumnType)>> {
        let own = if array.data_type.is_some() {
            array.element_type()
        } else {
            Some(value.type_or_text())
        };
        let common = own.and_then(|own| choose(own, value.data_type.unwrap_or(own)));
        let Some(of) = common.map(array_of).transpose()? else { return Ok(None) };
        let element = of.element().unwrap_or(Text);
        Ok(Some(([self.convert(array.clone(), of)?, self.convert(value.clone(), element)?], of)))
    }

    /// `value op ANY (array)`, for a comparison.
    pub(super) fn any_element(&mut self, value: Typed, op: Operator, array: Typed) -> Result<Expr> {
        use Operator::*;
        if array.data_type.is_some() && array.element_type().is_none() {
            return Err(
                Code::WRONG_OBJECT_TYPE.error("ANY and ALL need an array on their right side")
            );
        }
        let both = self
            .with_element(&array, &value, operand_type)?
            .filter(|it| it.1.element() != Some(Json));
        let element = Typed { data_type: array.element_type(), ..array };
        let ([array, value], _) = both.ok_or_else(|| no_operator(&value, op, &element))?;
        let accepted = [
            matches!(op, Lt | LtEq | NotEq),
            matches!(op, Eq | LtEq | GtEq),
            matches!(op, Gt | GtEq | NotEq),
        ];
        Ok(call(OfArrays::Any(accepted), vec![value, array], Boolean).expr)
    }

    /// `value op ANY (ARRAY[...])` or `ALL`, for an operator such as LIKE.
    pub(super) fn with_each(
        &mut self,
        value: &Sql,
        op: &BinaryOperator,
        list: &Sql,
        connective: Operator,
        at: Place,
    ) -> Result<Typed> {
        let (value, mut tests) = (self.expr(value, at)?, Vec::new());
        let unlisted = || {
            Error::unsupported(format!("{op} with ANY or ALL of an array that is not written out"))
        };
        for element in self.exprs(&elements(unnested(list))?.ok_or_else(unlisted)?, at)? {
            let value = self.copy(&value)?;
            let test = self.binary(value, op, element)?;
            tests.push(self.boolean(test, "ANY or ALL")?);
        }
        self.connect(connective, tests)
    }
}
