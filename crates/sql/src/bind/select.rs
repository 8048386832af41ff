//! One SELECT, in the order of its meaning: FROM, WHERE, groups, HAVING, windows, the list,
//! DISTINCT, ORDER BY.

use std::borrow::Cow;
use std::sync::Arc;

use datafusion::logical_expr::{
    Distinct, DistinctOn, Expr, ExprSchemable, LogicalPlan, Sort, SortExpr,
};
use datafusion::sql::sqlparser::ast::{self, Expr as Sql, SelectItem};
use tidemark_base::{Code, Error, Result};
use tidemark_catalog::ColumnType;

use super::declared::Modifier;
use super::draws::draw_alike;
use super::expand::gives_rows;
use super::expr::column_name;
use super::grouping::{Grouping, collect, columns_of, has_computed_key};
use super::ordering::{
    inherit_order, only_keyless_windows, place_among_ties, place_in_window, take_order,
};
use super::scope::{Place, Scope, ScopeColumn, ambiguous};
use super::subquery::has_subquery;
use super::window::{check_window_names, has_aggregate_key, keys_of_windows, sort_key};
use super::written::Written;
use super::{Binder, Output, Rows, Typed, excerpt, filter, name_parts, refuse};
use crate::{error, identifier};

const INVALID_COLUMN_REFERENCE: Code = Code(*b"42P10");
const MAX_COLUMNS: usize = 1664;

/// An entry of a select list.
pub(super) struct Item {
    pub(super) name: String,
    pub(super) value: Typed,
    modifier: Option<Modifier>,
}

impl Item {
    fn of_column(column: &ScopeColumn) -> Self {
        Self { name: column.name.clone(), value: column.value.clone(), modifier: None }
    }

    pub(super) fn output(&self) -> Output {
        let untyped = self.value.data_type.is_none().then(|| self.value.clone());
        Output { name: self.name.clone(), data_type: self.value.type_or_text(), untyped }
    }
}

/// What a query computes for each row: its items, then whatever else it orders by.
struct Computed(Vec<Expr>);

impl Computed {
    fn index_of(&mut self, expr: Expr) -> usize {
        let same = self.0.iter().position(|known| *known == expr);
        let alike = || self.0.iter().position(|known| draw_alike(known, &expr));
        same.or_else(alike).unwrap_or_else(|| {
            self.0.push(expr);
            self.0.len() - 1
        })
    }
}

