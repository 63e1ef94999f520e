//! The listings of keys. `scan` and `diff` follow page cursors and print each page as it arrives, and
//! `batch-get` has one page.

use anyhow::Result;
use clap::Args;
use futures::TryStreamExt;
use itertools::{Either, Itertools};
use logkv_compute::expand_scan_cursor;
use logkv_protocol::json::AppendJson;
use logkv_protocol::{json, v1};
use tokio_util::task::AbortOnDropHandle;

use super::bulk::snapshot::read_pages;
use super::connection::Connection;
use super::output::{append_line, escape_field, print_bytes, print_json_text, print_notice};
use super::parameters::{Point, PrefixArguments, SnapshotArguments, get_page_limit};

pub const BATCH_GET_EXAMPLES: &str = "Examples:
  logkv batch-get users/1 users/2 users/3
  logkv batch-get users/1 users/2 --as-of 42 --json";

pub const SCAN_EXAMPLES: &str = "Examples:
  logkv scan --prefix config/
  logkv scan --prefix config/ --as-of 2027-01-31T12:00:00Z
  logkv scan --prefix orders/ --reverse --limit 20
  logkv scan --start-after events/2027-01 --end-before events/2027-02
  logkv scan --delimiter / --keys-only
  logkv scan --limit 100 --json";

pub const DIFF_EXAMPLES: &str = "Examples:
  logkv diff --from -24h
  logkv diff --prefix config/ --from 42 --to 57

A line that starts with - has the value at --from, and one with + the value at --to.";

#[derive(Args)]
pub struct BatchGetArguments {
    /// Up to 1,000 keys; those without a value are not listed
    #[arg(value_name = "KEY", required = true)]
    keys: Vec<String>,
    #[command(flatten)]
    snapshot: SnapshotArguments,
}

#[derive(Args)]
pub struct ScanArguments {
    #[command(flatten)]
    prefix: PrefixArguments,
    #[command(flatten)]
    snapshot: SnapshotArguments,
    /// List only the keys above this one, also with --reverse
    #[arg(long, value_name = "KEY")]
    start_after: Option<String>,
    /// List only the keys below this one, also with --reverse
    #[arg(long, value_name = "KEY")]
    end_before: Option<String>,
    /// List the highest key first
    #[arg(long)]
    reverse: bool,
    /// List the keys that contain this text after the prefix as one common prefix
    #[arg(long, value_name = "TEXT")]
    delimiter: Option<String>,
    /// Omit the values
    #[arg(long)]
    keys_only: bool,
    #[command(flatten)]
    paging: PagingArguments,
}

#[derive(Args)]
pub struct DiffArguments {
    #[command(flatten)]
    prefix: PrefixArguments,
    /// The first txid, RFC 3339 time or relative time such as -24h
    #[arg(long, value_name = "POINT", allow_hyphen_values = true)]
    #[arg(required_unless_present = "cursor")]
    from: Option<Point>,
    /// The second txid or time [default: the latest]
    #[arg(long, value_name = "POINT", allow_hyphen_values = true)]
    to: Option<Point>,
    #[command(flatten)]
    paging: PagingArguments,
}

#[derive(Args)]
struct PagingArguments {
    /// Stop after this many rows [default: all]
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u64).range(1..))]
    limit: Option<u64>,
    /// Continue a listing that --limit stopped, at its snapshot; repeat its other options
    #[arg(long, allow_hyphen_values = true)]
    cursor: Option<String>,
}

/// A response that may have a successor.
trait Page: Send + 'static {
    fn get_row_count(&self) -> usize;
    fn get_next_cursor(&self) -> &str;
}

impl Page for v1::ScanResponse {
    fn get_row_count(&self) -> usize {
        self.items.len() + self.prefixes.len()
    }

    fn get_next_cursor(&self) -> &str {
        &self.next_cursor
    }
}

impl Page for v1::DiffResponse {
    fn get_row_count(&self) -> usize {
        self.items.len()
    }

