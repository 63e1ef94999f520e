//! Replacing the committed segments of the zonal buckets by packs in the standard bucket.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use futures::stream::FuturesOrdered;
use futures::{FutureExt, StreamExt};
use logkv_log::fast_log::encode_pack;
use logkv_log::fast_log::recovery::{PACK_SIZE_BYTES, count_pack_segments};
use logkv_log::format::Position;
use logkv_runtime::Instant;

use super::holder::{FastLog, SharedSegment};
use crate::leadership::term::Term;

/// The time between two packs that are not full.
const PACK_INTERVAL: Duration = Duration::from_millis(250);

impl FastLog {
    /// Packs the committed segments, and advances the end of the contiguous packs.
    pub(super) async fn run_packs(self: Arc<Self>) {
        let environment = &self.process.environment;
        let (mut start, mut due_instant) = (self.term.epoch.get_position(1), Instant::default());
        let mut uploads = FuturesOrdered::new();
        loop {
            tokio::select! {
                biased;
                Some(end) = uploads.next() => self.progress.send_modify(|progress| progress.packed_end = end),
                segments = self.wait_for_pack(start, due_instant) => {
                    start.slot += segments.len() as u64;
                    due_instant = environment.get_instant() + PACK_INTERVAL;
                    uploads.push_back(environment.spawn_task(self.clone().upload_pack(segments)));
                }
            }
        }
    }

    /// Returns the committed segments of the pack at `start`, once it is full or `due_instant` has come.
    async fn wait_for_pack(&self, start: Position, due_instant: Instant) -> Vec<SharedSegment> {
        let (environment, mut progress) = (&self.process.environment, self.progress.subscribe());
        loop {
            let committed_count =
                progress.borrow_and_update().committed_end.saturating_sub(start.slot);
            let is_due = environment.get_instant() >= due_instant;
            {
                let segments = self.segments.borrow();
                let committed = || segments.iterate_from(start).take(committed_count as usize);
                let sizes_bytes = || committed().map(|sent| sent.size_bytes);
                if committed_count > 0
                    && (is_due || sizes_bytes().sum::<usize>() >= PACK_SIZE_BYTES)
                {
                    let pack = committed().take(count_pack_segments(sizes_bytes()));
                    return pack.map(|sent| sent.segment.clone()).collect();
                }
            }
            tokio::select! {
                biased;
                _ = progress.changed() => {}
                () = environment.sleep_until(due_instant), if !is_due => {}
            }
        }
    }

    /// Returns the slot after the pack, once that has passed the checks of a standard segment.
    async fn upload_pack(self: Arc<Self>, segments: Vec<SharedSegment>) -> u64 {
        let segments = join_all(segments).await;
        let last = segments[segments.len() - 1].header.position;
        let (name, bytes) =
            self.process.environment.run_blocking(move || encode_pack(&segments)).await;
        metrics::counter!("logkv_log_packs_total").increment(1);
        let Term { continuity, seal_checks, handoff, .. } = &*self.term;
        let bucket = self.process.bucket.clone();
        match continuity.upload_object(bucket, (last, name.clone()), bytes, seal_checks).await {
            Ok(pack) => pack.wait_until_confirmed(seal_checks, handoff).await,
            Err(_) => {
                self.term.end_with(&format!("{name} holds another writer's bytes"));
                std::future::pending().await
            }
        }
        last.slot + 1
    }

    /// Releases the packed segments after a probe has found no claim. A later successor then lists their packs, and
    /// never seals their slots.
    pub(super) async fn run_releases(self: Arc<Self>) {
        let (mut progress, mut released_end) = (self.progress.subscribe(), 1);
        while let Ok(packed_end) = progress
            .wait_for(|progress| progress.packed_end > released_end)
            .map(|outcome| outcome.map(|progress| progress.packed_end))
            .await
        {
            self.term.confirm_leadership().await;
            released_end = packed_end;
            self.segments.send_modify(|segments| segments.release_below(released_end));
        }
    }
}
