//! The changes that lead from one manifest to the next.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use logkv_log::shard::{IndexSummary, ManifestCommit, SnapshotReference};
use logkv_protocol::{TenantHash, Timestamp, Txid};
use logkv_storage::envelope::Stored;
use logkv_storage::{BucketError, Priority, Residency};

use super::range_jobs::BaseParts;
use super::writer::{INDEX_PREFIX, LayerWriter};
use crate::layer::{FileSink, NewFile, build_delta};
use crate::manifest::{
    ClosedWindow, Manifest, RunMeta, WindowList, WindowMeta, create_checksummed_name,
};
use crate::read::add_liveness;

/// How long a flush may read the older runs for the ranges that it shadows. Its first merge looks again.
const SHADOW_SEARCH_TIMEOUT: Duration = Duration::from_secs(1);

pub(crate) struct ManifestEdit<'a> {
    writer: &'a LayerWriter,
    pub manifest: Manifest,
    /// The objects that the manifest no longer references.
    pub dropped_names: Vec<String>,
    files: Vec<NewFile>,
    descriptions: Vec<NewFile>,
    flushed_checksum: u64,
    snapshot: Option<SnapshotReference>,
    /// Why a reader would refuse a window that this edit has closed.
    window_error: Option<BucketError>,
}

impl<'a> ManifestEdit<'a> {
    pub fn new(writer: &'a LayerWriter, manifest: Manifest) -> Self {
        let (dropped_names, files, descriptions, flushed_checksum, snapshot) = Default::default();
        Self {
            writer,
            manifest,
            dropped_names,
            files,
            descriptions,
            flushed_checksum,
            snapshot,
            window_error: None,
        }
    }

    /// Returns an edit that continues this one, and uploads only its own additions, through `writer`.
    pub fn start_extension(&self, writer: &'a LayerWriter) -> Self {
        Self {
            dropped_names: self.dropped_names.clone(),
            flushed_checksum: self.flushed_checksum,
            snapshot: self.snapshot.clone(),
            ..Self::new(writer, self.manifest.clone())
        }
    }

    /// Appends a delta of `slices`, which hold every transaction from the watermark to `through_txid`. An empty
    /// one is dated `store_time`.
    pub async fn add_flush(
        &mut self,
        slices: Vec<Bytes>,
        through_txid: Txid,
        store_time: Timestamp,
    ) {
        let (context, environment) =
            (self.writer.context.clone(), &self.writer.context.environment);
        let mut sink = FileSink::new(self.writer.create_name(INDEX_PREFIX));
        let mut run = RunMeta {
            after_txid: self.manifest.get_watermark(),
            through_txid,
            first_commit_time: store_time,
            flush_count: 1,
            ..RunMeta::default()
        };
        let build =
            move || (build_delta(&slices, &context.config, &mut run, &mut sink), run, sink.files);
        let (checksum, mut run, mut files) = environment.run_blocking(build).await;
        let older_runs = self.manifest.list_runs_through(run.after_txid);
        let (context, output) = (&self.writer.context, (&mut files[..], &mut run));
        add_liveness(context, output, &older_runs, SHADOW_SEARCH_TIMEOUT).await;
        self.flushed_checksum = self.flushed_checksum.wrapping_add(checksum);
        self.files.extend(files);
        self.manifest.open_window.deltas.push(Arc::new(run));
    }

    /// Replaces the deltas that were merged into `merged`.
    pub fn replace_deltas(&mut self, merged: Arc<RunMeta>) {
        // A state run has overtaken the merge, so no replica will pin, or release, the files that it has cached.
        if merged.through_txid <= self.manifest.get_state_txid() {
            for (_, file) in merged.iterate_files() {
                let object = self.writer.context.get_object(&file.name, file.size_bytes);
                if object.get_residency() == Residency::Current {
                    object.set_residency(Residency::History);
                }
            }
        }
        let deltas = &mut self.manifest.open_window.deltas;
        let count_through = |txid| deltas.partition_point(|delta| delta.through_txid <= txid);
        let range = count_through(merged.after_txid)..count_through(merged.through_txid);
        let kept_names: BTreeSet<_> = merged.iterate_object_names().collect();
        for input in deltas.splice(range, [merged.clone()]) {
            let names = input.iterate_object_names().filter(|name| !kept_names.contains(name));
            self.dropped_names.extend(names.cloned());
        }
    }