    fn get_next_cursor(&self) -> &str {
        &self.next_cursor
    }
}

/// Passes each page to `print_page` while `read_page`, which takes a cursor and a limit, reads the
/// next. Returns the cursor of the rows beyond `--limit`, if there may be any.
async fn print_pages<P: Page, F: Future<Output = logkv_client::Result<P>> + Send + 'static>(
    paging: PagingArguments,
    read_page: impl Fn(String, Option<u32>) -> F,
    mut print_page: impl FnMut(P) -> Result<()>,
) -> Result<Option<String>> {
    let start_read = |cursor, remaining_row_count| {
        AbortOnDropHandle::new(tokio::spawn(read_page(cursor, get_page_limit(remaining_row_count))))
    };
    let mut remaining_row_count = paging.limit.unwrap_or(u64::MAX);
    let mut read = start_read(paging.cursor.unwrap_or_default(), remaining_row_count);
    loop {
        let page = read.await??;
        remaining_row_count = remaining_row_count.saturating_sub(page.get_row_count() as u64);
        let cursor = page.get_next_cursor().to_owned();
        if cursor.is_empty() || remaining_row_count == 0 {
            print_page(page)?;
            return Ok((!cursor.is_empty()).then_some(cursor));
        }
        read = start_read(cursor, remaining_row_count);
        print_page(page)?;
    }
}

/// Prints all pages as one JSON object in the shape of a single page, without holding its items.
#[derive(Default)]
struct JsonListing {
    is_open: bool,
    has_items: bool,
}

