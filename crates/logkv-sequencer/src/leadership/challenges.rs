//! How a standby that cannot reach the holder of an epoch learns through the bucket whether it is alive.
//!
//! The standby creates the epoch's *challenge*, an object with its [`Side`]. The holder answers
//! it, unless that side should hold the epoch. So across a partition one side keeps the
//! epoch, however long its recovery takes (journal/fencing.md). To a holder of another release the standby
//! reports an empty side, because the operator decides when the release changes.
//!
//! A challenge decides only when a standby claims. No safety rule depends on it.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use logkv_log::format::{Challenge, Epoch};
use logkv_runtime::Task;
use logkv_storage::{BucketClient, BucketError, CreateOutcome};
use tokio::sync::watch;

use super::term::Term;
use crate::process::Process;
use crate::side::Side;

/// The pause between two requests of either side.
const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// After this long the holder answers with a PUT.
const DELETION_TIMEOUT: Duration = Duration::from_millis(400);
/// The obsolete objects that are deleted with one challenge.
const MAX_DELETION_COUNT: usize = 16;
/// Over twice the time of a poll, a GET and a DELETE.
pub const ANSWER_TIMEOUT: Duration = Duration::from_millis(1500);
/// After this long, a standby that needs a node replaces another's challenge. One that has nodes has claimed by then.
const REPLACEMENT_TIMEOUT: Duration = Duration::from_secs(10);

/// Returns a client whose requests wait for no transfer of segments or headers.
pub(super) fn create_client(process: &Process) -> BucketClient {
    let bucket = process.bucket.get_probe_bucket().clone();
    BucketClient::new(process.request_environment.clone(), bucket)
}

/// Challenges one holder until it is dropped.
pub struct Challenger {
    /// For how long the current challenge is known to have existed.
    pub unanswered_time: watch::Receiver<Duration>,
    is_other_release: Arc<AtomicBool>,
    was_answered: Arc<AtomicBool>,
    needs_node: Arc<AtomicBool>,
    _task: Task,
}

impl Challenger {
    pub fn start(process: &Arc<Process>, epoch: Epoch) -> Self {
        let (sender, unanswered_time) = watch::channel(Duration::ZERO);
        let [is_other_release, was_answered, needs_node] = <[Arc<AtomicBool>; 3]>::default();
        let challenges = create_challenges(
            process.clone(),
            epoch,
            is_other_release.clone(),
            was_answered.clone(),
            needs_node.clone(),
            sender,
        );
        let _task = process.request_environment.spawn_task(challenges);
        Self { unanswered_time, is_other_release, was_answered, needs_node, _task }
    }

    /// Returns whether a challenge has ended, which shows that the holder uses this bucket and not its original.
    pub fn was_answered(&self) -> bool {
        self.was_answered.load(Relaxed)
    }

    /// Sets whether this process may claim only once a node waits at it. A new node finds it only in a challenge.
    pub fn set_needs_node(&self, needs_node: bool) {
        self.needs_node.store(needs_node, Relaxed);
    }

    /// Records that the holder has another protocol version, so that later challenges count no nodes.
    pub fn record_other_release(&self) {
        self.is_other_release.store(true, Relaxed);
    }
}

