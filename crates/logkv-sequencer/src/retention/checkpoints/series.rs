//! The checkpoints under one prefix, each of which replaces the earlier ones.
//!
//! The writer remembers the names that it must delete, because a listing beyond the last terminator
//! would cross every delete marker of a versioned bucket (journal/delete-markers.md).

use std::collections::BTreeSet;
use std::marker::PhantomData;

use bytes::Bytes;
use logkv_log::format::{Position, get_terminator_name, is_log_object};
use logkv_log::state::Checkpoint;
use logkv_storage::envelope::Stored;
use logkv_storage::{BucketClient, BucketError};

pub struct CheckpointSeries<T = Checkpoint> {
    bucket: BucketClient,
    prefix: &'static str,
    /// The checkpoints that may exist.
    names: BTreeSet<String>,
    is_listed: bool,
    /// The objects whose deletion failed.
    replaced_names: Vec<String>,
    object_type: PhantomData<T>,
}

impl<T: Stored> CheckpointSeries<T> {
    pub fn new(bucket: &BucketClient, prefix: &'static str) -> Self {
        Self {
            bucket: bucket.clone(),
            prefix,
            names: BTreeSet::new(),
            is_listed: false,
            replaced_names: Vec::new(),
            object_type: PhantomData,
        }
    }

    /// Lists the predecessors' checkpoints once, from the newest to the first that has a terminator,
    /// and returns that one. It must succeed before [`Self::register_checkpoint`] is called.
    pub async fn list_earlier_checkpoints(&mut self) -> Result<Option<T>, BucketError> {
        let (mut start_after, mut terminated) = (String::new(), None);
        while !self.is_listed
            && let Some(object) =
                self.bucket.find_first(self.prefix, &start_after, is_log_object).await?
        {
            self.names.insert(object.name.clone());
            match self.bucket.get_stored(&get_terminator_name(&object.name)).await {
                Ok(checkpoint) => (terminated, self.is_listed) = (Some(checkpoint), true),
                Err(BucketError::NotFound(_) | BucketError::Corrupt { .. }) => {
                    start_after = object.name
                }
                Err(error) => return Err(error),
            }
        }
        self.is_listed = true;
        Ok(terminated)
    }

    /// Returns the name of the checkpoint at `end`, which the caller is about to create.
    pub fn register_checkpoint(&mut self, end: Position) -> String {
        let name = end.get_descending_name(self.prefix);
        self.names.insert(name.clone());
        name
    }

    /// Creates the terminator of the checkpoint `name`, which holds `bytes`, and deletes the older ones.
    pub async fn replace_older(&mut self, name: &str, bytes: Bytes) -> Result<(), BucketError> {
        // A terminator hides the older checkpoints from a successor, so none is added while deletions fail.
        self.bucket.delete(&self.replaced_names).await?;
        self.bucket.create(&get_terminator_name(name), bytes).await?;
        let older = self.names.extract_if(.., |other| other.as_str() > name);
        self.replaced_names = older.flat_map(|name| [get_terminator_name(&name), name]).collect();
        self.bucket.delete(&self.replaced_names).await?;
        self.replaced_names.clear();
        Ok(())
    }
}
