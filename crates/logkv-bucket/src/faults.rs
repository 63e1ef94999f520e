//! The faults that a test sets through the control endpoint.

use serde::{Deserialize, Serialize};

const MAX_DELAY_MS: u64 = 3_600_000;

/// A kind of request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "UPPERCASE")]
pub enum Method {
    /// `PutObject`.
    #[serde(alias = "put")]
    Put,
    /// `GetObject`. In a fault, it also matches `ListObjectsV2`, which is an HTTP GET.
    #[serde(alias = "get")]
    Get,
    /// `HeadObject`.
    #[serde(alias = "head")]
    Head,
    /// `ListObjectsV2`.
    #[serde(alias = "list")]
    List,
    /// `DeleteObject`. In a fault, it also matches `DeleteObjects`.
    #[serde(alias = "delete")]
    Delete,
    /// `DeleteObjects`, which is an HTTP POST.
    #[serde(alias = "post")]
    Post,
}

impl Method {
    pub(crate) fn is_write(self) -> bool {
        matches!(self, Self::Put | Self::Delete | Self::Post)
    }

    fn includes_method(self, other: Self) -> bool {
        self == other
            || matches!((self, other), (Self::Get, Self::List) | (Self::Delete, Self::Post))
    }
}

/// What a fault does to a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultAction {
    /// Status 500, with no effect.
    Fail,
    /// The request waits for `delay_ms` before its effect.
    Delay,
    /// The request is applied, and then its connection closes.
    DropResponse,
    /// The request has no effect and gets no response. Its connection closes after `delay_ms`.
    Unreachable,
    /// Status 409, with no effect.
    Conflict,
    /// A PUT is applied whatever its `If-None-Match` and `If-Match` say.
    IgnoreConditions,
}

/// One entry of the fault list.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    /// Absent matches every request.
    #[serde(default)]
    pub method: Option<Method>,
    /// Matches the start of a key, or of a listing's prefix.
    #[serde(default)]
    pub prefix: String,
    /// What happens to a matching request.
    pub action: FaultAction,
    /// From 0 to 1. Absent means 1.
    #[serde(default)]
    pub probability: Option<f64>,
    /// Required by [`FaultAction::Delay`]. With [`FaultAction::Unreachable`], absent means a minute.
    #[serde(default)]
    pub delay_ms: Option<u64>,
}

impl Fault {
    pub(crate) fn validate_fields(&self) -> Result<(), String> {
        match (self.probability, self.action, self.delay_ms) {
            (Some(probability), ..) if !(0.0..=1.0).contains(&probability) => {
                Err(format!("probability {probability} is not between 0 and 1"))
            }
            (_, FaultAction::Delay, None) => Err("action \"delay\" requires delay_ms".into()),
            (.., Some(delay_ms)) if delay_ms > MAX_DELAY_MS => {
                Err(format!("delay_ms {delay_ms} exceeds the limit of {MAX_DELAY_MS}"))
            }
            _ => Ok(()),
        }
    }

    pub(crate) fn matches_request(&self, method: Method, keys: &[&str]) -> bool {
        self.method.is_none_or(|own_method| own_method.includes_method(method))
            && keys.iter().any(|key| key.starts_with(&self.prefix))
    }
}
