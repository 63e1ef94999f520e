//! The delete markers of a versioned bucket. Noncurrent versions are not kept.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, Write};
use std::ops::Bound;
use std::path::Path;
use std::time::Duration;

/// The time in which a listing skips one marker. MinIO took 2.5 s for 120,000.
pub(crate) const MARKER_SCAN_TIME: Duration = Duration::from_micros(20);

pub(crate) struct DeleteMarkers {
    keys: BTreeSet<String>,
    /// One percent-encoded key on each line. It is not synced, since it affects only latency.
    file: File,
}

impl DeleteMarkers {
    pub(crate) fn open(directory: &Path) -> io::Result<Self> {
        let path = directory.join("delete-markers");
        let file = File::options().read(true).append(true).create(true).open(path)?;
        let text = io::read_to_string(&file)?;
        let keys = text.lines().flat_map(urlencoding::decode).map(String::from).collect();
        Ok(Self { keys, file })
    }

    /// As in S3, a key gets a marker even if it has no object.
    pub(crate) fn add_markers(&mut self, keys: &[String]) -> io::Result<()> {
        self.keys.extend(keys.iter().cloned());
        let lines: String = keys.iter().map(|key| urlencoding::encode(key) + "\n").collect();
        self.file.write_all(lines.as_bytes())
    }

    /// Counts the markers under `prefix` between `start_after` and `end_key`, both exclusive.
    pub(crate) fn count_markers(
        &self,
        prefix: &str,
        start_after: &str,
        end_key: Option<&str>,
    ) -> usize {
        let keys =
            self.keys.range::<str, _>((get_start_bound(prefix, start_after), Bound::Unbounded));
        keys.take_while(|key| {
            key.starts_with(prefix) && end_key.is_none_or(|end| key.as_str() < end)
        })
        .count()
    }
}

/// Returns where a listing of `prefix` above `start_after` starts.
pub(crate) fn get_start_bound<'a>(prefix: &'a str, start_after: &'a str) -> Bound<&'a str> {
    if start_after < prefix { Bound::Included(prefix) } else { Bound::Excluded(start_after) }
}
