//! Where a `regclass` or `regtype` shows its name: in a result, and wherever it is taken as text.
//!
//! Until then it is an OID, which the engine takes for a plain number. So its type is followed here,
//! through subqueries and through the expressions that pick one of their operands.

mod order;

use std::ops::ControlFlow;
use std::rc::Rc;

use tidemark_base::{Error, Result};
use tidemark_catalog::ColumnType;
use tidemark_sql::sqlparser::ast::*;
use tidemark_sql::{column_name, column_type, identifier, parse_table, refusal};

use super::{Expander, Template, bare, call_of, column_of, expr_of, flow, keep_name, text_of};

/// The functions whose result has the type of their first operand.
const PICKING: &str = "coalesce nullif greatest least first_value last_value nth_value lag lead";
const MOST_COLUMNS: usize = 1664;

impl Expander<'_> {
    pub(super) fn show_names(&mut self, query: &mut Query) -> Result<()> {
        let mut names = Names {
            expander: self,
            named: Vec::new(),
            levels: Vec::new(),
            held: Vec::new(),
            is_untraced: false,
        };
        VisitMut::visit(query, &mut names).break_value().map_or(Ok(()), Err)?;
        if has_oids(&names.columns(query)) {
            names.show_result(query)?;
        }
        let construct = "an outer query's regclass or regtype in this subquery";
        if names.is_untraced { Err(refusal(construct, "name it with its table")) } else { Ok(()) }
    }
}

/// How a `regclass` or `regtype` is held, and which of them it is.
#[derive(Clone, Copy)]
enum Form {
    Oid(&'static str),
    /// An OID that is cast is its name at once.
    Name(&'static str),
}

impl Form {
    fn oid_type(self) -> Option<&'static str> {
        if let Self::Oid(of) = self { Some(of) } else { None }
    }
}

#[derive(Clone, Default)]
struct Column {
    /// Absent if this stands for any number of columns that are not known.
    name: Option<String>,
    form: Option<Form>,
    /// The table whose columns those are, or the function that gives this one.
    table: Option<Rc<ObjectName>>,
}

fn has_oids(columns: &[Column]) -> bool {
    columns.iter().any(|it| matches!(it.form, Some(Form::Oid(_))))
}

#[derive(Clone)]
struct Table {
    name: Option<String>,
    columns: Rc<Vec<Column>>,
}

impl Table {
    fn new(name: Option<String>, mut columns: Rc<Vec<Column>>, alias: Option<&TableAlias>) -> Self {
        for (at, new) in alias.iter().flat_map(|it| &it.columns).enumerate() {
            let columns = Rc::make_mut(&mut columns);
            match columns.get_mut(at).and_then(|it| it.name.as_mut()) {
                Some(name) => *name = identifier(&new.name),
                None => {
                    columns.splice(at.., [Column::default()]);
                    break;
                }
            }
        }
        Self { name: alias.map(|it| identifier(&it.name)).or(name), columns }
    }

    fn is_under(&self, star: &SelectItem) -> bool {
        match star {
            SelectItem::QualifiedWildcard(SelectItemQualifiedWildcardKind::ObjectName(it), _) => {
                last_part(it) == self.name
            }
            other => matches!(other, SelectItem::Wildcard(_)),
        }
    }

