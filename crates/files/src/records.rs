//! The records of CSV, with what a plain reader forgets: blank lines, and which fields had quotes.

use std::io::{BufRead, BufReader, Read};

use anyhow::{Context, bail};
use csv_core::{ReadFieldResult, Reader, ReaderBuilder};

#[derive(Default)]
pub struct Record {
    /// The line on which it starts.
    pub line: u64,
    bytes: Vec<u8>,
    /// Where each field ends, and how it was quoted.
    ends: Vec<(usize, Quotes)>,
}

/// How far a field has got with its quotes. The parser takes any text behind the closing one.
#[derive(Clone, Copy, PartialEq)]
enum Quotes {
    None,
    Open,
    /// Unless another follows at once.
    Closed,
    /// Spaces follow the closing one.
    Padded,
    Stray,
}

impl Quotes {
    fn after(self, byte: u8, delimiter: u8) -> Self {
        match (self, byte) {
            (Self::Open, b'"') => Self::Closed,
            (Self::None | Self::Open | Self::Stray, _) => self,
            (Self::Closed, b'"') => Self::Open,
            _ if byte == delimiter || byte.is_ascii_whitespace() => Self::Padded,
            _ => Self::Stray,
        }
    }
}

#[derive(Clone, Copy)]
pub struct Field<'a> {
    pub bytes: &'a [u8],
    pub is_quoted: bool,
    /// Text follows its closing quote, so its quotes may be part of the text.
    pub has_stray_quote: bool,
}

impl Record {
    pub fn len(&self) -> usize {
        self.ends.len()
    }

    pub fn fields(&self) -> impl Iterator<Item = Field<'_>> {
        let mut start = 0;
        self.ends.iter().map(move |&(end, quotes)| Field {
            bytes: &self.bytes[std::mem::replace(&mut start, end)..end],
            is_quoted: quotes != Quotes::None,
            has_stray_quote: quotes == Quotes::Stray,
        })
    }

    pub fn is_blank(&self) -> bool {
        self.bytes.trim_ascii().is_empty()
    }
}

pub struct Records<R> {
    input: BufReader<R>,
    parser: Reader,
    delimiter: u8,
    output: Box<[u8; 4096]>,
    pub record: Record,
    /// Whether a space behind a delimiter belongs to it.
    pub is_spaced: bool,
    next_line: u64,
    /// The last record ended with a CR, to which an LF may belong.
    is_after_cr: bool,
    /// The parser drops a byte-order mark from the first text that it sees.
    has_parsed: bool,
}

impl<R: Read> Records<R> {
    pub fn new(text: R, delimiter: u8) -> Self {
        Self {
            input: BufReader::with_capacity(64 << 10, text),
            parser: ReaderBuilder::new().delimiter(delimiter).build(),
            delimiter,
            output: Box::new([0; _]),
            record: Record::default(),
            is_spaced: false,
            next_line: 1,
            is_after_cr: false,
            has_parsed: false,
        }
    }

    /// Moves to the next record, if there is one. An empty line is a record of one empty field.
    pub fn advance(&mut self) -> anyhow::Result<bool> {
        let line = self.next_line;
        self.record.line = line;
        self.read().with_context(|| format!("line {line}"))
    }

    /// The same, but passes over blank records.
    pub fn advance_to_text(&mut self) -> anyhow::Result<bool> {
        while self.advance()? {
            if !self.record.is_blank() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn read(&mut self) -> anyhow::Result<bool> {
        self.record.bytes.clear();
        self.record.ends.clear();
        if self.is_after_cr && self.input.fill_buf()?.starts_with(b"\n") {
            self.input.consume(1);
        }
        if self.has_parsed && !self.is_spaced && self.split_line().is_some() {
            self.next_line += 1;
            return Ok(true);
        }
        match self.input.fill_buf()?.first() {
            None => return Ok(false),
            Some(&end @ (b'\r' | b'\n')) => {
                self.is_after_cr = end == b'\r';
                self.input.consume(1);
                self.record.ends.push((0, Quotes::None));
            }
            Some(_) => while !self.read_field()? {},
        }
        self.next_line += 1 + self.record.bytes.iter().filter(|it| **it == b'\n').count() as u64;
        Ok(true)
    }

    /// Takes a line that is whole in the buffer and has no quotes, which needs no parser.
    fn split_line(&mut self) -> Option<()> {
        let text = self.input.buffer();
        let end = memchr::memchr3(b'\n', b'\r', b'"', text).filter(|at| text[*at] != b'"')?;
        for field in text[..end].split(|byte| *byte == self.delimiter) {
            self.record.bytes.extend_from_slice(field);
            self.record.ends.push((self.record.bytes.len(), Quotes::None));
        }
        self.is_after_cr = text[end] == b'\r';
        self.input.consume(end + 1);
        Some(())
    }

    /// Returns whether the field is its record's last.
    fn read_field(&mut self) -> anyhow::Result<bool> {
        self.has_parsed = true;
        let (start, is_spaced) = (self.record.bytes.len(), self.is_spaced && self.record.len() > 0);
        let had_space = is_spaced && self.input.fill_buf()?.starts_with(b" ");
        self.input.consume(had_space.into());
        let is_quoted = self.input.fill_buf()?.starts_with(b"\"");
        // The first quote opens it, as the second of a pair does.
        let mut quotes = if is_quoted { Quotes::Closed } else { Quotes::None };
        loop {
            // The last line may lack its end. Only an open quote takes this one as text.
            let buffered = self.input.fill_buf()?;
            let is_at_end = buffered.is_empty();
            let input = if is_at_end { b"\n" } else { buffered };
            let (result, read, written) = self.parser.read_field(input, &mut self.output[..]);
            quotes = input[..read].iter().fold(quotes, |it, byte| it.after(*byte, self.delimiter));
            self.is_after_cr = input[..read].ends_with(b"\r");
            self.input.consume(if is_at_end { 0 } else { read });
            self.record.bytes.extend_from_slice(&self.output[..written]);
            if let ReadFieldResult::Field { record_end } = result {
                // A program that saves such a file again puts the space inside the quotes.
                if is_spaced && !had_space && self.record.bytes.get(start) == Some(&b' ') {
                    self.record.bytes.remove(start);
                }
                self.record.ends.push((self.record.bytes.len(), quotes));
                return Ok(record_end);
            }
            if is_at_end {
                bail!("a quote is not closed");
            }
        }
    }
}
