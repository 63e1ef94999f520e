//! Reports objects that something other than logkv has deleted, while they can still be restored.
//!
//! A lifecycle rule deletes the oldest objects first, so a few samples find it. `logkv verify` reads all.

use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use logkv_storage::BucketError;

use crate::format::{Epoch, EpochClaim, StoreDescriptor};
use crate::sequencer::commit::ActiveLog;

const CHECK_INTERVAL: Duration = Duration::from_secs(3);

pub async fn report_missing_objects(log: Arc<ActiveLog>) {
    let environment = &log.process.environment;
    let problem = environment.create_problem("missing_object");
    let get_start = || log.read_state(|view| view.state.committed.control.get_retained_start());
    // The start of the retained log, and the first segment from there on.
    let mut oldest = None;
    loop {
        environment.sleep(CHECK_INTERVAL).await;
        let (start, end) = (get_start(), log.get_head().link.end);
        let check = async {
            let position = match oldest {
                Some((known_start, position)) if known_start == start => position,
                _ => log.process.reader.list_positions(start, end).await?.next(),
            };
            oldest = Some((start, position));
            let mut names = vec![StoreDescriptor::OBJECT_NAME.to_owned()];
            names.extend([Epoch(1), end.epoch].map(EpochClaim::get_object_name));
            names.extend(position.map(|position| position.get_object_name()));
            try_join_all(names.iter().map(|name| log.process.bucket.head(name))).await
        };
        match check.await {
            Ok(_) => problem.clear_message(),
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
