//! The aggregates that gather values into an array or a document.
//!
//! Each joins its values' texts with `string_agg`, and reads the array that those spell. So it is
//! ordered, split among nodes and kept in views as that one is. Two common uses need no array at all.

use arrow::array::AsArray;
use arrow::datatypes::Float64Type;
use datafusion::common::ScalarValue;
use datafusion::logical_expr::{Expr, cast, lit};
use datafusion::sql::sqlparser::ast::{self, Expr as Sql};
use tidemark_base::{Code, Error, Result};
use tidemark_catalog::ColumnType::{self, *};

use super::aggregate::{Clauses, FIRST_OF_LIST};
use super::call::Call;
use super::coerce::null_of;
use super::expr::choose;
use super::grouping::spelling;
use super::ordering::inherit_order;
use super::scope::Place;
use super::{Binder, Typed, refuse};
use crate::Zone;
use crate::functions::{Kernel, OfArrays, OfJson};
use crate::types::array_of;

pub(super) fn is_gathering(name: &str) -> bool {
    matches!(name, "array_agg" | "json_agg" | "jsonb_agg" | "json_object_agg" | "jsonb_object_agg")
}

pub(super) fn unnested(sql: &Sql) -> &Sql {
    if let Sql::Nested(inner) = sql { unnested(inner) } else { sql }
}

/// The call, if the expression is `array_agg` of one value.
fn aggregated_list(sql: &Sql) -> Result<Option<Call<'_>>> {
    let Sql::Function(function) = unnested(sql) else { return Ok(None) };
    if matches!(function.args, ast::FunctionArguments::Subquery(_)) {
        return Ok(None);
    }
    let call = Call::new(function)?;
    Ok(Some(call).filter(|call| call.name == "array_agg" && call.args.len() == 1))
}

