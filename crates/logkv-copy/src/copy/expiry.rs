//! Deletes what only the copy's expired bases need. No deletion of the source is ever copied.
//!
//! The oldest retained base is the one that was the newest at the start of the deletion delay. A record first
//! gives up the earlier ones. An object is then deleted only if this run still owned the copy after it had listed
//! the object, so a paused run deletes nothing that a promoted store has written.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use logkv_index::{
    CONCURRENT_SHARDS, Manifest, hash_name, iterate_layer_prefixes, list_references,
    parse_object_name,
};
use logkv_log::copy::{COPY_BASE_PREFIX, COPY_RECORD_PREFIX, CopyBase, CopyRecord};
use logkv_log::deletion_queue::DeletionQueue;
use logkv_log::format::{
    Epoch, EpochClaim, LOG_PREFIX, SEAL, TIME_INDEX_PREFIX, USAGE_PREFIX, is_log_object,
};
use logkv_log::state::{Checkpoint, TimeChunk};
use logkv_log::usage::UsageTotals;
use logkv_protocol::Timestamp;
use logkv_storage::{BucketError, ObjectInfo, Priority};

use super::CopyError;
use super::pins::delete_ended_pins;
use super::rounds::CopyRun;

/// Each pass lists the copy's layers, since only that finds the uploads of interrupted and paused runs.
const PASSES_PER_DELAY: u32 = 4;
/// Bounds the names in memory.
const OBJECTS_PER_LISTING: usize = 100_000;
/// A run appends a record at most this long after an upload that a base references, unless it is interrupted.
const MAX_RECORD_DELAY: Duration = Duration::from_secs(60);
/// An outage of the source must not stop the expiry.
const FENCE_READ_TIMEOUT: Duration = Duration::from_secs(5);

