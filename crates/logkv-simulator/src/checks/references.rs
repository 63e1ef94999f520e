//! No object is deleted while a committed manifest references it.
//!
//! The references are found by searching the descriptions for names, without the index's decoders.

use std::collections::{BTreeMap, BTreeSet};
use std::time::SystemTime;

use anyhow::{Context, Result, anyhow, ensure};
use logkv_log::format::{Position, SEAL, USAGE_PREFIX};
use logkv_log::state::{ControlRecord, ControlState};
use logkv_log::usage::UsageTotals;
use logkv_protocol::{Timestamp, Txid};
use logkv_storage::envelope::Stored;

use super::CommittedLog;
use super::log::ShardChange;
use crate::Simulation;
use crate::world::StoredObject;

const DESCRIPTION_KINDS: [&str; 5] = [".manifest", ".window", ".windows", ".run", ".snapshot"];

type Archive = BTreeMap<String, StoredObject>;

/// Returns the names in a description, each of which follows its length.
fn find_names(bytes: &[u8]) -> impl Iterator<Item = &str> {
    (1..bytes.len()).filter_map(|offset| {
        let rest = &bytes[offset..];
        let is_name = rest.starts_with(b"index/") || rest.starts_with(b"snapshots/");
        str::from_utf8(rest.get(..usize::from(bytes[offset - 1])).filter(|_| is_name)?).ok()
    })
}

/// Returns `manifest_name`, and every name that it references.
fn list_references<'a>(archive: &'a Archive, manifest_name: &'a str) -> Result<BTreeSet<&'a str>> {
    let (mut names, mut pending) = (BTreeSet::new(), vec![manifest_name]);
    while let Some(name) = pending.pop() {
        let object = archive.get(name).with_context(|| format!("{name} was never stored"))?;
        if names.insert(name) && DESCRIPTION_KINDS.iter().any(|kind| name.ends_with(kind)) {
            pending.extend(find_names(&object.bytes));
        }
    }
    Ok(names)
}

impl CommittedLog {
    /// Returns each committed manifest, with the time at which its last shard replaced it, if that has.
    fn list_manifests(&self) -> Result<BTreeMap<String, Option<SystemTime>>> {
        let (mut state, mut manifests) = (self.initial_state.control.clone(), BTreeMap::new());
        for (time, change) in &self.shard_records {
            let list_names = |state: &ControlState| -> Vec<_> {
                state.shards.iter().filter_map(|shard| shard.manifest_name.clone()).collect()
            };
            manifests.extend(list_names(&state).into_iter().map(|name| (name, Some(*time))));
            match change {
                ShardChange::Base(base) => state = base.clone(),
                ShardChange::Record(ControlRecord::CommitManifest(_))
                    if state.copy_id.is_some() => {}
                ShardChange::Record(record) => state
                    .apply_record(record, Timestamp(0), Txid::MAX)
                    .map_err(|error| anyhow!(error))?,
            }
            manifests.extend(list_names(&state).into_iter().map(|name| (name, None)));
        }
        Ok(manifests)
    }

    pub(super) fn check_references(&self, archive: &Archive) -> Result<()> {
        for (manifest_name, end_time) in self.list_manifests()? {
            for name in list_references(archive, &manifest_name)? {
                let deletion_time = archive[name].deletion_time;
                ensure!(
                    deletion_time.is_none_or(|time| end_time.is_some_and(|end| end <= time)),
                    "{name} was deleted at {deletion_time:?}, but {manifest_name} references it \
                     until {end_time:?}"
                );
            }
        }
        Ok(())
    }
}

/// Returns the archives of the usage that end an hour, the one that the oldest segment continues, and the later ones.
fn list_needed_usage_archives(archive: &Archive) -> Result<BTreeSet<String>> {
    let objects = || archive.iter().filter(|(_, object)| object.deletion_time.is_none());
    let segments = objects().filter(|(_, object)| object.bytes != SEAL);
    let log_start = segments.filter_map(|(name, _)| Position::parse_object_name(name)).next();
    let (log_start, mut names) = (log_start.context("the log has no segment")?, BTreeSet::new());
    for (name, object) in objects().rev().filter(|(name, _)| name.starts_with(USAGE_PREFIX)) {
        let totals = UsageTotals::decode(name, &object.bytes)?;
        names.extend(totals.list_hour_names().into_iter().chain([name.clone()]));
        if totals.end <= log_start {
            break;
        }
    }
    Ok(names)
}

impl Simulation {
    /// Returns the index objects in the bucket that no shard's manifest references, and the replaced archives
    /// of the usage.
    pub async fn list_unreferenced_objects(&self) -> Result<BTreeSet<String>> {
        let (archive, mut names) = (self.cluster.store.copy_archive(), BTreeSet::new());
        for prefix in ["index/", "snapshots/"] {
            let objects = self.cluster.store.get_objects().list(prefix, "", usize::MAX).await?;
            names.extend(objects.into_iter().map(|object| object.name));
        }
        names.retain(|name| name != "index/probe" && !name.starts_with("snapshots/log/"));
        let needed_archives = list_needed_usage_archives(&archive)?;
        names.retain(|name| !needed_archives.contains(name));
        for (manifest_name, end_time) in CommittedLog::read(&archive)?.list_manifests()? {
            if end_time.is_none() {
                list_references(&archive, &manifest_name)?.into_iter().for_each(|name| {
                    names.remove(name);
                });
            }
        }
        Ok(names)
    }
}