impl Binder<'_> {
    /// Absent if the call's aggregate takes no such arguments.
    pub(super) fn gather(
        &mut self,
        call: &Call,
        args: &[Typed],
        clauses: &Clauses,
    ) -> Result<Option<Typed>> {
        let name = call.name.as_str();
        let of = if name.starts_with("jsonb") { Jsonb } else { Json };
        let value = match (name, args) {
            ("array_agg", [value]) => return self.gathered(value.clone(), call, clauses).map(Some),
            ("json_agg" | "jsonb_agg", [value]) if value.type_or_text().element().is_some() => {
                // DISTINCT would sort them as documents, whose order is another.
                refuse(&[
                    (of == Json, "json_agg of arrays"),
                    (call.distinct, "DISTINCT in jsonb_agg of arrays"),
                ])?;
                self.document_of(value.clone(), Jsonb)?
            }
            ("json_agg" | "jsonb_agg", [value]) => value.clone(),
            ("json_object_agg" | "jsonb_object_agg", [_, _]) => {
                refuse(&[(call.distinct, &format!("DISTINCT in {name}"))])?;
                let member = self.build_object(args, Json)?;
                // A row that FILTER rejects may have no key.
                match &clauses.filter {
                    Some(filter) => choose(vec![*filter.clone()], vec![member.expr], Json),
                    None => member,
                }
            }
            _ => return Ok(None),
        };
        let (element, all) = (value.type_or_text(), self.gathered(value, call, clauses)?);
        // The items of a `json` stand a little apart, so each is made a document of its own.
        let items = match element.is_json() {
            true => all.expr,
            false => {
                let document = self.document_of(all, Json)?.expr;
                Typed::call(Kernel::Json(OfJson::Items), vec![document], array_of(Json)?).expr
            }
        };
        let kernel = Kernel::Json(OfJson::Gather { as_object: args.len() == 2 });
        Ok(Some(Typed::call(kernel, vec![items], of)))
    }

    fn gathered(&mut self, value: Typed, call: &Call, clauses: &Clauses) -> Result<Typed> {
        let returns = array_of(value.type_or_text())?;
        let joined = self.joined_elements(value, clauses)?;
        let all = self.spelled_array(joined, returns)?;
        if !call.distinct {
            return Ok(all);
        }
        if call.order_by.iter().any(|key| spelling(&key.expr) != spelling(call.args[0])) {
            let message =
                "in an aggregate with DISTINCT, ORDER BY expressions must appear in argument list";
            return Err(Code(*b"42P10").error(message));
        }
        let options = call.order_by.first().map(|key| &key.options);
        let descending = options.and_then(|it| it.asc) == Some(false);
        let nulls_first = options.and_then(|it| it.nulls_first).unwrap_or(descending);
        let kernel = Kernel::Arrays(OfArrays::Distinct { descending, nulls_first });
        Ok(Typed::call(kernel, vec![all.expr], returns))
    }

    fn joined_elements(&mut self, value: Typed, clauses: &Clauses) -> Result<Typed> {
        let of = value.type_or_text();
        let text = Typed::call(
            Kernel::Arrays(OfArrays::ElementText),
            vec![self.convert(value, of)?],
            Text,
        );
        let joined =
            self.borrowed_aggregate("string_agg", &[text, Typed::new(lit(","), Text)], clauses)?;
        joined.ok_or_else(|| Error::internal("no string_agg"))
    }

    fn spelled_array(&mut self, elements: Typed, returns: ColumnType) -> Result<Typed> {
        let append =
            |binder: &mut Self, a, b| binder.binary(a, &ast::BinaryOperator::StringConcat, b);
        let opened = append(self, Typed::new(lit("{"), Text), elements)?;
        let text = append(self, opened, Typed::new(lit("}"), Text))?;
        Ok(Typed::call(Kernel::Cast { zone: Zone::UTC, explicit: false }, vec![text.expr], returns))
    }

    /// `ARRAY(SELECT ...)`.
    pub(super) fn array_of_query(&mut self, query: &ast::Query, at: Place) -> Result<Typed> {
        let mut rows = self.one_column(query, at)?;
        let value = rows.values().remove(0);
        let returns = array_of(value.type_or_text())?;
        let clauses = Clauses { distinct: false, filter: None, order_by: Vec::new(), over: None };
        let Expr::Cast(joined) = self.joined_elements(value, &clauses)?.expr else {
            return Err(Error::internal("string_agg gives long text"));
        };
        let mut calls = [*joined.expr];
        self.inside(at, |binder| inherit_order(binder, &mut rows.plan, &[], &mut calls, true))?;
        let [call] = calls;
        let joined = cast(self.aggregated(&rows.plan, call)?, Text.arrow());
        // Unlike `||`, this makes nothing of a NULL.
        let elements = self.scalar("concat", vec![Typed::new(joined, Text)])?;
        self.spelled_array(elements, returns)
    }

    /// `percentile_cont` or `percentile_disc` for each of an array of fractions.
    pub(super) fn percentiles(
        &mut self,
        call: &Call,
        [fractions, value]: [&Typed; 2],
        clauses: &Clauses,
    ) -> Result<Option<Typed>> {
        const MAX_FRACTIONS: usize = 1000;
        let Some(mut fractions) =
            self.arguments(std::slice::from_ref(fractions), &[array_of(Double)?])?
        else {
            return Ok(None);
        };
        let Expr::Literal(ScalarValue::List(list), _) = fractions.remove(0) else {
            return Err(Error::unsupported("an array of fractions that is not a constant"));
        };
        let fractions: Vec<_> = list
            .iter()
            .flatten()
            .flat_map(|it| Vec::from_iter(it.as_primitive::<Float64Type>()))
            .collect();
        let is_usual = (1..=MAX_FRACTIONS).contains(&fractions.len());
        refuse(&[(!is_usual, &format!("an array of no fractions, or of over {MAX_FRACTIONS}"))])?;
        let mut results = Vec::new();
        for fraction in fractions {
            let args = [Typed::new(lit(fraction.unwrap_or(0.0)), Double), self.copy(value)?];
            let Some(result) = self.named_aggregate(call, &args, clauses)? else { return Ok(None) };
            let of = result.type_or_text();
            results.push(if fraction.is_some() {
                self.with_one_nan(&call.name, result)
            } else {
                Typed::new(null_of(of), of)
            });
        }
        let (all, has_values) =
            (self.array_from(results)?, clauses.count_values(value).expr.gt(lit(0i64)));
        Ok(Some(choose(vec![has_values], vec![all.expr.clone()], all.type_or_text())))
    }

    /// `(array_agg(...))[1]`.
    pub(super) fn first_of_aggregated_list(
        &mut self,
        list: &Sql,
        index: &Sql,
        at: Place,
    ) -> Result<Option<Typed>> {
        let is_plain = |call: &Call| call.syntax.over.is_none() && !call.distinct;
        let call = aggregated_list(list)?.filter(|call| index.to_string() == "1" && is_plain(call));
        call.map(|call| self.aggregate_call(&Call { name: FIRST_OF_LIST.into(), ..call }, at))
            .transpose()
    }

    /// `array_to_string(array_agg(...), separator)`.
    pub(super) fn of_aggregated_list(&mut self, call: &Call, at: Place) -> Result<Option<Typed>> {
        let ("array_to_string", &[list, separator]) = (call.name.as_str(), &call.args[..]) else {
            return Ok(None);
        };
        let Some(list) = aggregated_list(list)? else { return Ok(None) };
        call.check_not_aggregate()?;
        let is_constant = self.expr(separator, at)?.constant_text().is_some();
        if !is_constant {
            return Ok(None);
        }
        let counted = Call {
            name: "count".into(),
            args: Vec::new(),
            star: true,
            distinct: false,
            order_by: &[],
            ..list
        };
        let joined = Call { name: call.name.clone(), args: vec![list.args[0], separator], ..list };
        let text = self.at_own_level(at, |binder, at| {
            let rows = binder.own_aggregate_call(&counted, at)?;
            let joined = binder.own_aggregate_call(&joined, at)?;
            // A list of only NULLs is empty text, and only no list at all is NULL.
            let empty = choose(vec![rows.expr.gt(lit(0i64))], vec![lit("")], Text);
            binder.scalar("coalesce", vec![joined, empty])
        });
        // Only texts can be made distinct on the way.
        text.map(Some).or_else(|it| if it.code == Code::NOT_SUPPORTED { Ok(None) } else { Err(it) })
    }
}
