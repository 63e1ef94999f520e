//! The loop that records the cluster's nodes in the process's roster.

use std::sync::Arc;
use std::time::Duration;

use logkv_log::format::Epoch;
use parking_lot::Mutex;

use super::cluster::Cluster;
use super::stored_roster::{read_stored_roster, run_roster_writer};
use crate::commit::ActiveLog;
use crate::roster::Roster;

const UPDATE_INTERVAL: Duration = Duration::from_millis(250);
/// The time in which nodes connect to a new sequencer.
const RECONNECT_TIMEOUT: Duration = Duration::from_secs(5);

/// Keeps the process's roster up to date, and reports lost nodes as a problem.
pub async fn run_roster(log: Arc<ActiveLog>, cluster: Arc<Mutex<Cluster>>) {
    let (process, environment) = (&log.process, &log.process.environment);
    let problem = environment.create_problem("node_loss");
    let mut stored = Roster::default();
    if log.term.epoch > Epoch(1) && *process.roster.borrow() == stored {
        stored = read_stored_roster(&process.bucket).await;
    }
    let is_first_term = process.roster.borrow().urls.is_empty();
    let mut delay = if is_first_term { UPDATE_INTERVAL } else { RECONNECT_TIMEOUT };
    // An earlier copy would lack the stored nodes that are about to reconnect.
    let write_delay = if stored.urls.is_empty() { Duration::ZERO } else { RECONNECT_TIMEOUT };
    log.term.spawn(run_roster_writer(log.clone(), write_delay));
    loop {
        let mut roster = process.roster.borrow().clone();
        let shard_count = cluster.lock().count_underreplicated_shards();
        match roster.describe_problem() {
            Some(text) if shard_count == 0 => {
                problem.set_message(format_args!("{text}; every shard has its replicas again"))
            }
            Some(text) => {
                problem.set_message(format_args!("{text}; {shard_count} shards lack a replica"))
            }
            None => problem.clear_message(),
        }
        environment.sleep(std::mem::replace(&mut delay, UPDATE_INTERVAL)).await;
        let (urls, drained_urls) = cluster.lock().take_roster_update();
        // A stored node that returns replaces no lost one. One that does not return is not lost, since it
        // may have shut down while no sequencer ran.
        roster.urls.extend(stored.urls.extract_if(.., |url| urls.contains(url)));
        roster.losses.append(&mut stored.losses);
        roster.update_nodes(urls, &drained_urls, log.get_now().time);
        if roster != *process.roster.borrow() {
            process.roster.send_replace(roster);
        }
    }
}
