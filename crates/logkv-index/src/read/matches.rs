//! The transactions that change one key or a narrow prefix, from the entries of a window's deltas.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::TryStreamExt;
use futures::stream::FuturesOrdered;
use logkv_protocol::{KeySelector, Txid};
use logkv_runtime::Environment;
use logkv_storage::BucketError;
use xxhash_rust::xxh3::xxh3_64;

use super::history::{HistoryQuery, PRIORITY};
use crate::IndexContext;
use crate::layer::{ExtentRead, Run, RunCursor, SortKey};

pub(super) const MAX_TRANSACTIONS_PER_PAGE: usize = 1024;
/// A page examines several deltas, so each gets a part of its work limit.
const WORK_LIMIT_DIVISOR: usize = 4;

/// A cold cursor waits for its blocks one after another. Without this limit, a page could exceed its
/// request's timeout on every attempt.
const MAX_SEARCH_DURATION: Duration = Duration::from_secs(1);

pub(super) struct Matches<'a> {
    pub transactions: BTreeMap<Txid, ExtentRead<'a>>,
    /// `transactions` has every match up to this txid, inclusive.
    pub complete_txid: Txid,
}

/// Returns the first matches in `deltas`, or `None` if reading the tenant's sources costs less.
pub(super) async fn find_matches<'a>(
    deltas: &[&'a Run],
    query: HistoryQuery<'_>,
    context: &IndexContext,
) -> Result<Option<Matches<'a>>, BucketError> {
    let Some((first, later)) = deltas.split_first().filter(|_| !query.selector.as_str().is_empty())
    else {
        return Ok(None);
    };
    let Some(mut matches) = search_delta(first, query, context).await? else {
        // If the delta has too many matches, its next source group alone may not.
        let mut group_ends = first.sources.iter().map(|source| source.through_txid);
        return match group_ends.find(|txid| *txid > query.after) {
            Some(through) if through < query.through.min(first.meta.through_txid) => {
                search_delta(first, HistoryQuery { through, ..query }, context).await
            }
            _ => Ok(None),
        };
    };
    let mut searches: FuturesOrdered<_> =
        later.iter().map(|run| search_delta(run, query, context)).collect();
    for run in later {
        let has_capacity = matches.transactions.len() < MAX_TRANSACTIONS_PER_PAGE;
        if !has_capacity || matches.complete_txid < run.meta.after_txid {
            break;
        }
        let Some(Some(next)) = searches.try_next().await? else { break };
        matches.transactions.extend(next.transactions);
        matches.complete_txid = next.complete_txid;
    }
    Ok(Some(matches))
}

/// Returns the first matches in one delta, or `None` if that takes too many steps or too long.
async fn search_delta<'a>(
    run: &'a Run,
    query: HistoryQuery<'_>,
    context: &IndexContext,
) -> Result<Option<Matches<'a>>, BucketError> {
    let complete_txid = query.through.min(run.meta.through_txid);
    let matches = Matches { transactions: BTreeMap::new(), complete_txid };
    let start = SortKey::new(query.tenant, query.selector.as_str().as_bytes());
    match query.selector {
        KeySelector::Key(_) => {
            search_key(run, &start, query.after, matches, &context.environment).await.map(Some)
        }
        KeySelector::Prefix(_) => search_prefix(run, &start, query.after, matches, context).await,
    }
}

/// A key's versions are in descending order, so the first ones above `after` are found backwards.
async fn search_key<'a>(
    run: &'a Run,
    sort_key: &[u8],
    after: Txid,
    mut matches: Matches<'a>,
    environment: &Environment,
) -> Result<Matches<'a>, BucketError> {
    if !run.may_contain((sort_key, matches.complete_txid), xxh3_64(sort_key), PRIORITY).await? {
        return Ok(matches);
    }
    let mut cursor = RunCursor::open(run, (sort_key, after), PRIORITY).await?;
    let deadline = environment.get_instant() + MAX_SEARCH_DURATION;
    while cursor.move_backward().await?
        && let Some(entry) = cursor.get_entry()
        && (entry.sort_key == sort_key && entry.txid <= matches.complete_txid)
    {
        matches.transactions.insert(entry.txid, run.locate_transaction(&entry)?);
        if matches.transactions.len() == MAX_TRANSACTIONS_PER_PAGE
            || environment.get_instant() > deadline
        {
            matches.complete_txid = entry.txid;
            break;
        }
    }
    Ok(matches)
}

async fn search_prefix<'a>(
    run: &'a Run,
    prefix: &[u8],
    after: Txid,
    mut matches: Matches<'a>,
    IndexContext { environment, config, .. }: &IndexContext,
) -> Result<Option<Matches<'a>>, BucketError> {
    let (through, mut key) = (matches.complete_txid, SortKey::default());
    let mut cursor = RunCursor::open(run, (prefix, through), PRIORITY).await?;
    let deadline = environment.get_instant() + MAX_SEARCH_DURATION;
    for _ in 0..config.page_work_limit / WORK_LIMIT_DIVISOR {
        let Some(entry) = cursor.get_entry().filter(|entry| entry.sort_key.starts_with(prefix))
        else {
            return Ok(Some(matches));
        };
        if environment.get_instant() > deadline {
            break;
        }
        if after < entry.txid && entry.txid <= through {
            matches.transactions.insert(entry.txid, run.locate_transaction(&entry)?);
            cursor.advance_position().await?;
        } else {
            key.assign_bytes(entry.sort_key);
            let txid = if entry.txid > through { through } else { Txid::ZERO };
            cursor.seek_to((&key, txid)).await?;
        }
    }
    Ok(None)
}