    /// Adds a state run in place of those that were merged into it.
    pub fn add_state_run(&mut self, run: Arc<RunMeta>) {
        assert!(
            self.manifest.partial_base.is_none() || run.after_txid == Txid::ZERO,
            "no overlay may be built while a base is partial"
        );
        self.change_state_runs(|manifest| {
            manifest.partial_base = None;
            manifest.state_runs.retain(|other| other.after_txid < run.after_txid);
            manifest.state_runs.push(run);
        });
    }

    /// Replaces the first files of the base by those of the next one.
    pub fn add_partial_base(&mut self, BaseParts { new_part, old_part }: BaseParts) {
        self.change_state_runs(|manifest| {
            assert!(
                manifest.state_runs[0].key_files.ends_with(&old_part.key_files),
                "the rest of the old base must be in the manifest"
            );
            (manifest.partial_base, manifest.state_runs[0]) = (Some(new_part), old_part);
        });
    }

    pub fn drop_state_runs(&mut self) {
        self.change_state_runs(|manifest| *manifest = manifest.omit_state_runs());
    }

    /// Drops the objects that `change` removes from the state runs. A base shares files with its predecessor.
    fn change_state_runs(&mut self, change: impl FnOnce(&mut Manifest)) {
        let list_names = |manifest: &Manifest| -> BTreeSet<_> {
            manifest
                .iterate_state_runs()
                .flat_map(|run| run.iterate_object_names())
                .cloned()
                .collect()
        };
        let old_names = list_names(&self.manifest);
        change(&mut self.manifest);
        self.dropped_names.extend(&old_names - &list_names(&self.manifest));
    }

    /// Ends the open window at `image`, where one of its deltas ends.
    pub fn close_window(&mut self, image: Arc<RunMeta>) {
        if self.manifest.get_base_txid() < image.through_txid {
            self.drop_state_runs();
        }
        let (window, end_txid) = (&mut self.manifest.open_window, image.through_txid);
        self.snapshot =
            image.description_name.clone().map(|name| SnapshotReference { name, txid: end_txid });
        let closed_count = window.deltas.partition_point(|delta| delta.through_txid <= end_txid);
        let deltas = window.deltas.split_off(closed_count);
        let closed = std::mem::replace(window, WindowMeta { image, deltas });
        let name = self.add_description("window", closed.encode());
        let (image_txid, size_bytes) =
            (closed.image.through_txid, closed.get_size(self.writer.range));
        let entry = ClosedWindow { name, level: 0, image_txid, end_txid, size_bytes };
        self.window_error = self.window_error.take().or(entry.check_window(&closed).err());
        self.manifest.closed_windows.push(entry);
    }

    /// Drops the oldest window if the next one's image is at or below the floor, or replaces the
    /// oldest list by its entries if the floor has entered it. Changes nothing on failure.
    pub async fn drop_expired_window(&mut self, floor_txid: Txid) -> Result<(), BucketError> {
        let Some(oldest) = self.manifest.closed_windows.first().cloned() else { return Ok(()) };
        let bucket = self.writer.context.bucket.with_priority(Priority::Flush);
        if oldest.level > 0 && oldest.image_txid < floor_txid {
            let entries = oldest.read_list(&bucket).await?;
            self.manifest.closed_windows.splice(..1, entries);
        } else if oldest.end_txid <= floor_txid {
            self.dropped_names
                .extend(oldest.read_window(&bucket).await?.iterate_object_names().cloned());
            self.manifest.closed_windows.remove(0);
        } else {
            return Ok(());
        }
        self.dropped_names.push(oldest.name);
        Ok(())
    }

