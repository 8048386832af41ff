//! Queries: SELECT, VALUES and TABLE, set operations, and the clauses around them.

use datafusion::sql::sqlparser::ast::helpers::attached_token::AttachedToken;
use datafusion::sql::sqlparser::ast::*;
use tidemark_base::{Error, Result};

use super::keywords::{CLAUSES, NEED_AS};
use super::lexer::Token;
use super::{Parser, syntax_error};

const WRITES: &[&str] = &["insert", "update", "delete", "merge"];

impl Parser<'_> {
    /// Whether a query that does not begin with a parenthesis comes next.
    pub(super) fn is_query(&self) -> bool {
        self.among(&["select", "with", "table"]).is_some()
            || self.is_word("values") && self.ahead().is(b'(')
    }

    pub(super) fn query(&mut self) -> Result<Box<Query>> {
        self.nested(|parser| {
            let with = parser.clause("with", Self::with)?;
            if with.is_some() && parser.among(WRITES).is_some() {
                return Err(Error::unsupported("WITH in front of a write"));
            }
            let first = parser.set_operand()?;
            let mut query = parser.query_after(first)?;
            if with.is_some() {
                if parser.is_lax && query.with.is_some() {
                    query = query_of(SetExpr::Query(query));
                }
                set_once(&mut query.with, with, "WITH")?;
            }
            Ok(query)
        })
    }

    /// The query that begins with one in parentheses, which has been read.
    pub(super) fn query_from(&mut self, first: Box<Query>) -> Result<Box<Query>> {
        self.query_after(SetExpr::Query(first))
    }

    fn query_after(&mut self, first: SetExpr) -> Result<Box<Query>> {
        let mut body = self.intersections(first)?;
        while let Some(op) =
            self.choice([("union", SetOperator::Union), ("except", SetOperator::Except)])
        {
            let set_quantifier = self.set_quantifier();
            let right =
                self.nested(|it| it.set_operand().and_then(|next| it.intersections(next)))?;
            body = SetExpr::SetOperation {
                left: body.into(),
                op,
                set_quantifier,
                right: right.into(),
            };
            self.grow()?;
        }
        // Clauses after a query in parentheses join those inside. In format 1 they apply to its rows.
        let stays_inside =
            self.is_lax && self.among(&["order", "limit", "offset", "fetch"]).is_some();
        let mut query = match body {
            SetExpr::Query(inner) if !stays_inside => inner,
            body => query_of(body),
        };
        if self.is_word("order") {
            let kind = OrderByKind::Expressions(self.order_by()?);
            set_once(&mut query.order_by, Some(OrderBy { kind, interpolate: None }), "ORDER BY")?;
        }
        self.limits(&mut query)?;
        Ok(query)
    }

    fn intersections(&mut self, mut left: SetExpr) -> Result<SetExpr> {
        while self.words("intersect") {
            let (op, set_quantifier) = (SetOperator::Intersect, self.set_quantifier());
            let right = self.set_operand()?.into();
            left = SetExpr::SetOperation { left: left.into(), op, set_quantifier, right };
            self.grow()?;
        }
        Ok(left)
    }

    fn set_quantifier(&mut self) -> SetQuantifier {
        let given = [("all", SetQuantifier::All), ("distinct", SetQuantifier::Distinct)];
        self.choice(given).unwrap_or(SetQuantifier::None)
    }

    fn set_operand(&mut self) -> Result<SetExpr> {
        if self.words("values") {
            let row = |parser: &mut Self| {
                let (opening_token, closing_token) =
                    (AttachedToken::empty(), AttachedToken::empty());
                Ok(Parens { opening_token, content: parser.group(Self::expr)?, closing_token })
            };
            let rows = self.list(row)?;
            return Ok(SetExpr::Values(Values { explicit_row: false, value_keyword: false, rows }));
        }
        if self.words("table") {
            let table = super::from::alone(super::from::table(self.relation()?, None));
            let all = SelectItem::Wildcard(Default::default());
            return Ok(SetExpr::Select(select_of(vec![all], vec![table])));
        }
        match self.words("select") {
            true => self.select().map(SetExpr::Select),
            false => self.subquery().map(SetExpr::Query),
        }
    }

    fn with(&mut self) -> Result<With> {
        let recursive = self.words("recursive");
        let cte_tables = self.list(|parser| {
            let alias = parser.alias()?;
            parser.expect_words("as")?;
            let materialized = parser.choice([
                ("materialized", CteAsMaterialized::Materialized),
                ("not materialized", CteAsMaterialized::NotMaterialized),
            ]);
            if parser.ahead().among(WRITES).is_some() {
                return Err(Error::unsupported("a WITH query that changes data"));
            }
            let query = parser.subquery()?;
            parser.refuse("search", "WITH RECURSIVE")?;
            parser.refuse("cycle", "WITH RECURSIVE")?;
            let closing_paren_token = AttachedToken::empty();
            Ok(Cte { alias, query, from: None, materialized, closing_paren_token })
        })?;
        Ok(With { with_token: AttachedToken::empty(), recursive, cte_tables })
    }

    fn select(&mut self) -> Result<Box<Select>> {
        let distinct = match self.clause("distinct on", |it| it.group(Self::expr))? {
            Some(keys) => Some(Distinct::On(keys)),
            None => self.choice([("distinct", Some(Distinct::Distinct)), ("all", None)]).flatten(),
        };
        let is_empty = matches!(self.token, Token::End | Token::Symbol(b')' | b';'))
            || self.among(CLAUSES).is_some() && (!self.is_lax || self.is_word("from"));
        let has_items = !is_empty || distinct.is_some();
        let items = if has_items { self.list(Self::select_item)? } else { Vec::new() };
        self.refuse("into", "SELECT INTO")?;
        let from = self.clause("from", |it| it.list(Self::joined_table))?;
        let mut select = select_of(items, from.unwrap_or_default());
        select.distinct = distinct;
        select.selection = self.clause("where", Self::expr)?;
        if self.words("group by") {
            self.refuse("distinct", "GROUP BY DISTINCT")?;
            self.words("all");
            select.group_by = GroupByExpr::Expressions(self.list(Self::grouping)?, Vec::new());
        }
        select.having = self.clause("having", Self::expr)?;
        let named_window = |parser: &mut Self| {
            let name = parser.name()?;
            parser.expect_words("as")?;
            Ok(NamedWindowDefinition(name, NamedWindowExpr::WindowSpec(parser.window()?)))
        };
        select.named_window =
            self.clause("window", |it| it.list(named_window))?.unwrap_or_default();
        Ok(select)
    }

    pub(super) fn select_item(&mut self) -> Result<SelectItem> {
        if self.take(Token::Operator("*")) {
            return Ok(SelectItem::Wildcard(Default::default()));
        }
        let expr = self.expr()?;
        let is_label = matches!(self.token, Token::Word(_) | Token::Quoted(_))
            && self.among(CLAUSES).is_none()
            && (self.is_lax || self.among(NEED_AS).is_none());
        let has_alias = self.words("as") || is_label;
        let alias = match self.text_as_alias() {
            None if has_alias => Some(self.label()?),
            alias => alias,
        };
        Ok(match (expr, alias) {
            (Expr::QualifiedWildcard(table, _), _) => SelectItem::QualifiedWildcard(
                SelectItemQualifiedWildcardKind::ObjectName(table),
                Default::default(),
            ),
            (expr, Some(alias)) => SelectItem::ExprWithAlias { expr, alias },
            (expr, None) => SelectItem::UnnamedExpr(expr),
        })
    }

    fn grouping(&mut self) -> Result<Expr> {
        let keys = |element| match element {
            Expr::Tuple(keys) => keys,
            Expr::Nested(key) => vec![*key],
            key => vec![key],
        };
        let next = self.ahead();
        if self.is(b'(') && next.is(b')') {
            *self = next.ahead();
            return Ok(Expr::Tuple(Vec::new()));
        }
        if self.words("grouping sets") {
            let elements = self.nested(|parser| parser.group(Self::grouping))?;
            let sets = elements.into_iter().flat_map(|element| match element {
                Expr::GroupingSets(sets) => sets,
                other => vec![keys(other)],
            });
            return Ok(Expr::GroupingSets(sets.collect()));
        }
        let Some(kind) = self.among(&["rollup", "cube"]).filter(|_| next.is(b'(')) else {
            return self.expr();
        };
        self.advance();
        let levels = self.group(Self::expr)?.into_iter().map(keys).collect();
        Ok(if kind == "cube" { Expr::Cube(levels) } else { Expr::Rollup(levels) })
    }

    pub(super) fn order_by(&mut self) -> Result<Vec<OrderByExpr>> {
        self.expect_words("order by")?;
        self.list(|parser| {
            let expr = parser.expr()?;
            let asc = match parser.clause("using", Self::operator)? {
                None => parser.choice([("asc", true), ("desc", false)]),
                Some(op @ ("<" | ">")) => Some(op == "<"),
                Some(op) => return Err(Error::unsupported(format!("ORDER BY with USING {op}"))),
            };
            let nulls_first = parser.choice([("nulls first", true), ("nulls last", false)]);
            Ok(OrderByExpr { expr, options: OrderByOptions { asc, nulls_first }, with_fill: None })
        })
    }

    /// LIMIT or FETCH, OFFSET and FOR, in any order.
    fn limits(&mut self, query: &mut Query) -> Result<()> {
        let (mut limit, mut offset) = match query.limit_clause.take() {
            Some(LimitClause::LimitOffset { limit, offset, .. }) => (limit, offset),
            _ => (None, None),
        };
        let rows = |parser: &mut Self| parser.words("rows") || parser.words("row");
        loop {
            if self.words("limit") {
                let count = if self.words("all") { Expr::value(Value::Null) } else { self.expr()? };
                set_once(&mut limit, Some(count), "LIMIT")?;
            } else if let Some(value) = self.clause("offset", Self::expr)? {
                rows(self);
                set_once(&mut offset, Some(Offset { value, rows: OffsetRows::None }), "OFFSET")?;
            } else if self.words("fetch first")
                || self.words("fetch next")
                || self.is_lax && self.words("fetch")
            {
                let quantity = if rows(self) { None } else { Some(self.expr()?) };
                if quantity.is_some() && !rows(self) && !self.is_lax {
                    return Err(self.unexpected());
                }
                let with_ties = self.choice([("only", false), ("with ties", true)]);
                let with_ties =
                    with_ties.or(self.is_lax.then_some(false)).ok_or_else(|| self.unexpected())?;
                let fetch = Fetch { with_ties, percent: false, quantity };
                set_once(&mut query.fetch, Some(fetch), "LIMIT")?;
            } else if !self.words("for read only") {
                break;
            }
        }
        if self.is_word("for") && self.ahead().among(&["update", "share", "no", "key"]).is_some() {
            return Err(Error::unsupported("a FOR clause"));
        }
        if limit.is_some() && query.fetch.is_some() {
            return Err(syntax_error("multiple LIMIT clauses not allowed"));
        }
        if limit.is_some() || offset.is_some() {
            query.limit_clause = Some(LimitClause::LimitOffset { limit, offset, limit_by: vec![] });
        }
        Ok(())
    }
}

