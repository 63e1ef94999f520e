//! The rules that make a failed condition final for every attempt with its request ID.
//!
//! An attempt may be delayed past a repeat whose condition fails, and arrive when that holds again. So the
//! refusal is remembered like a commit, and it is logged before it is reported.

use logkv_log::state::ControlRecord;
use logkv_log::wire::{FailedRead, WriteOutcome};
use logkv_protocol::Error;

use super::appender::{Appender, Write};
use super::evaluation::Rejection;

/// What a refusal adds to the size of the open batch, which bounds their number.
const REFUSAL_SIZE_BYTES: u64 = 48;

impl<R> Appender<R> {
    /// Returns the reply to `write` if the condition of an earlier attempt has failed.
    pub(super) fn find_refusal(&self, write: &Write<R>) -> Option<WriteOutcome> {
        let reads = &write.read_set.as_ref()?.reads;
        let FailedRead { index, txid } = [&write.transaction.request, &write.earlier_request]
            .into_iter()
            .find_map(|request| self.state.requests.find_refusal(request))?;
        let mut error =
            Error::condition_failed(&reads.get(index as usize)?.key, txid.0, "another state");
        error.message =
            format!("an earlier attempt with this request_id failed: {}", error.message);
        Some(WriteOutcome::Failed(error))
    }

    /// Replies to `write` once the cause of `rejection` is committed, and its record if it needs one.
    pub(super) fn reject_write(&mut self, write: Write<R>, rejection: Rejection) {
        let request = write.transaction.request;
        if let Some(read) = rejection.temporary_failure {
            self.state.requests.insert_refusal(&request, read);
            self.propose_record(ControlRecord::RefuseRequest(request, read))
                .expect("every format must accept a refusal");
            self.batch_size.size_bytes += REFUSAL_SIZE_BYTES;
            return self.reply_after_commit(write.waiter, rejection.outcome);
        }
        let replies = self.rejections.entry(rejection.cause_txid).or_default();
        replies.push((write.waiter, rejection.outcome));
        self.release_rejections();
    }

    /// Replies once everything accepted so far is committed.
    pub(super) fn reply_after_commit(&mut self, waiter: R, outcome: WriteOutcome) {
        self.refusals.push_back((self.get_accepted_end(), waiter, outcome));
        self.release_rejections();
    }

    pub(super) fn release_rejections(&mut self) {
        let head = self.state.committed.head;
        while let Some(entry) = self.rejections.first_entry()
            && *entry.key() <= head.last_txid
        {
            self.replies.extend(entry.remove());
        }
        while let Some((_, waiter, outcome)) =
            self.refusals.pop_front_if(|(end, ..)| *end <= head.end)
        {
            self.replies.push((waiter, outcome));
        }
    }
}
