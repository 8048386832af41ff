//! PostgreSQL's lexical rules, for the parser and for the gateway, which splits a text into
//! statements and reads the commands that need no planner. Tokens borrow from the text.

use std::fmt::Write;
use std::num::NonZeroUsize;

use tidemark_base::{Code, Error, Result};

use super::position::AT_BYTE;
use crate::value::{excerpt, utf8};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Token<'a> {
    Word(&'a str),
    /// Between double quotes, which are still doubled.
    Quoted(&'a str),
    /// Between single quotes, which are still doubled.
    Text(&'a str),
    /// Between the quotes of `E'...'`.
    Escaped(&'a str),
    /// Between dollar quotes.
    Verbatim(&'a str),
    Number(&'a str),
    Symbol(u8),
    /// Only from [`Lexer::next_in_query`]. Elsewhere each of its characters is a symbol.
    Operator(&'a str),
    /// A quote or comment that never ends.
    Unclosed,
    End,
}

/// A place in a text. A copy of it looks ahead.
#[derive(Clone, Copy)]
pub struct Lexer<'a> {
    rest: &'a str,
    /// The address of a client's text, if this is a part of one.
    origin: Option<NonZeroUsize>,
}

impl<'a> Lexer<'a> {
    pub fn new(text: &'a str) -> Self {
        Self { rest: text.strip_prefix('\u{feff}').unwrap_or(text), origin: None }
    }

    pub(super) fn locating(text: &'a str) -> Self {
        Self { origin: NonZeroUsize::new(text.as_ptr().addr()), ..Self::new(text) }
    }

    /// A lexer for a text that this one has given.
    pub fn part(self, text: &'a str) -> Self {
        Self { origin: self.origin, ..Self::new(text) }
    }

    /// The text from the next token on.
    pub fn rest(mut self) -> &'a str {
        self.skip_blanks();
        self.rest
    }

    /// The text of the next statement that is not empty, without the comments around it.
    pub fn next_statement(&mut self) -> Option<&'a str> {
        while self.symbol(b';') {}
        let start = self.rest();
        let mut length = 0;
        while !matches!(self.next(), Token::End | Token::Symbol(b';')) {
            length = start.len() - self.rest.len();
        }
        (length > 0).then(|| &start[..length])
    }

    /// How much follows the last token, blanks and comments included.
    pub fn unread_bytes(self) -> usize {
        self.rest.len()
    }

    pub fn peek(mut self) -> Token<'a> {
        self.next()
    }

    #[expect(clippy::should_implement_trait, reason = "the end is a token too")]
    pub fn next(&mut self) -> Token<'a> {
        self.skip_blanks();
        let text = self.rest;
        let run = |wanted: fn(u8) -> bool| text.bytes().take_while(|&byte| wanted(byte)).count();
        let token = match text.as_bytes() {
            [] => Some((Token::End, 0)),
            [b'/', b'*', ..] => None,
            [b'\'', ..] => closing(text, 1, false).map(|n| (Token::Text(&text[1..n]), n + 1)),
            [b'"', ..] => closing(text, 1, false).map(|n| (Token::Quoted(&text[1..n]), n + 1)),
            [b'e' | b'E', b'\'', ..] => {
                closing(text, 2, true).map(|n| (Token::Escaped(&text[2..n]), n + 1))
            }
            [b'$', ..] => dollar_quoted(text),
            [b'0'..=b'9', ..] => {
                let length = run(|byte| byte.is_ascii_digit() || byte == b'.');
                Some((Token::Number(&text[..length]), length))
            }
            &[first, ..] if is_in_word(first) => {
                let length = run(|byte| is_in_word(byte) || byte == b'$');
                Some((Token::Word(&text[..length]), length))
            }
            &[first, ..] => Some((Token::Symbol(first), 1)),
        };
        let (token, length) = token.unwrap_or((Token::Unclosed, text.len()));
        self.rest = &text[length..];
        token
    }

    /// As [`Self::next`], with whole operators and numbers.
    pub(super) fn next_in_query(&mut self) -> Token<'a> {
        self.skip_blanks();
        let (token, length): (fn(_) -> _, _) = match self.rest.as_bytes() {
            bytes @ ([b'0'..=b'9', ..] | [b'.', b'0'..=b'9', ..]) => {
                (Token::Number, number_length(bytes))
            }
            [b':', b':' | b'=', ..] => (Token::Operator, 2),
            bytes if let length @ 1.. = operator_length(bytes) => (Token::Operator, length),
            _ => return self.next(),
        };
        let text;
        (text, self.rest) = self.rest.split_at(length);
        token(text)
    }

    /// Whether such a byte follows the last token, with no space between.
    pub(super) fn is_touching(self, wanted: fn(u8) -> bool) -> bool {
        self.rest.bytes().next().is_some_and(wanted)
    }

    /// A string and those that continue it, each on a later line.
    fn continued(&mut self, first: &'a str, has_escapes: bool) -> Vec<&'a str> {
        let mut pieces = vec![first];
        loop {
            let next = self.rest();
            let gap = &self.rest[..self.rest.len() - next.len()];
            let continues = next.starts_with('\'') && gap.contains(['\n', '\r']);
            let Some(end) = continues.then(|| closing(next, 1, has_escapes)).flatten() else {
                return pieces;
            };
            pieces.push(&next[1..end]);
            self.rest = &next[end + 1..];
        }
    }

    fn skip_blanks(&mut self) {
        loop {
            self.rest = self.rest.trim_ascii_start();
            let length = match self.rest.as_bytes() {
                [b'-', b'-', ..] => self.rest.find(['\n', '\r']).or(Some(self.rest.len())),
                bytes @ [b'/', b'*', ..] => comment_length(bytes),
                _ => None,
            };
            let Some(length) = length else { return };
            self.rest = &self.rest[length..];
        }
    }

    /// Takes these lower-case words, which are separated by spaces, if they all come next.
    pub fn words(&mut self, words: &str) -> bool {
        let mut ahead = *self;
        let is_next = |word| matches!(ahead.next(), Token::Word(w) if w.eq_ignore_ascii_case(word));
        let found = words.split(' ').all(is_next);
        if found {
            *self = ahead;
        }
        found
    }

    pub fn expect_words(&mut self, words: &str) -> Result<()> {
        if self.words(words) { Ok(()) } else { Err(self.unexpected()) }
    }

    /// Takes a symbol, if it comes next.
    pub fn symbol(&mut self, symbol: u8) -> bool {
        let mut ahead = *self;
        let found = ahead.next() == Token::Symbol(symbol);
        if found {
            *self = ahead;
        }
        found
    }

    pub fn expect_symbol(&mut self, symbol: u8) -> Result<()> {
        if self.symbol(symbol) { Ok(()) } else { Err(self.unexpected()) }
    }

    pub fn is_at_end(self) -> bool {
        self.rest().is_empty()
    }

    /// Takes a name, which is folded to lower case unless it is quoted.
    pub fn name(&mut self) -> Result<String> {
        let before = *self;
        match self.next() {
            Token::Word(word) => Ok(word.to_ascii_lowercase()),
            Token::Quoted(name) if !name.is_empty() => Ok(name.replace("\"\"", "\"")),
            _ => Err(before.unexpected()),
        }
    }

    /// Takes a string, a signed number or a name.
    pub fn value(&mut self) -> Result<String> {
        let before = *self;
        match self.next() {
            Token::Text(text) => Ok(self.continued(text, false).concat().replace("''", "'")),
            Token::Escaped(text) => {
                let mut bytes = Vec::new();
                for piece in self.continued(text, true) {
                    unescape(piece.as_bytes(), true, &mut bytes);
                }
                utf8(&bytes).map(str::to_owned)
            }
            Token::Verbatim(text) | Token::Number(text) => Ok(text.into()),
            Token::Symbol(sign @ (b'+' | b'-')) => match self.next() {
                Token::Number(number) => Ok(format!("{}{number}", sign as char)),
                _ => Err(before.unexpected()),
            },
            _ => {
                *self = before;
                self.name()
            }
        }
    }

    /// Takes one or more items between commas.
    pub fn list<T>(&mut self, mut item: impl FnMut(&mut Self) -> Result<T>) -> Result<Vec<T>> {
        let mut items = vec![item(self)?];
        while self.symbol(b',') {
            items.push(item(self)?);
        }
        Ok(items)
    }

    /// Takes a list in parentheses.
    pub fn group<T>(&mut self, item: impl FnMut(&mut Self) -> Result<T>) -> Result<Vec<T>> {
        self.expect_symbol(b'(')?;
        let items = self.list(item)?;
        self.expect_symbol(b')').map(|()| items)
    }

    /// Takes the text up to the parenthesis that closes one already taken, and that too.
    pub fn enclosed(&mut self) -> Result<&'a str> {
        let (start, mut depth) = (self.rest(), 1usize);
        while depth > 0 {
            match self.next() {
                Token::Symbol(b'(') => depth += 1,
                Token::Symbol(b')') => depth -= 1,
                Token::End => return Err(self.unexpected()),
                _ => {}
            }
        }
        Ok(&start[..start.len() - self.rest.len() - 1])
    }

    /// Takes all that is left.
    pub fn take_rest(&mut self) -> Self {
        std::mem::replace(self, self.part(&self.rest[self.rest.len()..]))
    }

    /// The error for the next token.
    pub fn unexpected(mut self) -> Error {
        let start = self.rest();
        let mut message = match self.next() {
            Token::End => "syntax error at end of input".into(),
            Token::Unclosed => format!("unterminated quote or comment at {}", excerpt(start)),
            _ => {
                let token = &start[..start.len() - self.rest.len()];
                format!("syntax error at or near {}", excerpt(token))
            }
        };
        if let Some(byte) = self.origin.and_then(|it| start.as_ptr().addr().checked_sub(it.get())) {
            _ = write!(message, "{AT_BYTE}{byte}");
        }
        Code::SYNTAX_ERROR.error(message)
    }

    /// Gives a place to the error of an edited copy of this text: that of the last token which it may mean.
    pub fn locate(mut self, error: Error) -> Error {
        let mut found = None;
        while !self.is_at_end() {
            if (Self { origin: None, ..self }).unexpected() == error {
                found = Some(self);
            }
            self.next();
        }
        found.map_or(error, Self::unexpected)
    }
}