fn query_of(body: SetExpr) -> Box<Query> {
    Box::new(Query {
        with: None,
        body: body.into(),
        order_by: None,
        limit_clause: None,
        fetch: None,
        locks: Vec::new(),
        for_clause: None,
        settings: None,
        format_clause: None,
        pipe_operators: Vec::new(),
    })
}

fn set_once<T>(clause: &mut Option<T>, value: Option<T>, name: &str) -> Result<()> {
    match std::mem::replace(clause, value) {
        None => Ok(()),
        Some(_) => Err(syntax_error(&format!("multiple {name} clauses not allowed"))),
    }
}

fn select_of(projection: Vec<SelectItem>, from: Vec<TableWithJoins>) -> Box<Select> {
    Box::new(Select {
        select_token: AttachedToken::empty(),
        optimizer_hints: Vec::new(),
        distinct: None,
        select_modifiers: None,
        top: None,
        top_before_distinct: false,
        projection,
        exclude: None,
        into: None,
        from,
        lateral_views: Vec::new(),
        prewhere: None,
        selection: None,
        connect_by: Vec::new(),
        group_by: GroupByExpr::Expressions(Vec::new(), Vec::new()),
        cluster_by: Vec::new(),
        distribute_by: Vec::new(),
        sort_by: Vec::new(),
        having: None,
        named_window: Vec::new(),
        qualify: None,
        window_before_qualify: false,
        value_table_mode: None,
        flavor: SelectFlavor::Standard,
    })
}