    /// Its part of a `*`, with each OID as an item of its own.
    fn items(&self) -> Option<Vec<SelectItem>> {
        let table = Ident::with_quote('"', self.name.clone()?);
        if !has_oids(&self.columns) {
            let table = SelectItemQualifiedWildcardKind::ObjectName(vec![table].into());
            return Some(vec![SelectItem::QualifiedWildcard(table, Default::default())]);
        }
        let item = |column: &Column| {
            let parts = vec![table.clone(), Ident::with_quote('"', column.name.clone()?)];
            Some(SelectItem::UnnamedExpr(Expr::CompoundIdentifier(parts)))
        };
        self.columns.iter().map(item).collect()
    }
}

struct Names<'e, 'a> {
    expander: &'e mut Expander<'a>,
    /// The WITH queries in sight, innermost last.
    named: Vec<Table>,
    /// The FROM of each enclosing query, innermost last.
    levels: Vec<Vec<Table>>,
    /// The clauses that are taken out of the enclosing queries, to be visited in their own scopes.
    held: Vec<Held>,
    /// Whether a column may be an outer query's OID, or else that of a table whose columns are unknown.
    is_untraced: bool,
}

#[derive(Default)]
struct Held {
    with: Option<With>,
    from: Vec<TableWithJoins>,
    order_by: Option<OrderBy>,
}

/// Shows the names that expressions take as text.
impl VisitorMut for Names<'_, '_> {
    type Break = Error;

    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<Error> {
        for named in query.with.iter_mut().flat_map(|with| &mut with.cte_tables) {
            VisitMut::visit(&mut named.query, self)?;
            self.define(named);
        }
        let (with, order_by) = (query.with.take(), query.order_by.take());
        self.held.push(Held { with, order_by, ..Held::default() });
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, query: &mut Query) -> ControlFlow<Error> {
        Held { with: query.with, order_by: query.order_by, .. } =
            self.held.pop().unwrap_or_default();
        self.open(query.body.as_select().map_or(&[], |select| &select.from));
        VisitMut::visit(&mut query.order_by, self)?;
        flow(self.order_by_oids(query))?;
        self.levels.pop();
        self.named.truncate(self.named.len() - named_queries(query).len());
        ControlFlow::Continue(())
    }

    fn pre_visit_select(&mut self, select: &mut Select) -> ControlFlow<Error> {
        let is_as_text =
            |it: &Expr| matches!(it, Expr::Cast { data_type, .. } if is_text(data_type));
        let texts = select.projection.iter_mut().filter(|it| expr_of(it).is_some_and(is_as_text));
        texts.for_each(keep_name);
        self.levels.push(Vec::new());
        VisitMut::visit(&mut select.from, self)?;
        self.held.push(Held { from: std::mem::take(&mut select.from), ..Held::default() });
        ControlFlow::Continue(())
    }

    fn post_visit_select(&mut self, select: &mut Select) -> ControlFlow<Error> {
        select.from = self.held.pop().unwrap_or_default().from;
        for NamedWindowDefinition(_, window) in &mut select.named_window {
            if let NamedWindowExpr::WindowSpec(window) = window {
                flow(self.sort_by_oids(&mut window.order_by))?;
            }
        }
        self.levels.pop();
        ControlFlow::Continue(())
    }

    fn post_visit_table_factor(&mut self, factor: &mut TableFactor) -> ControlFlow<Error> {
        if !matches!(factor, TableFactor::NestedJoin { .. }) {
            self.add(factor);
        }
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Error> {
        flow(self.order_within(expr))?;
        let joins_texts = call_of(expr)
            .is_some_and(|(name, _)| matches!(name.as_str(), "concat" | "concat_ws" | "format"));
        flow(match expr {
            Expr::Cast { expr, data_type, .. } if is_text(data_type) => self.show(expr),
            Expr::BinaryOp { left, op: BinaryOperator::StringConcat, right } => {
                self.show(left).and_then(|()| self.show(right))
            }
            Expr::InList { expr, list, .. } => {
                list.iter_mut().try_for_each(|name| self.respell(name, expr))
            }
            Expr::Function(Function { args: FunctionArguments::List(list), .. }) if joins_texts => {
                list.args.iter_mut().try_for_each(|argument| match argument {
                    FunctionArg::Unnamed(FunctionArgExpr::Expr(expr)) => self.show(expr),
                    _ => Ok(()),
                })
            }
            _ => Ok(()),
        })
    }
}

impl Names<'_, '_> {
    fn show(&mut self, expr: &mut Expr) -> Result<()> {
        self.oid_type(expr).map_or(Ok(()), |of| self.name_oid(expr, of))
    }

    fn name_oid(&mut self, expr: &mut Expr, of: &str) -> Result<()> {
        *expr = self.expander.fill(Template::new(format!("($1 + 0)::{of}"), [&*expr]))?;
        Ok(())
    }

    /// A name that a [`Form::Name`] is compared with is spelled alike.
    fn respell(&mut self, name: &mut Expr, compared: &Expr) -> Result<()> {
        let Expr::Cast { data_type, .. } = bare(compared) else { return Ok(()) };
        if let Some(of) = oid_type_named(data_type)
            && text_of(name).is_some()
            && self.expander.oid_type(compared).is_none()
        {
            let sql = format!("coalesce((to_{of}($1) + 0)::{of}, $1)");
            *name = self.expander.fill(Template::new(sql, [&*name]))?;
        }
        Ok(())
    }

