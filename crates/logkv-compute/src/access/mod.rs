//! Who may do what, and how much of it.

mod admission;
mod catalog;
mod issuers;
mod overload;
mod revocations;
mod tokens;
mod usage;

use std::sync::Arc;

use logkv_log::activity::{ActivityKind, SampleCountdown};
use logkv_protocol::v1::Scope;
use logkv_protocol::{Error, ErrorCode, Result, Tenant};

pub(crate) use self::admission::{Admission, WatchPermit, run_admission_controller};
pub(crate) use self::catalog::CATALOG_TENANT;
pub(crate) use self::issuers::read_issuer_ids;
pub(crate) use self::overload::OverloadDetector;
pub(crate) use self::revocations::{RevocationLease, run_lease_renewal};
pub(crate) use self::tokens::TokenAuthority;
use self::tokens::{ALL_TENANTS, Claims, Principal, RELEASE_0_1_TOKENS_ID};
pub use self::tokens::{NO_TOKEN_SECRET, validate_secret};
pub(crate) use self::usage::UsageLimit;
use crate::Node;
use crate::node::NodeState;

/// The `writer` of the admin token's transactions.
const ADMIN_WRITER: &str = "admin";

/// One token's access to a node. Every call validates and authorizes its own request.
#[derive(Clone)]
pub struct Session {
    node: Node,
    principal: Principal,
    /// Whether a proxy may repeat the requests. Those that a repeat would apply twice are then refused.
    pub may_be_proxied: bool,
    /// For reads and for writes.
    countdowns: [SampleCountdown; 2],
}

fn create_denial(message: String) -> Error {
    Error::new(ErrorCode::PermissionDenied, message)
}

impl Session {
    pub(crate) fn open(node: Node, principal: Principal) -> Result<Self> {
        let session =
            Self { node, principal, may_be_proxied: false, countdowns: Default::default() };
        session.check_token()?;
        session.record_contact();
        Ok(session)
    }

    /// Counts the caller for this node's side of a partition, unless it is another node.
    pub(crate) fn record_contact(&self) {
        if !self.is_node() {
            self.get_state().log.record_client_contact();
        }
    }

    pub(crate) fn get_state(&self) -> &Arc<NodeState> {
        self.node.get_state()
    }

    /// Returns whether the caller is another node.
    pub(crate) fn is_node(&self) -> bool {
        matches!(self.principal, Principal::Node | Principal::Internal)
    }

    /// Returns whether the caller is a node that chose this one as a replica. Its requests are never
    /// forwarded again.
    pub(crate) fn is_forwarded(&self) -> bool {
        matches!(self.principal, Principal::Node)
    }

    /// Returns the tenant to which the token is confined, or `None` for the admin and for nodes.
    pub fn get_token_tenant(&self) -> Option<&str> {
        let Principal::Tenant(claims) = &self.principal else { return None };
        Some(&claims.tenant)
    }

    pub(crate) fn get_writer(&self) -> &str {
        match &self.principal {
            Principal::Tenant(claims) => &claims.token_id,
            Principal::Admin | Principal::Node | Principal::Internal => ADMIN_WRITER,
        }
    }

    /// Fails once the token has expired or may be revoked. A stream repeats this for each message.
    pub(crate) fn check_token(&self) -> Result<()> {
        let Principal::Tenant(claims) = &self.principal else { return Ok(()) };
        let (id, expiry_time) = (&claims.token_id, claims.get_expiry_time());
        let state = self.get_state();
        if expiry_time <= state.get_time() {
            let message = format!("token {id} expired at {expiry_time}");
            return Err(Error::new(ErrorCode::Unauthenticated, message));
        }
        let (now, view) = (state.environment.get_instant(), state.log.get_view());
        if !claims.has_issuer {
            state.revocations.check_token(RELEASE_0_1_TOKENS_ID, &view, now)?;
        }
        state.revocations.check_token(id, &view, now)?;
        self.find_incarnation(Tenant::from_stored_name(&claims.tenant)).map(drop)
    }

