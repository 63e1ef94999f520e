//! `admin-history`.

use anyhow::Result;
use clap::Args;
use logkv_protocol::json::AdminEventPage;
use logkv_protocol::limits::MAX_PAGE_ROWS;
use logkv_protocol::{Timestamp, v1};

use super::connection::Connection;
use super::output::{escape_field, print_json, print_table};
use super::parameters::Point;

pub const EXAMPLES: &str = "Examples:
  logkv admin-history
  logkv admin-history --after -24h --json";

#[derive(Args)]
pub struct AdminHistoryArguments {
    /// Start after this txid or time [default: the first event]
    #[arg(long, value_name = "POINT", allow_hyphen_values = true)]
    after: Option<Point>,
    /// Stop after this many events [default: all]
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u32).range(1..))]
    limit: Option<u32>,
}

pub async fn print_admin_history(
    connection: &Connection,
    AdminHistoryArguments { after, limit }: AdminHistoryArguments,
) -> Result<()> {
    let (mut events, mut next_cursor) = (Vec::new(), Some(String::new()));
    while let remaining_count @ 1.. = limit.unwrap_or(u32::MAX) - events.len() as u32
        && let Some(cursor) = next_cursor.take()
    {
        let (after, limit) = (after.clone().map(Into::into), remaining_count.min(MAX_PAGE_ROWS));
        let request = v1::ListAdminEventsRequest { after, limit: Some(limit), cursor };
        let page = connection.client.list_admin_events(request).await?;
        events.extend(page.events);
        next_cursor = page.next_cursor;
    }
    if connection.is_json {
        let page = v1::ListAdminEventsResponse { events, next_cursor };
        return print_json(&AdminEventPage::try_from(page)?);
    }
    let headings = ["TIME", "WRITER", "LABEL", "ACTION", "TENANT", "TARGET", "OLD -> NEW"];
    let format_row = |event: &v1::AdminEvent| {
        let cells: [&str; 7] = [
            &Timestamp(event.time_us).to_string(),
            &event.writer,
            &event.writer_label,
            &event.action,
            event.tenant(),
            event.target(),
            &format!("{} -> {}", event.old_json, event.new_json),
        ];
        cells.map(|cell| escape_field(cell).to_string()).into()
    };
    let rows = events.iter().map(format_row);
    print_table([headings.map(String::from).into()].into_iter().chain(rows))
}
