//! Reads that follow their pages to the end.

use futures::FutureExt;
use logkv_index::{HistoryQuery, RangeQuery, ShardIndex};
use logkv_protocol::v1::{Difference, Entry, Transaction};
use logkv_protocol::{Result, Txid};

pub async fn scan_all(
    index: &ShardIndex,
    query: RangeQuery<'_>,
    at: Txid,
    delimiter: &str,
    keys_only: bool,
) -> Result<(Vec<Entry>, Vec<String>)> {
    let (mut items, mut prefixes, mut next_start) = (vec![], vec![], Some(query.start.to_vec()));
    while let Some(start) = next_start {
        let page_query = RangeQuery { start: &start, ..query };
        let page = if start == query.start {
            index.scan(page_query, at, delimiter, keys_only).await?
        } else {
            // A node polls a read once, and starts it again in a task if it has to wait.
            let read = || index.continue_scan(page_query, at, delimiter, keys_only);
            match read().now_or_never() {
                Some(outcome) => outcome?,
                None => read().await?,
            }
        };
        assert!(page.items.len() + page.prefixes.len() <= query.limit);
        let is_later = |next: &[u8]| query.direction.compare_keys(next, &start).is_gt();
        assert!(page.next_start.as_deref().is_none_or(is_later), "a page must advance");
        items.extend(page.items);
        prefixes.extend(page.prefixes);
        next_start = page.next_start;
    }
    Ok((items, prefixes))
}

pub async fn diff_all(
    index: &ShardIndex,
    query: RangeQuery<'_>,
    from: Txid,
    to: Txid,
) -> Result<Vec<Difference>> {
    let (mut items, mut next_start) = (Vec::new(), Some(query.start.to_vec()));
    while let Some(start) = next_start {
        let page = index.diff(RangeQuery { start: &start, ..query }, from, to).await?;
        assert!(page.items.len() <= query.limit);
        assert!(page.next_start.as_ref().is_none_or(|next| *next > start), "a page must advance");
        items.extend(page.items);
        next_start = page.next_start;
    }
    Ok(items)
}

pub async fn replay_all(
    index: &ShardIndex,
    mut query: HistoryQuery<'_>,
) -> Result<Vec<Transaction>> {
    let mut transactions = Vec::new();
    while query.after < query.through {
        let page = index.read_history(query).await?;
        assert!(query.after < page.resume_txid && page.resume_txid <= query.through);
        transactions.extend(page.transactions);
        query.after = page.resume_txid;
    }
    Ok(transactions)
}
