//! Enabling a later format version, once every process supports it.
//!
//! An epoch has one version, which its claim names. So an upgrade is a handoff, whose successor claims with
//! the new version (journal/rolling-upgrades.md).

use std::collections::BTreeMap;

use logkv_log::admin_event::Operator;
use logkv_protocol::{Error, Result};
use logkv_storage::envelope::FormatVersion;

use super::active::ActiveSequencer;

const MAX_NAMED_PROCESSES: usize = 20;

/// Returns once the log has enabled `version`, or names the processes that prevent it.
pub(super) async fn upgrade_format(
    active: &ActiveSequencer,
    operator: Option<Operator>,
    version: FormatVersion,
) -> Result<()> {
    let term = &active.log.term;
    if version <= term.format_version {
        active.log.wait_until_accepted_is_committed().await;
        return Ok(());
    }
    require_support(active, version)?;
    // The successor's first segment has the change and its event.
    tracing::info!(%version, "handing over to enable a format version");
    active.request_handoff(operator, Some(version));
    // The caller repeats the call to the successor, which answers it.
    std::future::pending().await
}

/// Returns the newest version of this sequencer and of each connected process, by its address or URL.
pub(super) fn list_newest_versions(active: &ActiveSequencer) -> BTreeMap<String, FormatVersion> {
    let (process, mut versions) = (&active.log.process, active.peer_versions.list_versions());
    versions.insert(process.config.address.clone(), process.bucket.get_format_versions().newest);
    versions
}

fn require_support(active: &ActiveSequencer, version: FormatVersion) -> Result<()> {
    let versions = list_newest_versions(active);
    let older = versions.iter().filter(|(_, newest)| **newest < version);
    let older = older.map(|(name, newest)| format!("{name} supports at most {newest}"));
    // Its last version proves nothing, since it may be restarting with another release.
    let cluster = active.cluster.lock();
    let placement = cluster.get_placement();
    let expected_urls = placement.nodes.roster.iterate_expected_urls();
    let absent = expected_urls
        .filter(|url| !versions.contains_key(*url) && !placement.drains.contains_url(url));
    let causes: Vec<_> = older.chain(absent.map(|url| format!("{url} is absent"))).collect();
    if causes.is_empty() {
        return Ok(());
    }
    let (named, others) = causes.split_at(causes.len().min(MAX_NAMED_PROCESSES));
    let suffix =
        if others.is_empty() { String::new() } else { format!(", and {} more", others.len()) };
    Err(Error::invalid_argument(format!(
        "format_version is {version}, which every process must support: {}{suffix}",
        named.join(", ")
    )))
}
