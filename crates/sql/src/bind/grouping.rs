//! GROUP BY and DISTINCT. Grouping sets are a UNION ALL of one aggregate for each set.
//!
//! Equal intervals, arrays, documents and numerics without a scale can be written differently. So
//! they are grouped by their comparable form, and a group shows one of those that it was given.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use datafusion::common::Column;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::{Aggregate, Distinct, Expr, Limit, LogicalPlan, lit};
use datafusion::sql::sqlparser::ast::{self, Expr as Sql};
use tidemark_base::{Code, Error, Result};
use tidemark_catalog::ColumnType::{self, AnyNumeric, Interval};

use super::coerce::{null_of, picked};
use super::draws::FOR_GROUPS;
use super::expand::gives_rows;
use super::query::union_all;
use super::scope::Scope;
use super::select::{Item, referenced_item};
use super::subquery::{
    has_subquery, outer_column, outer_references, references_in, rename_outer, subquery_of,
};
use super::unwritten::two_spellings;
use super::{Binder, Typed, projection};
use crate::functions::Kernel;
use crate::parse::too_deep;
use crate::{Zone, error, external, extreme, identifier};

const MAX_GROUPING_SETS: usize = 64;

/// The keys of a query, and the sets of them, by index, that it groups by.
pub(super) struct Grouping {
    keys: Vec<Typed>,
    /// How many of the last keys were added because a primary key determines them.
    dependent: usize,
    sets: Vec<Vec<usize>>,
    /// Its aggregates that are written in subqueries, and their names there.
    pub(super) lifted: Vec<(Expr, Column)>,
}

impl Grouping {
    /// One group of all rows.
    pub(super) fn global() -> Self {
        Self { keys: Vec::new(), sets: vec![Vec::new()], dependent: 0, lifted: Vec::new() }
    }

    pub(super) fn has_several_sets(&self) -> bool {
        self.sets.len() > 1
    }

    /// `grouping` takes only the keys themselves, and not the columns that those determine.
    fn check_arguments(&self, exprs: &[Expr]) -> Result<()> {
        let calls = collect(exprs, |expr| matches!(expr, Expr::AggregateFunction(_)));
        let mut calls = calls.iter().chain(self.lifted.iter().map(|(call, _)| call));
        calls.try_for_each(|expr| match expr {
            Expr::AggregateFunction(call) if call.func.name() == "grouping" => {
                absent_keys(&call.params.args, self, &[]).map(drop)
            }
            _ => Ok(()),
        })
    }

    fn index_of(&mut self, key: Typed) -> usize {
        self.keys.iter().position(|known| known.expr == key.expr).unwrap_or_else(|| {
            self.keys.push(key);
            self.keys.len() - 1
        })
    }
}

