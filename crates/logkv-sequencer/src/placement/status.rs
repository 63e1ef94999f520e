//! What the operator's calls say about the nodes.

use logkv_log::wire::get_url_address;
use logkv_protocol::v1::NodeStatus;
use logkv_protocol::{Error, Result};

use super::cluster::Cluster;

impl Cluster {
    pub fn list_node_statuses(&self) -> Vec<NodeStatus> {
        let (placement, loads) = (self.get_placement(), self.get_placement().measure_loads());
        let statuses = self.get_reports().iter().map(|(id, report)| {
            let url = self.get_member_url(*id);
            let state = match placement.drains.get_status(url) {
                _ if placement.nodes.is_stopping(*id) => "stopping",
                Some(drain) if drain.is_complete => "drained",
                Some(_) => "draining",
                None if loads.contains_key(id) || !self.get_view().nodes.contains_key(id) => {
                    "loading"
                }
                None => "warm",
            };
            NodeStatus {
                url: url.to_owned(),
                zone: report.zone.clone(),
                shard_count: report.shards.len() as u64,
                requests_per_s: report.shards.values().map(|shard| shard.requests_per_s).sum(),
                watch_count: report.watch_count,
                state: state.into(),
                missing_bytes: loads.get(id).copied().unwrap_or(0),
                relay_url: (self.find_relay(*id))
                    .and_then(|relay_id| self.get_view().nodes.get(&relay_id))
                    .map_or(String::new(), |relay| relay.url.clone()),
            }
        });
        statuses.collect()
    }

    /// Returns a problem for each node whose warm replicas have fallen behind the log.
    pub fn describe_lags(&self) -> impl Iterator<Item = String> {
        self.get_reports().iter().filter_map(|(id, report)| {
            let warm_ids = report.shards.iter().filter(|(_, it)| it.is_warm).map(|(id, _)| *id);
            let lags = Vec::from_iter(
                warm_ids.filter_map(|shard| Some((self.get_placement().get_lag(shard, *id)?, shard))),
            );
            let (lag, shard) = lags.iter().max()?;
            let (url, count) = (self.get_member_url(*id), lags.len());
            Some(format!(
                "node {url}: {count} replica(s) are behind the log, that of shard {shard} by {lag:.1?}"
            ))
        })
    }

    /// Returns the URL of the connected, absent or drained node that `text` names, in any letter case and
    /// with any scheme.
    pub fn resolve_node_url(&self, text: &str) -> Result<String> {
        let (placement, address) = (self.get_placement(), get_url_address(text.trim()));
        let drained_urls = placement.drains.iterate_statuses().map(|drain| &drain.url);
        let mut urls = drained_urls.chain(placement.nodes.iterate_urls());
        let is_match = |url: &&String| {
            get_url_address(url).eq_ignore_ascii_case(address.trim_end_matches('/'))
        };
        urls.find(is_match).cloned().ok_or_else(|| {
            Error::invalid_argument(format!(
                "url {text:.200} is not that of a node; expected one that the status lists"
            ))
        })
    }
}