impl Binder<'_> {
    /// The plan may have more columns than outputs: those that it is ordered by. A side of a set
    /// operation has no order, not even an empty one.
    pub(super) fn select(
        &mut self,
        select: &ast::Select,
        order_by: Option<&[ast::OrderByExpr]>,
        with_ties: bool,
    ) -> Result<Rows> {
        check_clauses(select)?;
        if !self.format_1 {
            check_window_names(&select.named_window)?;
        }
        let of_others = std::mem::take(&mut self.lifted);
        let others_aggregate = std::mem::take(&mut self.has_aggregates);
        let written = std::mem::replace(&mut self.written, Written::under(&select.group_by));
        let has_computed_key = std::mem::take(&mut self.has_computed_key);
        let rows = self.select_here(select, order_by, with_ties);
        (self.written, self.has_computed_key) = (written, has_computed_key);
        (self.lifted, self.has_aggregates) = (of_others, others_aggregate);
        rows
    }

    fn select_here(
        &mut self,
        select: &ast::Select,
        order_by: Option<&[ast::OrderByExpr]>,
        with_ties: bool,
    ) -> Result<Rows> {
        let keeps_order =
            !self.format_1 && order_by.is_some_and(<[_]>::is_empty) && select.distinct.is_none();
        let order_by = order_by.unwrap_or_default();
        let series = self.listed_series(select)?;
        let (allows_aggregates, windows) = match series {
            // PostgreSQL would compute them before the series.
            Some(_) => (false, None),
            None => (true, Some(&select.named_window[..])),
        };
        let ((mut plan, scope), list) = match series {
            Some((source, list)) => (source, Cow::Owned(list)),
            None => (self.from(&select.from)?, Cow::Borrowed(&select.projection)),
        };
        self.has_computed_key = has_computed_key(&select.group_by, &scope);
        let at = Place { allows_aggregates, windows, ..scope.at("SELECT") };
        // Parameters get their types in PostgreSQL's order: the list, WHERE, HAVING, ORDER BY, the rest.
        // A view has none, and the names in its graph follow from the order of binding.
        let early_items = (!self.for_view).then(|| self.items(&list, at)).transpose()?;
        if let Some(condition) = &select.selection {
            plan = filter(plan, self.predicate(condition, scope.at("WHERE"))?)?;
        }
        let mut items = early_items.map_or_else(|| self.items(&list, at), Ok)?;
        let in_having = Place { clause: "HAVING", windows: None, ..at };
        let early_having = select.having.as_ref().filter(|_| !self.for_view);
        let early_having = early_having.map(|sql| self.predicate(sql, in_having)).transpose()?;
        if self.has_open_parameter(&select.group_by) {
            for key in order_by.iter().map(|key| &key.expr) {
                // The key is bound again below, where it may name an item.
                let _is_typed = self.has_open_parameter(key) && self.expr(key, at).is_ok();
            }
        }
        let grouping = self.grouping(&select.group_by, &mut items, &scope)?;
        let mut computed = Computed(items.iter().map(|item| item.value.expr.clone()).collect());
        let is_distinct = select.distinct == Some(ast::Distinct::Distinct);
        let listed: Vec<_> = (0..items.len()).filter(|_| is_distinct).collect();
        let keys = order_by.iter().map(|key| &key.expr);
        let order = self.keys(keys, &items, &mut computed, &listed, at)?;
        let distinct_on = match &select.distinct {
            Some(ast::Distinct::On(keys)) => {
                Some(self.keys(keys, &items, &mut computed, &order, at)?)
            }
            _ => None,
        };
        let mut exprs = computed.0;
        // PostgreSQL would call it only for the rows that DISTINCT ON keeps.
        let expands_last = distinct_on.as_ref().is_some_and(|on| {
            !order.is_empty()
                && exprs.iter().any(gives_rows)
                && !order.iter().chain(on).any(|&at| gives_rows(&exprs[at]))
        });
        refuse(&[(
            expands_last,
            "a set-returning function that is no key of an ordered DISTINCT ON",
        )])?;
        if let Some(condition) = &select.having {
            exprs.push(early_having.map_or_else(|| self.predicate(condition, in_having), Ok)?);
        }
        // In a subquery, only binding such an aggregate tells whose it is.
        if !self.before_5 && !self.outer.is_empty() && has_aggregate_key(&select.named_window) {
            for key in keys_of_windows(&select.named_window) {
                self.expr(key, at)?;
            }
        }
        let aggregates = !self.lifted.is_empty()
            || self.has_aggregates && !self.is_lax
            || !collect(&exprs, |expr| matches!(expr, Expr::AggregateFunction(_))).is_empty();
        let mut grouping =
            grouping.or((aggregates || select.having.is_some()).then(Grouping::global));
        // An aggregate groups even in a window that is not used.
        if grouping.is_none()
            && !self.is_lax
            && self.outer.is_empty()
            && has_aggregate_key(&select.named_window)
        {
            grouping = Some(Grouping::global());
        }
        // A filter, a join, a window or a function that gives rows would lose a subquery's order.
        let expands = keeps_order && !self.before_5 && exprs.iter().any(gives_rows);
        let is_shuffled = expands
            || select.selection.is_some()
            || !self.for_view && exprs.iter().any(has_subquery);
        let keyless_windows = only_keyless_windows(&exprs);
        let needs_keys = match distinct_on {
            _ if grouping.is_some() => false,
            Some(_) => !self.format_1,
            None => keeps_order && keyless_windows.unwrap_or(is_shuffled),
        };
        // Above these, listed rows can no longer be numbered.
        if needs_keys && (distinct_on.is_some() || keyless_windows.is_some() || expands) {
            if keyless_windows.is_some() || expands {
                self.keep_listed_order(&mut plan, true)?;
            } else {
                self.keep_order_for(&mut plan, &exprs)?;
            }
        }
        let mut inherited = if needs_keys { take_order(&mut plan)? } else { Vec::new() };
        let own_columns = exprs.len();
        if !self.format_1 {
            inherit_order(self, &mut plan, &inherited, &mut exprs, grouping.is_some())?;
        }
        if !self.for_view
            && let Some(place) = place_in_window(&inherited, &exprs)
        {
            inherited = vec![place];
        } else if expands && !inherited.is_empty() {
            inherited.extend(place_among_ties(&inherited));
        }
        exprs.extend(inherited.iter().map(|key| key.expr.clone()));
        if let Some(mut grouping) = grouping {
            plan = self.expand_keys(plan, &mut grouping, &mut exprs)?;
            grouping.lifted = std::mem::take(&mut self.lifted);
            let pads_keys = grouping.has_several_sets() && !self.is_lax;
            plan = self.plan_groups(plan, grouping, &mut exprs, &scope)?;
            // A constant that is a key is NULL in some rows, so it is no longer open to any type.
            for (item, expr) in items.iter_mut().zip(&exprs) {
                let is_null = item.value.constant().is_some_and(|it| it.is_null());
                if pads_keys && !is_null && item.value.expr != *expr {
                    item.value.data_type = Some(item.value.type_or_text());
                }
            }
        }
        if let Some(condition) = exprs.pop_if(|_| select.having.is_some()) {
            plan = filter(plan, condition)?;
        }
        let sorts_below_list = distinct_on.is_none() && !expands && !exprs.iter().any(has_subquery);
        plan = self.plan_windows(plan, &mut exprs)?;
        // So that the list is not computed for rows beyond a LIMIT.
        if sorts_below_list && !inherited.is_empty() {
            let keys = inherited.drain(..).zip(exprs.split_off(own_columns));
            let expr = keys.map(|(key, expr)| key.with_expr(expr)).collect();
            plan = LogicalPlan::Sort(Sort { expr, input: Arc::new(plan), fetch: None });
        }
        let ordinal;
        (plan, ordinal) = self.expand_list(plan, &mut exprs)?;
        // The rows that one row gives stay in their order.
        let has_ties = !order_by.is_empty() && select.distinct.is_none() && !with_ties;
        let is_sorted = has_ties && exprs.len() == own_columns
            || expands && !inherited.is_empty()
            || distinct_on.is_some() && !self.before_5;
        if let Some(ordinal) = ordinal.filter(|_| is_sorted) {
            inherited.push(ordinal.clone().sort(true, false));
            exprs.push(ordinal);
        }
        let own_columns = exprs.len() - inherited.len();
        plan = self.project_items(plan, &items, exprs)?;
        let keys = sort_keys(&plan, &order, order_by);
        let hidden = plan.schema().columns().into_iter().skip(own_columns);
        let inherited = inherited.iter().zip(hidden).map(|(key, it)| key.with_expr(it.into()));
        plan = match distinct_on {
            Some(on) => {
                let columns = columns_of(&plan);
                let on = on.iter().map(|&index| self.ordered(columns[index].clone())).collect();
                let keys: Vec<_> = keys.into_iter().map(|key| self.by_value(key, &plan)).collect();
                let for_ties = inherited.map(|key| self.by_value(key, &plan)).collect();
                let first = first_of_each(plan, on, keys.clone(), for_ties)?;
                match with_ties && !keys.is_empty() {
                    true => {
                        LogicalPlan::Sort(Sort { expr: keys, input: first.into(), fetch: None })
                    }
                    false => first,
                }
            }
            None if is_distinct && plan.schema().fields().len() > items.len() => {
                let message =
                    "for SELECT DISTINCT, ORDER BY expressions must appear in select list";
                return Err(INVALID_COLUMN_REFERENCE.error(message));
            }
            None if is_distinct => self.distinct(plan).map(|plan| self.sorted(plan, keys))?,
            None => self.sorted(plan, keys.into_iter().chain(inherited).collect()),
        };
        Ok(Rows { plan, outputs: items.iter().map(Item::output).collect() })
    }

    /// Orders the result of a set operation, of VALUES or of a query in parentheses.
    pub(super) fn order(&mut self, rows: Rows, order_by: &[ast::OrderByExpr]) -> Result<Rows> {
        if order_by.is_empty() {
            return Ok(rows);
        }
        let scope = Scope::of(&rows, None)?;
        let items: Vec<_> = scope.columns.iter().map(Item::of_column).collect();
        let mut computed = Computed(items.iter().map(|item| item.value.expr.clone()).collect());
        let order = self.keys(
            order_by.iter().map(|key| &key.expr),
            &items,
            &mut computed,
            &[],
            scope.at("ORDER BY"),
        )?;
        let more = computed.0.len() > items.len();
        let plan =
            if more { self.project_items(rows.plan, &items, computed.0)? } else { rows.plan };
        let keys = sort_keys(&plan, &order, order_by);
        Ok(Rows { plan: self.sorted(plan, keys), outputs: rows.outputs })
    }

    fn sorted(&self, plan: LogicalPlan, keys: Vec<SortExpr>) -> LogicalPlan {
        if keys.is_empty() {
            return plan;
        }
        let expr = keys.into_iter().map(|key| self.by_value(key, &plan)).collect();
        LogicalPlan::Sort(Sort { expr, input: Arc::new(plan), fetch: None })
    }

    fn by_value(&self, key: SortExpr, input: &LogicalPlan) -> SortExpr {
        let data_type =
            key.expr.get_type(input.schema()).ok().as_ref().and_then(ColumnType::holding);
        key.with_expr(self.ordered(Typed { expr: key.expr.clone(), data_type }))
    }

    fn project_items(
        &mut self,
        plan: LogicalPlan,
        items: &[Item],
        exprs: Vec<Expr>,
    ) -> Result<LogicalPlan> {
        let names = items.iter().map(|item| item.name.as_str()).chain(std::iter::repeat("order"));
        let plan = self.project(plan, names.zip(exprs).collect())?;
        for (index, item) in items.iter().enumerate() {
            if let Some(modifier) = item.modifier {
                self.note_modifier(&plan, index, modifier);
            }
        }
        Ok(plan)
    }

    fn item(&mut self, sql: &Sql, name: String, at: Place) -> Result<Item> {
        let value = self.expr(sql, at)?;
        Ok(Item { name, modifier: Modifier::of(sql, value.type_or_text()), value })
    }

    pub(super) fn items(&mut self, list: &[SelectItem], at: Place) -> Result<Vec<Item>> {
        let mut items = Vec::new();
        for item in list {
            let (table, options) = match item {
                SelectItem::UnnamedExpr(sql) => {
                    items.push(self.item(sql, column_name(sql), at)?);
                    continue;
                }
                SelectItem::ExprWithAlias { expr, alias } => {
                    items.push(self.item(expr, identifier(alias), at)?);
                    continue;
                }
                SelectItem::Wildcard(_) if at.scope.columns.is_empty() => {
                    return Err(
                        Code::SYNTAX_ERROR.error("SELECT * with no tables specified is not valid")
                    );
                }
                SelectItem::Wildcard(options) => (None, options),
                SelectItem::QualifiedWildcard(
                    ast::SelectItemQualifiedWildcardKind::ObjectName(table),
                    options,
                ) => (name_parts(table)?.pop(), options),
                other => return Err(Error::unsupported(excerpt(other))),
            };
            refuse(&[
                (*options != Default::default(), "an option of *"),
                (items.len() > MAX_COLUMNS, "so long a select list"),
            ])?;
            let columns = at.scope.star(table.as_deref())?.into_iter();
            items.extend(columns.map(Item::of_column));
        }
        if items.is_empty() {
            // Only EXISTS can use such rows.
            refuse(&[(self.outer.is_empty(), "a SELECT without columns")])?;
            items.push(Item { name: String::new(), value: Typed::untyped(None), modifier: None });
        }
        if items.len() > MAX_COLUMNS {
            return Err(Code(*b"54011")
                .error(format!("target lists can have at most {MAX_COLUMNS} entries")));
        }
        Ok(items)
    }

    /// The keys of an ORDER BY or DISTINCT ON, as indexes into what is computed. A key that
    /// repeats the subqueries of one at the indexes `required` is that one.
    fn keys<'s>(
        &mut self,
        keys: impl IntoIterator<Item = &'s Sql>,
        items: &[Item],
        computed: &mut Computed,
        required: &[usize],
        at: Place,
    ) -> Result<Vec<usize>> {
        let index = |sql| {
            let value = match referenced_item(sql, items, "ORDER BY")? {
                Some(item) => items[item].value.clone(),
                None => self.expr(sql, at)?,
            };
            let is_alike = |index: &&usize| self.are_alike(&computed.0[**index], &value.expr);
            let alike = required.iter().find(is_alike).filter(|_| has_subquery(&value.expr));
            Ok(alike.copied().unwrap_or_else(|| computed.index_of(value.expr)))
        };
        keys.into_iter().map(index).collect()
    }
}

