//! The rules that apply a change of a setting at most once, and never over a later change.
//!
//! A request is refused if its setting was changed after its ID was created. Its record commits at or after
//! that creation time, so the log itself makes every later epoch refuse a repeat (journal/settings-requests.md).
//!
//! That time may be too late: the caller's clock may lead, and a node that generates the ID may have been
//! paused. So a delayed attempt is also refused if its setting was changed after it reached its node.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use logkv_protocol::limits::{CONCURRENT_CHANGE_WINDOW, MAX_REQUEST_ID_AGE, MAX_REQUEST_ID_LEAD};
use logkv_protocol::{Error, ErrorCode, RequestId, Result, Timestamp};
use logkv_storage::BucketError;

use super::appender::Appender;
use super::log::ActiveLog;
use crate::state::{ChangeTimes, ControlRecord, Setting};
use crate::wire::SettingsRequest;

/// The recent changes of the settings.
pub(super) struct SettingsHistory {
    /// The commit times of the earlier epochs' changes, whose request IDs are unknown.
    inherited_times: ChangeTimes,
    /// For this epoch's changes, the earliest creation time of a request ID that may follow them.
    proposed_times: ChangeTimes,
    /// When this epoch's changes were proposed, which is up to [`CONCURRENT_CHANGE_WINDOW`] later.
    record_times: ChangeTimes,
    /// This epoch's accepted requests. The IDs sort by their creation time.
    accepted_requests: BTreeMap<RequestId, SettingsRequest>,
    /// Requests are decided in the order of their arrival, also while one waits for its creation time.
    decision_lock: Arc<tokio::sync::Mutex<()>>,
}

impl SettingsHistory {
    pub fn new(inherited_times: ChangeTimes) -> Self {
        let (proposed_times, record_times, accepted_requests, decision_lock) = Default::default();
        Self { inherited_times, proposed_times, record_times, accepted_requests, decision_lock }
    }

    /// Records a change that is proposed at `now`, and that an ID from `order_time` on may follow.
    pub fn record_change(&mut self, setting: Setting, order_time: Timestamp, now: Timestamp) {
        self.proposed_times.record_change(setting.clone(), order_time);
        self.record_times.record_change(setting, now.max(order_time));
    }

    /// Returns `setting`, or one that it depends on, if it was changed after `time`. `times` has this epoch's.
    fn find_change(
        &self,
        times: &ChangeTimes,
        setting: Setting,
        time: Timestamp,
    ) -> Option<Setting> {
        setting.list_dependencies().into_iter().chain([setting]).find(|setting| {
            times.get_change_time(setting) > time || self.is_changed_in_earlier_epoch(setting, time)
        })
    }

    fn is_changed_in_earlier_epoch(&self, setting: &Setting, since: Timestamp) -> bool {
        self.inherited_times.get_change_time(setting) >= since
    }

    /// Fails if `setting`, or one that it depends on, was changed after `creation_time`.
    pub fn check_order(&self, setting: Setting, creation_time: Timestamp) -> Result<()> {
        let Some(changed) = self.find_change(&self.proposed_times, setting, creation_time) else {
            return Ok(());
        };
        let message = format!(
            "another call has changed {changed} since request_id was created at {creation_time}, so \
             this change is not applied; to apply it nevertheless, send it with a new request ID"
        );
        Err(Error::new(ErrorCode::ConditionFailed, message))
    }
}

/// Adds to `error` an ID that follows every change up to `now`.
pub(super) fn add_new_request_id(mut error: Error, refused_id: RequestId, now: Timestamp) -> Error {
    let random_bits = u128::from_be_bytes(refused_id.0);
    error.request_id = Some(RequestId::new(now + Duration::from_millis(1), random_bits).to_bytes());
    error
}