impl Binder<'_> {
    pub(super) fn grouping(
        &mut self,
        clause: &ast::GroupByExpr,
        items: &mut [Item],
        scope: &Scope,
    ) -> Result<Option<Grouping>> {
        let elements = match clause {
            ast::GroupByExpr::Expressions(elements, modifiers) if modifiers.is_empty() => elements,
            other => return Err(Error::unsupported(super::excerpt(other))),
        };
        let mut grouping = Grouping::global();
        let all_choices = elements.iter().map(grouping_sets).collect::<Result<Vec<_>>>()?;
        let has_sets = !self.format_1 && all_choices.iter().any(|choices| choices.len() > 1);
        if has_sets {
            self.tell_items_apart(all_choices.iter().flatten().flatten().copied(), items, scope)?;
        }
        let mut spellings = BTreeMap::new();
        for choices in all_choices {
            if choices.len() * grouping.sets.len() > MAX_GROUPING_SETS {
                return Err(too_deep());
            }
            let mut sets = Vec::new();
            for choice in choices {
                let keys = choice.into_iter().map(|sql| {
                    let key = self.group_key(sql, items, scope)?;
                    // Each set binds the subqueries of its keys anew.
                    let is_alike =
                        |known: &Typed| has_sets && self.are_alike(&known.expr, &key.expr);
                    let known = grouping.keys.iter().position(is_alike);
                    let index = known.unwrap_or_else(|| grouping.index_of(key));
                    if has_sets
                        && self.keyed_item(sql, items, scope)?.is_none()
                        && *spellings.entry(index).or_insert_with(|| spelling(sql)) != spelling(sql)
                    {
                        return Err(two_spellings());
                    }
                    Ok(index)
                });
                let keys = keys.collect::<Result<Vec<_>>>()?;
                sets.extend(grouping.sets.iter().map(|set| [set.as_slice(), &keys].concat()));
            }
            grouping.sets = sets;
        }
        Ok((!elements.is_empty()).then_some(grouping))
    }

    /// Two items with one value are two keys, if both are keys: a set may have one without the
    /// other. An alias makes the later one differ.
    fn tell_items_apart<'s>(
        &mut self,
        keys: impl Iterator<Item = &'s Sql>,
        items: &mut [Item],
        scope: &Scope,
    ) -> Result<()> {
        let (mut named, mut spelled) = (BTreeSet::new(), BTreeSet::new());
        for key in keys {
            match self.keyed_item(key, items, scope)? {
                Some(index) => named.extend([index]),
                None => {
                    let value = self.expr(key, scope.at("GROUP BY"))?;
                    spelled.extend(items.iter().position(|item| item.value == value));
                }
            }
        }
        let used = &named | &spelled;
        for &index in used.iter().rev() {
            if used.range(..index).any(|&earlier| items[earlier].value == items[index].value) {
                let value = &mut items[index].value;
                let own = Typed::new(
                    value.expr.clone().alias(self.fresh_name("key")),
                    value.type_or_text(),
                );
                *value = own;
            }
        }
        // A constant that is a key is none of the others that have its value.
        for &index in named.difference(&spelled) {
            let value = &mut items[index].value;
            let stays_open = self.is_lax && value.data_type.is_none();
            if !stays_open && value.constant().is_some_and(|it| !it.is_null()) {
                let own = value.expr.clone().alias(format!("key{index}"));
                *value = Typed::new(own, value.type_or_text());
            }
        }
        Ok(())
    }

    /// The item that a key names. A bare name is an input column if there is one.
    fn keyed_item(&self, key: &Sql, items: &[Item], scope: &Scope) -> Result<Option<usize>> {
        match key {
            Sql::Nested(inner) if !self.is_lax => self.keyed_item(inner, items, scope),
            Sql::Identifier(name) if scope.find(None, &identifier(name))?.is_some() => Ok(None),
            _ => referenced_item(key, items, "GROUP BY"),
        }
    }

    fn group_key(&mut self, sql: &Sql, items: &[Item], scope: &Scope) -> Result<Typed> {
        let Some(item) = self.keyed_item(sql, items, scope)?.map(|index| &items[index]) else {
            return self.expr(sql, scope.at("GROUP BY"));
        };
        let calls =
            |expr: &Expr| matches!(expr, Expr::AggregateFunction(_) | Expr::WindowFunction(_));
        let mut outer = references_in(&item.value.expr).into_iter().filter_map(outer_column);
        let is_lifted = outer.any(|column| self.lifted.iter().any(|(_, name)| name == column));
        if is_lifted || !collect(std::slice::from_ref(&item.value.expr), calls).is_empty() {
            return Err(
                Code::GROUPING_ERROR.error("aggregate functions are not allowed in GROUP BY")
            );
        }
        Ok(item.value.clone())
    }

    /// A key that gives rows does so before they are grouped.
    pub(super) fn expand_keys(
        &mut self,
        input: LogicalPlan,
        grouping: &mut Grouping,
        exprs: &mut [Expr],
    ) -> Result<LogicalPlan> {
        let keys = Vec::from_iter(grouping.keys.iter_mut().filter(|key| gives_rows(&key.expr)));
        let mut values = Vec::from_iter(keys.iter().map(|key| key.expr.clone()));
        let (plan, _) = self.expand_list(input, &mut values)?;
        let mut expanded = Vec::new();
        for (key, value) in keys.into_iter().zip(values) {
            exprs.iter_mut().filter(|it| **it == key.expr).for_each(|it| *it = value.clone());
            expanded.push((std::mem::replace(&mut key.expr, value.clone()), value));
        }
        for expr in exprs.iter_mut().filter(|_| !expanded.is_empty() && !self.before_5) {
            let replaced = std::mem::take(expr).transform_down(|part| {
                let value = expanded.iter().find(|(key, _)| *key == part).map(|it| it.1.clone());
                Ok(value.map_or(Transformed::no(part), Transformed::yes))
            });
            *expr = replaced.map_err(error)?.data;
        }
        Ok(plan)
    }

    /// Computes the groups and the aggregates in `exprs`, and rewrites `exprs` over the result.
    pub(super) fn plan_groups(
        &mut self,
        input: LogicalPlan,
        mut grouping: Grouping,
        exprs: &mut [Expr],
        scope: &Scope,
    ) -> Result<LogicalPlan> {
        if !self.is_lax {
            grouping.check_arguments(exprs)?;
        }
        self.add_dependent_keys(&mut grouping, exprs, scope);
        let lifted = grouping.lifted.iter_mut().map(|(call, _)| call);
        let mut input = self.plan_draws(input, exprs.iter_mut().chain(lifted), FOR_GROUPS)?;
        // Such a key is read twice: to group by, and to pick the form that is shown.
        for key in
            grouping.keys.iter_mut().filter(|it| has_several_forms(it) && it.expr.is_volatile())
        {
            let drawn = key.expr.clone();
            input = self.compute(input, std::slice::from_mut(&mut key.expr))?;
            let names = Vec::from_iter(key.expr.try_as_col().map(|it| (drawn, it.clone())));
            substitute(exprs, &names, PartialEq::eq, |_| Ok(()))?;
        }
        let keys = grouping.keys.iter().map(|key| key.expr.clone());
        let calls = collect(exprs, |expr| matches!(expr, Expr::AggregateFunction(_)));
        let plain = grouping.sets.len() == 1;
        let mut columns = Vec::new();
        for expr in keys.chain(calls) {
            let column = match &expr {
                Expr::Column(column) if plain => column.clone(),
                Expr::AggregateFunction(call) => {
                    Column::from_name(self.fresh_name(call.func.name()))
                }
                _ => Column::from_name(self.fresh_name("key")),
            };
            columns.push((expr, column));
        }
        columns.append(&mut grouping.lifted);
        self.count_relations(grouping.sets.len() - 1)?;
        let input = Arc::new(input);
        let plans = grouping.sets.iter().map(|set| {
            let input = Arc::new(plan_set(&input, &grouping, set, &columns)?);
            // DataFusion moves a filter without columns below an aggregate, though one without keys
            // gives a row for no rows. No filter passes a limit. A correlated one gets keys later.
            Ok(match !self.for_view && set.is_empty() && outer_references(&input).is_empty() {
                true => LogicalPlan::Limit(Limit {
                    skip: None,
                    fetch: Some(Box::new(lit(1i64))),
                    input,
                }),
                false => Arc::unwrap_or_clone(input),
            })
        });
        let plan = union_all(plans.collect::<Result<_>>()?)?;
        // A subquery may also refer to a query further out.
        let grouped = |column: &Column| match columns.iter().any(|(_, known)| known == column)
            || !input.schema().has_column(column)
        {
            true => Ok(()),
            false if self.in_row_tests.contains(column) => Err(key_in_row_test()),
            false => Err(ungrouped(column, scope)),
        };
        // A subquery that repeats a key is that key, unless computing it again gives the same.
        if (plain || self.format_1) && columns.iter().any(|(expr, _)| has_subquery(expr)) {
            let mut again = exprs.to_vec();
            if substitute(&mut again, &columns, PartialEq::eq, grouped).is_ok() {
                exprs.swap_with_slice(&mut again);
                return Ok(plan);
            }
        }
        let is_same = |known: &Expr, part: &Expr| self.are_alike(known, part);
        if plain {
            return substitute(exprs, &columns, is_same, grouped).map(|()| plan);
        }
        // A key stands only for what was written as it, if the rest can do without.
        let is_written = |known: &Expr, part: &Expr| {
            let is_call = matches!(part, Expr::AggregateFunction(_));
            is_same(known, part) && (is_call || !self.written.is_made(part))
        };
        if !self.is_stored {
            let over_keys = |expr: &Expr, without: Option<usize>| {
                let left_out = without.map(|index| &columns[index].0);
                let is_other =
                    |known: &_, part: &_| Some(known) != left_out && is_written(known, part);
                let mut own = [expr.clone()];
                substitute(&mut own, &columns, is_other, grouped).ok().and(own.into_iter().next())
            };
            self.check_no_unwritten_key(&grouping.keys, exprs, input.schema(), over_keys)?;
        }
        for expr in exprs {
            let mut written = Vec::new();
            for (index, (known, column)) in columns.iter().enumerate() {
                let is_tested =
                    || known.column_refs().into_iter().any(|it| self.in_row_tests.contains(it));
                match grouping.keys.get(index).and_then(|_| self.written.is_within(known, expr)) {
                    Some(false) if !has_subquery(known) => {}
                    Some(true) if has_subquery(expr) && !has_subquery(known) && is_tested() => {
                        return Err(key_in_row_test());
                    }
                    _ => written.push((known.clone(), column.clone())),
                }
            }
            let mut own = expr.clone();
            match substitute(std::slice::from_mut(&mut own), &written, is_written, grouped) {
                Ok(()) => *expr = own,
                Err(_) => substitute(std::slice::from_mut(expr), &columns, is_same, grouped)?,
            }
        }
        Ok(plan)
    }

    /// One of each set of equal rows.
    pub(super) fn distinct(&mut self, input: LogicalPlan) -> Result<LogicalPlan> {
        let keys = columns_of(&input);
        if !keys.iter().any(has_several_forms) {
            return Ok(LogicalPlan::Distinct(Distinct::All(Arc::new(input))));
        }
        let mut exprs: Vec<_> = keys.iter().map(|key| key.expr.clone()).collect();
        let grouping = Grouping {
            sets: vec![(0..keys.len()).collect()],
            keys,
            dependent: 0,
            lifted: Vec::new(),
        };
        self.plan_groups(input, grouping, &mut exprs, &Scope::default())
    }

    /// A table's primary key determines its other columns, so grouping by it groups by them too.
    /// It must be in every set.
    fn add_dependent_keys(&self, grouping: &mut Grouping, exprs: &[Expr], scope: &Scope) {
        if self.format_1 && grouping.has_several_sets() {
            return;
        }
        let is_key = |column: &Column| {
            let is_it = |&index: &usize| grouping.keys[index].expr.try_as_col() == Some(column);
            grouping.sets.iter().all(|set| set.iter().any(is_it))
        };
        let mut dependent = Vec::new();
        let mut used =
            collect(exprs, |expr| matches!(expr, Expr::Column(_) | Expr::AggregateFunction(_)));
        let subqueries = collect(exprs, |expr| {
            subquery_of(expr).is_some() || matches!(expr, Expr::AggregateFunction(_))
        });
        let outer = subqueries.iter().filter_map(subquery_of).flat_map(|it| &it.outer_ref_columns);
        used.extend(outer.filter_map(outer_column).cloned().map(Expr::Column));
        for found in used {
            if let Expr::Column(Column { relation, name, .. }) = &found
                && self
                    .scans
                    .get(relation.as_ref().map_or(name.as_str(), |table| table.table()))
                    .is_some_and(|key| !key.is_empty() && key.iter().all(is_key))
            {
                dependent.extend(scope.columns.iter().find(|column| column.value.expr == found));
            }
        }
        let own_keys = grouping.keys.len();
        for column in dependent {
            grouping.index_of(column.value.clone());
        }
        grouping.dependent = grouping.keys.len() - own_keys;
        for set in &mut grouping.sets {
            set.extend(own_keys..grouping.keys.len());
        }
    }
}