fn is_in_word(byte: u8) -> bool {
    byte.is_ascii_alphanumeric() || byte == b'_' || !byte.is_ascii()
}

fn number_length(bytes: &[u8]) -> usize {
    let digits_from = |mut at: usize| loop {
        match bytes[at..] {
            [b'0'..=b'9', b'_', b'0'..=b'9', ..] => at += 2,
            [b'0'..=b'9', ..] => at += 1,
            _ => return at,
        }
    };
    let whole = digits_from(0);
    let end = if bytes.get(whole) == Some(&b'.') { digits_from(whole + 1) } else { whole };
    match bytes[end..] {
        [b'e' | b'E', b'0'..=b'9', ..] => digits_from(end + 1),
        [b'e' | b'E', b'+' | b'-', b'0'..=b'9', ..] => digits_from(end + 2),
        _ => end,
    }
}

/// An operator stops at a comment. Unless it has a character that standard SQL lacks, it leaves
/// the signs at its end to the operand, so that `a<-1` is `a < -1`.
fn operator_length(bytes: &[u8]) -> usize {
    const MAX_BYTES: usize = 63;
    const RARE: &[u8] = b"~!@#%^&|`?";
    let goes_on = |&at: &usize| match bytes[at..] {
        [b'-', b'-', ..] | [b'/', b'*', ..] | [] => false,
        [byte, ..] => b"+-*/<>=".contains(&byte) || RARE.contains(&byte),
    };
    let run = &bytes[..(0..MAX_BYTES).take_while(goes_on).count()];
    if run.len() <= 1 || run.iter().any(|byte| RARE.contains(byte)) {
        return run.len();
    }
    run.iter().rposition(|byte| !b"+-".contains(byte)).map_or(1, |last| last + 1)
}

