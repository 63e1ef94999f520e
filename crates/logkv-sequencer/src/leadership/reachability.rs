//! Whether a standby that has lost the holder is the one that is cut off.
//!
//! A standby on the smaller side of a partition would take the epoch from most nodes, and lose it to the
//! challenge of the other side seconds later. No safety rule depends on this check.

use std::io::ErrorKind::{HostUnreachable, NetworkUnreachable};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use logkv_log::wire::get_url_address;

use crate::process::Process;

/// Several round trips between the zones of a region.
const CONNECT_TIMEOUT: Duration = Duration::from_millis(300);

/// Returns whether the hosts of at least half of the roster's nodes answer a connection attempt.
pub async fn can_reach_most_nodes(process: &Process) -> bool {
    let (environment, urls) =
        (&process.request_environment, process.roster.borrow().list_present_urls());
    let mut attempts: FuturesUnordered<_> =
        urls.iter().map(|url| environment.get_network().connect(get_url_address(url))).collect();
    let wait_for_answers = async {
        let mut answer_count = 0;
        while 2 * answer_count < urls.len() {
            let error_kind = attempts.next().await?.err().map(|error| error.kind());
            answer_count +=
                usize::from(!matches!(error_kind, Some(HostUnreachable | NetworkUnreachable)));
        }
        Some(())
    };
    matches!(environment.timeout(CONNECT_TIMEOUT, wait_for_answers).await, Ok(Some(())))
}
