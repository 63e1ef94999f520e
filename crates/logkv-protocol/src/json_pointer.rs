//! JSON pointers (RFC 6901), which are evaluated in one pass over a document's text.

use std::fmt;

use serde::Deserialize;
use serde::de::{DeserializeSeed, Deserializer, IgnoredAny, MapAccess, SeqAccess, Visitor};
use serde_json::value::RawValue;

use crate::limits::MAX_POINTER_TOKENS;
use crate::validation::validate_key_part;
use crate::{Error, Result};

/// The location of a value in a JSON document.
#[derive(Clone, Debug)]
pub struct JsonPointer(Vec<Token>);

#[derive(Clone, Debug)]
struct Token {
    member_name: String,
    /// Present if the token also names an element of an array.
    element_index: Option<usize>,
}

impl JsonPointer {
    /// Parses the `text` of the parameter `name`.
    pub fn parse(name: &str, text: &str) -> Result<Self> {
        validate_key_part(name, text)?;
        let create_error = |expectation: &str| {
            let text = &text[..text.floor_char_boundary(80)];
            Error::invalid_argument(format!("{name} is {text:?}; expected {expectation}"))
        };
        if !text.is_empty() && !text.starts_with('/') {
            return Err(create_error("a JSON pointer, which is empty or starts with /"));
        }
        if !text.split('~').skip(1).all(|rest| rest.starts_with(['0', '1'])) {
            return Err(create_error("a JSON pointer, in which ~ is written as ~0 and / as ~1"));
        }
        let parse_token = |token: &str| Token {
            member_name: token.replace("~1", "/").replace("~0", "~"),
            element_index: token.parse().ok().filter(|index: &usize| index.to_string() == token),
        };
        let tokens: Vec<_> = text.split('/').skip(1).map(parse_token).collect();
        if tokens.len() > MAX_POINTER_TOKENS {
            let expectation = format!("a JSON pointer of at most {MAX_POINTER_TOKENS} parts");
            return Err(create_error(&expectation));
        }
        Ok(Self(tokens))
    }

    /// Returns the text of the value at the pointer, if `document` is JSON and has one. Of several members with
    /// one name, the last counts. A byte order mark is ignored.
    pub fn find_text<'a>(&self, document: &'a [u8]) -> Option<&'a str> {
        let text = std::str::from_utf8(document).ok()?;
        let text = text.strip_prefix('\u{feff}').unwrap_or(text);
        let mut deserializer = serde_json::Deserializer::from_str(text);
        let found = Search(&self.0).deserialize(&mut deserializer).ok()?;
        deserializer.end().ok().and(found)
    }
}

/// Descends along its tokens. The parser skips all other values without recursion, at any depth.
struct Search<'a>(&'a [Token]);

impl<'de> DeserializeSeed<'de> for Search<'_> {
    type Value = Option<&'de str>;

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<Self::Value, D::Error> {
        match self.0.is_empty() {
            true => <&RawValue>::deserialize(deserializer).map(|value| Some(value.get())),
            false => deserializer.deserialize_any(self),
        }
    }
}

/// A scalar has nothing inside, but a later member with the same name may.
macro_rules! ignore_scalars {
    ($($method:ident($($scalar:ty)?)),*) => {$(
        fn $method<E>(self $(, _: $scalar)?) -> Result<Self::Value, E> {
            Ok(None)
        }
    )*};
}

impl<'de> Visitor<'de> for Search<'_> {
    type Value = Option<&'de str>;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a JSON value")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut members: A) -> Result<Self::Value, A::Error> {
        let mut found = None;
        while let Some(is_match) = members.next_key_seed(NameComparison(&self.0[0].member_name))? {
            match is_match {
                true => found = members.next_value_seed(Search(&self.0[1..]))?,
                false => drop(members.next_value::<IgnoredAny>()?),
            }
        }
        Ok(found)
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut elements: A) -> Result<Self::Value, A::Error> {
        let mut found = None;
        for index in 0.. {
            let element = match self.0[0].element_index == Some(index) {
                true => elements.next_element_seed(Search(&self.0[1..]))?,
                false => elements.next_element::<IgnoredAny>()?.map(|_| found),
            };
            let Some(element) = element else { break };
            found = element;
        }
        Ok(found)
    }

    ignore_scalars!(
        visit_unit(),
        visit_bool(bool),
        visit_i64(i64),
        visit_u64(u64),
        visit_f64(f64),
        visit_str(&str)
    );
}

/// Compares a member's name with its own, without copying it.
struct NameComparison<'a>(&'a str);

impl<'de> DeserializeSeed<'de> for NameComparison<'_> {
    type Value = bool;

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<bool, D::Error> {
        deserializer.deserialize_str(self)
    }
}

impl Visitor<'_> for NameComparison<'_> {
    type Value = bool;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a member name")
    }

    fn visit_str<E>(self, name: &str) -> Result<bool, E> {
        Ok(name == self.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pointer_finds_the_text_of_its_value() {
        let deep = format!(r#"{{"a": {}{}, "b": 1}}"#, "[".repeat(100_000), "]".repeat(100_000));
        let cases = [
            ("", "\u{feff} 12\r\n", Some("12")),
            ("/a/1/b", r#"{"a": [{"b": 1}, {"b": 2.50}, {"b": 3}], "b": 4}"#, Some("2.50")),
            ("/a~1b/~01", r#"{"a/b": {"/": 1, "~1": 2}}"#, Some("2")),
            ("/é", r#"{"\u00e9": 1e999}"#, Some("1e999")),
            ("/", r#"{"": 1}"#, Some("1")),
            ("/0", r#"{"0": 1}"#, Some("1")),
            ("/a/b", r#"{"a": 1, "a": {"b": 2, "b": 3}}"#, Some("3")),
            ("/b", &deep, Some("1")),
            ("/a/b", r#"{"a": {"b": 1}, "a": null}"#, None),
            ("/01", "[1, 2]", None),
            ("/-", "[1, 2]", None),
            ("/a", r#"{"a": 1"#, None),
            ("/a", r#"{"a": 1} {"a": 2}"#, None),
            ("", "007", None),
            ("", "", None),
        ];
        for (pointer, document, expected) in cases {
            let found = JsonPointer::parse("sum", pointer).unwrap().find_text(document.as_bytes());
            assert_eq!(found, expected, "{pointer:?} in {document:.80}");
        }
        let pointer = JsonPointer::parse("sum", "/a").unwrap();
        assert_eq!(pointer.find_text(b"{\"a\": 1, \"b\": \"\xff\"}"), None);
    }

    #[test]
    fn deepest_pointer_is_evaluated_and_invalid_ones_are_named() {
        let deepest = "/0".repeat(MAX_POINTER_TOKENS);
        let document = ["[", "]"].map(|bracket| bracket.repeat(MAX_POINTER_TOKENS)).join("7");
        let pointer = JsonPointer::parse("sum", &deepest).unwrap();
        assert_eq!(pointer.find_text(document.as_bytes()), Some("7"));
        for text in ["price", "/a~", "/a~2", "/~~0", &format!("{deepest}/0"), &"/".repeat(1025)] {
            let error = JsonPointer::parse("sum", text).unwrap_err();
            assert!(error.message.starts_with("sum "), "{error}");
        }
    }
}
