//! The JSON shape of the tenants' usage.

use serde::Serialize;

use crate::{Timestamp, v1};

/// One page of usage.
#[derive(Serialize)]
pub struct UsagePage {
    tenants: Vec<v1::TenantUsage>,
    next_cursor: Option<String>,
    from_time: String,
    to_time: String,
    is_final: bool,
    counted_txid: u64,
}

impl From<v1::GetUsageResponse> for UsagePage {
    fn from(page: v1::GetUsageResponse) -> Self {
        Self {
            tenants: page.tenants,
            next_cursor: page.next_cursor,
            from_time: Timestamp(page.from_time_us).to_string(),
            to_time: Timestamp(page.to_time_us).to_string(),
            is_final: page.is_final,
            counted_txid: page.counted_txid,
        }
    }
}
