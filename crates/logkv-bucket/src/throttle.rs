//! The request limits per prefix, counted in windows of one second.

use std::collections::HashMap;
use std::time::Duration;

use tokio::time::Instant;

const MAX_WRITES_PER_S: u32 = 3500;
const MAX_READS_PER_S: u32 = 5500;

#[derive(Default)]
pub(crate) struct Throttle {
    window_end: Option<Instant>,
    /// By prefix and by whether the requests are writes.
    request_counts: HashMap<(String, bool), u32>,
}

impl Throttle {
    /// Counts a request, and returns whether it is within the limit of `prefix`.
    pub(crate) fn admit_request(&mut self, now: Instant, prefix: &str, is_write: bool) -> bool {
        if self.window_end.is_none_or(|window_end| now >= window_end) {
            self.window_end = Some(now + Duration::from_secs(1));
            self.request_counts.clear();
        }
        let count = self.request_counts.entry((prefix.to_owned(), is_write)).or_default();
        *count += 1;
        *count <= if is_write { MAX_WRITES_PER_S } else { MAX_READS_PER_S }
    }
}
