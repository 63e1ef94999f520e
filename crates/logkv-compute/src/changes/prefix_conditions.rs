//! A node's part of a prefix condition: the changes up to the snapshot, which it finds in the history.
//! The sequencer knows the later ones (journal/prefix-conditions.md).

use futures::{StreamExt, TryStreamExt, stream};
use logkv_protocol::{Error, ErrorCode, KeySelector, Result, Txid, v1};
use logkv_storage::envelope::FormatVersion;

use super::history::open_history;
use crate::Session;

/// Each replay holds a batch of transactions.
const MAX_CONCURRENT_REPLAYS: usize = 4;

/// What the history shows of a transaction's prefix conditions.
#[derive(Default)]
pub(crate) struct PrefixChanges {
    /// For each condition up to the first that fails: its first change, or 0. The others are not read.
    pub txids: Vec<Txid>,
    /// Set if the history of the last has expired. That counts as a change, so the sequencer still recognizes a
    /// repeat of a committed attempt. Otherwise this is the answer.
    pub expiry_error: Option<Error>,
}

impl Session {
    /// Reads the changes for the prefix conditions of `request`, up to `snapshot_txid`, which is that of a barrier.
    /// The first replay counts as `read_count` reads against the tenant's `reads_per_s`, and the others as none.
    pub(crate) async fn read_prefix_changes(
        &self,
        request: &v1::TransactRequest,
        snapshot_txid: Txid,
        mut read_count: u32,
    ) -> Result<PrefixChanges> {
        let conditions = request.conditions.iter().filter(|condition| condition.prefix.is_some());
        let reads = conditions.map(|condition| {
            let needs_replay = Txid(condition.unchanged_since()) < snapshot_txid;
            let read_count = if needs_replay { std::mem::take(&mut read_count) } else { 0 };
            self.find_first_change(&request.tenant, condition, snapshot_txid, read_count)
        });
        let mut outcomes = stream::iter(Vec::from_iter(reads)).buffered(MAX_CONCURRENT_REPLAYS);
        let mut changes = PrefixChanges::default();
        while let Some(outcome) = outcomes.next().await {
            let txid = match outcome {
                Err(error) if error.get_code() == ErrorCode::HistoryExpired => {
                    changes.expiry_error = Some(error);
                    snapshot_txid
                }
                outcome => outcome?,
            };
            changes.txids.push(txid);
            if txid > Txid::ZERO {
                break;
            }
        }
        Ok(changes)
    }

    async fn find_first_change(
        &self,
        tenant: &str,
        condition: &v1::Condition,
        through: Txid,
        read_count: u32,
    ) -> Result<Txid> {
        let format_version = self.get_state().log.get_view().settings.format_version;
        if format_version < FormatVersion::V6 {
            return Err(Error::invalid_argument(format!(
                "the store has format {format_version}, and a prefix condition needs 6; run `logkv upgrade-format 6` first"
            )));
        }
        let after = Txid(condition.unchanged_since());
        if after >= through {
            // A read may have returned a txid whose segment is durable, before the sequencer has committed it.
            return self.get_state().log.confirm_txid(after).await.map(|()| Txid::ZERO);
        }
        let request = v1::HistoryRequest {
            tenant: tenant.into(),
            selector: Some(KeySelector::Prefix(condition.prefix().into()).into()),
            after: Some(after.into()),
            through: Some(through.into()),
            digest: None,
        };
        let mut batches = open_history(self, request, Some(read_count)).await?;
        let mut position = after;
        while let Some(batch) = batches.try_next().await? {
            if let Some(txid) = batch.first_txid {
                return Ok(txid);
            }
            position = batch.resume_txid;
        }
        if position < through {
            return Err(Error::unavailable(format!(
                "the history has ended at txid {position}; expected {through}"
            )));
        }
        Ok(Txid::ZERO)
    }
}
