//! A history in reverse as JSON Lines. It follows the pages up to the caller's limit.

use std::sync::Arc;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::{self, BoxStream};
use logkv_compute::{MemoryAccount, MemoryPurpose, Session};
use logkv_protocol::{Error, Result, json, v1};
use logkv_runtime::Environment;

use super::response::append_json_line;

struct PageReader {
    session: Arc<Session>,
    environment: Environment,
    /// The account that the lines count against until they are sent.
    memory: MemoryAccount,
    /// `None` after the last line.
    next_request: Option<v1::ReverseHistoryRequest>,
    remaining_count: u64,
    /// That of the first page.
    through_txid: Option<u64>,
}

impl PageReader {
    /// Returns the lines of one page. Those of the last page include the end of the history.
    async fn read_lines(&mut self, request: v1::ReverseHistoryRequest) -> Result<Bytes> {
        self.memory.wait_for_capacity(&self.environment).await;
        let request = request.with_remaining_count(self.remaining_count);
        let page = self.session.reverse_history(request.clone()).await?;
        let through_txid = *self.through_txid.get_or_insert(page.through_txid);
        self.remaining_count -= page.transactions.len() as u64;
        self.next_request = request.into_next_request(&page).filter(|_| self.remaining_count > 0);
        let mut lines = json::encode_lines(&page.transactions);
        if self.next_request.is_none() {
            let next_through_txid = page.next_through_txid;
            append_json_line(
                &mut lines,
                &json::ReverseHistoryEnd { through_txid, next_through_txid },
            );
        }
        Ok(self.memory.track_bytes(lines.into()))
    }
}

/// Returns the lines of the newest `limit` transactions of `request`. An error after the first page is the last line.
pub(super) async fn open_reverse_history(
    session: Arc<Session>,
    environment: Environment,
    v1::HistoryRequest { tenant, selector, after, through, .. }: v1::HistoryRequest,
    limit: Option<u64>,
) -> Result<BoxStream<'static, Bytes>> {
    if limit == Some(0) {
        return Err(Error::invalid_argument("limit is 0; expected at least 1"));
    }
    let mut reader = PageReader {
        memory: session.get_memory_account(MemoryPurpose::Changes, &tenant),
        session,
        environment,
        next_request: None,
        remaining_count: limit.unwrap_or(u64::MAX),
        through_txid: None,
    };
    let request = v1::ReverseHistoryRequest { tenant, selector, after, through, limit: None };
    let first_lines = reader.read_lines(request).await?;
    let later_lines = stream::unfold(reader, async |mut reader| {
        let request = reader.next_request.take()?;
        let lines = reader.read_lines(request).await.unwrap_or_else(|error| {
            let mut line = Vec::new();
            append_json_line(&mut line, &json::ErrorBody::from(&error));
            line.into()
        });
        Some((lines, reader))
    });
    let lines = stream::iter([first_lines]).chain(later_lines);
    Ok(lines.filter(|lines| std::future::ready(!lines.is_empty())).boxed())
}
