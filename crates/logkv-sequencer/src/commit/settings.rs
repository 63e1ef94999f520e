//! The rules that apply a change of a setting at most once, and never over a later change.
//!
//! They read only the control state, so every epoch decides alike (journal/settings-versions.md).

use std::time::Duration;

use logkv_log::admin_event::{AdminChange, Operator};
use logkv_log::state::{ControlRecord, Setting, SettingVersion, VersionRecord};
use logkv_log::wire::{Precondition, SettingsRequest};
use logkv_protocol::limits::{MAX_REQUEST_ID_AGE, MAX_REQUEST_ID_LEAD};
use logkv_protocol::{Error, ErrorCode, RequestId, Result, Timestamp};

use super::appender::Appender;
use super::log::ActiveLog;

/// A request ID's time is truncated to this.
const REQUEST_TIME_RESOLUTION: Duration = Duration::from_millis(1);

/// Returns the refusal of `refused_id` for `cause`, with an ID that follows every change up to `time`.
fn create_refusal(code: ErrorCode, cause: &str, refused_id: RequestId, time: Timestamp) -> Error {
    let new_id = RequestId::new(time + REQUEST_TIME_RESOLUTION, u128::from_be_bytes(refused_id.0));
    let message = format!(
        "{cause}, so this change is not applied; to apply it, send the current settings_version, and \
         a new UUIDv7 as the header Idempotency-Key (request_id in gRPC), such as {new_id}"
    );
    let mut error = Error::new(code, message);
    error.request_id = Some(new_id.to_bytes());
    error
}

impl<R> Appender<R> {
    /// Fails unless `precondition` holds for `setting`, and for those that its change is judged against.
    pub(super) fn check_precondition(
        &self,
        setting: &Setting,
        request_id: RequestId,
        precondition: Precondition,
    ) -> Result<()> {
        let versions = &self.proposed_control.setting_versions;
        let Precondition::Version(expected) = precondition else {
            let committed = &self.state.committed.control.setting_versions;
            return Err(Error::missing_settings_version(committed.last_version.0));
        };
        if expected > versions.last_version {
            return Err(Error::invalid_argument(format!(
                "settings_version {} is above the store's, {}",
                expected.0, versions.last_version.0
            )));
        }
        // A copy must not pass after the store's retention has refused another attempt with its ID.
        let store_retention =
            matches!(setting, Setting::TenantRetention(_)).then_some(Setting::Retention);
        let incarnation = setting.find_incarnation();
        let mut settings = incarnation.iter().chain(&store_retention).chain([setting]);
        let Some(changed) = settings.find(|each| versions.get_version(each) > expected) else {
            return Ok(());
        };
        let cause =
            format!("another call has changed {changed} since settings_version {}", expected.0);
        Err(create_refusal(ErrorCode::ConditionFailed, &cause, request_id, self.min_commit_time))
    }

    /// Gives `setting` a new version. `request` is the ID and the content hash of its change.
    pub(super) fn propose_version(&mut self, setting: Setting, request: Option<(RequestId, u64)>) {
        let last_version = self.proposed_control.setting_versions.last_version;
        let version = self.create_version(last_version, self.min_commit_time);
        let version = SettingVersion { version, min_request_time: version };
        let record = ControlRecord::RecordVersion(VersionRecord { setting, version, request });
        self.propose_record(record).expect("the version is above the last");
    }

    /// Proposes the records of `request`, unless it is a repeat. The outcome holds once everything accepted
    /// is committed.
    fn propose_settings_request(
        &mut self,
        request_id: RequestId,
        request: &SettingsRequest,
        precondition: Precondition,
        now: Timestamp,
    ) -> Result<Option<AdminChange>> {
        // A refusal commits a segment too, which shows that no successor has accepted another attempt.
        self.close_time(now);
        let (now, control) = (self.min_commit_time, &self.proposed_control);
        let (creation_time, content_hash) =
            (request_id.get_creation_time(), request.compute_content_hash());
        match control.setting_versions.content_hashes.get(&request_id) {
            Some(hash) if *hash == content_hash => return Ok(None),
            Some(_) => {
                let message = "request_id was already used for a different change";
                return Err(Error::invalid_argument(message));
            }
            None => {}
        }
        let horizon = control.setting_versions.request_horizon.max(now - MAX_REQUEST_ID_AGE);
        if creation_time < horizon {
            let message = format!(
                "request_id was created at {creation_time}; the oldest accepted is {horizon}"
            );
            return Err(Error::new(ErrorCode::RequestIdExpired, message));
        }
        if creation_time - now > MAX_REQUEST_ID_LEAD {
            let cause = format!(
                "request_id was created at {creation_time}, over {MAX_REQUEST_ID_LEAD:?} after {now}"
            );
            return Err(create_refusal(ErrorCode::InvalidArgument, &cause, request_id, now));
        }
        let setting = request.get_setting();
        self.check_precondition(&setting, request_id, precondition)?;
        let change = self.propose_change(request.create_change(&control.settings, now)?)?;
        self.propose_version(setting, Some((request_id, content_hash)));
        Ok(change)
    }
}

impl ActiveLog {
    /// Returns once `request` is committed, by this attempt or an earlier one.
    pub async fn commit_settings_request(
        &self,
        operator: Option<Operator>,
        request_id: RequestId,
        request: SettingsRequest,
        precondition: Precondition,
    ) -> Result<()> {
        if request_id.get_creation_time() - self.get_store_time() > MAX_REQUEST_ID_LEAD {
            self.check_clock().await;
        }
        let proposal = self.propose_with_event(operator, |appender| {
            let now = self.get_store_time();
            appender.propose_settings_request(request_id, &request, precondition, now)
        });
        let outcome = proposal.await;
        // An ID that is created after the reply then follows the change, and one that a refusal offers does not lead.
        futures::join!(
            self.wait_until_accepted_is_committed(),
            self.process.environment.sleep(REQUEST_TIME_RESOLUTION)
        );
        outcome
    }
}
