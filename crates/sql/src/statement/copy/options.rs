//! COPY's options, and which of them go together.

use crate::value::{Format, parse_boolean};
use tidemark_base::{Code, Error, Result};
use tidemark_catalog::Column;

#[derive(Debug, PartialEq)]
pub struct Options {
    pub layout: Layout,
    pub header: Header,
    pub delimiter: u8,
    pub null: String,
    /// A field that stands for its column's default.
    pub default: Option<String>,
    pub quote: u8,
    pub escape: u8,
    pub force_quote: Columns,
    pub force_null: Columns,
    pub force_not_null: Columns,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Layout {
    Text,
    Csv,
    Binary,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Header {
    Absent,
    Present,
    /// Present, and checked against the columns' names.
    Match,
}

/// An option's argument: `*`, or any number of values.
#[derive(Debug, PartialEq)]
pub enum Columns {
    All,
    Listed(Vec<String>),
}

impl Columns {
    pub const NONE: Self = Self::Listed(Vec::new());

    pub fn contains(&self, name: &str) -> bool {
        match self {
            Self::All => true,
            Self::Listed(names) => names.iter().any(|listed| listed == name),
        }
    }

    /// Checks that every listed name is one of the copied columns.
    pub fn check<'a>(&self, copied: impl Iterator<Item = &'a Column> + Clone) -> Result<()> {
        let Self::Listed(names) = self else { return Ok(()) };
        match names.iter().find(|&name| !copied.clone().any(|column| column.name == *name)) {
            Some(name) => {
                Err(Code::UNDEFINED_COLUMN.error(format!("column \"{name}\" is not copied")))
            }
            None => Ok(()),
        }
    }

    fn single(&self, option: &str) -> Result<&str> {
        match self {
            Self::Listed(values) if values.len() == 1 => Ok(&values[0]),
            _ => Err(Code::SYNTAX_ERROR.error(format!("COPY {option} requires one value"))),
        }
    }

    fn byte(&self, option: &str) -> Result<u8> {
        match *self.single(option)?.as_bytes() {
            [b'\n' | b'\r'] => Err(invalid(format!("COPY {option} cannot be a line end"))),
            [byte] => Ok(byte),
            _ => Err(Code::NOT_SUPPORTED
                .error(format!("COPY {option} must be a single one-byte character"))),
        }
    }
}

impl Options {
    pub fn new(given: Vec<(String, Columns)>, is_input: bool) -> Result<Self> {
        let format = given.iter().find(|(name, _)| name == "format");
        let layout = match format.map_or(Ok("text"), |(name, value)| value.single(name))? {
            "text" => Layout::Text,
            "csv" => Layout::Csv,
            "binary" => Layout::Binary,
            other => return Err(invalid(format!("COPY format \"{other}\" not recognized"))),
        };
        let (delimiter, null) = if layout == Layout::Csv { (b',', "") } else { (b'\t', "\\N") };
        let mut options = Self {
            layout,
            header: Header::Absent,
            delimiter,
            null: null.into(),
            default: None,
            quote: b'"',
            escape: 0,
            force_quote: Columns::NONE,
            force_null: Columns::NONE,
            force_not_null: Columns::NONE,
        };
        let mut seen = Vec::new();
        for (name, value) in given {
            if seen.contains(&name) {
                return Err(Code::SYNTAX_ERROR.error(format!("COPY {name} is given twice")));
            }
            options.set(&name, value, is_input)?;
            seen.push(name);
        }
        if options.escape == 0 {
            options.escape = options.quote;
        }
        options.check().map(|()| options)
    }

    pub fn format(&self) -> Format {
        if self.layout == Layout::Binary { Format::Binary } else { Format::Text }
    }

    fn set(&mut self, name: &str, value: Columns, is_input: bool) -> Result<()> {
        let (is_csv, is_delimited) = (self.layout == Layout::Csv, self.layout != Layout::Binary);
        match name {
            // Every saved row is as good as frozen.
            "format" | "freeze" => {}
            "encoding" if is_utf8(value.single(name)?) => {}
            "encoding" => return Err(Error::unsupported("COPY in an encoding other than UTF8")),
            "header" if is_delimited => self.header = parse_header(&value, is_input)?,
            "delimiter" if is_delimited => self.delimiter = value.byte(name)?,
            "null" if is_delimited => self.null = value.single(name)?.into(),
            "default" if is_delimited && is_input => {
                self.default = Some(value.single(name)?.into())
            }
            "quote" if is_csv => self.quote = value.byte(name)?,
            "escape" if is_csv => self.escape = value.byte(name)?,
            "force_quote" if is_csv && !is_input => self.force_quote = value,
            "force_null" if is_csv && is_input => self.force_null = value,
            "force_not_null" if is_csv && is_input => self.force_not_null = value,
            "header" | "delimiter" | "null" | "quote" | "escape" | "force_quote" | "force_null"
            | "force_not_null" | "default" | "on_error" | "reject_limit" | "log_verbosity" => {
                let format = format!("{:?}", self.layout).to_lowercase();
                let direction = if is_input { "FROM" } else { "TO" };
                let option = name.to_uppercase();
                return Err(Error::unsupported(format!(
                    "{option} in COPY {direction} with format {format}"
                )));
            }
            _ => return Err(Code::SYNTAX_ERROR.error(format!("option \"{name}\" not recognized"))),
        }
        Ok(())
    }

    fn check(&self) -> Result<()> {
        let (is_csv, delimiter, null) =
            (self.layout == Layout::Csv, self.delimiter, self.null.as_bytes());
        if !is_csv && matches!(delimiter, b'\\' | b'.' | b'a'..=b'z' | b'0'..=b'9') {
            return Err(invalid(format!("COPY delimiter cannot be \"{}\"", delimiter as char)));
        }
        if is_csv && delimiter == self.quote {
            return Err(invalid("COPY delimiter and quote must be different"));
        }
        let is_special =
            |&byte: &u8| [delimiter, b'\n', b'\r'].contains(&byte) || is_csv && byte == self.quote;
        if null.iter().any(is_special) {
            return Err(invalid("COPY null cannot hold the delimiter, the quote or a line end"));
        }
        let default = self.default.as_ref().map(String::as_bytes);
        if default.is_some_and(|it| it == null || it.iter().any(is_special)) {
            return Err(invalid("COPY default cannot be the null, or hold what that cannot"));
        }
        Ok(())
    }
}

fn parse_header(value: &Columns, is_input: bool) -> Result<Header> {
    if matches!(value, Columns::Listed(values) if values.is_empty()) {
        return Ok(Header::Present);
    }
    let value = value.single("header")?;
    match parse_boolean(value) {
        Some(true) => Ok(Header::Present),
        Some(false) => Ok(Header::Absent),
        None if is_input && value.eq_ignore_ascii_case("match") => Ok(Header::Match),
        None => Err(invalid("COPY header requires a boolean, or \"match\" in COPY FROM")),
    }
}

fn invalid(message: impl Into<String>) -> Error {
    Code::INVALID_PARAMETER.error(message)
}

/// Whether bytes in this encoding can be taken as they come. `SQL_ASCII` asks for no conversion.
pub fn is_utf8(encoding: &str) -> bool {
    let encoding = encoding.trim_matches('\'');
    ["UTF8", "UTF-8", "UNICODE", "SQL_ASCII"].iter().any(|name| name.eq_ignore_ascii_case(encoding))
}
