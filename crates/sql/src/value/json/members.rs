//! Splitting a JSON object. Its values stay text, so that numbers keep their digits.

use std::borrow::Cow;
use std::fmt;

use serde::Deserialize;
use serde::de::{Deserializer, MapAccess, Visitor};
use serde_json::value::RawValue;

/// An object's keys and values. A map would keep only one value of a key that is given twice.
#[derive(Default)]
pub struct Members<'a>(pub Vec<(Cow<'a, str>, &'a str)>);

#[derive(Deserialize)]
struct Text<'a>(#[serde(borrow)] Cow<'a, str>);

impl<'a> Members<'a> {
    /// Replaces them with those of a text that is exactly one object.
    pub fn read(&mut self, object: &'a str) -> serde_json::Result<()> {
        self.0.clear();
        let mut input = serde_json::Deserializer::from_str(object);
        input.deserialize_map(self)?;
        input.end()
    }

    pub fn get(&self, key: &str) -> Option<&'a str> {
        self.0.iter().find(|(own, _)| own == key).map(|(_, value)| *value)
    }
}

impl<'a> Visitor<'a> for &mut Members<'a> {
    type Value = ();

    fn expecting(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str("an object")
    }

    fn visit_map<M: MapAccess<'a>>(self, mut object: M) -> Result<(), M::Error> {
        while let Some((Text(key), value)) = object.next_entry::<_, &RawValue>()? {
            self.0.push((key, value.get()));
        }
        Ok(())
    }
}

/// The text of a member's value that is a string.
pub fn unquote(quoted: &str) -> serde_json::Result<Cow<'_, str>> {
    serde_json::from_str(quoted).map(|Text(text)| text)
}