fn check_clauses(select: &ast::Select) -> Result<()> {
    refuse(&[
        (select.into.is_some(), "SELECT INTO"),
        (select.top.is_some(), "TOP"),
        (select.qualify.is_some(), "QUALIFY"),
        (select.prewhere.is_some(), "PREWHERE"),
        (select.exclude.is_some(), "EXCLUDE"),
        (!select.lateral_views.is_empty(), "LATERAL VIEW"),
        (!select.connect_by.is_empty(), "CONNECT BY"),
        (!select.cluster_by.is_empty(), "CLUSTER BY"),
        (!select.distribute_by.is_empty(), "DISTRIBUTE BY"),
        (!select.sort_by.is_empty(), "SORT BY"),
    ])
}

/// The index of the item that a key names by its number or its bare name.
pub(super) fn referenced_item(key: &Sql, items: &[Item], clause: &str) -> Result<Option<usize>> {
    match key {
        Sql::Nested(inner) => referenced_item(inner, items, clause),
        Sql::Value(value) => match &value.value {
            ast::Value::Placeholder(_) => Ok(None),
            ast::Value::Number(text, _) if let Ok(number) = text.parse::<usize>() => {
                let item = number.checked_sub(1).filter(|&index| index < items.len());
                let message = || format!("{clause} position {number} is not in select list");
                item.map(Some).ok_or_else(|| INVALID_COLUMN_REFERENCE.error(message()))
            }
            _ => Err(Code::SYNTAX_ERROR.error(format!("non-integer constant in {clause}"))),
        },
        Sql::Identifier(name) => {
            let name = identifier(name);
            let mut named = (0..items.len()).filter(|&index| items[index].name == name);
            let first = named.next();
            match first
                .is_some_and(|first| named.any(|other| items[other].value != items[first].value))
            {
                true => Err(ambiguous(clause, &name)),
                false => Ok(first),
            }
        }
        _ => Ok(None),
    }
}

