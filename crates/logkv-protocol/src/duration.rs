//! Durations as users write them, in requests, options and files.

use std::time::Duration;

use serde::{Deserialize, Deserializer};

use crate::{Error, Result};

/// 10,000 years. Its microseconds fit in 64 bits, also when they are added to a time.
const MAX_DURATION: Duration = Duration::from_secs(10_000 * 31_557_600);

/// Parses a duration such as `90d` or `1h 30m`.
pub fn parse_duration(text: &str) -> Result<Duration> {
    let (mut rest, mut sum) = (text, Duration::ZERO);
    // `humantime` panics on some sums that overflow, so it gets one term at a time.
    loop {
        let unit = rest.trim_start_matches(|character: char| !character.is_alphabetic());
        let next_term = unit.trim_start_matches(|character: char| !character.is_ascii_digit());
        let term = humantime::parse_duration(&rest[..rest.len() - next_term.len()]);
        sum = sum.saturating_add(term.map_err(|error| Error::invalid_argument(error.to_string()))?);
        if sum > MAX_DURATION {
            return Err(Error::invalid_argument("the duration is above the limit of 10000 years"));
        }
        if next_term.is_empty() {
            return Ok(sum);
        }
        rest = next_term;
    }
}

/// Reads a `Duration` or an `Option<Duration>` with [`parse_duration`], for `deserialize_with`.
pub fn deserialize_duration<'de, D: Deserializer<'de>, T: From<Duration> + Default>(
    deserializer: D,
) -> Result<T, D::Error> {
    let Some(text) = Option::<String>::deserialize(deserializer)? else { return Ok(T::default()) };
    parse_duration(&text).map(T::from).map_err(|error| serde::de::Error::custom(&error.message))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn terms_are_added_with_or_without_spaces() {
        for text in ["90m", "1h30m", " 1 h 30 min ", "1.5h", "1h 29m 59s 1000ms"] {
            assert_eq!(parse_duration(text), Ok(Duration::from_secs(5400)), "{text}");
        }
    }

    #[test]
    fn malformed_or_overflowing_duration_is_refused() {
        for text in ["", "h", "1", "1h 5", "1h.5s", "10001y", "18446744073709551615s1000ms"] {
            assert!(parse_duration(text).is_err(), "{text}");
        }
    }
}
