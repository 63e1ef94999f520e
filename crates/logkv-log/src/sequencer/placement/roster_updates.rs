//! The loop that records the cluster's nodes in the process's roster.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;

use super::cluster::Cluster;
use crate::sequencer::commit::ActiveLog;

const UPDATE_INTERVAL: Duration = Duration::from_millis(250);
/// The time in which nodes connect to a new sequencer.
const RECONNECT_TIMEOUT: Duration = Duration::from_secs(5);

/// Keeps the process's roster up to date, and reports lost nodes as a problem.
pub async fn run_roster(log: Arc<ActiveLog>, cluster: Arc<Mutex<Cluster>>) {
    let (process, environment) = (&log.process, &log.process.environment);
    let problem = environment.create_problem("node_loss");
    let is_first_term = process.roster.borrow().urls.is_empty();
    let mut delay = if is_first_term { UPDATE_INTERVAL } else { RECONNECT_TIMEOUT };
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
        roster.update_nodes(urls, &drained_urls, log.get_now().time);
        if roster != *process.roster.borrow() {
            process.roster.send_replace(roster);
        }
    }
}
