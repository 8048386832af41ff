//! A `regclass` or `regtype` is ordered by its OID, and not by the name that it shows.

use tidemark_base::{Error, Result};
use tidemark_sql::refusal;
use tidemark_sql::sqlparser::ast::*;

use super::{Form, Names, at_place, with_name};
use crate::pg_catalog::{Template, bare, call_of, column_of, expr_of};

impl Names<'_, '_> {
    /// Has a query's rows sorted by their OIDs.
    pub(super) fn order_by_oids(&mut self, query: &mut Query) -> Result<()> {
        let Some(OrderBy { kind: OrderByKind::Expressions(keys), .. }) = &mut query.order_by else {
            return Ok(());
        };
        let items = query.body.as_select().map_or(&[][..], |select| &select.projection);
        for key in keys.iter().filter(|key| item_of(&key.expr, items).is_none()) {
            self.check_unlisted(&key.expr, &query.body)?;
        }
        let SetExpr::Select(select) = &mut *query.body else { return Ok(()) };
        let are_listed = keys.iter().all(|key| item_of(&key.expr, &select.projection).is_some());
        let mut has_oids = false;
        for OrderByExpr { expr: key, .. } in keys.iter_mut() {
            has_oids |= self.key_by_oid(key, &select.projection, &mut select.group_by)?;
        }
        match &mut select.distinct {
            Some(Distinct::On(on)) if has_oids => {
                for key in on {
                    self.key_by_oid(key, &select.projection, &mut select.group_by)?;
                }
            }
            // Only DISTINCT ON can be ordered by what it does not show.
            Some(distinct @ Distinct::Distinct) if has_oids => {
                if !are_listed || !select.projection.iter().all(|item| expr_of(item).is_some()) {
                    return Err(unsortable());
                }
                let place = |at: usize| Expr::value(Value::Number(at.to_string(), false));
                let places = (1..=select.projection.len()).map(place);
                *distinct =
                    Distinct::On(keys.iter().map(|it| it.expr.clone()).chain(places).collect());
            }
            _ => {}
        }
        Ok(())
    }

    /// Refuses a key that may be such a column of a set operation, or its place under a `*`.
    fn check_unlisted(&mut self, key: &Expr, body: &SetExpr) -> Result<()> {
        let may_be_one = match (bare(key), column_of(key)) {
            (Expr::Value(place), _) if let Ok(place @ 1..) = place.to_string().parse::<usize>() => {
                let columns = self.columns_of_body(body);
                match columns.iter().take(place).position(|it| it.name.is_none()) {
                    Some(unknown) => {
                        columns.iter().take(place).skip(unknown).any(|it| it.form.is_some())
                    }
                    None => columns.get(place - 1).is_some_and(|it| it.form.is_some()),
                }
            }
            (_, name @ Some(_)) if body.as_select().is_none() => {
                self.columns_of_body(body).iter().any(|it| it.name == name && it.form.is_some())
            }
            _ => false,
        };
        if may_be_one { Err(unsortable()) } else { Ok(()) }
    }

    /// Replaces a key of a SELECT by its OID, and says whether it has one.
    fn key_by_oid(
        &mut self,
        key: &mut Expr,
        items: &[SelectItem],
        group_by: &mut GroupByExpr,
    ) -> Result<bool> {
        let value = item_of(key, items).unwrap_or(key);
        let Some(form) = self.form(value) else { return Ok(false) };
        let mut oid = self.operand_of(value, form);
        if let GroupByExpr::Expressions(groups, _) = group_by
            && !groups.is_empty()
        {
            // An OID has one name, so it splits no group of a key that is either.
            let is_it =
                |expr: &Expr| [Some(value), oid].map(|it| it.map(bare)).contains(&Some(bare(expr)));
            let is_key = groups.iter().any(|it| is_it(it) || item_of(it, items).is_some_and(is_it));
            oid = oid.filter(|oid| is_key && column_of(oid).is_some());
            groups.extend(oid.cloned());
        }
        *key = self.oid_of(value, form, oid)?;
        Ok(true)
    }

    /// Sees to the order of a window or an aggregate, and refuses to say which of two names is less.
    pub(super) fn order_within(&mut self, expr: &mut Expr) -> Result<()> {
        use BinaryOperator::{Gt, GtEq, Lt, LtEq};
        let compared = match (&*expr, call_of(expr)) {
            (Expr::BinaryOp { left, op: Lt | LtEq | Gt | GtEq, right }, _) => vec![&**left, right],
            (Expr::Between { expr, .. }, _) => vec![&**expr],
            (_, Some((name, all))) if matches!(&*name, "min" | "max" | "least" | "greatest") => all,
            _ => Vec::new(),
        };
        if compared.into_iter().any(|it| matches!(self.form(it), Some(Form::Name(_)))) {
            return Err(unsortable());
        }
        let Expr::Function(call) = expr else { return Ok(()) };
        if let Some(WindowType::WindowSpec(window)) = &mut call.over {
            self.sort_by_oids(&mut window.order_by)?;
        }
        let FunctionArguments::List(list) = &mut call.args else { return Ok(()) };
        list.clauses.iter_mut().try_for_each(|clause| match clause {
            FunctionArgumentClause::OrderBy(keys) => self.sort_by_oids(keys),
            _ => Ok(()),
        })
    }

    pub(super) fn sort_by_oids(&mut self, keys: &mut [OrderByExpr]) -> Result<()> {
        for OrderByExpr { expr: key, .. } in keys {
            if let Some(form @ Form::Name(_)) = self.form(key) {
                *key = self.oid_of(key, form, None)?;
            }
        }
        Ok(())
    }

    /// The part of a value that is its OID, if it has such a part.
    fn operand_of<'v>(&mut self, value: &'v Expr, form: Form) -> Option<&'v Expr> {
        match (form, bare(value)) {
            (Form::Oid(_), _) => Some(value),
            (_, Expr::Cast { expr, .. }) if self.form(expr).is_none() => Some(expr),
            _ => None,
        }
    }

    /// A value's OID. Without that operand, it is found by the name.
    fn oid_of(&mut self, value: &Expr, form: Form, operand: Option<&Expr>) -> Result<Expr> {
        if let Some(oid) = operand {
            return self.expander.fill(Template::new("$1 + 0", [oid]));
        }
        let (Form::Oid(of) | Form::Name(of), mut name) = (form, value.clone());
        self.show(&mut name)?;
        self.expander.fill(Template(self.expander.oid_of_shown(of), vec![name]))
    }
}

/// The item that a key numbers, names or repeats.
fn item_of<'i>(key: &Expr, items: &'i [SelectItem]) -> Option<&'i Expr> {
    let repeated = || items.iter().filter_map(expr_of).find(|item| bare(item) == bare(key));
    at_place(key, items).or_else(|| with_name(key, items)).or_else(repeated)
}

fn unsortable() -> Error {
    refusal("this order of a regclass or regtype", "cast it to text, or use the oid itself")
}
