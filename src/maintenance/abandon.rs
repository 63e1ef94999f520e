//! `logkv abandon-fast-log`.

use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::Args;
use futures::future::join_all;
use logkv_log::fast_log::recovery::abandon_fast_epoch;
use logkv_log::fast_log::{EndRecord, FastEpoch, PackedEnds};
use logkv_log::format::{Epoch, EpochClaim, SEAL};
use logkv_log::reader::LogReader;
use logkv_protocol::{Error, Timestamp};
use logkv_storage::{BucketClient, BucketError, allow_absence};
use serde_json::json;

use super::MaintenanceArguments;
use crate::commands::{print_json, print_line, report_error};

/// For a zonal bucket's identity, and for a connection to a sequencer.
const PROBE_TIMEOUT: Duration = Duration::from_secs(5);

/// The arguments of `logkv abandon-fast-log`.
#[derive(Args)]
pub struct AbandonArguments {
    /// Confirm the loss of the acknowledged writes that only the lost zonal buckets had
    #[arg(long, required = true)]
    discard_unpacked_writes: bool,

    #[command(flatten)]
    store: MaintenanceArguments,
}

/// Ends the last epoch at its packs, if it is a fast one that no sequencer can end.
pub fn run_abandon_fast_log(
    AbandonArguments { store: arguments, .. }: &AbandonArguments,
) -> ExitCode {
    let outcome = arguments.run_command(async |store, _| {
        let reader = LogReader::new(store.bucket.clone(), store.descriptor.store_id);
        let epoch = find_blocked_epoch(&reader).await?;
        let end = abandon_fast_epoch(&reader, epoch).await?;
        let header = reader.read_header(epoch.get_position(end.slot - 1)).await?;
        Ok((header.get_link().last_txid, header.commit_time))
    });
    let outcome = outcome.and_then(|(txid, time): (_, Timestamp)| match arguments.json {
        true => print_json(&json!({"last_txid": txid.0, "commit_time": time.to_string()})),
        false => print_line(&format!(
            "the log ends at txid {txid}, of {time}, and any later write is lost; start the processes again"
        )),
    });
    outcome.map_or_else(|error| report_error(&error, arguments.json), |()| ExitCode::SUCCESS)
}

fn create_refusal(cause: impl std::fmt::Display) -> Error {
    Error::invalid_argument(format!("nothing has changed, since {cause}"))
}

/// Fails if the store can continue without a loss, or if it may be running.
async fn find_blocked_epoch(reader: &LogReader) -> Result<Epoch> {
    let (bucket, environment) = (reader.get_bucket(), reader.get_bucket().get_environment());
    let claim = EpochClaim::find_newest(bucket, Epoch(0)).await?;
    let claim = claim.ok_or_else(|| create_refusal("the store has had no sequencer"))?;
    let epoch =
        reader.find_durable_end(reader.find_checkpoint_end().await?, claim.epoch).await?.epoch;
    let fast_epoch = reader.find_fast_epoch(epoch).await?;
    let fast_epoch = fast_epoch
        .ok_or_else(|| create_refusal(format!("the last epoch, {epoch}, is standard")))?;
    let has_ended = EndRecord::read(bucket, epoch).await?.is_some();
    ensure!(
        !has_ended,
        create_refusal(format!("the last epoch, {epoch}, has ended, so a sequencer can start"))
    );
    ensure!(
        !is_recoverable(bucket, &fast_epoch, reader.find_packed_ends(epoch).await?).await,
        create_refusal("two zonal buckets are intact, so a sequencer can recover every write")
    );
    // Only a later claim stops a holder that this host cannot reach.
    ensure!(
        claim.epoch > epoch,
        create_refusal(format!(
            "no sequencer has tried to succeed that of epoch {epoch}; start one, and stop it once it waits for the zonal buckets"
        ))
    );
    let connection =
        environment.timeout(PROBE_TIMEOUT, environment.get_network().connect(&claim.address));
    ensure!(
        !matches!(connection.await, Ok(Ok(_))),
        create_refusal(format!(
            "a sequencer runs at {}; stop every sequencer and node first",
            claim.address
        ))
    );
    Ok(epoch)
}

/// Returns whether two zonal buckets are intact, unless two lack the first segment of a missing pack. The pack of a
/// copy, or of a bucket that was restored, may be missing although its segments have been deleted.
async fn is_recoverable(
    standard: &BucketClient,
    fast_epoch: &FastEpoch,
    packed: PackedEnds,
) -> bool {
    let name = &fast_epoch.get_slot_name(packed.contiguous);
    let checks = fast_epoch.buckets.iter().map(|bucket| {
        let check = async {
            let zonal = bucket.open(standard)?;
            let has_lost_segment = packed.highest > packed.contiguous
                && allow_absence(zonal.client.head(name).await)?
                    .is_none_or(|object| object.size_bytes == SEAL.len() as u64);
            Ok::<_, BucketError>(zonal.has_identity().await?.then_some(has_lost_segment))
        };
        standard.get_environment().timeout(PROBE_TIMEOUT, check)
    });
    let outcomes = join_all(checks).await.into_iter();
    let intact_buckets = Vec::from_iter(outcomes.filter_map(|outcome| outcome.ok()?.ok()?));
    let loss_count = intact_buckets.iter().filter(|has_lost_segment| **has_lost_segment).count();
    intact_buckets.len() >= 2 && loss_count < 2
}
