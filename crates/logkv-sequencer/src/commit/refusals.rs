//! The rules that make a failed condition final for every attempt with its request ID.
//!
//! An attempt may be delayed past a repeat whose condition fails, and arrive when that holds again. So the
//! refusal is remembered like a commit, and it is logged before it is reported.

use logkv_log::format::RequestIdentity;
use logkv_log::state::ControlRecord;
use logkv_log::wire::{FailedRead, WriteOutcome};
use logkv_protocol::Error;

use super::appender::{Appender, Write, create_reuse_error};
use super::evaluation::Rejection;

/// What a refusal adds to the size of the open batch, which bounds their number.
const REFUSAL_SIZE_BYTES: u64 = 48;

/// In a log of format 4, tenants with equal hashes share the identity of a refusal. So a second record names its owner.
/// Returns that record's identity, and its `index` if the tenant of `write` is the owner.
fn compute_owner_record<R>(write: &Write<R>) -> (RequestIdentity, u32) {
    let (request, tenant) = (write.earlier_request, write.transaction.get_view().get_tenant());
    let tag = request.compute_tenant_tag(tenant.get_public_name());
    (RequestIdentity { content_hash: !request.content_hash, ..request }, tag)
}

impl<R> Appender<R> {
    /// Returns the reply to `write` if the condition of an earlier attempt has failed.
    pub(super) fn find_refusal(&self, write: &Write<R>) -> Option<WriteOutcome> {
        let reads = &write.read_set.as_ref()?.reads;
        let requests = &self.state.requests;
        let FailedRead { index, txid } = match requests.find_refusal(&write.transaction.request) {
            Some(read) => read,
            None => {
                let read = requests.find_refusal(&write.earlier_request)?;
                let (identity, tag) = compute_owner_record(write);
                if requests.find_refusal(&identity).is_some_and(|owner| owner.index != tag) {
                    return Some(WriteOutcome::Failed(create_reuse_error()));
                }
                read
            }
        };
        let mut error =
            Error::condition_failed(&reads.get(index as usize)?.key, txid.0, "another state");
        error.message =
            format!("an earlier attempt with this request_id failed: {}", error.message);
        Some(WriteOutcome::Failed(error))
    }

    /// Replies to `write` once the cause of `rejection` is committed, and its record if it needs one.
    pub(super) fn reject_write(&mut self, write: Write<R>, rejection: Rejection) {
        if let Some(read) = rejection.temporary_failure {
            let request = write.transaction.request;
            self.state.requests.insert_refusal(&request, read);
            self.propose_record(ControlRecord::RefuseRequest(request, read))
                .expect("a refusal is always valid");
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
