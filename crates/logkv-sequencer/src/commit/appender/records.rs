//! Validates control records, and adds them to the open batch.

use logkv_log::shard::ManifestCommit;
use logkv_log::state::ControlRecord;
use logkv_protocol::Txid;

use super::Appender;

impl<R> Appender<R> {
    /// Adds a control record to the open batch, or says why it is invalid.
    pub fn propose_record(&mut self, record: ControlRecord) -> Result<(), String> {
        if let ControlRecord::CommitManifest(commit) = &record {
            self.check_flush(commit)?;
        }
        if let ControlRecord::AdvanceFloor(floor) = &record {
            let head = self.state.committed.head;
            assert!(floor.is_within(head), "the floor {floor:?} must be within {head:?}");
        }
        self.proposed_control.apply_record(&record, self.min_commit_time, Txid::MAX)?;
        self.batch_records.push(record);
        Ok(())
    }

    /// Fails unless `commit` follows the shard's last one, and has flushed exactly the transactions since.
    fn check_flush(&self, commit: &ManifestCommit) -> Result<(), String> {
        let ManifestCommit { shard_id, watermark, flushed_checksum, .. } = *commit;
        let shard = self.proposed_control.find_shard(shard_id).zip(self.state.find_shard(shard_id));
        let Some((proposed, (_, tail))) = shard else { return Ok(()) };
        // The checksum of a flush from an earlier watermark differs too, which would suggest damage.
        proposed.check_predecessor(commit)?;
        let cause = if watermark > self.state.committed.head.last_txid {
            "ends above the committed txid"
        } else if watermark > proposed.watermark && tail.is_inside_segment(watermark) {
            "ends inside a segment"
        } else if flushed_checksum != tail.sum_checksums(proposed.watermark, watermark) {
            "does not match the log"
        } else {
            return Ok(());
        };
        Err(format!("the flush up to txid {watermark} {cause}"))
    }

    pub(in crate::commit) fn propose_deferred_records(&mut self) {
        for record in std::mem::take(&mut self.deferred_records) {
            self.propose_record(record).expect("a deferred record must be valid");
        }
    }
}