/// Where the quote that stands just before `start` is closed.
fn closing(text: &str, start: usize, has_escapes: bool) -> Option<usize> {
    let (bytes, mut at) = (text.as_bytes(), start);
    let quote = bytes[start - 1];
    loop {
        at += memchr::memchr2(quote, if has_escapes { b'\\' } else { quote }, bytes.get(at..)?)?;
        if bytes[at] == quote && bytes.get(at + 1) != Some(&quote) {
            return Some(at);
        }
        at += 2;
    }
}

fn dollar_quoted(text: &str) -> Option<(Token<'_>, usize)> {
    let tag_end = 1 + text.bytes().skip(1).take_while(|&byte| is_in_word(byte)).count();
    if !text[tag_end..].starts_with('$') || text[1..].starts_with(|c: char| c.is_ascii_digit()) {
        return Some((Token::Symbol(b'$'), 1));
    }
    let (tag, body) = text.split_at(tag_end + 1);
    body.find(tag).map(|length| (Token::Verbatim(&body[..length]), length + 2 * tag.len()))
}

fn comment_length(bytes: &[u8]) -> Option<usize> {
    let (mut at, mut depth) = (2, 1usize);
    while depth > 0 {
        match bytes.get(at..at + 2)? {
            b"/*" => (at, depth) = (at + 2, depth + 1),
            b"*/" => (at, depth) = (at + 2, depth - 1),
            _ => at += 1,
        }
    }
    Some(at)
}