impl<R> Appender<R> {
    /// Proposes the record of `request`, unless it is a repeat. The outcome holds once everything accepted
    /// is committed. A delayed attempt has reached its node at `delay_start_time`.
    fn propose_settings_request(
        &mut self,
        request_id: RequestId,
        request: SettingsRequest,
        delay_start_time: Option<Timestamp>,
        now: Timestamp,
    ) -> Result<()> {
        let creation_time = request_id.get_creation_time();
        // A refusal commits a segment too, which shows that no successor has accepted another attempt.
        self.close_time(now.max(creation_time));
        let (now, settings) = (self.min_commit_time, self.proposed_control.settings.clone());
        let (history, horizon) = (&mut self.settings_history, now - MAX_REQUEST_ID_AGE);
        while let Some(entry) = history.accepted_requests.first_entry()
            && entry.key().get_creation_time() < horizon
        {
            entry.remove();
        }
        if creation_time < horizon {
            let message = format!(
                "request_id was created at {creation_time}; the oldest accepted is {horizon}"
            );
            return Err(Error::new(ErrorCode::RequestIdExpired, message));
        }
        match history.accepted_requests.get(&request_id) {
            Some(accepted) if *accepted == request => return Ok(()),
            Some(_) => {
                let message = "request_id was already used for a different change";
                return Err(Error::invalid_argument(message));
            }
            None => {}
        }
        let setting = request.get_setting();
        if history.is_changed_in_earlier_epoch(&setting, creation_time) {
            // Only a logged change makes every later epoch refuse the older requests.
            let change_time = history.inherited_times.find_change_time(&setting);
            if change_time >= Some(creation_time) && request.is_satisfied_by(&settings) {
                return Ok(());
            }
            let message = format!(
                "an earlier sequencer may have changed {setting} since request_id was created at \
                 {creation_time}, for this call or another; the change is not applied again"
            );
            return Err(Error::new(ErrorCode::RequestIdExpired, message));
        }
        history.check_order(setting.clone(), creation_time)?;
        // This refuses only the attempt, since a repeat shows that the caller still intends the change.
        if let Some(time) = delay_start_time
            && history.find_change(&history.record_times, setting.clone(), time).is_some()
        {
            return Err(Error::unavailable(format!(
                "this attempt may have waited since {time}, and another call has \
                 changed {setting} meanwhile; it is not applied"
            )));
        }
        let record =
            ControlRecord::ChangeSettings(request.create_change(&settings, self.min_commit_time)?);
        self.propose_record(record).map_err(Error::invalid_argument)?;
        // A caller whose clock lags does not make its change older than those that it replaces.
        let change_time = creation_time.max(now - CONCURRENT_CHANGE_WINDOW);
        self.settings_history.record_change(setting, change_time, now);
        self.settings_history.accepted_requests.insert(request_id, request);
        Ok(())
    }
}

impl ActiveLog {
    /// Reads the changes from `time` on that precede the checkpoint from which this process started, as
    /// far as their segments have not expired.
    async fn load_change_times(&self, time: Timestamp) -> Result<(), BucketError> {
        let (start, end) = {
            let appender = self.appender.lock();
            let horizon = appender.settings_history.inherited_times.get_horizon();
            let committed = &appender.state.committed;
            let start_time =
                (time - Duration::from_micros(1)).max(committed.control.get_floor().commit_time);
            match [start_time, horizon].map(|time| committed.times.find_by_time(time)) {
                [Some(start), Some(end)] if start_time < horizon => (start, end),
                _ => return Ok(()),
            }
        };
        let (reader, mut changes) = (&self.process.reader, Vec::new());
        let mut headers =
            reader.read_headers(start.position.get_next(), end.position.get_next()).await?;
        while let Some(header) = headers.try_next().await? {
            changes.extend(header.control_records.iter().filter_map(|record| match record {
                ControlRecord::ChangeSettings(change) => {
                    Some((Setting::from_change(change)?, header.commit_time))
                }
                _ => None,
            }));
        }
        let history = &mut self.appender.lock().settings_history;
        history.inherited_times.lower_horizon(start.commit_time, changes);
        Ok(())
    }

    /// Returns once `request` is committed, by this attempt or an earlier one. A refusal of its ID has
    /// a new one.
    pub async fn commit_settings_request(
        &self,
        request_id: RequestId,
        request: SettingsRequest,
        arrival_time: Timestamp,
    ) -> Result<()> {
        let creation_time = request_id.get_creation_time();
        if creation_time - self.get_store_time() > MAX_REQUEST_ID_LEAD {
            self.check_clock().await;
        }
        let now = self.get_store_time();
        if creation_time - now > MAX_REQUEST_ID_LEAD {
            let error = Error::invalid_argument(format!(
                "request_id was created at {creation_time}, over {MAX_REQUEST_ID_LEAD:?} after {now}"
            ));
            return Err(add_new_request_id(error, request_id, now));
        }
        let decision_lock = self.appender.lock().settings_history.decision_lock.clone();
        let decision_guard = decision_lock.lock().await;
        self.load_change_times(creation_time.min(arrival_time).max(now - MAX_REQUEST_ID_AGE))
            .await
            .map_err(|error| {
                let cause = error.get_public_message();
                Error::unavailable(format!(
                    "cannot read the recent changes of the settings: {cause}"
                ))
            })?;
        // The commit time must reach the creation time, and must not advance faster than time passes.
        self.process.environment.sleep(creation_time - self.get_store_time()).await;
        let now = self.get_store_time();
        // A deletion does not wait for the lock, so these waits are a delay like any other.
        let delay_start_time =
            Some(arrival_time).filter(|time| now - *time > CONCURRENT_CHANGE_WINDOW);
        let outcome = self.appender.lock().propose_settings_request(
            request_id,
            request,
            delay_start_time,
            now,
        );
        drop(decision_guard);
        self.signal.notify_one();
        self.wait_until_accepted_is_committed().await;
        outcome.map_err(|error| match error.get_code() {
            ErrorCode::InvalidArgument | ErrorCode::Unavailable => error,
            _ => add_new_request_id(error, request_id, self.get_store_time()),
        })
    }
}
