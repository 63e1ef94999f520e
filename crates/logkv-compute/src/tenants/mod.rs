//! The retention and the deletion of single tenants (journal/tenant-lifecycle.md).
//!
//! A request gets its tenant's stored name when it is authorized, from a view that may be outdated. The
//! sequencer checks that name for a write. For a read, this node checks it once the snapshot is known,
//! because the view then has every deletion up to that txid.

mod erasure;

use logkv_log::state::TenantState;
use logkv_protocol::{Error, Result, Tenant, Txid};

pub(crate) use self::erasure::run_cache_erasure;
use crate::node::NodeState;

impl NodeState {
    /// Returns the state of `tenant`, if it may have been deleted or lost its tokens.
    #[inline]
    pub fn find_tenant_state(&self, tenant: Tenant<'_>) -> Option<TenantState> {
        let may_have_state = self.log.get_tenant_filter().may_have_generation(tenant.hash);
        may_have_state.then(|| self.log.get_view().settings.get_tenant_state(tenant))
    }

    /// Returns the lowest txid that a read of `tenant` may name.
    pub fn get_floor_txid(&self, tenant: Tenant<'_>) -> Txid {
        let settings = &self.log.get_view().settings;
        self.log.get_floor_txid().max(settings.get_tenant_floor(settings.get_tenant_state(tenant)))
    }

    /// Fails if the stored `tenant` was deleted. `txid` is the position of the request.
    pub fn check_incarnation(&self, tenant: Tenant<'_>, txid: Txid) -> Result<()> {
        let Some(state) = self.find_tenant_state(tenant) else { return Ok(()) };
        if txid < state.deletion_txid {
            let deletion_txid = state.deletion_txid;
            let mut error = Error::history_expired(
                format_args!("tenant {tenant} was deleted at txid {deletion_txid}, so txid {txid}"),
                self.get_floor_txid(tenant),
            );
            error.txid = Some(deletion_txid.0);
            return Err(error);
        }
        if state.incarnation != tenant.get_incarnation() {
            return Err(TenantState::create_deletion_error(tenant));
        }
        Ok(())
    }

    /// Fails unless the stored `tenant` may be read at `txid`, which the log has confirmed.
    #[inline]
    pub fn check_retention(&self, tenant: Tenant<'_>, txid: Txid) -> Result<()> {
        self.log.check_view_lease(self.environment.get_instant())?;
        self.check_floor(tenant, txid)
    }

    /// Like [`Self::check_retention`], if the view's lease was valid at some time after the request arrived.
    #[inline]
    pub fn check_floor(&self, tenant: Tenant<'_>, txid: Txid) -> Result<()> {
        let filter = self.log.get_tenant_filter();
        if filter.may_have_generation(tenant.hash) {
            self.check_incarnation(tenant, txid)?;
        }
        if txid < self.log.get_floor_txid() || filter.may_be_expired(txid) {
            let floor_txid = self.get_floor_txid(tenant);
            if txid < floor_txid {
                return Err(Error::history_expired(format_args!("txid {txid}"), floor_txid));
            }
        }
        Ok(())
    }
}
