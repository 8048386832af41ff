//! The text of an array of one dimension, which only ANY and ALL take.

use tidemark_base::{Code, Error, Result};

use super::excerpt;

type Elements = Vec<Option<Vec<u8>>>;

pub fn check_array_length(length: usize) -> Result<()> {
    match length > usize::from(u16::MAX) {
        true => Err(Error::unsupported(format!("an array of over {} values", u16::MAX))),
        false => Ok(()),
    }
}

pub fn split_array(text: &str) -> Result<Elements> {
    let malformed = || Code(*b"22P02").error(format!("malformed array literal: {}", excerpt(text)));
    let elements = split_text(text).ok_or_else(malformed)?;
    check_array_length(elements.len()).map(|()| elements)
}

/// Splits `{1,"a \"b\"",NULL}`, as far as one element more than a list may have.
fn split_text(text: &str) -> Option<Elements> {
    let mut rest = text.trim_ascii().strip_prefix('{')?.strip_suffix('}')?.trim_ascii();
    let mut elements = Vec::new();
    while !rest.is_empty() && elements.len() <= usize::from(u16::MAX) {
        let (element, after) = match rest.strip_prefix('"') {
            Some(quoted) => unquote(quoted).map(|(element, after)| (Some(element), after))?,
            None => {
                let (word, after) = rest.split_at(rest.find(',').unwrap_or(rest.len()));
                let word = Some(word.trim_ascii())
                    .filter(|word| !word.is_empty() && !word.contains(['{', '}', '"', '\\']))?;
                ((!word.eq_ignore_ascii_case("null")).then(|| word.into()), after)
            }
        };
        elements.push(element);
        rest = match after.trim_ascii() {
            "" => "",
            more => Some(more.strip_prefix(',')?.trim_ascii()).filter(|it| !it.is_empty())?,
        };
    }
    Some(elements)
}

/// The text up to the closing quote, and what follows that.
fn unquote(text: &str) -> Option<(Vec<u8>, &str)> {
    let (mut element, mut bytes) = (Vec::new(), text.bytes().enumerate());
    loop {
        match bytes.next()? {
            (at, b'"') => return Some((element, &text[at + 1..])),
            (_, b'\\') => element.push(bytes.next()?.1),
            (_, byte) => element.push(byte),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn texts_are_split_as_postgres_splits_them() {
        let some = |text: &str| Some(text.as_bytes().to_vec());
        let split = split_text(r#" { a b ,"c,\"\\}", NULL,"null","" } "#);
        assert_eq!(split, Some(vec![some("a b"), some("c,\"\\}"), None, some("null"), some("")]));
        assert_eq!(split_text("{}"), Some(Vec::new()));
        for wrong in ["", "1", "{1,}", "{,1}", "{{1}}", "{\"a}", "{\"a\"b}"] {
            assert_eq!(split_text(wrong), None, "{wrong}");
        }
    }
}
