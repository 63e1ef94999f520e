//! The sums of committed writes that no usage record has yet.

use std::sync::Arc;

use logkv_log::format::{Position, SegmentLink};
use logkv_log::usage::{Hour, UsageRows};
use logkv_runtime::Environment;

use crate::commit::SegmentWrites;

/// The writes of consecutive segments of one hour.
pub(super) struct WriteSum {
    /// The log's end after the last of them.
    pub link: SegmentLink,
    pub rows: UsageRows,
}

impl WriteSum {
    pub fn get_hour(&self) -> Hour {
        Hour::round_down(self.link.commit_time)
    }
}

/// In log order. Its memory follows the tenants and the hours, and not the number of segments.
#[derive(Default)]
pub(super) struct WriteSums(pub Vec<Arc<WriteSum>>);

impl WriteSums {
    /// Adds the next segment. A sum does not change while another task holds it.
    pub fn add_segment(&mut self, environment: &Environment, mut writes: SegmentWrites) {
        let (link, last_sum) = (writes.link, self.0.last_mut().and_then(Arc::get_mut));
        match last_sum.filter(|sum| sum.get_hour() == Hour::round_down(link.commit_time)) {
            Some(sum) => {
                sum.link = link;
                writes.events.drain_into(&mut sum.rows);
            }
            None => {
                let mut rows = UsageRows::new(environment);
                writes.events.drain_into(&mut rows);
                self.0.push(Arc::new(WriteSum { link, rows }));
            }
        }
    }

    /// Removes the sums of the segments below `end`.
    pub fn remove_below(&mut self, end: Position) {
        self.0.retain(|sum| sum.link.end > end);
    }
}
