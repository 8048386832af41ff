//! Operators, by PostgreSQL's precedence.

use datafusion::sql::sqlparser::ast::{BinaryOperator, DataType, Expr, UnaryOperator};
use tidemark_base::{Error, Result};

use super::Parser;
use super::call::call;
use super::lexer::Token;
use super::operand::cast;

/// From the loosest to the tightest.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub(super) enum Precedence {
    None,
    Or,
    And,
    Not,
    Is,
    Comparison,
    /// BETWEEN, IN, LIKE and SIMILAR TO.
    Pattern,
    /// Every operator that is not named here, such as `||`, `~` and `<<`.
    Other,
    Sum,
    Product,
    Power,
    AtTimeZone,
    Collate,
    Sign,
    Cast,
}

const PATTERN_WORDS: &[&str] = &["between", "in", "like", "ilike", "similar"];
/// In format 1 these bind as loosely as `=`.
const MATCHES: &[&str] = &["~", "~*", "!~", "!~*", "~~", "~~*", "!~~", "!~~*"];

impl Parser<'_> {
    pub(super) fn expr(&mut self) -> Result<Expr> {
        self.expr_above(Precedence::None)
    }

    /// An expression whose operators all bind tighter than `floor`.
    pub(super) fn expr_above(&mut self, floor: Precedence) -> Result<Expr> {
        self.nested(|parser| {
            let mut left = parser.prefixed()?;
            while let Some(precedence) = parser.precedence().filter(|&next| next > floor) {
                left = parser.infix(left, precedence)?;
                parser.grow()?;
            }
            Ok(left)
        })
    }

    fn prefixed(&mut self) -> Result<Expr> {
        let (op, precedence) = match self.token {
            Token::Operator("-") => (UnaryOperator::Minus, Precedence::Sign),
            Token::Operator("+") => (UnaryOperator::Plus, Precedence::Sign),
            Token::Word(_)
                if self.is_lax && self.is_word("not") && self.ahead().is_word("exists") =>
            {
                self.advance();
                // The graph depends on whether the negation is a part of the test.
                return Ok(match self.expr_above(Precedence::Cast)? {
                    Expr::Exists { subquery, .. } => Expr::Exists { subquery, negated: true },
                    other => Expr::UnaryOp { op: UnaryOperator::Not, expr: other.into() },
                });
            }
            Token::Word(_) if self.is_word("not") => (UnaryOperator::Not, Precedence::Not),
            _ if self.precedence_of_symbol() == Some(Precedence::Other) => {
                let op = match self.operator()? {
                    "-" => UnaryOperator::Minus,
                    "+" => UnaryOperator::Plus,
                    "~" => UnaryOperator::BitwiseNot,
                    "@" => UnaryOperator::PGAbs,
                    "|/" => UnaryOperator::PGSquareRoot,
                    "||/" => UnaryOperator::PGCubeRoot,
                    other => return Err(Error::unsupported(format!("operator {other}"))),
                };
                return Ok(Expr::UnaryOp { op, expr: self.expr_above(Precedence::Other)?.into() });
            }
            _ => return self.operand(),
        };
        self.advance();
        Ok(Expr::UnaryOp { op, expr: self.expr_above(precedence)?.into() })
    }

    fn precedence_of_symbol(&self) -> Option<Precedence> {
        Some(match self.token {
            Token::Operator("=>" | ":=") => return None,
            Token::Operator("::") => Precedence::Cast,
            Token::Operator("^") => Precedence::Power,
            Token::Operator("*" | "/" | "%") => Precedence::Product,
            Token::Operator("+" | "-") => Precedence::Sum,
            Token::Operator("=" | "<>" | "!=" | "<" | "<=" | ">" | ">=") => Precedence::Comparison,
            Token::Operator("==") if self.is_lax => Precedence::Comparison,
            Token::Operator(_) => Precedence::Other,
            _ if self.is_word("operator") && self.ahead().is(b'(') => Precedence::Other,
            _ => return None,
        })
    }

    /// That of the operator that comes next, if one does.
    fn precedence(&self) -> Option<Precedence> {
        if self.is_lax && matches!(self.token, Token::Operator(it) if MATCHES.contains(&it)) {
            return Some(Precedence::Comparison);
        }
        if !matches!(self.token, Token::Word(_)) {
            return self.precedence_of_symbol();
        }
        let next = self.ahead();
        Some(match () {
            () if self.is_word("notnull") || self.is_word("isnull") && !self.is_lax => {
                Precedence::Is
            }
            () if self.is_lax && self.is_word("not") && next.is_word("null") => Precedence::Is,
            // With no operand after it, the word is the name of a result column.
            () if matches!(next.token, Token::End | Token::Symbol(b',' | b')' | b';')) => None?,
            () if next.is_word("from") => None?,
            () if self.is_word("and") => Precedence::And,
            () if self.is_word("or") => Precedence::Or,
            () if self.is_word("is") => Precedence::Is,
            () if self.is_word("similar") && !next.is_word("to") => None?,
            () if self.among(PATTERN_WORDS).is_some() => Precedence::Pattern,
            () if self.is_word("not") && next.among(PATTERN_WORDS).is_some() => Precedence::Pattern,
            () if self.is_word("at") && next.is_word("time") => Precedence::AtTimeZone,
            () if self.is_word("collate") => Precedence::Collate,
            () if self.is_word("overlaps") => Precedence::Cast,
            () => self.precedence_of_symbol()?,
        })
    }

    fn infix(&mut self, left: Expr, precedence: Precedence) -> Result<Expr> {
        let op = match precedence {
            Precedence::Is => return self.is_test(left.into()),
            Precedence::Pattern => return self.pattern_test(left.into()),
            Precedence::AtTimeZone => {
                self.expect_words("at time zone")?;
                return Ok(call("timezone", vec![self.expr_above(precedence)?, left]));
            }
            Precedence::Collate => {
                self.advance();
                return Ok(Expr::Collate { expr: left.into(), collation: self.qualified_name()? });
            }
            Precedence::Cast => {
                self.refuse("overlaps", "OVERLAPS")?;
                self.advance();
                return Ok(cast(left, self.data_type()?));
            }
            Precedence::And if self.words("and") => BinaryOperator::And,
            Precedence::Or if self.words("or") => BinaryOperator::Or,
            _ => match self.operator()? {
                "==" if self.is_lax => BinaryOperator::Eq,
                symbol => binary_operator(symbol),
            },
        };
        if precedence > Precedence::And && self.is_quantifier() {
            return self.quantified(left.into(), op);
        }
        Ok(Expr::BinaryOp { left: left.into(), op, right: self.right_operand(precedence)? })
    }

    /// Comparisons and tests do not chain: `a < b < c` is an error.
    fn right_operand(&mut self, precedence: Precedence) -> Result<Box<Expr>> {
        let operand = self.expr_above(precedence)?;
        let chains = self.is_lax || !(Precedence::Is..=Precedence::Pattern).contains(&precedence);
        match chains || self.precedence() != Some(precedence) {
            true => Ok(operand.into()),
            false => Err(self.unexpected()),
        }
    }

    fn is_quantifier(&self) -> bool {
        self.among(&["any", "some", "all"]).is_some()
    }

    fn quantified(&mut self, left: Box<Expr>, compare_op: BinaryOperator) -> Result<Expr> {
        let all = self.is_word("all");
        self.advance();
        let right = match self.parenthesized()? {
            Expr::Nested(array) => array,
            other => other.into(),
        };
        Ok(match all {
            true => Expr::AllOp { left, compare_op, right },
            false => Expr::AnyOp { left, compare_op, right, is_some: false },
        })
    }

    fn is_test(&mut self, value: Box<Expr>) -> Result<Expr> {
        type Test = fn(Box<Expr>) -> Expr;
        const TESTS: [(&str, Test); 10] = [
            ("is null", Expr::IsNull),
            ("is not null", Expr::IsNotNull),
            ("isnull", Expr::IsNull),
            ("notnull", Expr::IsNotNull),
            ("is true", Expr::IsTrue),
            ("is not true", Expr::IsNotTrue),
            ("is false", Expr::IsFalse),
            ("is not false", Expr::IsNotFalse),
            ("is unknown", Expr::IsUnknown),
            ("is not unknown", Expr::IsNotUnknown),
        ];
        if let Some(test) = self.choice(TESTS) {
            return Ok(test(value));
        }
        if self.is_lax && self.words("not null") {
            return Ok(Expr::IsNotNull(value));
        }
        self.expect_words("is")?;
        let test = if self.words("not") { Expr::IsNotDistinctFrom } else { Expr::IsDistinctFrom };
        let others = ["document", "json", "normalized", "nfc", "nfd", "nfkc", "nfkd"];
        if let Some(word) = self.among(&others) {
            return Err(Error::unsupported(format!("IS {}", word.to_uppercase())));
        }
        self.expect_words("distinct from")?;
        // In format 1 a further test belongs to the right side.
        let floor = if self.is_lax { Precedence::Not } else { Precedence::Is };
        Ok(test(value, self.right_operand(floor)?))
    }

    fn pattern_test(&mut self, expr: Box<Expr>) -> Result<Expr> {
        use BinaryOperator::*;
        let negated = self.words("not");
        if self.words("in") {
            return Ok(match self.parenthesized()? {
                Expr::Subquery(subquery) => Expr::InSubquery { expr, subquery, negated },
                Expr::Tuple(list) => Expr::InList { expr, list, negated },
                Expr::Nested(only) => Expr::InList { expr, list: vec![*only], negated },
                only => Expr::InList { expr, list: vec![only], negated },
            });
        }
        if self.words("between") {
            self.refuse("symmetric", "BETWEEN SYMMETRIC")?;
            self.words("asymmetric");
            let low = self.expr_above(Precedence::Not)?.into();
            self.expect_words("and")?;
            let high = self.right_operand(Precedence::Pattern)?;
            return Ok(Expr::Between { expr, negated, low, high });
        }
        let ops = self.choice([
            ("like", (PGLikeMatch, PGNotLikeMatch)),
            ("ilike", (PGILikeMatch, PGNotILikeMatch)),
            ("similar to", (PGRegexMatch, PGRegexNotMatch)),
        ]);
        let (plain, opposite) = ops.ok_or_else(|| self.unexpected())?;
        let is_similar = plain == PGRegexMatch;
        let op = if negated { opposite } else { plain };
        if self.is_quantifier() && !is_similar {
            return self.quantified(expr, op);
        }
        let mut args = vec![*self.right_operand(Precedence::Pattern)?];
        args.extend(self.clause("escape", |it| it.expr_above(Precedence::Pattern))?);
        let right = match (is_similar, args.len()) {
            (true, _) => call("similar_to_escape", args),
            (false, 2) => call("like_escape", args),
            (false, _) => args.remove(0),
        };
        // The tree prints these as operators, which bind tighter than the words do.
        let (left, right) = (Expr::Nested(expr).into(), Expr::Nested(right.into()).into());
        Ok(Expr::Nested(Expr::BinaryOp { left, op, right }.into()))
    }
}

