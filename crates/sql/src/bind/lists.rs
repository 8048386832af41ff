//! The uses of arrays that never need one as a value, since no column can hold it.

use datafusion::logical_expr::{Operator, lit};
use datafusion::sql::sqlparser::ast::{AccessExpr, BinaryOperator, Expr as Sql, Subscript};
use tidemark_base::{Error, Result};
use tidemark_catalog::ColumnType::Text;

use super::aggregate::FIRST_OF_LIST;
use super::call::Call;
use super::expr::choose;
use super::scope::Place;
use super::sets::elements;
use super::{Binder, Typed, refuse};

fn unnested(sql: &Sql) -> &Sql {
    if let Sql::Nested(inner) = sql { unnested(inner) } else { sql }
}

/// The call, if the expression is `array_agg` of one value.
fn aggregated_list(sql: &Sql) -> Result<Option<Call<'_>>> {
    let Sql::Function(function) = unnested(sql) else { return Ok(None) };
    let call = Call::new(function)?;
    Ok(Some(call).filter(|call| call.name == "array_agg" && call.args.len() == 1))
}

impl Binder<'_> {
    /// `(array_agg(...))[1]`.
    pub(super) fn element(&mut self, list: &Sql, path: &[AccessExpr], at: Place) -> Result<Typed> {
        let is_first = matches!(path, [AccessExpr::Subscript(Subscript::Index { index })]
            if index.to_string() == "1");
        let call = aggregated_list(list)?.filter(|call| is_first && call.syntax.over.is_none());
        let call =
            call.ok_or_else(|| Error::unsupported("a subscript but for (array_agg(...))[1]"))?;
        refuse(&[(call.distinct, "a subscript of array_agg(DISTINCT ...)")])?;
        self.aggregate_call(&Call { name: FIRST_OF_LIST.into(), ..call }, at)
    }

    /// `array_to_string(array_agg(...), separator)`.
    pub(super) fn of_aggregated_list(&mut self, call: &Call, at: Place) -> Result<Option<Typed>> {
        let ("array_to_string", &[list, separator]) = (call.name.as_str(), &call.args[..]) else {
            return Ok(None);
        };
        let Some(list) = aggregated_list(list)? else { return Ok(None) };
        call.check_not_aggregate()?;
        let is_constant = self.expr(separator, at)?.constant_text().is_some();
        refuse(&[(!is_constant, "array_to_string with a separator that is not a constant")])?;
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
        text.map(Some)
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
        for element in self.exprs(&elements(unnested(list))?, at)? {
            let value = self.copy(&value)?;
            let test = self.binary(value, op, element)?;
            tests.push(self.boolean(test, "ANY or ALL")?);
        }
        self.connect(connective, tests)
    }
}
