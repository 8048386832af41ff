//! Reading a pattern.

use regex_syntax::hir::{Class, ClassUnicode, Hir, Look};
use tidemark_base::{Code, Error, Result};

use super::bracket::{named_class, range};
use super::tree::{Greed, Node};
use super::{invalid, too_large};

const MAX_NESTING: usize = 40;
const MAX_COUNT: u32 = 255;

#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) struct Options {
    pub(crate) is_global: bool,
    pub(super) ignores_case: bool,
    /// Whether `.` and `[^x]` pass over a newline.
    pub(super) skips_newlines: bool,
    /// Whether `^` and `$` match at a newline.
    has_lines: bool,
    is_expanded: bool,
    is_literal: bool,
}

impl Options {
    /// Reads the flags of a function such as `regexp_replace`.
    pub(crate) fn parse(flags: &str) -> Result<Self> {
        let mut options = Self { is_global: flags.contains('g'), ..Self::default() };
        for flag in flags.chars().filter(|&flag| flag != 'g') {
            if !options.set(flag)? {
                let message = format!("invalid regular expression option: \"{flag}\"");
                return Err(Code::INVALID_PARAMETER.error(message));
            }
        }
        match options.is_literal
            && (options.is_expanded || options.has_lines || options.skips_newlines)
        {
            true => Err(invalid("invalid argument to regex function")),
            false => Ok(options),
        }
    }

    /// Returns whether there is such a flag.
    fn set(&mut self, flag: char) -> Result<bool> {
        match flag {
            'c' | 'i' => self.ignores_case = flag == 'i',
            't' | 'x' => self.is_expanded = flag == 'x',
            'm' | 'n' | 'p' | 's' | 'w' => {
                self.skips_newlines = matches!(flag, 'm' | 'n' | 'p');
                self.has_lines = matches!(flag, 'm' | 'n' | 'w');
            }
            'q' => self.is_literal = true,
            'b' | 'e' => return Err(Error::unsupported("a basic or extended regular expression")),
            _ => return Ok(false),
        }
        Ok(true)
    }
}

/// The least and most repetitions. An exact number of them prefers nothing.
type Quantifier = (u32, Option<u32>, Option<Greed>);

/// What a backslash and the characters after it stand for.
pub(super) enum Escape {
    Char(char),
    Class(ClassUnicode),
    Constraint(Look),
}

pub(super) struct Reader<'a> {
    pub rest: &'a str,
    pub options: Options,
    groups: usize,
}

/// A pattern's tree, and how many groups it has.
pub(super) fn parse(pattern: &str, options: Options) -> Result<(Node, usize)> {
    let mut reader = Reader { rest: pattern, options, groups: 0 };
    reader.embedded_options()?;
    if reader.options.is_literal {
        let chars = reader.rest.chars().map(|c| reader.set(range(c, c)));
        return Ok((Node::plain(Hir::concat(chars.collect())), 0));
    }
    let root = reader.branches(0)?;
    if reader.rest.is_empty() { Ok((root, reader.groups)) } else { Err(unbalanced()) }
}

fn unbalanced() -> Error {
    invalid("parentheses () not balanced")
}

