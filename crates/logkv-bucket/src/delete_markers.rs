//! The delete markers of a versioned bucket. Noncurrent versions are not kept.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, Write};
use std::ops::Bound;
use std::path::Path;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

/// The time in which a listing skips one marker. MinIO took 2.5 s for 120,000.
pub(crate) const MARKER_SCAN_TIME: Duration = Duration::from_micros(20);

pub(crate) struct DeleteMarkers {
    /// The time of each key's newest marker, in milliseconds since 1970.
    keys: BTreeMap<String, u64>,
    /// A percent-encoded key, a space and that time on each line. It is not synced, since it affects no object.
    file: File,
}

impl DeleteMarkers {
    pub(crate) fn open(directory: &Path) -> io::Result<Self> {
        let path = directory.join("delete-markers");
        let file = File::options().read(true).append(true).create(true).open(path)?;
        let text = io::read_to_string(&file)?;
        let parse_line = |line: &str| {
            let (key, time_ms) = line.split_once(' ').unwrap_or((line, ""));
            Some((urlencoding::decode(key).ok()?.into(), time_ms.parse().unwrap_or_default()))
        };
        Ok(Self { keys: text.lines().filter_map(parse_line).collect(), file })
    }

    /// As in S3, a key gets a marker even if it has no object.
    pub(crate) fn add_markers(&mut self, keys: &[String]) -> io::Result<()> {
        let time_ms = UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        self.keys.extend(keys.iter().map(|key| (key.clone(), time_ms)));
        let lines = keys.iter().map(|key| format!("{} {time_ms}\n", urlencoding::encode(key)));
        self.file.write_all(String::from_iter(lines).as_bytes())
    }

    /// Returns the time of the newest marker of `key`.
    pub(crate) fn get_marker_time(&self, key: &str) -> Option<SystemTime> {
        Some(UNIX_EPOCH + Duration::from_millis(*self.keys.get(key)?))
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
        keys.take_while(|(key, _)| {
            key.starts_with(prefix) && end_key.is_none_or(|end| key.as_str() < end)
        })
        .count()
    }
}

/// Returns where a listing of `prefix` above `start_after` starts.
pub(crate) fn get_start_bound<'a>(prefix: &'a str, start_after: &'a str) -> Bound<&'a str> {
    if start_after < prefix { Bound::Included(prefix) } else { Bound::Excluded(start_after) }
}
