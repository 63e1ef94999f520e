//! The latency and failure models.

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use rand::Rng;

use crate::Method;

const TRANSFER_BYTES_PER_S: f64 = 90e6;

/// How the bucket behaves when no fault is set.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Profile {
    /// The latency of S3, and its request limits per prefix.
    #[default]
    Reference,
    /// `Reference`, with the whole bucket as one prefix, like a new S3 bucket.
    SinglePrefix,
    /// `Reference`, with slow requests, server errors and lost responses.
    Degraded,
    /// `Reference`, with delete markers that slow down the listings which cross them.
    Versioned,
    /// A bucket with a fifth of the median latency of `Reference`, and a long tail.
    LongTail,
    /// No latency and no request limit.
    Instant,
}

impl Profile {
    const NAMES: [(Self, &str); 6] = [
        (Self::Reference, "reference"),
        (Self::SinglePrefix, "single-prefix"),
        (Self::Degraded, "degraded"),
        (Self::Versioned, "versioned"),
        (Self::LongTail, "long-tail"),
        (Self::Instant, "instant"),
    ];

    /// Draws the latency of a request, without its transfer time.
    pub(crate) fn sample_latency(self, method: Method, random: &mut impl Rng) -> Duration {
        Duration::from_secs_f64(match (self, method) {
            (Self::Instant, _) => 0.0,
            // A Pareto distribution: the median is 30 ms, p99 410 ms and p99.9 1.9 s.
            (Self::LongTail, _) => 0.019 * random.random_range(1e-4..1f64).powf(-1.0 / 1.5),
            (Self::Degraded, _) if random.random_bool(0.01) => random.random_range(0.5..3.0),
            (_, Method::Put) => random.random_range(0.1..0.2),
            _ => 0.02 * 10f64.powf(random.random()),
        })
    }

    /// Returns how long one connection takes to move `size_bytes`.
    pub(crate) fn get_transfer_time(self, size_bytes: u64) -> Duration {
        match self {
            Self::Instant => Duration::ZERO,
            _ => Duration::from_secs_f64(size_bytes as f64 / TRANSFER_BYTES_PER_S),
        }
    }

    /// Returns the prefix whose request limit applies to `key`, if there is a limit.
    pub(crate) fn get_throttle_prefix(self, key: &str) -> Option<&str> {
        match self {
            Self::Instant => None,
            Self::SinglePrefix => Some(""),
            Self::Reference | Self::Degraded | Self::Versioned | Self::LongTail => {
                Some(key.match_indices('/').nth(1).map_or(key, |(index, _)| &key[..index]))
            }
        }
    }
}

impl FromStr for Profile {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let entry = Self::NAMES.iter().find(|(_, name)| name.eq_ignore_ascii_case(text));
        entry.map(|(profile, _)| *profile).ok_or_else(|| {
            let names = Self::NAMES.map(|(_, name)| name).join(", ");
            format!("unknown bucket profile {text:?}; expected one of {names}")
        })
    }
}

impl fmt::Display for Profile {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(Self::NAMES[*self as usize].1)
    }
}
