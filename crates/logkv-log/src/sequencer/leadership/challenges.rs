//! How a standby that cannot reach the holder of an epoch learns through the bucket whether it is alive.
//!
//! The standby creates the epoch's *challenge*, an object with its [`Side`]. The holder answers by
//! deleting it, unless that side should hold the epoch. So across a partition one side keeps the
//! epoch, however long its recovery takes (journal/fencing.md).
//!
//! A challenge decides only when a standby claims. No safety rule depends on it.

use std::sync::Arc;
use std::time::Duration;

use bytes::{Buf, BufMut, Bytes};
use logkv_runtime::Task;
use logkv_storage::{BucketClient, BucketError, CreateOutcome};
use tokio::sync::watch;

use super::term::Term;
use crate::format::Epoch;
use crate::sequencer::process::Process;
use crate::sequencer::side::Side;

/// The pause between two requests of either side.
const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// Over twice the time of a poll, a GET and a DELETE.
pub const ANSWER_TIMEOUT: Duration = Duration::from_millis(1500);

fn get_object_name(epoch: Epoch) -> String {
    format!("checkpoints/probes/challenge-{:010}", epoch.0)
}

/// Returns a client whose requests wait for no transfer of segments or headers.
fn create_client(process: &Process) -> BucketClient {
    let bucket = process.bucket.get_probe_bucket().clone();
    BucketClient::new(process.request_environment.clone(), bucket)
}

/// Challenges one holder until it is dropped.
pub struct Challenger {
    /// For how long the current challenge is known to have existed.
    pub unanswered_time: watch::Receiver<Duration>,
    _task: Task,
}

impl Challenger {
    pub fn start(process: &Arc<Process>, epoch: Epoch) -> Self {
        let (sender, unanswered_time) = watch::channel(Duration::ZERO);
        let challenges = create_challenges(process.clone(), epoch, sender);
        Self { unanswered_time, _task: process.request_environment.spawn_task(challenges) }
    }
}

async fn create_challenges(
    process: Arc<Process>,
    epoch: Epoch,
    unanswered_time: watch::Sender<Duration>,
) {
    let (environment, bucket) = (&process.request_environment, create_client(&process));
    let (mut current, mut first_instant) = (Bytes::new(), environment.get_instant());
    loop {
        // A holder that is reachable is reached during the first pause.
        environment.sleep(POLL_INTERVAL).await;
        let (side, mut challenge) = (process.describe_side(), Vec::new());
        challenge.put_u64_le(side.node_count);
        challenge.put_u64_le(environment.get_random_u64());
        challenge.put_u8(side.has_clients.into());
        let (challenge, start) = (Bytes::from(challenge), environment.get_instant());
        let stored = match bucket.create(&get_object_name(epoch), challenge.clone()).await {
            Ok(CreateOutcome::Created) => challenge,
            Ok(CreateOutcome::Occupied(stored)) => stored,
            Err(error) => {
                tracing::warn!(%error, "cannot create a challenge");
                continue;
            }
        };
        if stored != current {
            (current, first_instant) = (stored, environment.get_instant());
        }
        unanswered_time.send_replace(start.max(first_instant) - first_instant);
    }
}

/// Answers the challenges of the epoch of `term`.
pub async fn answer_challenges(process: Arc<Process>, term: Arc<Term>) {
    let epoch = term.epoch;
    let (bucket, names) = (create_client(&process), [get_object_name(epoch)]);
    let answer_challenge = async || {
        // A malformed challenge counts as one of a standby without nodes.
        let challenge = bucket.get(&names[0], 0).await?;
        let side = Side {
            node_count: (&challenge[..]).try_get_u64_le().unwrap_or(0),
            // During its recovery, the holder reads no message of its nodes.
            has_clients: term.is_active() && challenge.get(2 * size_of::<u64>()) == Some(&1),
        };
        if process.should_keep_epoch(side) {
            bucket.delete(&names).await?;
        }
        Ok::<_, BucketError>(())
    };
    let answer_repeatedly = async {
        loop {
            process.request_environment.sleep(POLL_INTERVAL).await;
            match answer_challenge().await {
                Ok(()) | Err(BucketError::NotFound(_)) => {}
                Err(error) => tracing::warn!(%error, "cannot answer a challenge"),
            }
        }
    };
    // The predecessor may have left one unanswered. After an error, its few bytes remain.
    let previous_names = [get_object_name(Epoch(epoch.0 - 1))];
    drop(futures::join!(bucket.delete(&previous_names), answer_repeatedly));
}
