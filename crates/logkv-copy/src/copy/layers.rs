//! Copies the objects that a shard's manifest references and the copy lacks.
//!
//! A closed window, or a list of them, is stored after all that it references. So one request shows that the
//! copy has any amount of history, and nothing is listed.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use futures::{StreamExt, TryStreamExt, stream};
use logkv_index::{ClosedWindow, Manifest, Part, RunMeta, iterate_snapshots};
use logkv_log::shard::ShardState;
use logkv_storage::{BucketClient, BucketError, Priority};
use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_128;

use super::CopyError;
use super::transfer::{CONCURRENT_COPY_COUNT, Transfers};

const CONCURRENT_WINDOW_COUNT: usize = 4;

/// What the copy may build from its own log, if the source deletes it before it is copied.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub(super) enum RebuildScope {
    Nothing,
    NewestDeltas,
    AllDeltas,
}

/// What the copy has of a shard's index.
pub(super) struct CopiedIndex {
    /// The source's manifest and its bytes, unless that was deleted before it was read.
    pub original: Option<(Manifest, Bytes)>,
    /// Its part whose objects are all in the copy. With `None`, the copy has the shard's snapshots.
    pub manifest: Option<Manifest>,
}

/// Returns the names that `manifest` holds.
pub(super) fn iterate_names(manifest: &Manifest) -> impl Iterator<Item = &String> {
    let windows = manifest.closed_windows.iter().map(|closed| &closed.name);
    manifest.iterate_runs().flat_map(|run| run.iterate_object_names()).chain(windows)
}

fn hash_name(name: &str) -> u128 {
    xxh3_128(name.as_bytes())
}

fn is_absence(error: &CopyError) -> bool {
    matches!(error, CopyError::Bucket(BucketError::NotFound(_)))
}

pub(super) struct LayerCopier<'a> {
    transfers: &'a Transfers<'a>,
    source: BucketClient,
    /// The files that this process copies.
    part: Part,
    /// Whether the destination may have objects that `copied_hashes` lacks.
    has_unknown_objects: AtomicBool,
    /// Whether a closed window in the destination may lack an object that it references.
    has_incomplete_windows: AtomicBool,
    copied_hashes: Mutex<BTreeSet<u128>>,
    /// The objects that the rounds since the last base have needed.
    needed_hashes: Mutex<BTreeSet<u128>>,
}

impl<'a> LayerCopier<'a> {
    pub fn new(transfers: &'a Transfers<'a>, part: Part, is_resumed: bool) -> Self {
        Self {
            transfers,
            source: transfers.source.with_priority(Priority::Flush),
            part,
            has_unknown_objects: is_resumed.into(),
            has_incomplete_windows: false.into(),
            copied_hashes: Mutex::default(),
            needed_hashes: Mutex::default(),
        }
    }

    /// Returns the manifests of the base with `shards`, and records that the copy has all that they reference.
    /// Unless `is_checked`, the next base instead looks up each of its objects, and copies the missing ones again.
    pub async fn load_base(
        &self,
        shards: &[ShardState],
        is_checked: bool,
    ) -> Result<Vec<Manifest>, BucketError> {
        let read_manifest = async |shard: &ShardState| {
            let name = shard.manifest_name.as_deref();
            match Manifest::read(self.transfers.destination, name, None).await {
                Err(BucketError::NotFound(_)) if !is_checked => Ok(Manifest::default()),
                outcome => outcome,
            }
        };
        let manifests = try_join_all(shards.iter().map(read_manifest)).await?;
        self.has_incomplete_windows.store(!is_checked, Relaxed);
        if is_checked {
            let names = manifests.iter().flat_map(iterate_names);
            self.copied_hashes.lock().extend(names.map(|name| hash_name(name)));
        }
        Ok(manifests)
    }

    /// Forgets the objects that the source has stopped referencing before the previous base.
    pub fn complete_base(&self) {
        let needed_hashes = std::mem::take(&mut *self.needed_hashes.lock());
        self.copied_hashes.lock().retain(|hash| needed_hashes.contains(hash));
        self.has_unknown_objects.store(false, Relaxed);
        self.has_incomplete_windows.store(false, Relaxed);
    }

    /// Returns whether a later base may reference `name` without another upload.
    pub fn is_in_use(&self, name: &str) -> bool {
        let hash = hash_name(name);
        self.copied_hashes.lock().contains(&hash) || self.needed_hashes.lock().contains(&hash)
    }

    /// Copies the index of `shard`, except for the manifest `name` itself.
    pub async fn copy_index(
        &self,
        shard: &ShardState,
        name: &str,
        scope: RebuildScope,
    ) -> Result<CopiedIndex, CopyError> {
        let mut original = None;
        let copy_manifest = async {
            let ((manifest, damage), bytes) = futures::try_join!(
                Manifest::read_intact_parts(&self.source, Some(name), None),
                self.source.get(name, 0)
            )?;
            original = damage.is_none().then(|| (manifest.clone(), bytes));
            self.copy_references(manifest, scope).await
        };
        let manifest = match copy_manifest.await {
            Err(error) if is_absence(&error) && scope == RebuildScope::AllDeltas => {
                for snapshot in iterate_snapshots(shard) {
                    self.copy_run(&*RunMeta::read(&self.source, &snapshot.name).await?).await?;
                }
                None
            }
            outcome => Some(outcome?),
        };
        Ok(CopiedIndex { original, manifest })
    }