/// Whether a GROUP BY has anything but the names of its input's columns.
pub(super) fn has_computed_key(clause: &ast::GroupByExpr, scope: &Scope) -> bool {
    let ast::GroupByExpr::Expressions(elements, _) = clause else { return false };
    let mut keys = elements.iter().flat_map(grouping_sets).flatten().flatten();
    !keys.all(|key| match key {
        Sql::Identifier(name) => {
            let found = scope.find(None, &identifier(name));
            matches!(found, Ok(Some(column)) if column.value.expr.try_as_col().is_some())
        }
        key => matches!(key, Sql::CompoundIdentifier(_)),
    })
}

/// An expression's text without what cannot matter: case, quotes, parentheses and tables' names.
pub(super) fn spelling(sql: &Sql) -> String {
    let mut text = String::new();
    for letter in sql.to_string().to_lowercase().chars().filter(|&it| it != '"') {
        let word = || text.trim_end_matches(|it: char| it.is_alphanumeric() || it == '_').len();
        match (letter == '.').then(word) {
            Some(start) if text[start..].starts_with(|it: char| !it.is_numeric()) => {
                text.truncate(start)
            }
            _ => text.push(letter),
        }
    }
    text.replace(['(', ')', ' '], "")
}

fn has_several_forms(key: &Typed) -> bool {
    matches!(key.data_type, Some(Interval | AnyNumeric)) || key.type_or_text().is_nested()
}

