//! The metrics of disk reads, by their cause and by the kind of their file.

use std::collections::BTreeMap;
use std::sync::Arc;

use metrics::{Counter, counter};
use parking_lot::Mutex;

use super::BackgroundCause;

/// The foreground, and then the reads among [`BackgroundCause`] in its order.
const CAUSES: [&str; 4] = ["request", "replay", "compaction", "promotion"];

/// The reads and the bytes of one kind of file, for each of [`CAUSES`].
pub(in crate::cache) struct ReadCounters([[Counter; 2]; CAUSES.len()]);

impl ReadCounters {
    /// Counts a read, which has no `cause` if it is of the foreground.
    pub(super) fn count_read(&self, cause: Option<BackgroundCause>, size_bytes: u64) {
        let index = cause.map_or(0, |cause| 1 + cause as usize);
        let [reads, bytes] = &self.0[index];
        reads.increment(1);
        bytes.increment(size_bytes);
    }
}

/// By the extension of the objects' names.
#[derive(Default)]
pub(in crate::cache) struct CounterTable(Mutex<BTreeMap<String, Arc<ReadCounters>>>);

impl CounterTable {
    pub fn get_counters(&self, object_name: &str) -> Arc<ReadCounters> {
        let kind = object_name.rsplit_once('.').map_or("other", |(_, extension)| extension);
        let create_pair = |cause| {
            let labels = [("cause", String::from(cause)), ("file", kind.to_owned())];
            [
                counter!("logkv_cache_disk_reads_total", &labels),
                counter!("logkv_cache_disk_read_bytes_total", &labels),
            ]
        };
        let create_counters = || Arc::new(ReadCounters(CAUSES.map(create_pair)));
        self.0.lock().entry(kind.to_owned()).or_insert_with(create_counters).clone()
    }
}
