//! Detects the loss of the log's last segments, which neither a later segment nor a checkpoint records.
//!
//! An indexer flushes only transactions that are durable, so no manifest, committed or not, may end
//! beyond the log, or among the txids that a later epoch has skipped. The manifests are read first, because
//! the log of a running store grows meanwhile.

use std::future::ready;

use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use logkv_log::audit::RetainedLog;
use logkv_log::copy::{CopyRecord, PromotedLog};
use logkv_log::format::WatermarkHint;
use logkv_log::state::TxidGap;
use logkv_protocol::Txid;
use logkv_storage::{BucketClient, BucketError, allow_absence, allow_damage};

use crate::indexer::{MANIFEST_PREFIX, is_manifest_name};
use crate::manifest::Manifest;

const OBJECTS_PER_LISTING: usize = 1000;
const CONCURRENT_READS: usize = 16;

/// Returns an error that names the first lost segment, if a manifest ends beyond the log.
pub async fn find_lost_segment(bucket: &BucketClient) -> Result<Option<BucketError>, BucketError> {
    // Each shard's directory starts with a digit, so these listings cover the index in parallel.
    let searches = (0..10).map(|digit| search_prefix(bucket, format!("{MANIFEST_PREFIX}{digit}")));
    tokio::select! {
        biased;
        // The listings may take minutes. Only a loss ends the search early, and they never wait for the hint.
        Ok(Some(loss)) = check_hinted_manifest(bucket) => Ok(Some(loss)),
        losses = try_join_all(searches) => Ok(losses?.into_iter().flatten().next()),
    }
}

/// Like [`find_lost_segment`], but only warns if its requests keep failing. Millions of delete markers
/// make every listing of the index time out, and a backup or a repair must still be possible.
pub async fn find_lost_segment_if_listable(
    bucket: &BucketClient,
) -> Result<Option<BucketError>, BucketError> {
    match find_lost_segment(bucket).await {
        Err(error @ BucketError::Transient(_)) => {
            tracing::warn!(%error, "cannot check index/ for lost segments; expire its delete markers");
            Ok(None)
        }
        outcome => outcome,
    }
}

/// Like [`find_lost_segment`], with only the manifest that the newest hint names.
pub async fn check_hinted_manifest(
    bucket: &BucketClient,
) -> Result<Option<BucketError>, BucketError> {
    let Some(hint) = WatermarkHint::read_newest(bucket).await? else { return Ok(None) };
    KnownLog::default().check_manifests(bucket, vec![hint.manifest_name]).await
}

async fn search_prefix(
    bucket: &BucketClient,
    prefix: String,
) -> Result<Option<BucketError>, BucketError> {
    let (mut start_after, mut known_log) = (Some(String::new()), KnownLog::default());
    while let Some(previous) = start_after {
        let mut ranks = 0..OBJECTS_PER_LISTING;
        let objects = bucket.list_while(&prefix, &previous, |_| ranks.next().is_some()).await?;
        start_after = objects.get(OBJECTS_PER_LISTING - 1).map(|object| object.name.clone());
        let mut names: Vec<_> = objects.into_iter().map(|object| object.name).collect();
        names.retain(|name| is_manifest_name(name));
        if let Some(loss) = known_log.check_manifests(bucket, names).await? {
            return Ok(Some(loss));
        }
    }
    Ok(None)
}

/// What the last read of the log has found.
#[derive(Default)]
struct KnownLog {
    last_txid: Txid,
    gaps: Vec<TxidGap>,
}

