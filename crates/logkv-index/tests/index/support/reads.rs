//! Reads that follow their pages to the end.

use std::task::Poll;

use futures::FutureExt;
use logkv_index::{GetOutcome, GetRequest, HistoryQuery, RangeQuery, ShardIndex, StagedGets};
use logkv_protocol::v1::{AggregateResponse, Difference, Entry, Transaction, Version};
use logkv_protocol::{JsonPointer, Result, Tenant, Txid};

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

/// Returns the newest `max_count` transactions, from pages of at most `limit`.
pub async fn read_newest(
    index: &ShardIndex,
    mut query: HistoryQuery<'_>,
    limit: usize,
    max_count: usize,
) -> Result<Vec<Transaction>> {
    let mut transactions = Vec::new();
    while transactions.len() < max_count {
        let limit = limit.min(max_count - transactions.len());
        let page = index.read_reverse_history(query, limit).await?;
        assert!(page.transactions.len() <= limit);
        transactions.extend(page.transactions);
        let Some(next_through) = page.next_through else { break };
        assert!(query.after < next_through && next_through < query.through, "a page must advance");
        query.through = next_through;
    }
    Ok(transactions)
}

/// With `has_sum`, it sums the values that are numbers.
pub async fn aggregate_all(
    index: &ShardIndex,
    query: RangeQuery<'_>,
    at: Txid,
    has_sum: bool,
) -> Result<AggregateResponse> {
    let pointer = has_sum.then(|| JsonPointer::parse("sum", "")).transpose()?;
    let (mut total, mut next_start) = (AggregateResponse::default(), Some(Vec::new()));
    while let Some(start) = next_start {
        let page =
            index.aggregate(RangeQuery { start: &start, ..query }, at, pointer.as_ref()).await?;
        assert!(page.next_start.as_ref().is_none_or(|next| *next > start), "a page must advance");
        total.add_page(AggregateResponse {
            count: page.count,
            size_bytes: page.size_bytes,
            sum: has_sum.then(|| page.sum.to_string()),
            skipped_count: page.skipped_count,
            ..Default::default()
        })?;
        next_start = page.next_start;
    }
    Ok(total)
}

/// A get, with its index in the caller's list.
struct IndexedGet<'a>(usize, (Tenant<'a>, &'a [u8], Txid));

impl GetRequest for IndexedGet<'_> {
    fn get_target(&self) -> (Tenant<'_>, &[u8], Txid) {
        self.1
    }
}

/// Reads `keys` as a pipeline does those without a row. Also returns the number of abandoned gets.
pub async fn get_in_stages(
    index: &ShardIndex,
    tenant: Tenant<'_>,
    keys: &[String],
    at: Txid,
) -> Result<(Vec<Option<Version>>, usize)> {
    let (mut gets, mut outcomes) = (StagedGets::default(), Vec::new());
    for (key_index, key) in keys.iter().enumerate() {
        gets.add_get(index, IndexedGet(key_index, (tenant, key.as_bytes(), at)));
    }
    std::future::poll_fn(|context| {
        let mut polled_count = 0;
        while gets.poll_disk_reads(&mut polled_count, context) {
            gets.run_stages();
            gets.take_outcomes(|_, get, outcome| outcomes.push((get.0, outcome)));
        }
        if gets.count_gets() == 0 { Poll::Ready(()) } else { Poll::Pending }
    })
    .await;
    assert_eq!(outcomes.len(), keys.len(), "each get must have one outcome");
    let (mut versions, mut abandoned_count) = (vec![None; keys.len()], 0);
    for (key_index, outcome) in outcomes {
        versions[key_index] = match outcome {
            GetOutcome::Found(version) => {
                version.map(|(txid, value)| Version { value, txid: txid.0, ttl_ms: 0 })
            }
            GetOutcome::Refused(error) => return Err(error),
            GetOutcome::Abandoned => {
                abandoned_count += 1;
                index.get(tenant, keys[key_index].as_bytes(), at).await?
            }
        };
    }
    Ok((versions, abandoned_count))
}
