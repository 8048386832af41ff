//! Calls of functions, and their windows.

use datafusion::sql::sqlparser::ast::helpers::attached_token::AttachedToken;
use datafusion::sql::sqlparser::ast::{
    DuplicateTreatment, Expr, Function, FunctionArg, FunctionArgExpr, FunctionArgOperator,
    FunctionArgumentClause, FunctionArgumentList, FunctionArguments, Ident, ObjectName, Value,
    WindowFrame, WindowFrameBound, WindowFrameUnits, WindowSpec, WindowType,
};
use tidemark_base::{Error, Result};

use super::lexer::Token;
use super::operand::{cast, text};
use super::operator::Precedence;
use super::{Parser, Rule, identifier};

/// The functions that are refused before their arguments, which have a syntax of their own.
const NOT_BUILT: &[&str] = &[
    "normalize",
    "treat",
    "unique",
    "xmlconcat",
    "xmlelement",
    "xmlexists",
    "xmlforest",
    "xmlparse",
    "xmlpi",
    "xmlroot",
    "xmlserialize",
    "xmltable",
];

fn plain_function(name: ObjectName, args: FunctionArguments) -> Function {
    Function {
        name,
        uses_odbc_syntax: false,
        parameters: FunctionArguments::None,
        args,
        filter: None,
        null_treatment: None,
        over: None,
        within_group: Vec::new(),
    }
}

pub(super) fn function(name: &str, args: FunctionArguments) -> Expr {
    Expr::Function(plain_function(vec![Ident::new(name)].into(), args))
}

/// The call that some keywords stand for.
pub(super) fn call(name: &str, args: Vec<Expr>) -> Expr {
    let args = args.into_iter().map(|arg| FunctionArg::Unnamed(FunctionArgExpr::Expr(arg)));
    let list =
        FunctionArgumentList { duplicate_treatment: None, args: args.collect(), clauses: vec![] };
    let name = vec![Ident::new("pg_catalog"), Ident::new(name)].into();
    Expr::Function(plain_function(name, FunctionArguments::List(list)))
}