/// A key that repeats an earlier one changes nothing, and is left out.
fn sort_keys(
    plan: &LogicalPlan,
    indexes: &[usize],
    order_by: &[ast::OrderByExpr],
) -> Vec<SortExpr> {
    let columns = plan.schema().columns();
    let keys = indexes.iter().zip(order_by).enumerate();
    keys.filter(|(place, (index, _))| !indexes[..*place].contains(index))
        .map(|(_, (&index, sql))| sort_key(Expr::Column(columns[index].clone()), &sql.options))
        .collect()
}

/// DISTINCT ON, whose result is ordered by its keys.
pub(super) fn first_of_each(
    plan: LogicalPlan,
    on: Vec<Expr>,
    mut order: Vec<SortExpr>,
    for_ties: Vec<SortExpr>,
) -> Result<LogicalPlan> {
    let columns = plan.schema().iter().map(Expr::from).collect();
    let leading = order.iter().take_while(|key| on.contains(&key.expr));
    let mut keys: Vec<_> = leading.map(|key| key.expr.clone()).collect();
    for key in &on {
        if !keys.contains(key) {
            if keys.len() < order.len() {
                let message =
                    "SELECT DISTINCT ON expressions must match initial ORDER BY expressions";
                return Err(INVALID_COLUMN_REFERENCE.error(message));
            }
            keys.push(key.clone());
            order.push(key.clone().sort(true, false));
        }
    }
    order.extend(for_ties);
    let first = DistinctOn::try_new(keys, columns, Some(order), Arc::new(plan)).map_err(error)?;
    Ok(LogicalPlan::Distinct(Distinct::On(first)))
}
