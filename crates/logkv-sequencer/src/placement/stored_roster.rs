//! The roster's copy in the bucket, through which its losses outlast a restart of every sequencer.
//!
//! It is written only while the roster has a loss. Only the status depends on it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use logkv_log::format::Epoch;
use logkv_protocol::v1::NodeLoss;
use logkv_runtime::Backoff;
use logkv_storage::envelope::{FormatVersion, Stored, decode_postcard};
use logkv_storage::{BucketClient, BucketError, Priority};
use parking_lot::Mutex;

use super::cluster::Cluster;
use crate::commit::ActiveLog;
use crate::roster::{Roster, StoredRoster};

/// Precedes the epoch and a serial number, in descending order.
const ROSTER_PREFIX: &str = "checkpoints/rosters/";
const ROSTER_SUFFIX: &str = ".roster";
const WRITE_BACKOFF: Backoff = Backoff::new(Duration::from_millis(500), Duration::from_secs(30));

impl Stored for StoredRoster {
    const MAGIC: [u8; 4] = *b"LKRO";
    const FORMAT_VERSION: FormatVersion = FormatVersion::V4;

    fn decode_postcard_body(_: FormatVersion, body: &[u8]) -> Result<Self, String> {
        let (urls, losses): (_, BTreeMap<String, _>) = decode_postcard(body)?;
        let convert_loss = |(key, (url, loss_time_us, recovery_time_us, replacement_url))| {
            (
                key,
                NodeLoss { url, loss_time_us, recovery_time_us, replacement_url, zone: "".into() },
            )
        };
        Ok(Self { urls, losses: losses.into_iter().map(convert_loss).collect() })
    }
}

fn is_roster_name(name: &str) -> bool {
    name.ends_with(ROSTER_SUFFIX)
}

/// Returns the newest stored roster, or an empty one if there is none or it cannot be read.
async fn read_stored_roster(bucket: &BucketClient) -> StoredRoster {
    let read = async {
        match bucket.find_first(ROSTER_PREFIX, "", is_roster_name).await? {
            Some(object) => bucket.get_stored(&object.name).await,
            None => Ok(StoredRoster::default()),
        }
    };
    let outcome = read.await;
    outcome
        .inspect_err(|error| tracing::warn!(%error, "cannot read the lost nodes"))
        .unwrap_or_default()
}

/// Reads the stored roster if the process knows none, and then stores each version that has a loss.
pub async fn run_stored_roster(log: Arc<ActiveLog>, cluster: Arc<Mutex<Cluster>>) {
    if log.term.epoch > Epoch(1) && !cluster.lock().has_inherited_roster() {
        let stored = read_stored_roster(&log.process.bucket).await;
        let now = log.get_now().time;
        cluster.lock().merge_stored_roster(stored, now);
    }
    let bucket = log.process.bucket.with_priority(Priority::Background);
    let (mut rosters, mut backoff) = (log.process.roster.subscribe(), WRITE_BACKOFF);
    let mut stored = StoredRoster::default();
    for serial in 0.. {
        let is_due =
            |roster: &Roster| !roster.losses.is_empty() && roster.create_stored_copy() != stored;
        let roster = rosters
            .wait_for(is_due)
            .await
            .expect("the process holds the sender")
            .create_stored_copy();
        // It must not take the reserve of a full bucket.
        if !bucket.get_bucket().is_full() {
            let name = log.term.epoch.get_position(serial).get_descending_name(ROSTER_PREFIX);
            match replace_roster(&bucket, &(name + ROSTER_SUFFIX), &roster).await {
                Ok(()) => (stored, backoff) = (roster, WRITE_BACKOFF),
                Err(error) => tracing::warn!(%error, "cannot store the lost nodes"),
            }
        }
        backoff.wait_for_delay(&log.process.environment).await;
    }
}

async fn replace_roster(
    bucket: &BucketClient,
    name: &str,
    roster: &StoredRoster,
) -> Result<(), BucketError> {
    bucket.create(name, roster.encode().into()).await?;
    let delete_older = async {
        bucket.delete(&bucket.list_names(ROSTER_PREFIX, name, is_roster_name).await?).await
    };
    if let Err(error) = delete_older.await {
        tracing::warn!(%error, "cannot delete the earlier rosters");
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn roster_of_format_3_keeps_its_losses() {
        let body = b"\x01\x01a\x01\x01b\x01b\x05\x01\x07\x00";
        let StoredRoster { urls, losses } =
            StoredRoster::decode_body(FormatVersion::V1, body).unwrap();
        assert!(urls.iter().eq(["a"]));
        assert_eq!((losses["b"].loss_time_us, losses["b"].recovery_time_us), (5, Some(7)));
    }
}
