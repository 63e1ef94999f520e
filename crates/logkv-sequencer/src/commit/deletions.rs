//! The rules that keep writes from following the deletion of their tenant.

use logkv_log::admin_event::AdminChange;
use logkv_log::format::SummarizedTransaction;
use logkv_log::state::{Setting, SettingsChange, TenantChange, TenantState};
use logkv_log::wire::{Precondition, ReadSet, WriteOutcome};
use logkv_protocol::{Error, Txid};

use super::appender::{Appender, Write};
use super::evaluation::Rejection;

impl<R> Appender<R> {
    /// Fails if `write` must not get a txid.
    pub(super) fn check_tenant(&self, write: &Write<R>) -> Result<(), Error> {
        let (transaction, settings) = (&write.transaction, &self.proposed_control.settings);
        if transaction.is_tenant_deletion {
            // A deletion that was delayed past another one is not meant for the name's next tenant.
            let view = transaction.get_view();
            let setting =
                Setting::TenantIncarnation(view.get_tenant().get_public_name().to_owned());
            let precondition = write.read_set.as_ref().and_then(|read_set| read_set.precondition);
            let precondition = precondition.unwrap_or(Precondition::ABSENT);
            self.check_precondition(&setting, view.get_request_id(), precondition)?;
        }
        // Reading the tenant's name from the record would miss the processor's cache.
        if !settings.has_deletion(transaction.tenant_hash) {
            return Ok(());
        }
        let tenant = transaction.get_view().get_tenant();
        if settings.is_current_tenant(tenant) {
            return Ok(());
        }
        Err(TenantState::create_deletion_error(tenant))
    }

    /// Rejects reads at a snapshot before the tenant's deletion. A replica that lacks the deletion has answered them
    /// from the name's previous tenant.
    pub(super) fn reject_reads_before_deletion(
        &self,
        transaction: &SummarizedTransaction,
        read_set: &ReadSet,
    ) -> Option<Rejection> {
        let settings = &self.proposed_control.settings;
        if read_set.reads.is_empty() || !settings.has_deletion(transaction.tenant_hash) {
            return None;
        }
        let cause_txid =
            settings.get_tenant_state(transaction.get_view().get_tenant()).deletion_txid;
        let (outcome, temporary_failure) = (WriteOutcome::StaleSnapshot, None);
        (read_set.snapshot_txid < cause_txid).then_some(Rejection {
            cause_txid,
            outcome,
            temporary_failure,
        })
    }

    /// Records the deletion that `transaction` is, in the same segment, and returns its description.
    pub(super) fn propose_deletion(
        &mut self,
        transaction: &SummarizedTransaction,
        txid: Txid,
    ) -> Option<AdminChange> {
        let tenant = transaction.get_view().get_tenant().get_public_name().to_owned();
        self.propose_version(Setting::TenantIncarnation(tenant.clone()), None);
        // A deletion only adds 1 to the token generation, which the original of a copy may have done too.
        let changes =
            [TenantChange::Delete(txid), TenantChange::RevokeTokens(self.min_commit_time.0)];
        let [deletion, _] = changes.map(|change| {
            self.propose_change(SettingsChange::ChangeTenant(tenant.clone(), change))
                .expect("ChangeTenant is always valid")
        });
        deletion
    }
}