/// A reference to each column of a plan.
pub(super) fn columns_of(plan: &LogicalPlan) -> Vec<Typed> {
    let columns = plan.schema().columns().into_iter().zip(plan.schema().fields());
    columns
        .map(|(column, field)| Typed {
            expr: Expr::Column(column),
            data_type: ColumnType::holding(field.data_type()),
        })
        .collect()
}

/// The sets that one element of a GROUP BY stands for.
fn grouping_sets(element: &Sql) -> Result<Vec<Vec<&Sql>>> {
    Ok(match element {
        Sql::GroupingSets(sets) => {
            let mut all = Vec::new();
            for set in sets {
                match &set[..] {
                    [only] => all.extend(grouping_sets(only)?),
                    keys => all.push(keys.iter().collect()),
                }
            }
            all
        }
        Sql::Rollup(levels) if levels.len() < MAX_GROUPING_SETS => {
            (0..=levels.len()).rev().map(|end| levels[..end].iter().flatten().collect()).collect()
        }
        Sql::Cube(axes) if axes.len() <= MAX_GROUPING_SETS.ilog2() as usize => {
            let subset = |mask: usize| {
                let chosen = axes.iter().enumerate().filter(move |(axis, _)| mask >> axis & 1 == 0);
                chosen.flat_map(|(_, keys)| keys).collect()
            };
            (0..1 << axes.len()).map(subset).collect()
        }
        Sql::Rollup(_) | Sql::Cube(_) => return Err(too_deep()),
        Sql::Tuple(keys) => vec![keys.iter().collect()],
        key => vec![vec![key]],
    })
}