    fn show_result(&mut self, query: &mut Query) -> Result<()> {
        let in_sight = self.named.len();
        named_queries(query).iter().for_each(|named| self.define(named));
        self.show_rows(&mut query.body)?;
        self.named.truncate(in_sight);
        Ok(())
    }

    fn show_rows(&mut self, body: &mut SetExpr) -> Result<()> {
        match body {
            SetExpr::Select(select) => self.show_items(select),
            SetExpr::Query(query) => self.show_result(query),
            SetExpr::SetOperation { left, right, .. } => {
                let columns = self.columns_of_body(left);
                self.show_as(right, &columns)?;
                self.show_rows(left).and_then(|()| self.show_rows(right))
            }
            SetExpr::Values(list) => {
                list.rows.iter_mut().flat_map(|row| row.iter_mut()).try_for_each(|it| self.show(it))
            }
            _ => Ok(()),
        }
    }

    /// The left side of a set operation decides its types, so tables' columns on the right take them.
    fn show_as(&mut self, right: &mut SetExpr, left: &[Column]) -> Result<()> {
        let SetExpr::Select(select) = right else { return Ok(()) };
        self.open(&select.from);
        let tables = self.levels.pop().unwrap_or_default();
        // A subquery's column may be a name already.
        let mut columns = tables.iter().flat_map(|table| table.columns.iter());
        let has_subquery = columns.any(|it| it.name.is_some() && it.table.is_none());
        if has_subquery || select.projection.len() != left.len() {
            return Ok(());
        }
        for (item, column) in select.projection.iter_mut().zip(left) {
            if let SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. } = item
                && matches!(expr, Expr::Identifier(_) | Expr::CompoundIdentifier(_))
                && let Some(of) = column.form.and_then(Form::oid_type)
            {
                self.name_oid(expr, of)?;
            }
        }
        Ok(())
    }

    fn show_items(&mut self, select: &mut Select) -> Result<()> {
        self.open(&select.from);
        for item in std::mem::take(&mut select.projection) {
            if self.under(&item).any(|table| has_oids(&table.columns)) {
                let items: Option<Vec<_>> = self.under(&item).map(Table::items).collect();
                let items = items.filter(|_| !merges_columns(&item, &select.from));
                let refusal = || Error::unsupported("a regclass or regtype under this *");
                select.projection.extend(items.ok_or_else(refusal)?.concat());
            } else {
                select.projection.push(item);
            }
        }
        if let GroupByExpr::Expressions(keys, _) = &mut select.group_by {
            keys.iter_mut().for_each(|key| self.group_by_oids(key, &select.projection));
        }
        for item in &mut select.projection {
            if let SelectItem::UnnamedExpr(expr) = item
                && let Some(of) = self.oid_type(expr)
            {
                let alias = Ident::with_quote('"', column_name(expr).replace("?column?", of));
                *item = SelectItem::ExprWithAlias { expr: expr.clone(), alias };
            }
            if let SelectItem::ExprWithAlias { expr, .. } = item {
                self.show(expr)?;
            }
        }
        self.levels.pop();
        Ok(())
    }

    /// An item is about to become a name, so a key that is its place becomes its column.
    fn group_by_oids(&mut self, key: &mut Expr, items: &[SelectItem]) {
        match key {
            Expr::Rollup(sets) | Expr::Cube(sets) | Expr::GroupingSets(sets) => {
                sets.iter_mut().flatten().for_each(|key| self.group_by_oids(key, items));
            }
            Expr::Tuple(keys) => keys.iter_mut().for_each(|key| self.group_by_oids(key, items)),
            _ => {
                if let Some(item) = at_place(key, items)
                    && column_of(item).is_some()
                    && self.oid_type(item).is_some()
                {
                    *key = item.clone();
                }
            }
        }
    }

    fn oid_type(&mut self, expr: &Expr) -> Option<&'static str> {
        self.form(expr)?.oid_type()
    }

