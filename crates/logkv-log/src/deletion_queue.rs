//! Deleting many objects at the rate that the bucket sustains.
//!
//! A bucket may count each key toward its rate limit, and a small server stalls its other requests during a
//! large deletion. So the names go in steps whose size follows their duration, and a step that has
//! succeeded is never repeated.

use std::collections::VecDeque;
use std::time::Duration;

use logkv_storage::{BucketClient, BucketError};

const MIN_STEP_SIZE: usize = 16;
const INITIAL_STEP_SIZE: usize = 250;
/// Four requests. S3 deletes about 3,500 keys of a prefix per second.
const MAX_STEP_SIZE: usize = 4000;
/// A slower step halves the next, and one that takes less than half of this adds a quarter.
const MAX_STEP_DURATION: Duration = Duration::from_secs(2);

/// Names that are deleted in order.
pub struct DeletionQueue {
    names: VecDeque<String>,
    step_size: usize,
}

impl Default for DeletionQueue {
    fn default() -> Self {
        Self { names: VecDeque::new(), step_size: INITIAL_STEP_SIZE }
    }
}

impl DeletionQueue {
    /// Appends `names`.
    pub fn add_names(&mut self, names: impl IntoIterator<Item = String>) {
        self.names.extend(names);
    }

    /// Returns whether every name has been deleted.
    pub fn is_empty(&self) -> bool {
        self.names.is_empty()
    }

    /// Deletes the next names. If that fails they stay in the queue, and the next step is smaller. Only the
    /// failure of the smallest step is an error.
    pub async fn delete_step(&mut self, bucket: &BucketClient) -> Result<(), BucketError> {
        let (environment, name_count) =
            (bucket.get_environment(), self.step_size.min(self.names.len()));
        let start = environment.get_instant();
        let outcome = bucket.delete(&self.names.make_contiguous()[..name_count]).await;
        let duration = environment.get_instant() - start;
        if outcome.is_err() || duration > MAX_STEP_DURATION {
            self.step_size = (name_count / 2).max(MIN_STEP_SIZE);
        } else if duration < MAX_STEP_DURATION / 2 && name_count == self.step_size {
            self.step_size = (name_count + name_count / 4).min(MAX_STEP_SIZE);
        }
        match outcome {
            Err(_) if name_count > MIN_STEP_SIZE => Ok(()),
            outcome => outcome.map(|()| drop(self.names.drain(..name_count))),
        }
    }
}