    /// Fails if the token is of another generation, and so perhaps of another incarnation.
    fn find_incarnation(&self, tenant: Tenant<'_>) -> Result<u32> {
        let state = self.get_state().find_tenant_state(tenant).unwrap_or_default();
        match &self.principal {
            Principal::Tenant(claims)
                if claims.generation < state.token_generation && claims.tenant == tenant.name =>
            {
                let id = &claims.token_id;
                let message = format!("token {id} was revoked with all tokens of tenant {tenant}");
                Err(Error::new(ErrorCode::Unauthenticated, message))
            }
            Principal::Tenant(claims)
                if claims.generation > state.token_generation && claims.tenant == tenant.name =>
            {
                let id = &claims.token_id;
                Err(Error::unavailable(format!(
                    "token {id} is newer than this node's state of tenant {tenant}"
                )))
            }
            _ => Ok(state.incarnation),
        }
    }

    /// Returns the stored name of an authorized `tenant`, unless it is the public name.
    #[inline]
    pub(crate) fn find_stored_name(&self, tenant: Tenant<'_>) -> Result<Option<Box<str>>> {
        if !self.get_state().log.get_tenant_filter().may_have_generation(tenant.hash) {
            return Ok(None);
        }
        Ok(tenant.create_stored_name(self.find_incarnation(tenant)?))
    }

    /// Parses `tenant`, and requires `scope` on each key or prefix in `keys`. It counts the request.
    pub(crate) fn authorize_keys<'a, 'k>(
        &self,
        tenant: &'a str,
        scope: Scope,
        keys: impl IntoIterator<Item = &'k str>,
    ) -> Result<Tenant<'a>> {
        // The first node has counted a forwarded request.
        if self.is_node() {
            let is_catalog = tenant == CATALOG_TENANT;
            return if is_catalog {
                Ok(Tenant::from_stored_name(tenant))
            } else {
                Tenant::parse(tenant)
            };
        }
        let tenant = Tenant::parse(tenant)?;
        self.check_claims(tenant, scope, keys)?;
        let kind = if scope == Scope::Write { ActivityKind::Write } else { ActivityKind::Read };
        self.get_state().log.get_activity().count_event(
            &self.countdowns[kind as usize],
            kind,
            tenant,
        );
        Ok(tenant)
    }

    fn check_claims<'k>(
        &self,
        tenant: Tenant<'_>,
        scope: Scope,
        keys: impl IntoIterator<Item = &'k str>,
    ) -> Result<()> {
        let Principal::Tenant(claims) = &self.principal else { return Ok(()) };
        let Claims { token_id: id, prefix, .. } = &**claims;
        if claims.tenant != tenant.name && claims.tenant != ALL_TENANTS {
            return Err(create_denial(format!("token {id} has no access to tenant {tenant}")));
        }
        if scope == Scope::Write && !claims.may_write {
            return Err(create_denial(format!("token {id} has scope read; expected write")));
        }
        match keys.into_iter().find(|key| !key.starts_with(prefix)) {
            Some(key) => {
                Err(create_denial(format!("{key:?} is outside prefix {prefix:?} of token {id}")))
            }
            None => Ok(()),
        }
    }

    /// Requires a token that reads every key of every tenant.
    pub(crate) fn authorize_all_tenants(&self) -> Result<()> {
        match &self.principal {
            Principal::Tenant(claims)
                if claims.tenant == ALL_TENANTS && claims.prefix.is_empty() =>
            {
                Ok(())
            }
            _ => self.authorize_admin(),
        }
    }

    pub(crate) fn authorize_admin(&self) -> Result<()> {
        match &self.principal {
            Principal::Tenant(claims) => {
                Err(create_denial(format!("token {} is not the admin token", claims.token_id)))
            }
            Principal::Admin | Principal::Node | Principal::Internal => Ok(()),
        }
    }
}