async fn create_challenges(
    process: Arc<Process>,
    epoch: Epoch,
    is_other_release: Arc<AtomicBool>,
    was_answered: Arc<AtomicBool>,
    needs_node: Arc<AtomicBool>,
    unanswered_time: watch::Sender<Duration>,
) {
    let (environment, bucket) = (&process.request_environment, create_client(&process));
    let (mut current, mut first_instant) = (Bytes::new(), environment.get_instant());
    let mut index = 0;
    loop {
        // A holder that is reachable is reached during the first pause.
        environment.sleep(POLL_INTERVAL).await;
        let Side { node_count, has_clients } = match is_other_release.load(Relaxed) {
            true => Side { node_count: 0, has_clients: false },
            false => process.describe_side(),
        };
        let (nonce, address) = (environment.get_random_u64(), process.config.address.clone());
        let challenge = Challenge { node_count, nonce, has_clients, address }.encode();
        let (name, start) = (Challenge::get_object_name(epoch, index), environment.get_instant());
        let (outcome, next_index) = futures::join!(
            bucket.create(&name, challenge.clone()),
            environment.timeout(ANSWER_TIMEOUT, Challenge::find_index(&bucket, epoch)),
        );
        if let Ok(Ok(next_index)) = next_index
            && next_index != index
        {
            was_answered.fetch_or(!current.is_empty(), Relaxed);
            index = next_index;
            unanswered_time.send_replace(Duration::ZERO);
            continue;
        }
        let stored = match outcome {
            Ok(CreateOutcome::Created) => challenge.clone(),
            Ok(CreateOutcome::Occupied(stored)) => stored,
            Err(error) => {
                tracing::warn!(%error, "cannot create a challenge");
                continue;
            }
        };
        // It dates from before the holder's release was known, and the holder may never answer it.
        let stored_side = Challenge::decode(&stored);
        if is_other_release.load(Relaxed) && (stored_side.node_count > 0 || stored_side.has_clients)
        {
            drop(bucket.delete(std::slice::from_ref(&name)).await);
        }
        if stored != current {
            was_answered.fetch_or(!current.is_empty(), Relaxed);
            (current, first_instant) = (stored, environment.get_instant());
        }
        let age = start.max(first_instant) - first_instant;
        unanswered_time.send_replace(age);
        if needs_node.load(Relaxed)
            && age >= REPLACEMENT_TIMEOUT
            && stored_side.address != process.config.address
            && bucket.delete(std::slice::from_ref(&name)).await.is_ok()
        {
            // After a pause, the other standby would create its own first.
            drop(bucket.create(&name, challenge).await);
            current.clear();
        }
    }
}

/// Answers the challenges of the epoch of `term`.
pub async fn answer_challenges(process: Arc<Process>, term: Arc<Term>) {
    let (epoch, bucket) = (term.epoch, create_client(&process));
    let environment = &process.request_environment;
    // The index of the next challenge, and the objects of earlier ones, except for the newest answer.
    let (mut index, mut obsolete_names) = (0, Vec::new());
    let answer_repeatedly = async {
        loop {
            environment.sleep(POLL_INTERVAL).await;
            match answer_challenge(&process, &term, &bucket, &mut index, &mut obsolete_names).await
            {
                Ok(()) | Err(BucketError::NotFound(_)) => {}
                Err(error) => tracing::warn!(%error, "cannot answer a challenge"),
            }
        }
    };
    // The predecessor may have left some. After an error, their few bytes remain.
    let delete_previous = async {
        // The listing omits the first challenge, whose delete markers it would cross.
        let first_name = Challenge::get_prefix(Epoch(epoch.0 - 1));
        let objects = bucket.list_while(&format!("{first_name}-"), "", |_| true).await?;
        let names = objects.into_iter().map(|object| object.name).chain([first_name]);
        bucket.delete(&names.collect::<Vec<_>>()).await
    };
    drop(futures::join!(delete_previous, answer_repeatedly));
}

async fn answer_challenge(
    process: &Process,
    term: &Term,
    bucket: &BucketClient,
    next_index: &mut u64,
    obsolete_names: &mut Vec<String>,
) -> Result<(), BucketError> {
    let index = *next_index;
    let name = Challenge::get_object_name(term.epoch, index);
    let challenge = Challenge::decode(&bucket.get(&name, 0).await?);
    // During its recovery, the holder reads no message of its nodes.
    let has_clients = challenge.has_clients && term.is_active();
    if !process.should_keep_epoch(Side { node_count: challenge.node_count, has_clients }) {
        return Ok(());
    }
    let kept_count = obsolete_names.len().saturating_sub(MAX_DELETION_COUNT);
    let names = [std::slice::from_ref(&name), &obsolete_names[kept_count..]].concat();
    let deletion = process.request_environment.timeout(DELETION_TIMEOUT, bucket.delete(&names));
    if let Ok(Ok(())) = deletion.await {
        obsolete_names.truncate(kept_count);
        return Ok(());
    }
    bucket.create(&Challenge::get_answer_name(term.epoch, index), "1".into()).await?;
    obsolete_names.push(name);
    obsolete_names
        .extend(index.checked_sub(1).map(|last| Challenge::get_answer_name(term.epoch, last)));
    *next_index = index + 1;
    Ok(())
}