/// The aggregate for one set. `columns` has the keys, then the calls.
fn plan_set(
    input: &Arc<LogicalPlan>,
    grouping: &Grouping,
    set: &[usize],
    columns: &[(Expr, Column)],
) -> Result<LogicalPlan> {
    let (mut keys, mut calls, mut outputs, mut needs_projection) =
        (Vec::new(), Vec::new(), Vec::new(), false);
    for (index, (expr, column)) in columns.iter().enumerate() {
        let constant = match (grouping.keys.get(index), expr) {
            (Some(key), _) if !set.contains(&index) => Some(null_of(key.type_or_text())),
            (None, Expr::AggregateFunction(call)) if call.func.name() == "grouping" => {
                Some(lit(absent_keys(&call.params.args, grouping, set)?))
            }
            _ => None,
        };
        needs_projection |= constant.is_some();
        if let Some(constant) = constant {
            outputs.push(constant.alias(&column.name));
            continue;
        }
        if let Some(key) = grouping.keys.get(index).filter(|key| has_several_forms(key)) {
            let least = extreme("min").ok_or_else(|| Error::internal("no min"))?;
            let rank = format!("{}#rank", column.flat_name());
            let mut pick = |ranks| {
                calls.push(least.call(ranks).alias(&rank));
                Expr::Column(Column::from_name(&rank))
            };
            let is_dependent = index + grouping.dependent >= grouping.keys.len();
            // A `json` has no equality, but here all of a group's rows have the same text.
            let shown = if is_dependent && key.check_comparable().is_err() {
                let cast = |value, to| {
                    Typed::call(Kernel::Cast { zone: Zone::UTC, explicit: true }, vec![value], to)
                };
                cast(pick(vec![cast(expr.clone(), ColumnType::Text).expr]), key.type_or_text())
            } else {
                key.check_comparable()?;
                keys.push(key.clone().comparable().alias(format!("{}#length", column.flat_name())));
                picked(vec![expr.clone()], key.type_or_text(), pick)
            };
            outputs.push(shown.expr.alias_qualified(column.relation.clone(), &column.name));
            needs_projection = true;
            continue;
        }
        outputs.push(Expr::Column(column.clone()));
        let named = if expr.try_as_col() == Some(column) {
            expr.clone()
        } else {
            expr.clone().unalias_nested().data.alias(&column.name)
        };
        if index < grouping.keys.len() { keys.push(named) } else { calls.push(named) }
    }
    if keys.is_empty() && calls.is_empty() {
        calls.push(datafusion::functions_aggregate::count::count(lit(1i64)).alias("count#0"));
    }
    let plan =
        LogicalPlan::Aggregate(Aggregate::try_new(input.clone(), keys, calls).map_err(error)?);
    if needs_projection { projection(plan, outputs) } else { Ok(plan) }
}

