//! Follows the deletes under a prefix after a command's snapshot.
//!
//! The condition of an absent key is txid 0, which holds again once another writer has put the key and
//! deleted it. Only the history shows such a write.

use foldhash::{HashMap, HashSet};
use futures::TryStreamExt;
use logkv_client::{KeySelector, Result, Txid, v1};

use super::batch::Change;
use super::writer::retry_request;
use crate::commands::connection::Connection;

pub struct DeletionTracker<'a> {
    connection: &'a Connection,
    prefix: String,
    /// The history has been read up to this txid, inclusive.
    resume_txid: u64,
    deleted_keys: HashSet<String>,
    /// By txid, the keys that were put after their deletion.
    recreated_keys: HashMap<u64, Vec<String>>,
}

impl<'a> DeletionTracker<'a> {
    pub fn new(connection: &'a Connection, prefix: String, read_txid: u64) -> Self {
        let (deleted_keys, recreated_keys) = Default::default();
        Self { connection, prefix, resume_txid: read_txid, deleted_keys, recreated_keys }
    }

    /// Returns the history after `after_txid`, with empty values.
    async fn replay_keys(&self, after_txid: u64) -> Result<Vec<v1::ChangeBatch>> {
        let request = v1::HistoryRequest {
            tenant: self.connection.tenant.clone(),
            selector: Some(KeySelector::Prefix(self.prefix.clone()).into()),
            after: Some(Txid(after_txid).into()),
            through: None,
            digest: None,
        };
        let remove_values = |mut batch: v1::ChangeBatch| {
            let changes = batch.transactions.iter_mut().flat_map(|each| &mut each.changes);
            changes.flat_map(|change| &mut change.value).for_each(|value| *value = <_>::default());
            batch
        };
        let client = &self.connection.client;
        let replay =
            || client.history(request.clone()).map_ok(remove_values).try_collect::<Vec<_>>();
        retry_request(replay).await
    }

    /// Reads the history up to the latest txid.
    pub async fn read_history(&mut self) -> Result<()> {
        for batch in self.replay_keys(self.resume_txid).await? {
            self.resume_txid = batch.resume_txid;
            for v1::Transaction { txid, changes, .. } in batch.transactions {
                for v1::Mutation { key, value, .. } in changes {
                    if value.is_none() {
                        self.deleted_keys.insert(key);
                    } else if self.deleted_keys.contains(&key) {
                        self.recreated_keys.entry(txid).or_default().push(key);
                    }
                }
            }
        }
        Ok(())
    }

    /// Returns whether `change` requires an absent key, and that key was deleted after the snapshot.
    pub fn is_deleted(&self, change: &Change) -> bool {
        change.if_txid == Some(0) && self.deleted_keys.contains(&change.mutation.key)
    }

    /// Returns the deletes that undo the puts of deleted keys by the transactions `txids`.
    pub fn list_reversals(&self, txids: &[u64]) -> Vec<Change> {
        let list_deletes = |txid: &u64| {
            let if_txid = Some(*txid);
            let keys = self.recreated_keys.get(txid).into_iter().flatten();
            keys.map(move |key| Change { mutation: v1::Mutation::delete(key), if_txid })
        };
        txids.iter().flat_map(list_deletes).collect()
    }
}