impl KnownLog {
    /// Returns the loss that one of the manifests `names` proves.
    async fn check_manifests(
        &mut self,
        bucket: &BucketClient,
        names: Vec<String>,
    ) -> Result<Option<BucketError>, BucketError> {
        let reads = stream::iter(names).map(|name| read_watermark(bucket, name));
        let mut watermarks: Vec<_> = reads.buffered(CONCURRENT_READS).try_collect().await?;
        let loss = self.check_watermarks(bucket, &watermarks).await?;
        if loss.is_none() {
            return Ok(None);
        }
        // `logkv promote --through` leaves the manifests of the txids that it has discarded to the collector.
        let Some(CopyRecord { index, promoted_log: Some(PromotedLog { last_txid, .. }), .. }) =
            CopyRecord::read_newest(bucket).await?
        else {
            return Ok(loss);
        };
        let state = RetainedLog::open(bucket.clone()).await?.read_state().await?;
        let end_txid = match state.control.settings.txid_gaps.get(&last_txid) {
            Some(gap) => gap.end_txid,
            None => Txid::MAX,
        };
        watermarks.retain(|(txid, _)| *txid <= last_txid || *txid >= end_txid);
        let watermarks = remove_discarded_manifests(bucket, index, end_txid, watermarks).await?;
        self.check_watermarks(bucket, &watermarks).await
    }

    async fn check_watermarks(
        &mut self,
        bucket: &BucketClient,
        watermarks: &[(Txid, String)],
    ) -> Result<Option<BucketError>, BucketError> {
        if let Some((txid, name)) =
            watermarks.iter().max().filter(|(txid, _)| *txid > self.last_txid)
        {
            let head;
            (head, self.gaps) =
                RetainedLog::open(bucket.clone()).await?.read_head_and_gaps().await?;
            if head.last_txid < *txid {
                let cause = format!(
                    "the log ends before it at txid {}, but {name} has indexed txid {txid}; restore \
                     the missing segments, or delete the manifests beyond the log to accept their loss",
                    head.last_txid
                );
                return Ok(Some(BucketError::corrupt(&head.end.get_object_name(), cause)));
            }
            self.last_txid = head.last_txid;
        }
        for (txid, name) in watermarks {
            if let Some(gap) = self.gaps.iter().find(|gap| gap.contains_txid(*txid)) {
                let cause = format!(
                    "it has indexed txid {txid}, but the log has lost its segments after txid {} and \
                     continued; restore a backup, or delete this manifest to accept their loss",
                    gap.start_txid
                );
                return Ok(Some(BucketError::corrupt(name, cause)));
            }
        }
        Ok(None)
    }
}

/// Removes those of `watermarks` from `start_txid` on that were copied before the promotion's record `opened_index`.
/// The promoted store's first gap ends below the discarded txids if its bucket's clock lags the source's.
async fn remove_discarded_manifests(
    bucket: &BucketClient,
    opened_index: u64,
    start_txid: Txid,
    watermarks: Vec<(Txid, String)>,
) -> Result<Vec<(Txid, String)>, BucketError> {
    let [promoting_name, opened_name] =
        [opened_index.saturating_sub(1), opened_index].map(CopyRecord::get_object_name);
    let promoting_record = allow_damage(bucket.get_stored::<CopyRecord>(&promoting_name).await)?;
    let Some(CopyRecord { head, .. }) = promoting_record else { return Ok(watermarks) };
    let promotion_time = bucket.head(&opened_name).await?.last_modified;
    let select_manifest = async |(txid, name): (Txid, String)| {
        // Another tool's copy has other modification times, so they do not suffice.
        let is_discarded = (start_txid..=head.last_txid).contains(&txid)
            && allow_absence(bucket.head(&name).await)?
                .is_none_or(|object| object.last_modified < promotion_time);
        Ok((!is_discarded).then_some((txid, name)))
    };
    let selections = stream::iter(watermarks).map(select_manifest).buffered(CONCURRENT_READS);
    selections.try_filter_map(|watermark| ready(Ok(watermark))).try_collect().await
}

/// A manifest that was replaced meanwhile, or that is damaged, proves nothing.
async fn read_watermark(
    bucket: &BucketClient,
    name: String,
) -> Result<(Txid, String), BucketError> {
    match Manifest::read(bucket, Some(&name), None).await {
        Err(BucketError::NotFound(_) | BucketError::Corrupt { .. }) => Ok((Txid::ZERO, name)),
        outcome => Ok((outcome?.get_watermark(), name)),
    }
}
