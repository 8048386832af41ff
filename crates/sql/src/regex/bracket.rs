//! Sets of characters, as the `C` collation has them: only ASCII has letters, digits and cases.

use regex_syntax::hir::{ClassUnicode, ClassUnicodeRange};
use tidemark_base::{Error, Result};

use super::invalid;
use super::syntax::{Escape, Reader};

pub(super) fn range(first: char, last: char) -> ClassUnicode {
    ClassUnicode::new([ClassUnicodeRange::new(first, last)])
}

pub(super) fn named_class(name: &str) -> Result<ClassUnicode> {
    let has: fn(&char) -> bool = match name {
        "alnum" => char::is_ascii_alphanumeric,
        "alpha" => char::is_ascii_alphabetic,
        "ascii" => char::is_ascii,
        "blank" => |c| matches!(c, ' ' | '\t'),
        "cntrl" => |c| c.is_control(),
        "digit" => char::is_ascii_digit,
        "graph" => char::is_ascii_graphic,
        "lower" => char::is_ascii_lowercase,
        "print" => |c| matches!(c, ' '..='~'),
        "punct" => char::is_ascii_punctuation,
        "space" => |c| matches!(c, ' ' | '\t'..='\r'),
        "upper" => char::is_ascii_uppercase,
        "word" => |c| c.is_ascii_alphanumeric() || *c == '_',
        "xdigit" => char::is_ascii_hexdigit,
        _ => return Err(invalid("invalid character class")),
    };
    Ok(ClassUnicode::new(('\0'..='\u{9f}').filter(has).map(|c| ClassUnicodeRange::new(c, c))))
}

fn unclosed() -> Error {
    invalid("brackets [] not balanced")
}

impl Reader<'_> {
    /// What follows a `[`.
    pub fn bracket(&mut self) -> Result<ClassUnicode> {
        let (is_negated, mut members) = (self.take("^"), Vec::new());
        let bad_range = || invalid("invalid character range");
        let is_range = |rest: &str| rest.starts_with('-') && !rest.starts_with("-]");
        while members.is_empty() || !self.take("]") {
            if !members.is_empty() && is_range(self.rest) {
                return Err(bad_range());
            }
            match self.member()? {
                Escape::Char(first) if is_range(self.rest) && self.take("-") => {
                    match self.member()? {
                        Escape::Char(last) if first <= last => {
                            members.push(ClassUnicodeRange::new(first, last));
                        }
                        _ => return Err(bad_range()),
                    }
                }
                Escape::Char(only) => members.push(ClassUnicodeRange::new(only, only)),
                Escape::Class(class) => members.extend(class.ranges()),
                Escape::Constraint(_) => return Err(invalid("invalid escape \\ sequence")),
            }
        }
        let class = self.in_both_cases(ClassUnicode::new(members));
        Ok(if is_negated { self.all_but(class) } else { class })
    }

    fn member(&mut self) -> Result<Escape> {
        let first = self.next_char().ok_or_else(unclosed)?;
        let mark = match (first, self.rest.chars().next()) {
            ('\\', _) => return self.escape(),
            ('[', Some(mark @ (':' | '.' | '='))) => mark,
            _ => return Ok(Escape::Char(first)),
        };
        let name;
        (name, self.rest) = self.rest[1..].split_once(&format!("{mark}]")).ok_or_else(unclosed)?;
        match (mark, name.parse()) {
            (':', _) => named_class(name).map(Escape::Class),
            ('.', Ok(only)) => Ok(Escape::Char(only)),
            (_, Ok(only)) => Ok(Escape::Class(range(only, only))),
            _ => Err(Error::unsupported("a named collating element in a regular expression")),
        }
    }

    pub fn all_but(&self, mut class: ClassUnicode) -> ClassUnicode {
        if self.options.skips_newlines {
            class.union(&range('\n', '\n'));
        }
        class.negate();
        class
    }

    /// Adds each letter's other case, if case is ignored.
    pub fn in_both_cases(&self, mut class: ClassUnicode) -> ClassUnicode {
        if self.options.ignores_case {
            let ascii = class.iter().flat_map(|range| range.start()..=range.end().min('z'));
            let others =
                ascii.filter(char::is_ascii_alphabetic).map(|c| char::from(c as u8 ^ 0x20));
            class.union(&ClassUnicode::new(others.map(|c| ClassUnicodeRange::new(c, c))));
        }
        class
    }
}