impl Reader<'_> {
    pub fn take(&mut self, text: &str) -> bool {
        self.rest.strip_prefix(text).map(|rest| self.rest = rest).is_some()
    }

    pub fn next_char(&mut self) -> Option<char> {
        let next = self.rest.chars().next()?;
        self.rest = &self.rest[next.len_utf8()..];
        Some(next)
    }

    fn embedded_options(&mut self) -> Result<()> {
        if self.options.is_literal || self.take("***=") {
            self.options.is_literal = true;
            return Ok(());
        }
        self.take("***:");
        if let [b'(', b'?', b'a'..=b'z' | b'A'..=b'Z', ..] = self.rest.as_bytes() {
            self.take("(?");
            while !self.take(")") {
                if !self.next_char().map_or(Ok(false), |flag| self.options.set(flag))? {
                    return Err(invalid("invalid embedded option"));
                }
            }
        }
        Ok(())
    }

    fn skip_blanks(&mut self) {
        while self.options.is_expanded {
            self.rest = self.rest.trim_start_matches([' ', '\t', '\n', '\x0b', '\x0c', '\r']);
            if !self.take("#") {
                break;
            }
            self.rest = self.rest.split_once('\n').map_or("", |(_, rest)| rest);
        }
    }

    fn skip_comments(&mut self) {
        self.skip_blanks();
        while self.take("(?#") {
            self.rest = self.rest.split_once(')').map_or("", |(_, rest)| rest);
            self.skip_blanks();
        }
    }

    fn branches(&mut self, depth: usize) -> Result<Node> {
        if depth > MAX_NESTING {
            return Err(too_large());
        }
        let (mut branches, mut atoms) = (Vec::new(), Vec::new());
        loop {
            self.skip_comments();
            if self.rest.is_empty() || self.rest.starts_with(['|', ')']) {
                branches.push(Node::sequence(std::mem::take(&mut atoms)));
                if !self.take("|") {
                    return Ok(Node::either(branches));
                }
            } else {
                atoms.push(self.quantified_atom(depth)?);
            }
        }
    }

    fn quantified_atom(&mut self, depth: usize) -> Result<Node> {
        let constraint = |look| Ok(Node::plain(Hir::look(look)));
        if self.quantifier()?.is_some() {
            return Err(invalid("quantifier operand invalid"));
        }
        let lines = self.options.has_lines;
        let atom = match self.next_char().ok_or_else(unbalanced)? {
            '(' => self.group(depth)?,
            '^' => return constraint(if lines { Look::StartLF } else { Look::Start }),
            '$' => return constraint(if lines { Look::EndLF } else { Look::End }),
            '[' if self.take("[:<:]]") => return constraint(Look::WordStartAscii),
            '[' if self.take("[:>:]]") => return constraint(Look::WordEndAscii),
            '[' => Node::plain(Hir::class(Class::Unicode(self.bracket()?))),
            '.' => Node::plain(Hir::class(Class::Unicode(self.all_but(ClassUnicode::empty())))),
            '\\' => match self.escape()? {
                Escape::Constraint(look) => return constraint(look),
                Escape::Class(class) => Node::plain(self.set(class)),
                Escape::Char(c) => Node::plain(self.set(range(c, c))),
            },
            c => Node::plain(self.set(range(c, c))),
        };
        self.skip_comments();
        Ok(match self.quantifier()? {
            Some((min, max, greed)) => atom.repeated(min, max, greed),
            None => atom,
        })
    }

    fn set(&self, class: ClassUnicode) -> Hir {
        Hir::class(Class::Unicode(self.in_both_cases(class)))
    }

    fn group(&mut self, depth: usize) -> Result<Node> {
        if ["?=", "?!", "?<=", "?<!"].iter().any(|start| self.rest.starts_with(start)) {
            return Err(Error::unsupported("look-ahead or look-behind in a regular expression"));
        }
        let number = (!self.take("?:")).then(|| {
            self.groups += 1;
            self.groups
        });
        let inner = self.branches(depth + 1)?;
        match (self.take(")"), number) {
            (false, _) => Err(unbalanced()),
            (true, Some(number)) => Ok(inner.group(number)),
            (true, None) => Ok(inner),
        }
    }

    fn quantifier(&mut self) -> Result<Option<Quantifier>> {
        let before = self.rest;
        let (min, max, has_choice) = match self.next_char() {
            Some('*') => (0, None, true),
            Some('+') => (1, None, true),
            Some('?') => (0, Some(1), true),
            Some('{') if let Some(min) = self.count() => {
                let has_choice = self.take(",");
                let max = if has_choice { self.count() } else { Some(min) };
                if !self.take("}") || !(min..=MAX_COUNT).contains(&max.unwrap_or(min)) {
                    return Err(invalid("invalid repetition count(s)"));
                }
                (min, max, has_choice)
            }
            _ => {
                self.rest = before;
                return Ok(None);
            }
        };
        let greed = if self.take("?") { Greed::Shortest } else { Greed::Longest };
        Ok(Some((min, max, has_choice.then_some(greed))))
    }

    fn count(&mut self) -> Option<u32> {
        let mut count: Option<u32> = None;
        loop {
            self.skip_blanks();
            let Some(digit) = self.number(10, 1..=1) else { return count };
            count = Some(count.unwrap_or(0).saturating_mul(10).saturating_add(digit));
        }
    }

    fn number(&mut self, radix: u32, digits: std::ops::RangeInclusive<usize>) -> Option<u32> {
        let length =
            self.rest.chars().take(*digits.end()).take_while(|c| c.is_digit(radix)).count();
        let number = u32::from_str_radix(&self.rest[..length], radix).ok();
        number.filter(|_| digits.contains(&length)).inspect(|_| self.rest = &self.rest[length..])
    }

    /// What follows a backslash.
    pub fn escape(&mut self) -> Result<Escape> {
        let (before, wrong) = (self.rest, || invalid("invalid escape \\ sequence"));
        let code = match self.next_char().ok_or_else(wrong)? {
            'A' => return Ok(Escape::Constraint(Look::Start)),
            'Z' => return Ok(Escape::Constraint(Look::End)),
            'm' => return Ok(Escape::Constraint(Look::WordStartAscii)),
            'M' => return Ok(Escape::Constraint(Look::WordEndAscii)),
            'y' => return Ok(Escape::Constraint(Look::WordAscii)),
            'Y' => return Ok(Escape::Constraint(Look::WordAsciiNegate)),
            letter @ ('d' | 's' | 'w' | 'D' | 'S' | 'W') => {
                let mut class = named_class(match letter {
                    'd' | 'D' => "digit",
                    's' | 'S' => "space",
                    _ => "word",
                })?;
                if letter.is_ascii_uppercase() {
                    class.negate();
                }
                return Ok(Escape::Class(class));
            }
            letter if let Some(place) = "abtnvfr".find(letter) => Some(7 + place as u32),
            'B' => Some('\\'.into()),
            'e' => Some(0x1b),
            'c' => self.next_char().map(|c| u32::from(c) & 0x1f),
            'u' => self.number(16, 4..=4),
            'U' => self.number(16, 8..=8),
            'x' => self.number(16, 1..=255),
            first @ '0'..='9' => {
                self.rest = before;
                let number = self.number(10, 1..=9).unwrap_or(0) as usize;
                if first != '0' && (number < 10 || number <= self.groups) {
                    return Err(Error::unsupported("a back-reference in a regular expression"));
                }
                self.rest = before;
                self.number(8, 1..=if first <= '3' { 3 } else { 2 })
            }
            other => Some(other).filter(|c| !c.is_ascii_alphabetic()).map(u32::from),
        };
        let refusal = || Error::unsupported("a code that is no character in a regular expression");
        char::from_u32(code.ok_or_else(wrong)?).map(Escape::Char).ok_or_else(refusal)
    }
}