    fn form(&mut self, expr: &Expr) -> Option<Form> {
        let operands = match (bare(expr), call_of(expr)) {
            (Expr::Identifier(name), _) => return self.find(None, name),
            (Expr::CompoundIdentifier(parts), _) => {
                return self.find(parts.iter().rev().nth(1), parts.last()?);
            }
            (Expr::Subquery(query), _) => return self.columns(query).first()?.form,
            (Expr::Case { conditions, else_result, .. }, _) => {
                let results = conditions.iter().map(|arm| &arm.result);
                else_result.as_deref().into_iter().chain(results).collect()
            }
            (_, Some((name, arguments))) if PICKING.split(' ').any(|it| it == name) => arguments,
            _ if let Some(of) = self.expander.oid_type(expr) => return Some(Form::Oid(of)),
            (Expr::Cast { data_type, .. }, _) => return oid_type_named(data_type).map(Form::Name),
            _ => return None,
        };
        // An `oid` and a `regclass` convert to each other, so the first that has a type decides.
        self.form(operands.into_iter().find(|it| !matches!(bare(it), Expr::Value(_)))?)
    }

    /// A column's type. The search ends at a table that may have the column.
    fn find(&mut self, table: Option<&Ident>, name: &Ident) -> Option<Form> {
        let (table, name) = (table.map(identifier), identifier(name));
        let columns = |level: usize| {
            let tables = self.levels[level].iter().filter(|it| table.is_none() || it.name == table);
            tables.flat_map(|it| it.columns.iter())
        };
        let (level, found) = (0..self.levels.len()).rev().find_map(|level| {
            Some((level, columns(level).find(|it| it.name.as_ref() == Some(&name))?))
        })?;
        let form = found.form?;
        let nearer =
            (level + 1..self.levels.len()).flat_map(columns).filter(|it| it.name.is_none());
        let have_it: Vec<_> = nearer.map(|it| self.has_column(it.table.as_ref()?, &name)).collect();
        if have_it.contains(&Some(true)) {
            return None;
        }
        self.is_untraced |= have_it.contains(&None) && form.oid_type().is_some();
        Some(form)
    }

    /// Whether a table has a column, if that is known.
    fn has_column(&self, table: &ObjectName, column: &str) -> Option<bool> {
        if let Some(name) = self.expander.catalog_table(table) {
            let rows = parse_table(&format!("({}) AS t", self.expander.rows_of(&name)?)).ok()?;
            let TableFactor::Derived { subquery, .. } = rows.relation else { return None };
            let name = Expr::Identifier(Ident::with_quote('"', column));
            return Some(with_name(&name, &subquery.body.as_select()?.projection).is_some());
        }
        Some(
            super::relation_named(table, self.expander.catalog)?
                .columns
                .iter()
                .any(|it| it.name == column),
        )
    }

    fn columns(&mut self, query: &Query) -> Vec<Column> {
        let in_sight = self.named.len();
        named_queries(query).iter().for_each(|named| self.define(named));
        let columns = self.columns_of_body(&query.body);
        self.named.truncate(in_sight);
        columns
    }

    fn columns_of_body(&mut self, mut body: &SetExpr) -> Vec<Column> {
        while let SetExpr::SetOperation { left, .. } = body {
            body = left;
        }
        match body {
            SetExpr::Select(select) => self.selected(select),
            SetExpr::Query(query) => self.columns(query),
            SetExpr::Values(list) => {
                let cells = list.rows.iter().take(1).flat_map(|row| row.iter()).zip(1..);
                cells.map(|(cell, at)| self.column(format!("column{at}"), cell)).collect()
            }
            _ => vec![Column::default()],
        }
    }

    fn selected(&mut self, select: &Select) -> Vec<Column> {
        self.open(&select.from);
        let mut columns = Vec::new();
        for item in &select.projection {
            match item {
                // The binder refuses such a query, and each `*` could double it.
                _ if columns.len() > MOST_COLUMNS => break,
                SelectItem::UnnamedExpr(expr) => columns.push(self.column(column_name(expr), expr)),
                SelectItem::ExprWithAlias { expr, alias } => {
                    columns.push(self.column(identifier(alias), expr));
                }
                star => {
                    columns.extend(merges_columns(star, &select.from).then(Column::default));
                    columns.extend(self.under(star).flat_map(|it| it.columns.iter().cloned()));
                }
            }
        }
        self.levels.pop();
        columns.truncate(MOST_COLUMNS);
        columns
    }

    fn column(&mut self, name: String, value: &Expr) -> Column {
        Column { name: Some(name), form: self.form(value), table: None }
    }

    /// The tables whose columns an item stands for, if it is a `*`.
    fn under(&self, item: &SelectItem) -> impl Iterator<Item = &Table> {
        self.levels.last().into_iter().flatten().filter(move |table| table.is_under(item))
    }