/// A name as SQL that means exactly it.
pub fn quote(name: &str) -> String {
    format!("\"{}\"", name.replace('"', "\"\""))
}

/// Resolves the backslashes of an `E'...'` string, or of a field of COPY's text format.
pub fn unescape(mut text: &[u8], quotes_are_doubled: bool, out: &mut Vec<u8>) {
    fn number(text: &mut &[u8], radix: u32, max_digits: usize) -> u32 {
        let digits = text.iter().take(max_digits).map_while(|&byte| (byte as char).to_digit(radix));
        let (value, count) = digits.fold((0, 0), |(sum, n), digit| (sum * radix + digit, n + 1));
        *text = &text[count..];
        value
    }
    while let [byte, rest @ ..] = text {
        text = rest;
        let resolved = match (*byte, rest) {
            (b'\\', [b'0'..=b'7', ..]) => number(&mut text, 8, 3) as u8,
            (b'\\', [b'x', digit, ..]) if digit.is_ascii_hexdigit() => {
                text = &rest[1..];
                number(&mut text, 16, 2) as u8
            }
            (b'\\', [letter @ (b'u' | b'U'), after @ ..]) if quotes_are_doubled => {
                text = after;
                let digits = if *letter == b'u' { 4 } else { 8 };
                let mut code = number(&mut text, 16, digits);
                if after.len() - text.len() < digits {
                    code = 0;
                } else if let (0xD800..0xDC00, Some(second)) = (code, text.strip_prefix(b"\\u")) {
                    text = second;
                    let pair = [code as u16, number(&mut text, 16, 4) as u16];
                    code =
                        char::decode_utf16(pair).map_while(Result::ok).next().map_or(0, u32::from);
                }
                // A NUL stands for a code that is no character, and is refused as one.
                let character = char::from_u32(code).unwrap_or('\0');
                out.extend_from_slice(character.encode_utf8(&mut [0; 4]).as_bytes());
                continue;
            }
            (b'\\', [b'v', ..]) if quotes_are_doubled => continue,
            (b'\\', [letter, after @ ..]) => {
                text = after;
                b"btnvfr".iter().position(|known| known == letter).map_or(*letter, |n| 8 + n as u8)
            }
            (b'\'', [b'\'', after @ ..]) if quotes_are_doubled => {
                text = after;
                b'\''
            }
            (byte, _) => byte,
        };
        out.push(resolved);
    }
}
