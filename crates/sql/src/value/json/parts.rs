//! Finding the parts of a document that is known to be valid. Nothing is checked, copied or collected,
//! so a search ends at the part that it wants.

/// An array's items, or an object's keys and values in turn.
pub(crate) fn parts(container: &str) -> impl Iterator<Item = &str> {
    let (bytes, mut end) = (container.as_bytes(), 1);
    std::iter::from_fn(move || {
        let is_gap = |byte: &u8| matches!(byte, 0..=b' ' | b',' | b':');
        let start = end + bytes.get(end..)?.iter().position(|byte| !is_gap(byte))?;
        end = match bytes[start] {
            b']' | b'}' => return None,
            b'"' => end_of_string(bytes, start)?,
            b'[' | b'{' => end_of_container(bytes, start)?,
            _ => start + bytes[start..].iter().position(|it| is_gap(it) || b"]}".contains(it))?,
        };
        Some(&container[start..end])
    })
}

/// An object's keys, which keep their quotes, and its values.
pub(crate) fn pairs(object: &str) -> impl Iterator<Item = (&str, &str)> {
    let mut parts = parts(object);
    std::iter::from_fn(move || Some((parts.next()?, parts.next()?)))
}

fn end_of_string(bytes: &[u8], start: usize) -> Option<usize> {
    let mut at = start + 1;
    loop {
        at += bytes.get(at..)?.iter().position(|byte| matches!(byte, b'"' | b'\\'))?;
        if bytes[at] == b'"' {
            return Some(at + 1);
        }
        at += 2;
    }
}

fn end_of_container(bytes: &[u8], start: usize) -> Option<usize> {
    let (mut at, mut depth) = (start + 1, 1);
    while depth > 0 {
        match bytes.get(at)? {
            b'"' => at = end_of_string(bytes, at)? - 1,
            b'[' | b'{' => depth += 1,
            b']' | b'}' => depth -= 1,
            _ => {}
        }
        at += 1;
    }
    Some(at)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_is_within_a_string_ends_no_part() {
        let items = [r#""],\"\\""#, r#"{"}": ["[\"", {}]}"#, "-1.5e+3", r#""é:""#, "[]", "null"];
        for gap in [",", ", ", "\n,\t\r"] {
            assert_eq!(Vec::from_iter(parts(&format!("[{}]", items.join(gap)))), items);
        }
        assert_eq!(Vec::from_iter(pairs(r#"{ "a" :1 ,"":{}}"#)), [("\"a\"", "1"), ("\"\"", "{}")]);
        assert_eq!(parts("[ ]").count(), 0);
    }
}
