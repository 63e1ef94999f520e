//! Arguments that several commands share.

use std::str::FromStr;

use clap::Args;
use derive_more::Display;
use logkv_protocol::limits::MAX_PAGE_ROWS;
use logkv_protocol::validation::parse_txid;
use logkv_protocol::{KeySelector, Timestamp, Txid, v1};
use serde::{Deserialize, Serialize};

/// A point in the log. An integer is a txid, and anything else is a time.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, Display)]
pub enum Point {
    Txid(Txid),
    /// As typed, because the node resolves a relative time against its own clock.
    Time(String),
}

impl FromStr for Point {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let point = match text.trim().parse() {
            Ok(txid) => parse_txid("txid", txid).map(Self::Txid),
            Err(_) => Timestamp::parse(text, Timestamp(0)).map(|_| Self::Time(text.to_owned())),
        };
        point.map_err(|error| error.message.clone())
    }
}

impl From<Point> for v1::Point {
    fn from(point: Point) -> Self {
        match point {
            Point::Txid(txid) => txid.into(),
            Point::Time(time) => Self::from_time(time),
        }
    }
}

/// The snapshot of a read.
#[derive(Args, Clone, PartialEq, Serialize, Deserialize)]
pub struct SnapshotArguments {
    /// Read the state at a txid, an RFC 3339 time or a relative time such as -24h
    #[arg(long, value_name = "POINT", allow_hyphen_values = true)]
    pub as_of: Option<Point>,
}

impl SnapshotArguments {
    pub fn into_point(self) -> Option<v1::Point> {
        self.as_of.map(Into::into)
    }
}

/// The txid range of a replay.
#[derive(Args, Clone, PartialEq, Serialize, Deserialize)]
pub struct RangeArguments {
    /// Start after this txid or time, exclusive [default: the oldest retained]
    #[arg(long, value_name = "POINT", allow_hyphen_values = true)]
    pub after: Option<Point>,
    /// End at this txid or time, inclusive [default: the latest]
    #[arg(long, value_name = "POINT", allow_hyphen_values = true)]
    pub through: Option<Point>,
}

impl RangeArguments {
    pub fn into_request(self, tenant: &str, selector: KeySelector) -> v1::HistoryRequest {
        v1::HistoryRequest {
            tenant: tenant.to_owned(),
            selector: Some(selector.into()),
            after: self.after.map(Into::into),
            through: self.through.map(Into::into),
            digest: None,
        }
    }
}

/// A prefix, given with or without its option name.
#[derive(Args)]
pub struct PrefixArguments {
    /// The same as --prefix
    #[arg(value_name = "PREFIX", conflicts_with = "prefix")]
    positional_prefix: Option<String>,
    /// Only the keys that start with this text [default: all keys]
    #[arg(long)]
    prefix: Option<String>,
}

impl PrefixArguments {
    pub fn into_prefix(self) -> String {
        self.prefix.or(self.positional_prefix).unwrap_or_default()
    }
}

/// A prefix or one key.
#[derive(Args)]
pub struct SelectorArguments {
    #[command(flatten)]
    prefix: PrefixArguments,
    /// Only this key
    #[arg(long, conflicts_with_all = ["prefix", "positional_prefix"])]
    key: Option<String>,
}

impl From<SelectorArguments> for KeySelector {
    fn from(SelectorArguments { prefix, key }: SelectorArguments) -> Self {
        key.map_or_else(|| Self::Prefix(prefix.into_prefix()), Self::Key)
    }
}

/// Returns the size of the next page when `remaining_row_count` more rows are needed.
pub fn get_page_limit(remaining_row_count: u64) -> Option<u32> {
    Some(remaining_row_count.min(MAX_PAGE_ROWS.into()) as u32)
}
