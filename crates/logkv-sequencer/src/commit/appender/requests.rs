//! Looks up the earlier attempts of a write by its request ID.

use logkv_log::state::RequestMatch;
use logkv_log::wire::{Commit, WriteOutcome};
use logkv_protocol::limits::MAX_REQUEST_ID_LEAD;
use logkv_protocol::{Error, ErrorCode, Txid};
use logkv_runtime::Instant;

use super::{
    Appender, Now, REQUEST_LOOKUP_INTERVAL, RETRY_DELAY, Stage, Write, create_reuse_error,
};

/// What the log holds of a request ID.
pub(super) enum RequestLookup {
    Absent,
    /// An earlier attempt got this txid.
    Found(Txid),
    /// The ID has expired or belongs to another write. This is final once everything accepted is committed.
    Refused(Error),
    /// The IDs of its age are not loaded yet, or no committed segment has expired the ID yet.
    Unknown,
}

impl<R> Appender<R> {
    /// Looks for an earlier attempt. Returns an error if the ID is from the future.
    pub(super) fn find_request(
        &mut self,
        Write { transaction, earlier_request, .. }: &Write<R>,
        now: Now,
    ) -> Result<RequestLookup, Error> {
        let (request, commit_time) = (&transaction.request, self.advance_time(now.time));
        let (horizon, creation_time) =
            (self.state.committed.request_horizon, request.creation_time);
        if creation_time < horizon {
            let message = format!(
                "request_id was created at {creation_time}; the oldest accepted is {horizon}"
            );
            return Ok(RequestLookup::Refused(Error::new(ErrorCode::RequestIdExpired, message)));
        }
        let expired = &self.state.committed.expired_requests;
        if expired.contains_request(request) || expired.contains_request(earlier_request) {
            let message = "request_id was first used longer ago than the retention";
            return Ok(RequestLookup::Refused(Error::new(ErrorCode::RequestIdExpired, message)));
        }
        if creation_time < self.state.get_request_horizon(commit_time) {
            // Only the committed horizon binds a successor, and stays after a longer retention is set.
            self.is_segment_required |=
                creation_time >= self.state.get_request_horizon(self.cut_head.commit_time);
            return Ok(RequestLookup::Unknown);
        }
        let requests = &self.state.requests;
        let found = match requests.find_request(request) {
            RequestMatch::Absent => match requests.find_request(earlier_request) {
                // Release 0.5 has tagged the identities that it logged in format 4.
                RequestMatch::Different => {
                    let name = transaction.get_view().get_tenant().get_public_name();
                    requests.find_request(&earlier_request.tag_with_tenant(name))
                }
                found => found,
            },
            found => found,
        };
        match found {
            RequestMatch::Same(txid) => Ok(RequestLookup::Found(txid)),
            RequestMatch::Different => Ok(RequestLookup::Refused(create_reuse_error())),
            RequestMatch::Absent if creation_time > commit_time + MAX_REQUEST_ID_LEAD => {
                if creation_time <= now.bucket_time + MAX_REQUEST_ID_LEAD {
                    self.clock_check.demand.notify_one();
                    // A deletion is ordered by its ID's time.
                    if !transaction.is_tenant_deletion
                        && self.state.leading_requests.has_capacity(creation_time - commit_time)
                    {
                        return Ok(RequestLookup::Absent);
                    }
                    return Err(Error::unavailable(format!(
                        "request_id was created at {creation_time}, after the commit time \
                         {commit_time}, which has not followed a clock step"
                    )));
                }
                Err(Error::invalid_argument(format!(
                    "request_id was created at {creation_time}, over {MAX_REQUEST_ID_LEAD:?} after {commit_time}"
                )))
            }
            RequestMatch::Absent if creation_time < self.state.loaded_request_time => {
                let required_time = self.required_request_time.get_or_insert(creation_time);
                *required_time = creation_time.min(*required_time);
                Ok(RequestLookup::Unknown)
            }
            RequestMatch::Absent => Ok(RequestLookup::Absent),
        }
    }

    /// Returns the acknowledgement of a recent `txid`, if it is committed.
    fn find_commit(&self, txid: Txid) -> Option<Commit> {
        let entry = self.state.committed.times.find_by_txid(txid)?;
        let entry = self.state.leading_requests.find_by_txid(txid).unwrap_or(entry);
        Some(Commit { txid, time: entry.commit_time })
    }

    /// Replies with `error`. If that is final, `write` is first judged again after a probe of the bucket's clock.
    pub(super) fn refuse_future_write(
        &mut self,
        write: Write<R>,
        error: Error,
        now: Instant,
        stage: Stage,
    ) {
        let start = if let Stage::ClockCheck(start) = stage { start } else { now };
        if error.get_code() == ErrorCode::InvalidArgument
            && !self.clock_check.has_probe_after(start)
            && self.has_delay_capacity()
        {
            // It passes the appender again until the probe has ended.
            if !matches!(stage, Stage::ClockCheck(_))
                && !self.refusal_budgets.charge_attempt(&write.transaction, 0, now)
            {
                let message = format!("{}, and too many writes wait for a check", error.message);
                return self.refuse_write(write.waiter, Error::throttled(message, RETRY_DELAY));
            }
            return self.delay_write(
                write,
                now + REQUEST_LOOKUP_INTERVAL,
                Stage::ClockCheck(start),
            );
        }
        self.replies.push((write.waiter, WriteOutcome::Failed(error)));
    }

    pub(super) fn wait_for_commit(&mut self, txid: Txid, waiter: R) {
        match self.find_commit(txid) {
            Some(commit) => self.replies.push((waiter, WriteOutcome::Committed(commit))),
            None => {
                let index = self.waiters.partition_point(|(other, ..)| *other <= txid);
                self.waiters.insert(index, (txid, waiter, Vec::new()));
            }
        }
    }
}
