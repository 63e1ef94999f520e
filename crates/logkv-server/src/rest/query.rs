//! Query strings. A handler takes the parameters that it knows, and any other is an error.
//!
//! Form decoders replace invalid UTF-8, which would turn one prefix into another, so this one
//! refuses it.

use std::str::FromStr;

use logkv_protocol::v1::{Point, Selector};
use logkv_protocol::{Error, KeySelector, Result, Txid};
use percent_encoding::percent_decode_str;

/// More than any route has.
const MAX_PARAMETERS: usize = 16;

#[derive(Debug)]
pub(super) struct Query {
    parameters: Vec<(String, String)>,
}

impl Query {
    pub fn parse(text: &str) -> Result<Self> {
        let mut parameters: Vec<(String, String)> = Vec::new();
        for pair in text.split('&').filter(|pair| !pair.is_empty()) {
            let (name, value) = pair.split_once('=').unwrap_or((pair, ""));
            let (name, value) = (decode_component(name)?, decode_component(value)?);
            if parameters.iter().any(|(earlier_name, _)| *earlier_name == name) {
                return Err(Error::invalid_argument(format!(
                    "query parameter {:?} is repeated",
                    truncate_text(&name)
                )));
            }
            if parameters.len() == MAX_PARAMETERS {
                return Err(Error::invalid_argument(format!(
                    "query has more than {MAX_PARAMETERS} parameters"
                )));
            }
            parameters.push((name, value));
        }
        Ok(Self { parameters })
    }

    pub fn take_value(&mut self, name: &str) -> Option<String> {
        let index = self.parameters.iter().position(|(candidate, _)| candidate == name)?;
        Some(self.parameters.remove(index).1)
    }

    /// An absent parameter is the empty string.
    pub fn take_text(&mut self, name: &str) -> String {
        self.take_value(name).unwrap_or_default()
    }

    pub fn take_integer<T: FromStr>(&mut self, name: &str) -> Result<Option<T>> {
        self.take_value(name).map(|text| parse_integer(name, &text)).transpose()
    }

    /// A flag without a value is set.
    pub fn take_flag(&mut self, name: &str) -> Result<bool> {
        match self.take_value(name).map(|text| text.to_ascii_lowercase()).as_deref() {
            Some("" | "true" | "1") => Ok(true),
            None | Some("false" | "0") => Ok(false),
            Some(text) => Err(Error::invalid_argument(format!(
                "{name} is {:?}; expected true or false",
                truncate_text(text)
            ))),
        }
    }

    /// Takes the txid `name` or the time `{name}_time`.
    pub fn take_point(&mut self, name: &str) -> Result<Option<Point>> {
        let is_time_name = |candidate: &str| candidate.strip_prefix(name) == Some("_time");
        let index = self.parameters.iter().position(|(candidate, _)| is_time_name(candidate));
        let time = index.map(|index| self.parameters.remove(index).1);
        match (self.take_integer(name)?, time) {
            (Some(_), Some(_)) => Err(create_exclusion_error(name, &format!("{name}_time"))),
            (Some(txid), None) => Ok(Some(Txid(txid).into())),
            (None, time) => Ok(time.map(|time| Point::from_time(restore_offset_sign(time)))),
        }
    }

    pub fn take_selector(&mut self) -> Result<Option<Selector>> {
        match (self.take_value("prefix"), self.take_value("key")) {
            (Some(_), Some(_)) => Err(create_exclusion_error("prefix", "key")),
            (Some(prefix), None) => Ok(Some(KeySelector::Prefix(prefix).into())),
            (None, key) => Ok(key.map(|key| KeySelector::Key(key).into())),
        }
    }

    /// Fails if a parameter that was not taken is within one edit of `expected_name`, ignoring case.
    pub fn reject_misspelling(&self, expected_name: &str) -> Result<()> {
        let is_similar =
            |name: &str| strsim::osa_distance(&name.to_ascii_lowercase(), expected_name) <= 1;
        match self.parameters.iter().find(|(name, _)| is_similar(name)) {
            Some((name, _)) => Err(Error::invalid_argument(format!(
                "query parameter {name:?} is unknown; expected {expected_name:?}"
            ))),
            None => Ok(()),
        }
    }

