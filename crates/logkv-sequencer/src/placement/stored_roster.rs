//! The roster's copy in the bucket, through which its losses outlast a restart of every sequencer.
//!
//! It is written only while the roster has a loss. Only the status depends on it.

use std::sync::Arc;
use std::time::Duration;

use logkv_runtime::Backoff;
use logkv_storage::envelope::Stored;
use logkv_storage::{BucketClient, BucketError, Priority};

use crate::commit::ActiveLog;
use crate::roster::Roster;

/// Precedes the epoch and a serial number, in descending order.
const ROSTER_PREFIX: &str = "checkpoints/rosters/";
const ROSTER_SUFFIX: &str = ".roster";
const WRITE_BACKOFF: Backoff = Backoff::new(Duration::from_millis(500), Duration::from_secs(30));

impl Stored for Roster {
    const MAGIC: [u8; 4] = *b"LKRO";
}

fn is_roster_name(name: &str) -> bool {
    name.ends_with(ROSTER_SUFFIX)
}

/// Returns the newest stored roster, or an empty one if there is none or it cannot be read.
pub async fn read_stored_roster(bucket: &BucketClient) -> Roster {
    let read = async {
        match bucket.find_first(ROSTER_PREFIX, "", is_roster_name).await? {
            Some(object) => bucket.get_stored(&object.name).await,
            None => Ok(Roster::default()),
        }
    };
    let outcome = read.await;
    outcome
        .inspect_err(|error| tracing::warn!(%error, "cannot read the lost nodes"))
        .unwrap_or_default()
}

/// Stores each version of the process's roster that has a loss, from `start_delay` on.
pub async fn run_roster_writer(log: Arc<ActiveLog>, start_delay: Duration) {
    log.process.environment.sleep(start_delay).await;
    let bucket = log.process.bucket.with_priority(Priority::Background);
    let (mut rosters, mut backoff) = (log.process.roster.subscribe(), WRITE_BACKOFF);
    let mut stored = Roster::default();
    for serial in 0.. {
        let is_due = |roster: &Roster| !roster.losses.is_empty() && *roster != stored;
        let roster = rosters.wait_for(is_due).await.expect("the process holds the sender").clone();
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
    roster: &Roster,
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
