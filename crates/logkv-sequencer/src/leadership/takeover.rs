//! Ending the predecessors' epochs.
//!
//! An epoch ends at its lowest seal. The old sequencer commits only a contiguous prefix, and its PUT
//! of that slot fails, so nothing that it uploads later is ever acknowledged or read.

use std::time::Duration;

use futures::future::try_join_all;
use logkv_log::format::{Epoch, EpochClaim, SegmentLink};
use logkv_log::reader::LogReader;
use logkv_log::seals::end_log;
use logkv_log::state::LogState;
use logkv_runtime::Backoff;
use logkv_storage::envelope::Stored;
use logkv_storage::{BucketClient, BucketError};

use super::inherited_log::InheritedLog;
use crate::process::Process;

/// Seals every epoch below `epoch`, which this process has claimed, and returns the state at the end
/// of the log, which must include `known_head`. It is valid once [`require_no_successor`] has passed.
pub async fn recover_log(
    bucket: &BucketClient,
    reader: &LogReader,
    epoch: Epoch,
    known_state: Option<LogState>,
    known_head: SegmentLink,
) -> Result<LogState, BucketError> {
    let find_end = |start| {
        let reader = reader.clone();
        async move { reader.find_verified_end(start, Epoch(epoch.0 - 1)).await }
    };
    known_state.iter().for_each(|state| reader.learn_modes(&state.committed));
    let known_end = known_state.as_ref().map(|state| state.committed.head.end);
    let listing = known_end.map(|end| bucket.get_environment().spawn_task(find_end(end)));
    // This lists the checkpoints after the claim, so no slot that is sealed below was deleted. The
    // newest one only advances, so a state that it does not replace was current during `listing` too.
    let (mut state, ()) =
        futures::try_join!(reader.load_state(known_state, true), reader.verify_head(known_head))?;
    reader.learn_modes(&state.committed);
    let mut listing = listing.filter(|_| known_end == Some(state.committed.head.end));
    // Sealing at a successor's checkpoint would fence that successor.
    if state.committed.head.end.epoch >= epoch {
        return Err(BucketError::Conflict(epoch.get_position(0).get_object_name()));
    }
    loop {
        let durable_end = match listing.take() {
            Some(listing) => listing.await?,
            None => find_end(state.committed.head.end).await?,
        };
        // The packs of a fast epoch may end before a segment that this process has seen committed.
        let known_end = match known_head.end.epoch == durable_end.epoch {
            true => durable_end.max(known_head.end),
            false => durable_end,
        };
        let later_epochs = (durable_end.epoch.0 + 1..epoch.0).map(Epoch);
        let (sealed_end, (), _) = futures::try_join!(
            end_log(reader, known_end, epoch),
            reader.advance_state(&mut state, durable_end),
            try_join_all(later_epochs.map(|earlier| require_claim(bucket, earlier, epoch))),
        )?;
        if let Some(sealed_end) = sealed_end {
            reader.advance_state(&mut state, sealed_end).await?;
            return Ok(state);
        }
    }
}

/// Fails if the epoch after `epoch` is claimed. While this process was paused, its holder may have deleted
/// the segments whose slots were then sealed. A node would take that early end for a loss of the log.
pub async fn require_no_successor(bucket: &BucketClient, epoch: Epoch) -> Result<(), BucketError> {
    let name = EpochClaim::get_object_name(Epoch(epoch.0 + 1));
    if bucket.has_object(&name).await? { Err(BucketError::Conflict(name)) } else { Ok(()) }
}

/// Fails unless `earlier` has a claim, after creating a missing one from that of `own_epoch`. If that claim fences this
/// process, it fails after repeating the claim as the newest, which is where commands and nodes look for a fence.
///
/// A holder probes only the claim after its own. A process that has survived a restore in place may claim
/// beyond a gap, and the restored store's holder then keeps its lease until the gap is filled. The next
/// claim waits for that lease.
async fn require_claim(
    bucket: &BucketClient,
    earlier: Epoch,
    own_epoch: Epoch,
) -> Result<(), BucketError> {
    let terminal = match EpochClaim::read(bucket, earlier).await {
        Ok(claim) if claim.is_terminal() => Some(claim),
        Ok(_) | Err(BucketError::Corrupt { .. }) => return Ok(()),
        Err(BucketError::NotFound(_)) => None,
        Err(error) => return Err(error),
    };
    let (own, next) = (EpochClaim::read(bucket, own_epoch).await?, own_epoch.get_next());
    let claim = match terminal {
        // The later claims know of a former fence. They do not know of one that has replaced a lost claim.
        Some(_) if own.promotion_epoch >= earlier => return Ok(()),
        Some(terminal) => EpochClaim { epoch: next, promotion_epoch: next, ..terminal },
        None => EpochClaim { epoch: earlier, ..own },
    };
    let name = EpochClaim::get_object_name(claim.epoch);
    bucket.create(&name, claim.encode().into()).await?;
    Err(BucketError::Conflict(name))
}

/// Waits until the log up to `epoch` can be recovered. Until then a claim could only fail again.
pub async fn wait_until_log_is_readable(process: &Process, epoch: Epoch) {
    let known_head = process.get_known_head();
    let read_log = async || {
        process.require_same_store().await?;
        process.reader.verify_head(known_head).await?;
        process.reader.verify_segments_after_checkpoint(known_head.end).await?;
        let mut state = process.reader.load_state(None, true).await?;
        let end = process.reader.find_verified_end(state.committed.head.end, epoch).await?;
        process.reader.advance_state(&mut state, end).await?;
        let positions = InheritedLog::new(&state).list_last_segments(&process.reader).await?;
        let checks = positions.into_iter().map(|position| process.reader.require_segment(position));
        try_join_all(checks).await.map(drop)
    };
    let mut backoff = Backoff::new(Duration::from_millis(500), Duration::from_secs(10));
    while let Err(error) = read_log().await {
        process.report_log_damage(Some(&error));
        backoff.wait_for_delay(&process.environment).await;
    }
    process.report_log_damage(None);
}
