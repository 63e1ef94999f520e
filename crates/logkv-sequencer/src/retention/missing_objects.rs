//! Reports objects that something other than logkv has deleted, while they can still be restored.
//!
//! A lifecycle rule deletes the oldest objects first, so a few samples find it. `logkv verify` reads all.

use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use logkv_log::format::{Epoch, EpochClaim, StoreDescriptor};
use logkv_storage::BucketError;

use crate::commit::ActiveLog;

const CHECK_INTERVAL: Duration = Duration::from_secs(3);

/// Ends the term if a later epoch has a claim. The lease's probes miss one that follows a gap, which a
/// survivor of a restore in place can leave, and which every new node would follow. The successor fills the gap.
pub async fn watch_later_claims(log: Arc<ActiveLog>) {
    loop {
        log.process.environment.sleep(CHECK_INTERVAL).await;
        let names = EpochClaim::list_names(&log.process.bucket, log.term.epoch.get_next()).await;
        if let Some(name) = names.iter().flatten().next() {
            return log.term.end_with(&format!("{name} exists"));
        }
    }
}

pub async fn report_missing_objects(log: Arc<ActiveLog>) {
    let environment = &log.process.environment;
    let problem = environment.create_problem("missing_object");
    let get_start = || log.read_state(|view| view.state.committed.control.get_retained_start());
    // The start of the retained log, and the first segment from there on.
    let mut oldest = None;
    // One shard's manifest is checked at a time. A shard whose manifest is missing keeps its turn.
    let mut shard_index = 0;
    let get_manifest_name = |index: usize| {
        log.read_state(|view| {
            let shards = view.state.committed.control.shards.iter();
            let names: Vec<_> = shards.flat_map(|shard| &shard.manifest_name).collect();
            index.checked_rem(names.len()).map(|index| names[index].clone())
        })
    };
    loop {
        environment.sleep(CHECK_INTERVAL).await;
        let manifest_name = get_manifest_name(shard_index);
        let (start, end) = (get_start(), log.get_head().link.end);
        let check = async {
            let position = match oldest {
                Some((known_start, position)) if known_start == start => position,
                _ => log.process.reader.list_positions(start, end).await?.next(),
            };
            oldest = Some((start, position));
            let mut names = vec![StoreDescriptor::OBJECT_NAME.to_owned()];
            names.extend([Epoch(1), end.epoch].map(EpochClaim::get_object_name));
            names.extend(manifest_name.clone());
            let check_segment = async {
                let reader = &log.process.reader;
                match position {
                    // Only the second lookup finds a segment that is not packed yet.
                    Some(position)
                        if reader.find_storage_time(position).await?.is_none()
                            && !reader.has_segment(position).await? =>
                    {
                        Err(BucketError::NotFound(position.get_object_name()))
                    }
                    _ => Ok(()),
                }
            };
            let lookups = names.iter().map(|name| log.process.bucket.head(name));
            futures::try_join!(check_segment, try_join_all(lookups))
        };
        match check.await {
            Ok(_) => {
                shard_index += 1;
                problem.clear_message()
            }
            Err(BucketError::NotFound(name)) if manifest_name.as_ref() == Some(&name) => {
                log.term.confirm_leadership().await;
                // Its indexer may have replaced and deleted it meanwhile.
                if get_manifest_name(shard_index) == manifest_name {
                    problem.set_message(format_args!(
                        "the manifest {name} is missing; look for a lifecycle rule, and run \
                         `logkv rebuild-index`"
                    ))
                }
            }
            Err(error @ BucketError::NotFound(_)) if get_start() == start => {
                // A successor may have deleted the object while this process was paused.
                log.term.confirm_leadership().await;
                problem.set_message(format_args!(
                    "{error}, although logkv has not deleted it; look for a lifecycle rule, run \
                     `logkv verify`, and restore the missing objects"
                ))
            }
            Err(error) => tracing::debug!(%error, "cannot check for missing objects"),
        }
    }
}