    /// Fails if a parameter was not taken.
    pub fn reject_unknown(self) -> Result<()> {
        match self.parameters.first() {
            Some((name, _)) => Err(Error::invalid_argument(format!(
                "query parameter {:?} is unknown; /openapi.json lists those of each route",
                truncate_text(name)
            ))),
            None => Ok(()),
        }
    }
}

pub(super) fn parse_integer<T: FromStr>(name: &str, text: &str) -> Result<T> {
    let is_decimal = text.bytes().all(|byte| byte.is_ascii_digit());
    text.parse().ok().filter(|_| is_decimal).ok_or_else(|| {
        Error::invalid_argument(format!(
            "{name} is {:?}; expected a non-negative integer within its limit",
            truncate_text(text)
        ))
    })
}

fn decode_component(text: &str) -> Result<String> {
    let bytes = percent_decode_str(&text.replace('+', " ")).collect();
    String::from_utf8(bytes).map_err(|_| {
        let text = truncate_text(text);
        Error::invalid_argument(format!("query component {text:?} is not UTF-8 once decoded"))
    })
}

/// The `+` of an offset that was typed without encoding, as in `T12:00:00+01:00`, has been decoded
/// as a space. No valid time has a space after its time of day.
pub(super) fn restore_offset_sign(time: String) -> String {
    match time.rsplit_once(' ') {
        Some((local_time, offset))
            if local_time.contains(':') && offset.starts_with(|c: char| c.is_ascii_digit()) =>
        {
            format!("{local_time}+{offset}")
        }
        _ => time,
    }
}

fn create_exclusion_error(first_name: &str, second_name: &str) -> Error {
    Error::invalid_argument(format!("query has both {first_name} and {second_name}; expected one"))
}

fn truncate_text(text: &str) -> &str {
    &text[..text.floor_char_boundary(80)]
}

#[cfg(test)]
mod tests {
    use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn offset_keeps_its_sign_with_or_without_encoding() {
        let cases = [
            ("2027-01-31T12:00:00+01:00", "2027-01-31T12:00:00+01:00"),
            ("2027-01-31T12:00:00%2B01:00", "2027-01-31T12:00:00+01:00"),
            ("2027-01-31+12:00:00Z", "2027-01-31 12:00:00Z"),
            ("-1h+30m", "-1h 30m"),
        ];
        for (text, expected) in cases {
            let point = Query::parse(&format!("to_time={text}")).unwrap().take_point("to");
            assert_eq!(point, Ok(Some(Point::from_time(expected))));
        }
    }

    #[test]
    fn only_similar_names_are_misspellings() {
        let is_rejected = |text| Query::parse(text).unwrap().reject_misspelling("warm").is_err();
        for text in ["wram=true", "WARM=true", "wam", "probe=1&warmm=1"] {
            assert!(is_rejected(text), "{text:?} is accepted");
        }
        for text in ["", "probe=1", "from=warm"] {
            assert!(!is_rejected(text), "{text:?} is rejected");
        }
    }

    proptest! {
        #[test]
        fn encoded_text_is_decoded_exactly(prefix in any::<String>()) {
            let text = format!("prefix={}", utf8_percent_encode(&prefix, NON_ALPHANUMERIC));
            let mut query = Query::parse(&text).unwrap();
            prop_assert_eq!(query.take_text("prefix"), prefix);
            prop_assert_eq!(query.reject_unknown(), Ok(()));
        }

        #[test]
        fn malformed_query_is_an_invalid_argument(text in "(to|to_time|key|prefix|%[0-9a-f]{0,2}|[=&+:1é]){0,24}") {
            let result = Query::parse(&text).and_then(|mut query| {
                query.take_point("to")?;
                query.take_selector()?;
                query.reject_unknown()
            });
            prop_assert!(result.err().is_none_or(|error| error.get_code().get_http_status() == 400));
        }
    }
}
