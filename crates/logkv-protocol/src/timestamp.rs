//! Wall-clock times and their text forms.

use std::fmt;
use std::ops::{Add, Sub};
use std::time::{Duration, SystemTime};

use serde::{Deserialize, Serialize};

use crate::{Error, Result, contain_panic, parse_duration};

/// Cursors and errors repeat the text of a time.
const MAX_TEXT_BYTES: usize = 128;

/// Microseconds since the Unix epoch. Arithmetic saturates.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Timestamp(pub u64);

impl Timestamp {
    /// Returns the start of its month in UTC.
    pub fn get_month_start(self) -> Self {
        const DAY: Duration = Duration::from_hours(24);
        let day = jiff::tz::Offset::UTC.to_datetime(self.to_jiff()).day();
        Self(self.0 - self.0 % DAY.as_micros() as u64) - DAY * (day as u32 - 1)
    }

    fn to_jiff(self) -> jiff::Timestamp {
        let time = jiff::Timestamp::from_microsecond(self.0.try_into().unwrap_or(i64::MAX));
        time.unwrap_or(jiff::Timestamp::MAX)
    }

    /// Parses RFC 3339, or a duration before `now` such as `-24h`.
    pub fn parse(text: &str, now: Timestamp) -> Result<Self> {
        let create_error = |cause: &dyn fmt::Display| {
            let excerpt = &text[..text.floor_char_boundary(80)];
            // For a word, the parser would only report that it is no year.
            let is_word = text.trim_start().starts_with(char::is_alphabetic);
            let cause = if is_word { String::new() } else { format!(": {cause}") };
            Error::invalid_argument(format!(
                "time {excerpt:?} is neither RFC 3339 (2027-01-31T12:00:00Z) nor relative (-24h){cause:.400}"
            ))
        };
        if text.len() > MAX_TEXT_BYTES {
            return Err(create_error(&format_args!(
                "it has {} bytes; the limit is {MAX_TEXT_BYTES}",
                text.len()
            )));
        }
        contain_panic("time", || {
            if let Some(age) = text.trim().strip_prefix('-') {
                return Ok(now - parse_duration(age).map_err(|error| create_error(&error.message))?);
            }
            let time: jiff::Timestamp =
                text.trim().parse().map_err(|error| create_error(&error))?;
            Ok(Self(time.as_microsecond().max(0) as u64))
        })
    }
}

impl From<SystemTime> for Timestamp {
    fn from(time: SystemTime) -> Self {
        Self::default() + time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default()
    }
}

/// RFC 3339 in UTC, with microseconds.
impl fmt::Display for Timestamp {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:.6}", self.to_jiff())
    }
}

impl Add<Duration> for Timestamp {
    type Output = Self;

    fn add(self, duration: Duration) -> Self {
        Self(self.0.saturating_add(duration.as_micros().try_into().unwrap_or(u64::MAX)))
    }
}

impl Sub<Duration> for Timestamp {
    type Output = Self;

    fn sub(self, duration: Duration) -> Self {
        Self(self.0.saturating_sub(duration.as_micros().try_into().unwrap_or(u64::MAX)))
    }
}

impl Sub for Timestamp {
    type Output = Duration;

    fn sub(self, earlier: Self) -> Duration {
        Duration::from_micros(self.0.saturating_sub(earlier.0))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: Timestamp = Timestamp(1_700_000_000_000_000);

    #[test]
    fn spellings_of_one_time_are_equal() {
        let expected = NOW - Duration::from_secs(3600);
        for text in ["-1h", "-60m", "2023-11-14T21:13:20Z", "2023-11-14 22:13:20+01:00"] {
            assert_eq!(Timestamp::parse(text, NOW).unwrap(), expected, "{text}");
        }
        assert_eq!(expected.to_string(), "2023-11-14T21:13:20.000000Z");
    }

    #[test]
    fn time_that_white_space_makes_long_is_refused() {
        assert!(Timestamp::parse(" -1h ", NOW).is_ok());
        assert!(Timestamp::parse(&format!("{:1000}", "-1h"), NOW).is_err());
    }

    #[test]
    fn time_without_an_offset_is_refused() {
        assert!(Timestamp::parse("2023-11-14T21:13:20", NOW).is_err());
    }
}
