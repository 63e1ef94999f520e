//! The rules that keep writes from following the deletion of their tenant.

use logkv_protocol::{Error, Tenant, Txid};

use super::appender::Appender;
use super::settings::add_new_request_id;
use crate::format::SummarizedTransaction;
use crate::state::{ControlRecord, Setting, SettingsChange, TenantChange, TenantState};

impl TenantState {
    /// Returns the refusal of a request for an ended incarnation of `tenant`. Nodes recognize it by its
    /// message, which is therefore part of the protocol.
    pub fn create_deletion_error(tenant: Tenant<'_>) -> Error {
        Error::unavailable(format!("tenant {tenant} was deleted during the request"))
    }
}

impl<R> Appender<R> {
    /// Fails if `transaction` must not get a txid.
    pub(super) fn check_tenant(&self, transaction: &SummarizedTransaction) -> Result<(), Error> {
        let settings = &self.proposed_control.settings;
        // Reading the tenant's name from the record would miss the processor's cache.
        if !settings.has_deletion(transaction.tenant_hash) {
            return Ok(());
        }
        let tenant = transaction.get_view().get_tenant();
        if transaction.is_tenant_deletion {
            // A deletion that was delayed past another one is not meant for the name's next tenant.
            let setting = Setting::TenantIncarnation(tenant.get_public_name().to_owned());
            let request_id = transaction.get_view().get_request_id();
            let creation_time = request_id.get_creation_time();
            // The history takes its horizon for a change, but the time index covers every valid ID.
            let deletion_txid = settings.get_tenant_state(tenant).deletion_txid;
            let entry = self.state.committed.times.find_by_txid(deletion_txid);
            if entry.is_none_or(|entry| entry.commit_time >= creation_time) {
                self.settings_history
                    .check_order(setting, creation_time)
                    .map_err(|error| add_new_request_id(error, request_id, self.min_commit_time))?;
            }
        }
        if settings.is_current_tenant(tenant) {
            return Ok(());
        }
        Err(TenantState::create_deletion_error(tenant))
    }

    /// Records the deletion that `transaction` is, in the same segment.
    pub(super) fn propose_deletion(&mut self, transaction: &SummarizedTransaction, txid: Txid) {
        let tenant = transaction.get_view().get_tenant().get_public_name().to_owned();
        let setting = Setting::TenantIncarnation(tenant.clone());
        self.settings_history.record_change(setting, self.min_commit_time, self.min_commit_time);
        // A deletion only adds 1 to the token generation, which the original of a copy may have done too.
        for change in
            [TenantChange::Delete(txid), TenantChange::RevokeTokens(self.min_commit_time.0)]
        {
            let change = SettingsChange::ChangeTenant(tenant.clone(), change);
            self.propose_record(ControlRecord::ChangeSettings(change))
                .expect("ChangeTenant is always valid");
        }
    }
}
