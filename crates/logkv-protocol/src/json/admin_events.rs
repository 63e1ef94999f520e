//! The JSON shape of the admin history.

use serde::Serialize;
use serde_json::Value;

use crate::{Error, ErrorCode, Result, Timestamp, v1};

/// One page of the admin history.
#[derive(Serialize)]
pub struct AdminEventPage {
    events: Vec<AdminEventRow>,
    next_cursor: Option<String>,
}

#[derive(Serialize)]
struct AdminEventRow {
    txid: u64,
    time: String,
    writer: String,
    writer_label: String,
    action: String,
    tenant: Option<String>,
    target: Option<String>,
    old: Value,
    new: Value,
}

impl TryFrom<v1::ListAdminEventsResponse> for AdminEventPage {
    type Error = Error;

    fn try_from(page: v1::ListAdminEventsResponse) -> Result<Self> {
        let events = page.events.into_iter().map(convert_event).collect::<Result<_>>()?;
        Ok(Self { events, next_cursor: page.next_cursor })
    }
}

fn convert_event(event: v1::AdminEvent) -> Result<AdminEventRow> {
    let v1::AdminEvent { txid, writer, writer_label, action, tenant, target, .. } = event;
    let parse_value = |text: &str| {
        serde_json::from_str(text).map_err(|error| {
            Error::new(ErrorCode::DataCorrupt, format!("admin event at txid {txid}: {error}"))
        })
    };
    let (old, new) = (parse_value(&event.old_json)?, parse_value(&event.new_json)?);
    let time = Timestamp(event.time_us).to_string();
    Ok(AdminEventRow { txid, time, writer, writer_label, action, tenant, target, old, new })
}