    /// Returns `manifest` without the newest runs, from the first that was deleted on.
    async fn copy_references(
        &self,
        mut manifest: Manifest,
        scope: RebuildScope,
    ) -> Result<Manifest, CopyError> {
        let state_runs: Vec<_> = manifest.iterate_state_runs().cloned().collect();
        // In the order in which the source deletes them. A failure stops no other, which later rounds need too.
        let (deltas, state_runs, image, closed_windows) = futures::join!(
            self.copy_runs(&manifest.open_window.deltas),
            self.copy_runs(&state_runs),
            self.copy_run(&manifest.open_window.image),
            self.copy_closed_windows(&manifest.closed_windows),
        );
        image.and(closed_windows)?;
        match state_runs {
            Err((index, CopyError::Bucket(error))) if error.get_damaged_name().is_some() => {
                match manifest.get_partial_txid() {
                    Some(_) => manifest = manifest.omit_state_runs(),
                    None => manifest.state_runs.truncate(index),
                }
            }
            outcome => outcome.map_err(|(_, error)| error)?,
        }
        match deltas {
            Err((index, error)) if is_absence(&error) && scope >= RebuildScope::NewestDeltas => {
                manifest.open_window.deltas.truncate(index);
                manifest = manifest.omit_state_runs();
            }
            outcome => outcome.map_err(|(_, error)| error)?,
        }
        Ok(manifest)
    }

    async fn copy_closed_windows(&self, windows: &[ClosedWindow]) -> Result<(), CopyError> {
        // Newest first, because the oldest may expire meanwhile.
        let copies = windows.iter().rev().map(|closed| self.copy_closed_window(closed));
        stream::iter(copies).buffered(CONCURRENT_WINDOW_COUNT).try_collect().await
    }

    async fn copy_closed_window(&self, closed: &ClosedWindow) -> Result<(), CopyError> {
        // Only the outermost lists are remembered, and an expiry replaces one.
        if self.is_copied(&closed.name, !self.has_incomplete_windows.load(Relaxed)).await? {
            return Ok(());
        }
        if closed.level == 0 {
            let window = closed.read_window(&self.source).await?;
            let runs: Vec<_> = window.iterate_runs().cloned().collect();
            self.copy_runs(&runs).await.map_err(|(_, error)| error)?;
        } else {
            Box::pin(self.copy_closed_windows(&closed.read_list(&self.source).await?)).await?;
        }
        if self.part == Part::WHOLE {
            self.copy_objects(vec![(&closed.name, None)]).await?;
        }
        Ok(())
    }

    /// Starts with the newest run, and returns the index and the error of the oldest that has failed.
    async fn copy_runs(&self, runs: &[Arc<RunMeta>]) -> Result<(), (usize, CopyError)> {
        let outcomes = join_all(runs.iter().rev().map(|run| self.copy_run(run))).await;
        let mut outcomes = outcomes.into_iter().rev().enumerate();
        outcomes.try_for_each(|(index, outcome)| outcome.map_err(|error| (index, error)))
    }

    async fn copy_run(&self, run: &RunMeta) -> Result<(), CopyError> {
        let files = run.iterate_files().map(|(_, object)| (&object.name, Some(object.size_bytes)));
        let objects = files.chain(run.description_name.iter().map(|name| (name, None)));
        let is_own = |(name, _): &(&String, _)| self.part.contains_serial(hash_name(name) as u64);
        self.copy_objects(objects.filter(is_own).collect()).await
    }

    /// Each of `objects` has its size, if the manifest records one.
    async fn copy_objects(&self, objects: Vec<(&String, Option<u64>)>) -> Result<(), CopyError> {
        let pending_count = &self.transfers.pending_layer_count;
        let copies: Vec<_> = (objects.into_iter())
            .map(|(name, size_bytes)| {
                pending_count.fetch_add(1, Relaxed);
                let guard = scopeguard::guard((), |()| _ = pending_count.fetch_sub(1, Relaxed));
                async move { self.copy_object(name, size_bytes).await.map(|()| drop(guard)) }
            })
            .collect();
        stream::iter(copies).buffer_unordered(CONCURRENT_COPY_COUNT).try_collect().await
    }

    async fn copy_object(&self, name: &str, size_bytes: Option<u64>) -> Result<(), CopyError> {
        if self.is_copied(name, self.has_unknown_objects.load(Relaxed)).await? {
            return Ok(());
        }
        let verify_size = move |name: &str, bytes: &Bytes| match size_bytes {
            Some(expected) if expected != bytes.len() as u64 => {
                let cause = format!("it has {} bytes; expected {expected}", bytes.len());
                Err(BucketError::corrupt(name, cause))
            }
            _ => Ok(()),
        };
        self.transfers.copy_object(name.into(), size_bytes.unwrap_or(0), verify_size).await?;
        self.copied_hashes.lock().insert(hash_name(name));
        Ok(())
    }

    async fn is_copied(&self, name: &str, asks_bucket: bool) -> Result<bool, BucketError> {
        let hash = hash_name(name);
        self.needed_hashes.lock().insert(hash);
        if self.copied_hashes.lock().contains(&hash) {
            return Ok(true);
        }
        let destination = self.transfers.destination.with_priority(Priority::Foreground);
        let is_copied = asks_bucket && destination.has_object(name).await?;
        self.copied_hashes.lock().extend(is_copied.then_some(hash));
        Ok(is_copied)
    }
}