    fn define(&mut self, named: &Cte) {
        let columns = self.columns(&named.query);
        self.named.push(Table::new(None, columns.into(), Some(&named.alias)));
    }

    /// Begins a level with these tables.
    fn open(&mut self, from: &[TableWithJoins]) {
        self.levels.push(Vec::new());
        from.iter().flat_map(factors).for_each(|factor| self.add(factor));
    }

    fn add(&mut self, factor: &TableFactor) {
        let table = match factor {
            TableFactor::NestedJoin { table_with_joins, .. } => {
                return factors(table_with_joins).for_each(|factor| self.add(factor));
            }
            TableFactor::Derived { subquery, alias, .. } => {
                Table::new(None, self.columns(subquery).into(), alias.as_ref())
            }
            TableFactor::Table { name, alias, args: Some(_), .. }
                if last_part(name).is_some_and(|it| it == "generate_series") =>
            {
                let own = alias.as_ref().map(|it| identifier(&it.name)).or(last_part(name));
                let table = Some(name.clone().into());
                let column = Column { name: own.clone(), form: None, table };
                Table::new(own, vec![column].into(), alias.as_ref())
            }
            TableFactor::Table { name, alias, .. } => {
                let own = last_part(name);
                let named = self.named.iter().rfind(|it| name.0.len() == 1 && it.name == own);
                let unknown = Column { table: Some(name.clone().into()), ..Column::default() };
                let columns = named.map_or(vec![unknown].into(), |it| it.columns.clone());
                Table::new(own, columns, alias.as_ref())
            }
            _ => return,
        };
        if let Some(tables) = self.levels.last_mut() {
            tables.push(table);
        }
    }
}

fn named_queries(query: &Query) -> &[Cte] {
    query.with.as_ref().map_or(&[], |with| &with.cte_tables)
}

fn factors(from: &TableWithJoins) -> impl Iterator<Item = &TableFactor> {
    [&from.relation].into_iter().chain(from.joins.iter().map(|join| &join.relation))
}

/// Whether a `*` may be other than its tables' columns in their order, as after USING.
fn merges_columns(star: &SelectItem, from: &[TableWithJoins]) -> bool {
    use JoinOperator::*;
    let is_plain = |join: &JoinOperator| {
        matches!(join, Join(it) | Inner(it) | CrossJoin(it) | FullOuter(it)
            | Left(it) | LeftOuter(it) | Right(it) | RightOuter(it)
            if matches!(it, JoinConstraint::On(_) | JoinConstraint::None))
    };
    let may_merge = |entry: &TableWithJoins| {
        !entry.joins.iter().all(|join| is_plain(&join.join_operator))
            || factors(entry).any(|it| matches!(it, TableFactor::NestedJoin { .. }))
    };
    matches!(star, SelectItem::Wildcard(_)) && from.iter().any(may_merge)
}

fn last_part(name: &ObjectName) -> Option<String> {
    name.0.last()?.as_ident().map(identifier)
}

/// The item whose number a key is, if no `*` comes before it.
fn at_place<'i>(key: &Expr, items: &'i [SelectItem]) -> Option<&'i Expr> {
    let Expr::Value(ValueWithSpan { value: Value::Number(place, _), .. }) = bare(key) else {
        return None;
    };
    items.iter().map_while(expr_of).nth(place.parse::<usize>().ok()?.checked_sub(1)?)
}

/// The item whose name a key is.
fn with_name<'i>(key: &Expr, items: &'i [SelectItem]) -> Option<&'i Expr> {
    let Expr::Identifier(name) = bare(key) else { return None };
    let has_name = |item: &&SelectItem| match item {
        SelectItem::ExprWithAlias { alias, .. } => identifier(alias) == identifier(name),
        other => expr_of(other).is_some_and(|it| column_name(it) == identifier(name)),
    };
    items.iter().find(has_name).and_then(expr_of)
}

fn oid_type_named(of: &DataType) -> Option<&'static str> {
    let of = of.to_string().to_lowercase();
    ["regclass", "regtype"].into_iter().find(|it| of.rsplit('.').next() == Some(it))
}

fn is_text(of: &DataType) -> bool {
    matches!(column_type(of), Ok(ColumnType::Text | ColumnType::Varchar { .. }))
        || of.to_string().to_lowercase().rsplit('.').next() == Some("name")
}