    /// Moves the older half of a long sequence of entries of one level into a list of the next level.
    pub fn group_closed_windows(&mut self, floor_txid: Txid) {
        let (windows, length) =
            (&self.manifest.closed_windows, self.writer.context.config.window_list_length.max(2));
        let is_groupable = |entries: &[ClosedWindow]| {
            entries[0].image_txid >= floor_txid
                && entries.iter().all(|entry| entry.level == entries[0].level)
        };
        let Some(start) = windows.windows(2 * length).position(is_groupable) else { return };
        let entries = windows[start..start + length].to_vec();
        let list = ClosedWindow {
            level: entries[0].level + 1,
            image_txid: entries[0].image_txid,
            end_txid: entries[length - 1].end_txid,
            size_bytes: entries.iter().map(|entry| entry.size_bytes).sum(),
            name: self.add_description("windows", WindowList(entries).encode()),
        };
        self.manifest.closed_windows.splice(start..start + length, [list]);
    }

    fn add_description(&mut self, kind: &str, bytes: Vec<u8>) -> String {
        let name = create_checksummed_name(&self.writer.create_name(INDEX_PREFIX), kind, &bytes);
        self.descriptions.push(NewFile { name: name.clone(), bytes: bytes.into() });
        name
    }

    /// Uploads the objects that have been added, unless a reader would refuse the result.
    pub async fn upload_objects(&mut self) -> Result<(), BucketError> {
        self.window_error.clone().map_or(Ok(()), Err)?;
        self.manifest.check_invariants(&self.writer.get_name_prefix(INDEX_PREFIX))?;
        let (writer, priority) = (self.writer, Priority::Flush);
        let files: Vec<_> =
            self.files.drain(..).map(|file| writer.clone().upload_file(file, priority)).collect();
        let descriptions: Vec<_> = self
            .descriptions
            .drain(..)
            .map(|file| writer.upload_uncached(file, priority))
            .collect();
        futures::join!(join_all(files), join_all(descriptions));
        Ok(())
    }

    /// Uploads the manifest and its new objects, and returns the record that commits it.
    pub async fn prepare_commit(
        &mut self,
        previous_manifest_name: Option<String>,
    ) -> Result<ManifestCommit, BucketError> {
        let bytes = self.manifest.encode(self.writer.context.config.max_inline_file_count);
        let manifest_name = self.add_description("manifest", bytes);
        self.upload_objects().await?;
        Ok(ManifestCommit {
            shard_id: self.writer.shard_id,
            generation: self.writer.generation,
            previous_manifest_name,
            manifest_name,
            watermark: self.manifest.get_watermark(),
            flushed_checksum: self.flushed_checksum,
            summary: self.summarize_manifest(),
            snapshot: self.snapshot.clone(),
        })
    }

    fn summarize_manifest(&self) -> IndexSummary {
        let (window, range) = (&self.manifest.open_window, self.writer.range);
        let state_txid = self.manifest.get_state_txid();
        IndexSummary {
            unmerged_delta_count: window
                .deltas
                .iter()
                .filter(|delta| delta.after_txid >= state_txid)
                .count() as u64,
            live_size_bytes: window.image.get_size(range),
            stored_size_bytes: self.manifest.get_size(range),
            median_hash: self.find_median_hash(),
            state_lag_percent: 0,
        }
    }

    /// Returns the tenant boundary that divides the image's bytes most evenly, unless one side of it
    /// would get less than a tenth.
    fn find_median_hash(&self) -> Option<TenantHash> {
        let (image, range) = (&self.manifest.open_window.image, self.writer.range);
        let files = image.iterate_files().filter(|(tenants, _)| tenants.overlaps(range));
        let mut files: Vec<_> =
            files.map(|(tenants, object)| (tenants.last, object.size_bytes)).collect();
        files.sort_unstable();
        let (total_bytes, mut lower_bytes) = (image.get_size(range), 0);
        let boundaries = files.chunk_by(|a, b| a.0 == b.0).map(|group| {
            lower_bytes += group.iter().map(|(_, size_bytes)| size_bytes).sum::<u64>();
            (lower_bytes.min(total_bytes - lower_bytes), group[0].0)
        });
        let (smaller_bytes, last_hash) = boundaries.filter(|(_, hash)| *hash < range.last).max()?;
        (smaller_bytes * 10 > total_bytes).then(|| TenantHash(last_hash.0 + 1))
    }
}