impl JsonListing {
    /// `leading_fields` are the JSON fields before `items`, which only the first call prints.
    fn print_items(
        &mut self,
        leading_fields: &str,
        items: impl Iterator<Item = impl AppendJson>,
    ) -> Result<()> {
        let mut text = Vec::new();
        if !std::mem::replace(&mut self.is_open, true) {
            text.extend(format!(r#"{{{leading_fields},"items":["#).bytes());
        }
        for item in items {
            text.extend(std::mem::replace(&mut self.has_items, true).then_some(b','));
            item.append_json(&mut text);
        }
        print_json_text(&text)
    }
}

/// Ends the JSON object, or tells the reader of plain text that rows remain.
fn finish_listing(
    connection: &Connection,
    prefixes: Option<Vec<String>>,
    next_cursor: Option<String>,
) -> Result<()> {
    if !connection.is_json {
        if let Some(cursor) = next_cursor {
            print_notice(&format!("stopped at --limit; continue with --cursor {cursor}"));
        }
        return Ok(());
    }
    let mut text = "]".to_owned();
    if let Some(prefixes) = prefixes {
        text += &format!(r#","prefixes":{}"#, serde_json::to_string(&prefixes)?);
    }
    text += &format!(",\"next_cursor\":{}}}\n", serde_json::to_string(&next_cursor)?);
    print_json_text(text.as_bytes())
}

pub async fn get_keys(connection: &Connection, arguments: BatchGetArguments) -> Result<()> {
    let (tenant, as_of) = (connection.tenant.clone(), arguments.snapshot.into_point());
    let request = v1::BatchGetRequest { tenant, keys: arguments.keys, as_of };
    let response = connection.client.batch_get(request).await?;
    if connection.is_json {
        return print_json_text(&json::encode_lines([response]));
    }
    print_bytes(format_rows(&response.items, &[], false, false).as_bytes())
}

pub async fn scan_keys(connection: &Connection, arguments: ScanArguments) -> Result<()> {
    let ScanArguments {
        prefix,
        snapshot,
        start_after,
        end_before,
        reverse,
        delimiter,
        keys_only,
        paging,
    } = arguments;
    let has_delimiter = delimiter.is_some();
    let first_request = v1::ScanRequest {
        tenant: connection.tenant.clone(),
        prefix: prefix.into_prefix(),
        as_of: snapshot.into_point(),
        start_after: start_after.unwrap_or_default(),
        end_before: end_before.unwrap_or_default(),
        reverse,
        delimiter: delimiter.unwrap_or_default(),
        keys_only,
        ..Default::default()
    };
    // A cursor holds the options of its scan, which determine the format of the rows too.
    let cursor = paging.cursor.clone().unwrap_or_default();
    let mut options = v1::ScanRequest { cursor, ..first_request.clone() };
    expand_scan_cursor(&mut options)?;
    let v1::ScanRequest { keys_only, reverse, .. } = options;
    let mut prefixes = (has_delimiter || !options.delimiter.is_empty()).then(Vec::new);
    let read_page = |cursor, limit| {
        let client = connection.client.clone();
        let request = v1::ScanRequest { cursor, limit, ..first_request.clone() };
        async move { client.scan(request).await }
    };
    let mut listing = JsonListing::default();
    let mut print_page = |page: v1::ScanResponse| {
        if !connection.is_json {
            return print_bytes(
                format_rows(&page.items, &page.prefixes, keys_only, reverse).as_bytes(),
            );
        }
        if let Some(prefixes) = &mut prefixes {
            prefixes.extend(page.prefixes);
        }
        let items = json::Entry::iterate_rows(&page.items, keys_only);
        listing.print_items(&format!(r#""read_txid":{}"#, page.read_txid), items)
    };
    let is_complete = paging.limit.is_none() && paging.cursor.is_none();
    let mut next_cursor = None;
    if is_complete && !keys_only && !reverse && first_request.delimiter.is_empty() {
        let mut pages = read_pages(&connection.client, first_request.clone());
        while let Some(page) = pages.try_next().await? {
            print_page(page)?;
        }
    } else {
        next_cursor = print_pages(paging, read_page, print_page).await?;
    }
    finish_listing(connection, prefixes, next_cursor)
}

/// Merges the keys and the common prefixes into the order of their scan.
fn format_rows(items: &[v1::Entry], prefixes: &[String], keys_only: bool, reverse: bool) -> String {
    let mut text = String::new();
    for row in items.iter().merge_join_by(prefixes, |item, prefix| (item.key < **prefix) != reverse)
    {
        match row {
            Either::Left(entry) if !keys_only => {
                append_line(&mut text, &[&escape_field(&entry.key), &escape_field(&entry.value)]);
            }
            Either::Left(v1::Entry { key, .. }) | Either::Right(key) => {
                append_line(&mut text, &[&escape_field(key)])
            }
        }
    }
    text
}

pub async fn diff_keys(connection: &Connection, arguments: DiffArguments) -> Result<()> {
    let first_request = v1::DiffRequest {
        tenant: connection.tenant.clone(),
        prefix: arguments.prefix.into_prefix(),
        from: arguments.from.map(Into::into),
        to: arguments.to.map(Into::into),
        ..Default::default()
    };
    let read_page = |cursor, limit| {
        let client = connection.client.clone();
        let request = v1::DiffRequest { cursor, limit, ..first_request.clone() };
        async move { client.diff(request).await }
    };
    let mut listing = JsonListing::default();
    let print_page = |page: v1::DiffResponse| {
        if !connection.is_json {
            return print_bytes(format_differences(&page.items).as_bytes());
        }
        let fields = format!(r#""from_txid":{},"to_txid":{}"#, page.from_txid, page.to_txid);
        listing.print_items(&fields, page.items.iter())
    };
    let next_cursor = print_pages(arguments.paging, read_page, print_page).await?;
    finish_listing(connection, None, next_cursor)
}

fn format_differences(differences: &[v1::Difference]) -> String {
    let mut text = String::new();
    for v1::Difference { key, from, to } in differences {
        for (sign, version) in [('-', from), ('+', to)] {
            if let Some(version) = version {
                append_line(&mut text, &[&sign, &escape_field(key), &escape_field(&version.value)]);
            }
        }
    }
    text
}
