//! The latency and failure models.

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use rand::Rng;
use rand_distr::StandardNormal;

use crate::Method;

const TRANSFER_BYTES_PER_S: f64 = 90e6;
const ZONAL_TRANSFER_BYTES_PER_S: f64 = 300e6;
/// Every request of [`Profile::Zonal`] has it, since any two of three zonal buckets include one in another zone.
const CROSS_ZONE_LATENCY_S: f64 = 0.0015;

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
    /// A directory bucket in one zone: a latency of milliseconds, no request limit, and unsorted listings.
    Zonal,
    /// `Reference`, with the protocol of Google Cloud Storage and its limit of one write a second for each name.
    Google,
    /// No latency and no request limit.
    Instant,
}

impl Profile {
    const NAMES: [(Self, &str); 8] = [
        (Self::Reference, "reference"),
        (Self::SinglePrefix, "single-prefix"),
        (Self::Degraded, "degraded"),
        (Self::Versioned, "versioned"),
        (Self::LongTail, "long-tail"),
        (Self::Zonal, "zonal"),
        (Self::Google, "google"),
        (Self::Instant, "instant"),
    ];

    /// Draws the latency of a request, without its transfer time.
    pub(crate) fn sample_latency(self, method: Method, random: &mut impl Rng) -> Duration {
        Duration::from_secs_f64(match (self, method) {
            (Self::Instant, _) => 0.0,
            (Self::Zonal, _) => sample_zonal_latency_s(method, random),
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
            Self::Zonal => Duration::from_secs_f64(size_bytes as f64 / ZONAL_TRANSFER_BYTES_PER_S),
            _ => Duration::from_secs_f64(size_bytes as f64 / TRANSFER_BYTES_PER_S),
        }
    }

    /// Returns the prefix whose request limit applies to `key`, if there is a limit.
    pub(crate) fn get_throttle_prefix(self, key: &str) -> Option<&str> {
        match self {
            Self::Zonal | Self::Instant => None,
            Self::SinglePrefix => Some(""),
            Self::Reference | Self::Degraded | Self::Versioned | Self::LongTail | Self::Google => {
                Some(key.match_indices('/').nth(1).map_or(key, |(index, _)| &key[..index]))
            }
        }
    }
}

/// journal/fast-log.md has the sources of these figures.
fn sample_zonal_latency_s(method: Method, random: &mut impl Rng) -> f64 {
    let median_s = match method {
        Method::Put => 0.006,
        Method::List => 0.010,
        _ => 0.0038,
    };
    let delay_s = if random.random_bool(0.01) { random.random_range(0.02..0.1) } else { 0.0 };
    median_s * (0.1 * random.sample::<f64, _>(StandardNormal)).exp()
        + CROSS_ZONE_LATENCY_S
        + delay_s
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
