//! Logs an operator's change and its event in one segment, so that either both are committed or neither.

use logkv_log::admin_event::{ADMIN_HISTORY_TENANT, AdminChange, Operator};
use logkv_log::format::{RequestIdentity, SummarizedTransaction};
use logkv_log::record::encode_transaction;
use logkv_log::state::{ControlRecord, SettingsChange};
use logkv_protocol::{Error, RequestId, Result, Tenant};

use super::appender::{Appender, Now};
use super::log::ActiveLog;
use super::writers::Waiter;

impl<R> Appender<R> {
    /// Proposes `change`, and returns its description for the admin history.
    pub(super) fn propose_change(&mut self, change: SettingsChange) -> Result<Option<AdminChange>> {
        let description =
            AdminChange::from_settings_change(&change, &self.proposed_control.settings);
        let record = ControlRecord::ChangeSettings(change);
        self.propose_record(record).map_err(Error::invalid_argument)?;
        Ok(description)
    }

    /// Adds an event to the open batch, regardless of backpressure. The next txid must be due at `now`.
    pub(super) fn append_event(&mut self, operator: Operator, change: AdminChange, now: Now) {
        assert!(
            self.get_txid_instant(1, now.instant) <= now.instant,
            "the event's txid must be due"
        );
        tracing::info!(?operator, ?change, "accepted an administrative change");
        // This makes the time unique.
        self.min_commit_time = self.advance_time(now.time);
        let (txid, time) = (self.prepare_next_txid(1, now.instant), self.min_commit_time);
        let tenant = Tenant::from_stored_name(ADMIN_HISTORY_TENANT);
        // The UUID's version and variant replace some of the lowest 24 bits.
        let (request_id, writer) =
            (RequestId::new(time, u128::from(txid.0) << 24), operator.writer.clone());
        let (mut record, puts) = (Vec::new(), change.create_puts(operator, txid, time));
        encode_transaction(&mut record, tenant, request_id, &writer, &puts);
        let request = RequestIdentity::new(tenant.hash, request_id, 0);
        // No node writes this tenant, so the seed need not be that of their writes.
        self.push_transaction(SummarizedTransaction::new(record.into(), request, 0));
    }
}

impl ActiveLog {
    /// Calls `propose`, and logs the change that it returns as an event of `operator`, if there are both.
    pub(super) async fn propose_with_event(
        &self,
        operator: Option<Operator>,
        propose: impl FnOnce(&mut Appender<Waiter>) -> Result<Option<AdminChange>>,
    ) -> Result<()> {
        let Some(operator) = operator else { return self.update_appender(propose).map(drop) };
        loop {
            let txid_instant = {
                let (now, mut appender) = (self.get_now(), self.appender.lock());
                let txid_instant = appender.get_txid_instant(1, now.instant);
                if txid_instant <= now.instant {
                    self.signal.notify_one();
                    if let Some(change) = propose(&mut appender)? {
                        appender.append_event(operator, change, now);
                    }
                    return Ok(());
                }
                txid_instant
            };
            self.process.environment.sleep_until(txid_instant).await;
        }
    }

    /// Proposes the event of a `change` that has no record of its own. It does not wait for the commit.
    pub async fn propose_event(&self, operator: Option<Operator>, change: Option<AdminChange>) {
        self.propose_with_event(operator, |_| Ok(change)).await.expect("the closure cannot fail");
    }

    /// Returns once `change` is committed, which must be one whose repeat can undo nothing.
    pub async fn commit_change(
        &self,
        operator: Option<Operator>,
        change: SettingsChange,
    ) -> Result<()> {
        self.propose_with_event(operator, |appender| appender.propose_change(change)).await?;
        self.wait_until_accepted_is_committed().await;
        Ok(())
    }
}
