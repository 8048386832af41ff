//! What operators work on: constants, names, and whatever has brackets or keywords around it.

use datafusion::sql::sqlparser::ast::helpers::attached_token::AttachedToken;
use datafusion::sql::sqlparser::ast::{
    AccessExpr, Array, CaseWhen, CastKind, DataType, Expr, FunctionArguments, Query, Subscript,
    Value,
};
use tidemark_base::{Error, Result};

use super::call::function;
use super::keywords::{Class, class};
use super::lexer::{Lexer, Token};
use super::{Parser, syntax_error};

/// The functions that are called without parentheses.
const BARE_FUNCTIONS: &[&str] = &[
    "current_catalog",
    "current_date",
    "current_role",
    "current_schema",
    "current_time",
    "current_timestamp",
    "current_user",
    "localtime",
    "localtimestamp",
    "session_user",
    "user",
];

pub(super) fn cast(value: Expr, data_type: DataType) -> Expr {
    let kind = CastKind::DoubleColon;
    Expr::Cast { kind, expr: value.into(), data_type, array: false, format: None }
}

pub(super) fn text(text: String) -> Expr {
    Expr::value(Value::SingleQuotedString(text))
}

impl Parser<'_> {
    pub(super) fn operand(&mut self) -> Result<Expr> {
        if self.is_string() {
            return self.string().map(text);
        }
        let root = match self.token {
            Token::Number(_) => return Ok(Expr::value(Value::Number(self.number()?, false))),
            Token::Symbol(b'$') if self.after.is_touching(|byte| byte.is_ascii_digit()) => {
                self.advance();
                Expr::value(Value::Placeholder(format!("${}", self.number()?)))
            }
            Token::Symbol(b'(') => self.parenthesized()?,
            _ => {
                if let Some(operand) = self.keyword_operand()? {
                    return Ok(operand);
                } else if let Some(constant) = self.typed_constant()? {
                    return Ok(constant);
                }
                let class = if let Token::Word(word) = self.token { class(word) } else { None };
                let is_call = class == Some(Class::FunctionName) && self.ahead().is(b'(');
                let first = if is_call { self.label()? } else { self.name()? };
                let mut parts = self.dotted(first)?;
                if self.is(b'(') {
                    return self.call(parts.into());
                } else if self.symbol(b'.') {
                    self.advance();
                    return Ok(Expr::QualifiedWildcard(parts.into(), AttachedToken::empty()));
                }
                match parts.len() {
                    1 => Expr::Identifier(parts.remove(0)),
                    _ => Expr::CompoundIdentifier(parts),
                }
            }
        };
        self.accessed(root)
    }

    fn keyword_operand(&mut self) -> Result<Option<Expr>> {
        let Token::Word(word) = self.token else { return Ok(None) };
        if self.after.is_touching(|byte| byte == b'\'') {
            self.refuse("b", "a bit string")?;
            self.refuse("x", "a bit string")?;
            self.refuse("n", "type character")?;
        }
        if class(word).is_none() {
            return Ok(None);
        }
        let constants = [
            ("null", Value::Null),
            ("true", Value::Boolean(true)),
            ("false", Value::Boolean(false)),
        ];
        let is_call = self.ahead().is(b'(');
        self.refuse("collation for", "COLLATION FOR")?;
        Ok(Some(match () {
            () if let Some(value) = self.choice(constants) => Expr::value(value),
            () if self.words("case") => self.case()?,
            () if self.words("array") => match self.is(b'(') {
                true => function("array", FunctionArguments::Subquery(self.subquery()?)),
                false => self.array(true)?,
            },
            () if self.is_word("default") => Expr::Identifier(self.label()?),
            () if self.among(BARE_FUNCTIONS).is_some() => {
                let name = self.label()?;
                match is_call {
                    true => self.call(vec![name].into())?,
                    false => function(&name.value, FunctionArguments::None),
                }
            }
            () if is_call => return self.keyword_call(),
            () => return Ok(None),
        }))
    }

    /// Subscripts and fields.
    fn accessed(&mut self, root: Expr) -> Result<Expr> {
        let mut access_chain = Vec::new();
        loop {
            access_chain.push(if self.symbol(b'[') {
                let subscript = self.subscript()?;
                self.expect(Token::Symbol(b']'))?;
                AccessExpr::Subscript(subscript)
            } else if self.symbol(b'.') {
                if self.token == Token::Operator("*") {
                    return Err(Error::unsupported("the fields of a row value"));
                }
                AccessExpr::Dot(Expr::Identifier(self.label()?))
            } else if access_chain.is_empty() {
                return Ok(root);
            } else {
                return Ok(Expr::CompoundFieldAccess { root: root.into(), access_chain });
            });
        }
    }

    fn subscript(&mut self) -> Result<Subscript> {
        let lower_bound = if self.is(b':') { None } else { Some(self.expr()?) };
        match (lower_bound, self.symbol(b':')) {
            (Some(index), false) => Ok(Subscript::Index { index }),
            (lower_bound, _) => {
                let upper_bound = if self.is(b']') { None } else { Some(self.expr()?) };
                Ok(Subscript::Slice { lower_bound, upper_bound, stride: None })
            }
        }
    }

    /// A subquery, a row, or one value. A query may itself begin with a parenthesis, which shows
    /// only after its first operand.
    pub(super) fn parenthesized(&mut self) -> Result<Expr> {
        self.enclosed(|parser| {
            if parser.is_query() {
                return parser.query().map(Expr::Subquery);
            }
            let mut values = parser.list(Self::expr)?;
            if values.len() > 1 {
                return Ok(Expr::Tuple(values));
            }
            match values.remove(0) {
                Expr::Subquery(first) => parser.query_from(first).map(Expr::Subquery),
                value => Ok(Expr::Nested(value.into())),
            }
        })
    }

    pub(super) fn subquery(&mut self) -> Result<Box<Query>> {
        self.enclosed(Self::query)
    }

    fn array(&mut self, named: bool) -> Result<Expr> {
        self.expect(Token::Symbol(b'['))?;
        let elem = match self.token {
            Token::Symbol(b']') => Vec::new(),
            Token::Symbol(b'[') => self.list(|it| it.nested(|it| it.array(false)))?,
            _ => self.list(Self::expr)?,
        };
        self.expect(Token::Symbol(b']')).map(|()| Expr::Array(Array { elem, named }))
    }

    fn case(&mut self) -> Result<Expr> {
        let operand = if self.is_word("when") { None } else { Some(self.expr()?.into()) };
        let mut conditions = Vec::new();
        while conditions.is_empty() || self.is_word("when") {
            self.expect_words("when")?;
            let condition = self.expr()?;
            self.expect_words("then")?;
            conditions.push(CaseWhen { condition, result: self.expr()? });
        }
        let else_result = self.clause("else", Self::expr)?.map(Box::new);
        self.expect_words("end")?;
        let (case_token, end_token) = (AttachedToken::empty(), AttachedToken::empty());
        Ok(Expr::Case { case_token, end_token, operand, conditions, else_result })
    }

    pub(super) fn number(&mut self) -> Result<String> {
        let Token::Number(number) = self.token else { return Err(self.unexpected()) };
        if self.after.is_touching(|byte| byte.is_ascii_alphabetic() || byte == b'_') && !self.is_lax
        {
            return Err(syntax_error(&format!("trailing junk after numeric literal {number:.80}")));
        }
        self.advance();
        Ok(number.into())
    }

    pub(super) fn is_string(&self) -> bool {
        matches!(self.token, Token::Text(_) | Token::Escaped(_) | Token::Verbatim(_))
            || self.is_unicode(b'\'')
    }

    pub(super) fn string(&mut self) -> Result<String> {
        if self.is_unicode(b'\'') {
            return self.unicode();
        }
        if !self.is_string() {
            return Err(self.unexpected());
        }
        let string = if self.is_lax {
            // In format 1 no string goes on in the next line.
            let text = self.before.rest();
            Lexer::new(&text[..text.len() - self.after.rest().len()]).value()
        } else {
            self.after = self.before;
            self.after.value()
        };
        self.advance();
        string
    }

    /// Whether `U&` and this quote come next.
    pub(super) fn is_unicode(&self, quote: u8) -> bool {
        self.is_word("u") && self.before.rest().as_bytes()[1..].starts_with(&[b'&', quote])
    }

    /// `U&'d\0061t\+000061' [UESCAPE '\']`, or the same in double quotes.
    pub(super) fn unicode(&mut self) -> Result<String> {
        self.after.next();
        let written = self.after.value()?;
        self.advance();
        let escape = self.clause("uescape", |it| it.nested(Self::string))?.unwrap_or("\\".into());
        let is_allowed = |c: char| !c.is_ascii_hexdigit() && !"+'\" \t\n\r".contains(c);
        if escape.len() != 1 || !escape.starts_with(is_allowed) {
            return Err(syntax_error("invalid Unicode escape character"));
        }
        resolve_unicode(&written, &escape).ok_or_else(|| syntax_error("invalid Unicode escape"))
    }
}

fn resolve_unicode(mut rest: &str, escape: &str) -> Option<String> {
    let mut units = Vec::new();
    while let Some((plain, after)) = rest.split_once(escape) {
        units.extend(plain.encode_utf16());
        if let Some(after) = after.strip_prefix(escape) {
            units.extend(escape.encode_utf16());
            rest = after;
            continue;
        }
        let digits;
        (digits, rest) = match after.strip_prefix('+') {
            Some(long) => long.split_at_checked(6)?,
            None => after.split_at_checked(4)?,
        };
        let code = digits.chars().try_fold(0, |sum, digit| Some(sum * 16 + digit.to_digit(16)?))?;
        match u16::try_from(code) {
            Ok(0) => return None,
            Ok(unit) => units.push(unit),
            Err(_) => units.extend_from_slice(char::from_u32(code)?.encode_utf16(&mut [0; 2])),
        }
    }
    units.extend(rest.encode_utf16());
    String::from_utf16(&units).ok()
}