impl<'a> Parser<'a> {
    /// Takes an operator's symbol, which may be written `OPERATOR(pg_catalog.+)`.
    pub(super) fn operator(&mut self) -> Result<&'a str> {
        let symbol = |parser: &mut Self| match parser.token {
            Token::Operator(symbol) => {
                parser.advance();
                Ok(symbol)
            }
            _ => Err(parser.unexpected()),
        };
        if !self.words("operator") {
            return symbol(self);
        }
        self.enclosed(|parser| {
            if parser.is_name() {
                if super::identifier(&parser.name()?) != "pg_catalog" {
                    return Err(Error::unsupported("an operator outside pg_catalog"));
                }
                parser.expect(Token::Symbol(b'.'))?;
            }
            symbol(parser)
        })
    }

    /// A value, as an integer.
    pub(super) fn integer_expr(&mut self) -> Result<Expr> {
        Ok(cast(Expr::Nested(self.expr()?.into()), DataType::Int(None)))
    }
}

fn binary_operator(symbol: &str) -> BinaryOperator {
    use BinaryOperator::*;
    match symbol {
        "+" => Plus,
        "-" => Minus,
        "*" => Multiply,
        "/" => Divide,
        "%" => Modulo,
        "^" => PGExp,
        "=" => Eq,
        "<>" | "!=" => NotEq,
        "<" => Lt,
        "<=" => LtEq,
        ">" => Gt,
        ">=" => GtEq,
        "||" => StringConcat,
        "&" => BitwiseAnd,
        "|" => BitwiseOr,
        "#" => PGBitwiseXor,
        "<<" => PGBitwiseShiftLeft,
        ">>" => PGBitwiseShiftRight,
        "~" => PGRegexMatch,
        "~*" => PGRegexIMatch,
        "!~" => PGRegexNotMatch,
        "!~*" => PGRegexNotIMatch,
        "~~" => PGLikeMatch,
        "~~*" => PGILikeMatch,
        "!~~" => PGNotLikeMatch,
        "!~~*" => PGNotILikeMatch,
        "^@" => PGStartsWith,
        other => Custom(other.into()),
    }
}