impl Parser<'_> {
    /// What follows a function's name.
    pub(super) fn call(&mut self, name: ObjectName) -> Result<Expr> {
        let mut call = plain_function(name, FunctionArguments::List(self.arguments()?));
        let order = self.clause("within group", |it| it.enclosed(Self::order_by))?;
        call.within_group = order.unwrap_or_default();
        if self.words("filter") {
            let condition = |it: &mut Self| it.expect_words("where").and_then(|()| it.expr());
            call.filter = Some(self.enclosed(condition)?.into());
        }
        call.over = self.clause("over", |parser| match parser.is(b'(') {
            true => parser.window().map(WindowType::WindowSpec),
            false => parser.name().map(WindowType::NamedWindow),
        })?;
        Ok(Expr::Function(call))
    }

    pub(super) fn arguments(&mut self) -> Result<FunctionArgumentList> {
        self.enclosed(|parser| {
            let mut list =
                FunctionArgumentList { duplicate_treatment: None, args: vec![], clauses: vec![] };
            let treatments =
                [("distinct", DuplicateTreatment::Distinct), ("all", DuplicateTreatment::All)];
            if parser.is_lax && parser.ahead().token == Token::Operator("*") {
                list.duplicate_treatment = parser.choice(treatments);
            }
            if parser.take(Token::Operator("*")) {
                list.args.push(FunctionArg::Unnamed(FunctionArgExpr::Wildcard));
            } else if !parser.is(b')') {
                list.duplicate_treatment = parser.choice(treatments);
                list.args = parser.list(Self::argument)?;
                if parser.is_word("order") {
                    list.clauses.push(FunctionArgumentClause::OrderBy(parser.order_by()?));
                }
            }
            Ok(list)
        })
    }

    fn argument(&mut self) -> Result<FunctionArg> {
        self.refuse("variadic", "VARIADIC")?;
        if !matches!(self.ahead().token, Token::Operator("=>" | ":=")) {
            return Ok(FunctionArg::Unnamed(FunctionArgExpr::Expr(self.expr()?)));
        }
        let name = self.label()?;
        self.advance();
        let arg = FunctionArgExpr::Expr(self.expr()?);
        Ok(FunctionArg::Named { name, arg, operator: FunctionArgOperator::RightArrow })
    }

    /// A keyword and a parenthesis, if they begin something other than a plain call.
    pub(super) fn keyword_call(&mut self) -> Result<Option<Expr>> {
        if let Some(name) = self.among(NOT_BUILT) {
            return Err(Error::unsupported(format!("function {name}")));
        }
        if self.words("exists") {
            return Ok(Some(Expr::Exists { subquery: self.subquery()?, negated: false }));
        }
        let forms: [(_, Rule<Self, Expr>); 7] = [
            ("cast", Self::cast),
            ("extract", Self::extract),
            ("overlay", Self::overlay),
            ("position", Self::position),
            ("row", Self::row),
            ("substring", Self::substring),
            ("trim", Self::trim),
        ];
        self.choice(forms).map(|form| self.enclosed(form)).transpose()
    }

    fn cast(&mut self) -> Result<Expr> {
        let value = match self.expr()? {
            // The tree prints a cast as `::`.
            value @ (Expr::Value(_) | Expr::Identifier(_) | Expr::Array(_)) => value,
            value => Expr::Nested(value.into()),
        };
        self.expect_words("as")?;
        Ok(cast(value, self.data_type()?))
    }

    fn row(&mut self) -> Result<Expr> {
        Ok(Expr::Tuple(if self.is(b')') { Vec::new() } else { self.list(Self::expr)? }))
    }

    fn extract(&mut self) -> Result<Expr> {
        let field = if self.is_string() { self.string()? } else { identifier(&self.label()?) };
        self.expect_words("from")?;
        Ok(call("extract", vec![text(field), self.expr()?]))
    }

    fn position(&mut self) -> Result<Expr> {
        let part = self.expr_above(Precedence::Pattern)?;
        self.expect_words("in")?;
        Ok(call("position", vec![self.expr()?, part]))
    }

    fn overlay(&mut self) -> Result<Expr> {
        let mut args = self.list(Self::expr)?;
        if args.len() == 1 && self.words("placing") {
            args.push(self.expr()?);
            self.expect_words("from")?;
            args.push(self.expr()?);
            args.extend(self.clause("for", Self::expr)?);
        }
        Ok(call("overlay", args))
    }

    fn substring(&mut self) -> Result<Expr> {
        let mut args = self.list(Self::expr)?;
        if args.len() > 1 {
            return Ok(call("substring", args));
        }
        if self.words("similar") {
            args.push(self.expr()?);
            self.expect_words("escape")?;
            args.push(self.expr()?);
        } else if let Some(start) = self.clause("from", Self::expr)? {
            args.push(start);
            args.extend(self.clause("for", Self::expr)?);
        } else if let Some(length) = self.clause("for", Self::integer_expr)? {
            let first = || Expr::value(Value::Number("1".into(), false));
            args.extend([self.clause("from", Self::expr)?.unwrap_or_else(first), length]);
        }
        Ok(call("substring", args))
    }

    fn trim(&mut self) -> Result<Expr> {
        let side = self.choice([("both", "btrim"), ("leading", "ltrim"), ("trailing", "rtrim")]);
        let mut args = if self.is_word("from") { Vec::new() } else { self.list(Self::expr)? };
        if args.len() <= 1 && self.words("from") {
            args.splice(..0, self.list(Self::expr)?);
        }
        Ok(call(side.unwrap_or("btrim"), args))
    }

    pub(super) fn window(&mut self) -> Result<WindowSpec> {
        self.enclosed(|parser| {
            let is_clause = parser.among(&["partition", "rows", "range", "groups"]).is_some();
            let has_name = parser.is_name() && !is_clause;
            let window_name = has_name.then(|| parser.name()).transpose()?;
            let partition_by = parser.clause("partition by", |it| it.list(Self::expr))?;
            let order_by = if parser.is_word("order") { parser.order_by()? } else { Vec::new() };
            let units = parser.choice([
                ("rows", WindowFrameUnits::Rows),
                ("range", WindowFrameUnits::Range),
                ("groups", WindowFrameUnits::Groups),
            ]);
            let window_frame = units.map(|units| parser.frame(units)).transpose()?;
            let mut partition_by = partition_by.unwrap_or_default();
            // The tree has no place for this, so a last `*` among the keys says it.
            if units == Some(WindowFrameUnits::Rows) && parser.words("exclude current row") {
                partition_by.push(Expr::Wildcard(AttachedToken::empty()));
            }
            if units.is_some() {
                parser.words("exclude no others");
                parser.refuse("exclude", "EXCLUDE, other than of the CURRENT ROW among ROWS,")?;
            }
            Ok(WindowSpec { window_name, partition_by, order_by, window_frame })
        })
    }

    fn frame(&mut self, units: WindowFrameUnits) -> Result<WindowFrame> {
        let has_end = self.words("between");
        let (start_bound, mut end_bound) = (self.frame_bound()?, None);
        if has_end {
            self.expect_words("and")?;
            end_bound = Some(self.frame_bound()?);
        }
        Ok(WindowFrame { units, start_bound, end_bound })
    }

    fn frame_bound(&mut self) -> Result<WindowFrameBound> {
        use WindowFrameBound::{CurrentRow, Following, Preceding};
        let fixed = self.choice([
            ("current row", CurrentRow),
            ("unbounded preceding", Preceding(None)),
            ("unbounded following", Following(None)),
        ]);
        if let Some(bound) = fixed {
            return Ok(bound);
        }
        let offset = Some(self.expr()?.into());
        if self.words("preceding") {
            return Ok(Preceding(offset));
        }
        self.expect_words("following").map(|()| Following(offset))
    }
}
