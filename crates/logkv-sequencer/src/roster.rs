//! The nodes that the cluster is expected to have, and those that it has lost.
//!
//! A node is known by its URL, which a restart keeps. It is lost if it disconnects without draining,
//! and recovers when it reconnects or a node with a new URL joins. Standbys keep a copy, so a handoff
//! forgets no loss, and also finds the nodes that failed together with the sequencer.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use logkv_protocol::Timestamp;
use logkv_protocol::v1::NodeLoss;
use serde::{Deserialize, Serialize};

/// How long a loss is reported after it happened, or after its recovery.
const LOSS_RETENTION: Duration = Duration::from_secs(3600);
const MAX_NAMED_NODES: usize = 5;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Roster {
    /// The nodes that were connected, and not draining, at the last update.
    pub urls: BTreeSet<String>,
    /// The last loss of each URL.
    pub losses: BTreeMap<String, NodeLoss>,
}

impl Roster {
    /// Records the differences from the last update, since which `drained_urls` have started to drain.
    pub fn update_nodes(
        &mut self,
        urls: BTreeSet<String>,
        drained_urls: &BTreeSet<String>,
        now: Timestamp,
    ) {
        for url in self.urls.difference(&urls).filter(|url| !drained_urls.contains(*url)) {
            tracing::warn!(url, "lost a compute node");
            let loss = NodeLoss { url: url.clone(), loss_time_us: now.0, ..NodeLoss::default() };
            self.losses.insert(url.clone(), loss);
        }
        let (returned_urls, new_urls): (Vec<_>, Vec<_>) =
            urls.difference(&self.urls).partition(|url| self.losses.contains_key(*url));
        for loss in self.losses.values_mut().filter(|loss| returned_urls.contains(&&loss.url)) {
            loss.recovery_time_us.get_or_insert(now.0);
            loss.replacement_url = None;
        }
        let open_losses = self.losses.values_mut().filter(|loss| loss.recovery_time_us.is_none());
        for (loss, url) in open_losses.zip(new_urls) {
            (loss.recovery_time_us, loss.replacement_url) = (Some(now.0), Some(url.clone()));
        }
        self.losses.retain(|_, loss| {
            now - Timestamp(loss.recovery_time_us.unwrap_or(loss.loss_time_us)) < LOSS_RETENTION
        });
        self.urls = urls;
    }

    /// Returns the URLs of the nodes that are connected or may return.
    pub fn list_expected_urls(&self) -> BTreeSet<String> {
        let open_losses = self.losses.values().filter(|loss| loss.recovery_time_us.is_none());
        open_losses.map(|loss| &loss.url).chain(&self.urls).cloned().collect()
    }

    pub fn describe_problem(&self) -> Option<String> {
        let open_losses = self.losses.values().filter(|loss| loss.recovery_time_us.is_none());
        let urls: Vec<_> = open_losses.map(|loss| loss.url.as_str()).collect();
        let names = urls[..urls.len().min(MAX_NAMED_NODES)].join(", ");
        match urls.len() {
            0 => None,
            1 => Some(format!("compute node {names} is lost")),
            count => Some(format!("{count} compute nodes are lost, including {names}")),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each character is a URL.
    fn update_roster(roster: &mut Roster, urls: &str, drained_urls: &str, time_s: u64) {
        let parse_urls = |text: &str| text.chars().map(String::from).collect();
        let now = Timestamp::default() + Duration::from_secs(time_s);
        roster.update_nodes(parse_urls(urls), &parse_urls(drained_urls), now);
    }

    #[test]
    fn loss_ends_by_return_replacement_or_age() {
        let mut roster = Roster::default();
        update_roster(&mut roster, "abcd", "", 0);
        update_roster(&mut roster, "", "d", 1);
        assert_eq!(
            roster.describe_problem().unwrap(),
            "3 compute nodes are lost, including a, b, c"
        );
        update_roster(&mut roster, "ax", "", 10);
        assert_eq!(roster.describe_problem().unwrap(), "compute node c is lost");
        let replacements = roster.losses.values().map(|loss| loss.replacement_url.as_deref());
        assert!(replacements.eq([None, Some("x"), None]));
        update_roster(&mut roster, "ax", "", 3601);
        assert_eq!((roster.describe_problem(), roster.losses.len()), (None, 2));
        update_roster(&mut roster, "ax", "", 3610);
        assert!(roster.losses.is_empty());
    }
}