/// The value of `grouping(args)`: a bit for each argument, set if the set lacks it.
fn absent_keys(args: &[Expr], grouping: &Grouping, set: &[usize]) -> Result<i32> {
    args.iter().try_fold(0, |bits, arg| {
        let index = grouping.keys.iter().position(|key| key.expr == *arg);
        let named = || grouping.keys.iter().position(|key| key.expr.clone().unalias() == *arg);
        let index = index.or_else(named).ok_or_else(|| {
            Code::GROUPING_ERROR.error("arguments to GROUPING must be grouping expressions")
        })?;
        Ok(bits << 1 | i32::from(!set.contains(&index)))
    })
}

/// The distinct outermost subexpressions that pass a test.
pub(super) fn collect(exprs: &[Expr], wanted: impl Fn(&Expr) -> bool) -> Vec<Expr> {
    let mut found = Vec::new();
    for expr in exprs {
        let _never_fails = expr.apply(|node| {
            if !wanted(node) {
                return Ok(TreeNodeRecursion::Continue);
            }
            if !found.contains(node) {
                found.push(node.clone());
            }
            Ok(TreeNodeRecursion::Jump)
        });
    }
    found
}

/// Replaces computed expressions by their columns, and checks every column that is then used.
pub(super) fn substitute(
    exprs: &mut [Expr],
    columns: &[(Expr, Column)],
    is_same: impl Fn(&Expr, &Expr) -> bool,
    check: impl Fn(&Column) -> Result<()>,
) -> Result<()> {
    for expr in exprs {
        let replaced = std::mem::take(expr).transform_down(|node| {
            if let Some((_, column)) = columns.iter().find(|(known, _)| is_same(known, &node)) {
                return Ok(Transformed::new(
                    Expr::Column(column.clone()),
                    true,
                    TreeNodeRecursion::Jump,
                ));
            }
            let key_name = |outer: &Column| {
                let key = columns.iter().find(|(key, _)| key.try_as_col() == Some(outer));
                key.map(|(_, name)| name.clone()).filter(|name| name != outer)
            };
            let node = rename_outer(node, &key_name)?;
            let outer = subquery_of(&node).into_iter().flat_map(|it| &it.outer_ref_columns);
            let mut used = outer.filter_map(outer_column).chain(node.try_as_col());
            used.try_for_each(&check).map_err(external)?;
            Ok(Transformed::yes(node))
        });
        *expr = replaced.map_err(error)?.data;
    }
    Ok(())
}

fn key_in_row_test() -> Error {
    Error::unsupported("IN for a row with an expression that the query groups by")
}

fn ungrouped(column: &Column, scope: &Scope) -> Error {
    let known = scope.columns.iter().find(|known| known.value.expr.try_as_col() == Some(column));
    let name = known.map_or(column.name.clone(), |known| match &known.table {
        Some(table) => format!("{table}.{}", known.name),
        None => known.name.clone(),
    });
    Code::GROUPING_ERROR.error(format!(
        "column \"{name}\" must appear in the GROUP BY clause or be used in an aggregate function"
    ))
}