impl CopyRun<'_> {
    /// Runs a pass, if one is due.
    pub async fn delete_expired_objects(&self) -> Result<(), CopyError> {
        let bucket = self.transfers.destination.with_priority(Priority::Background);
        let (record, delay) = (self.records.get_record(), self.options.deletion_delay);
        let time = self.records.get_bucket_time(self.transfers.environment.get_instant());
        let horizon = time - delay;
        if record.oldest_index == record.index {
            return Ok(());
        }
        let second_record =
            bucket.head(&CopyRecord::get_object_name(record.oldest_index + 1)).await?;
        if Timestamp::from(second_record.last_modified) > horizon - delay / PASSES_PER_DELAY {
            return Ok(());
        }
        let Some(index) = record.find_index_by_time(&bucket, horizon).await? else { return Ok(()) };
        // In this order, since the fence follows the pin, and outlasts it.
        if delete_ended_pins(&bucket, Some(time)).await?
            || self.is_promotion_pending(record.copy_id).await
        {
            return Ok(());
        }
        let record_name = CopyRecord::get_object_name(index);
        let oldest_record: CopyRecord = bucket.get_stored(&record_name).await?;
        self.records
            .append_record(|record| record.oldest_index = index.max(record.oldest_index))
            .await?;
        if let Some(base) = &oldest_record.base {
            let state = bucket.get_stored(&base.name).await?;
            let start_time = self.find_start_time(base, &record_name).await?;
            let base = CopyBase { start_time, ..base.clone() };
            futures::try_join!(self.delete_log_objects(&state), self.delete_layers(&base, &state))?;
        }
        let is_record = |object: &ObjectInfo| CopyRecord::is_object_name(&object.name);
        self.delete_listed_objects(COPY_RECORD_PREFIX, record_name, None, is_record).await
    }

    /// Returns whether the source is known to be fenced for the copy `copy_id`. That promotion may need any base.
    async fn is_promotion_pending(&self, copy_id: u128) -> bool {
        let read = EpochClaim::find_newest(self.transfers.source, self.segments.get_target().epoch);
        let outcome = self.transfers.environment.timeout(FENCE_READ_TIMEOUT, read).await;
        matches!(outcome, Ok(Ok(Some(claim))) if claim.is_terminal() && claim.claimant_id == copy_id)
    }

    /// Returns the `start_time` of `base`, which the record `oldest_name` names, or an earlier time if the bucket's
    /// clock has stepped back since. The layers of later bases may then be older than `base`.
    async fn find_start_time(
        &self,
        base: &CopyBase,
        oldest_name: &str,
    ) -> Result<Timestamp, CopyError> {
        let bucket = self.transfers.destination.with_priority(Priority::Background);
        let is_retained = |object: &ObjectInfo| *object.name <= *oldest_name;
        let records = bucket.list_while(COPY_RECORD_PREFIX, "", is_retained).await?;
        let records =
            records.iter().rev().filter(|object| CopyRecord::is_object_name(&object.name));
        let times = records.map(|object| Timestamp::from(object.last_modified));
        let pairs = std::iter::once(base.start_time).chain(times).tuple_windows();
        let step_times = pairs
            .filter(|(previous, time)| time < previous)
            .map(|(_, time)| time - MAX_RECORD_DELAY);
        Ok(step_times.fold(base.start_time, Timestamp::min))
    }

    /// Returns the first retained base after each promotion that follows `oldest`. A promoted store continues from
    /// an earlier state than its source's last, so only these may need objects that `oldest` had dropped.
    async fn read_promoted_bases(
        &self,
        oldest: &Checkpoint,
    ) -> Result<Vec<Checkpoint>, BucketError> {
        let (bucket, known_epoch) = (self.transfers.destination, oldest.head.end.epoch);
        let (record, mut states) = (self.records.get_record(), Vec::new());
        let mut claim = EpochClaim::find_newest(bucket, known_epoch).await?;
        while let Some(epoch) =
            claim.map(|claim| claim.promotion_epoch).filter(|epoch| *epoch > known_epoch)
        {
            if let Some(base) = record.find_base_in_epoch(bucket, epoch).await? {
                states.push(bucket.get_stored(&base.name).await?);
            }
            claim = Some(EpochClaim::read(bucket, Epoch(epoch.0 - 1)).await?);
        }
        Ok(states)
    }

    async fn delete_log_objects(&self, state: &Checkpoint) -> Result<(), CopyError> {
        let _guard = self.log_expiry_lock.lock().await;
        let promoted_bases = self.read_promoted_bases(state).await?;
        let (mut segment_end, mut usage_end) =
            (state.get_deletion_end(), state.control.usage.archive);
        for base in promoted_bases {
            segment_end = segment_end.min(base.get_deletion_end());
            usage_end = usage_end.min(base.control.usage.archive);
        }
        let segment_end = segment_end.get_object_name();
        let chunk_end = TimeChunk::get_object_name(state.control.get_floor().commit_time);
        // A fenced source that release 0.5 has made a copy keeps its seals.
        let is_expired = |object: &ObjectInfo| {
            is_log_object(&object.name) && object.size_bytes != SEAL.len() as u64
        };
        for (prefix, end_name) in [(LOG_PREFIX, segment_end), (TIME_INDEX_PREFIX, chunk_end)] {
            self.delete_listed_objects(prefix, String::new(), Some(&end_name), is_expired).await?;
        }
        if let Some(end) = usage_end {
            let totals = UsageTotals::read(self.transfers.destination, end).await?;
            let is_permanent = totals.create_permanent_name_filter();
            let is_replaced =
                |each: &ObjectInfo| is_log_object(&each.name) && !is_permanent(&each.name);
            let end_name = UsageTotals::get_object_name(end);
            self.delete_listed_objects(USAGE_PREFIX, String::new(), Some(&end_name), is_replaced)
                .await?;
        }
        let Some(position) = state.head.end.get_previous() else { return Ok(()) };
        let start_after = position.get_descending_name(COPY_BASE_PREFIX);
        self.delete_listed_objects(COPY_BASE_PREFIX, start_after, None, |_| true).await
    }

    async fn delete_layers(&self, base: &CopyBase, state: &Checkpoint) -> Result<(), CopyError> {
        let bucket = &self.transfers.destination.with_priority(Priority::Background);
        let mut shards = state.control.shards.clone();
        for promoted_base in self.read_promoted_bases(state).await? {
            shards.extend(promoted_base.control.shards);
        }
        // So that the newest base does not depend on the bucket's clock.
        if let Some(newest) = self.records.get_record().base {
            shards.extend(bucket.get_stored::<Checkpoint>(&newest.name).await?.control.shards);
        }
        let names: BTreeSet<_> = shards.into_iter().flat_map(|shard| shard.manifest_name).collect();
        let reads = names.iter().map(|name| async move {
            list_references(bucket, &Manifest::read(bucket, Some(name), None).await?).await
        });
        let mut hashes: Vec<_> =
            stream::iter(reads).buffered(CONCURRENT_SHARDS).try_concat().await?;
        hashes.extend(names.iter().chain(&base.reserved_names).map(hash_name));
        hashes.sort_unstable();
        let is_garbage = |ObjectInfo { name, last_modified, .. }: &ObjectInfo| {
            parse_object_name(name).is_some()
                && Timestamp::from(*last_modified) < base.start_time
                && hashes.binary_search(&hash_name(name)).is_err()
                && !self.layers.is_in_use(name)
        };
        let deletions = iterate_layer_prefixes().map(|prefix| async move {
            self.delete_listed_objects(&prefix, String::new(), None, is_garbage).await
        });
        futures::future::try_join_all(deletions).await.map(drop)
    }

    /// Deletes the objects under `prefix` that lie between `start_after` and `end_name`, and that `is_garbage` accepts.
    async fn delete_listed_objects(
        &self,
        prefix: &str,
        start_after: String,
        end_name: Option<&str>,
        is_garbage: impl Fn(&ObjectInfo) -> bool,
    ) -> Result<(), CopyError> {
        let bucket = self.transfers.destination.with_priority(Priority::Background);
        let (mut start_after, mut queue) = (Some(start_after), DeletionQueue::default());
        while let Some(previous_name) = start_after {
            let mut ranks = 0..OBJECTS_PER_LISTING;
            let is_included = |object: &ObjectInfo| {
                end_name.is_none_or(|end_name| *object.name < *end_name) && ranks.next().is_some()
            };
            let objects = bucket.list_while(prefix, &previous_name, is_included).await?;
            start_after = objects.get(OBJECTS_PER_LISTING - 1).map(|object| object.name.clone());
            queue.add_names(objects.into_iter().filter(&is_garbage).map(|object| object.name));
            while !queue.is_empty() {
                self.records.confirm_ownership().await?;
                queue.delete_step(&bucket).await?;
            }
        }
        Ok(())
    }
}
