//! One token's access to a node: what it may do, whose memory it uses, and where its requests go.
//!
//! The operations are in `read`, `write`, `pipeline`, `changes` and `admin`.

use std::sync::Arc;

use logkv_log::activity::{ACTIVITY_KIND_COUNT, ActivityKind, SampleCountdown};
use logkv_log::admin_event::Operator;
use logkv_protocol::v1::{self, Scope};
use logkv_protocol::{Error, ErrorCode, Result, Tenant, TenantHash, Txid, has_prefix};
use logkv_runtime::Instant;

use crate::access::tokens::{ALL_TENANTS, Claims, Principal, create_copy_refusal};
use crate::memory::{MemoryAccount, MemoryPurpose, Reservation};
use crate::node::{NodeState, RunningNode};
use crate::routing::{Location, ShardEntry};
use crate::timing::record_tenant;

/// Holds the descriptions of the tokens. No client can name it.
pub(crate) const CATALOG_TENANT: &str = "_tokens";
/// The `writer` of the admin token's transactions.
const ADMIN_WRITER: &str = "admin";

/// One token's access to a node. Every call validates and authorizes its own request.
#[derive(Clone)]
pub struct Session {
    node: Arc<RunningNode>,
    principal: Principal,
    /// Whether a proxy may repeat the requests. Those that a repeat would apply twice are then refused.
    pub may_be_proxied: bool,
    /// Whether the request shows that it has passed through one. Invariant: it implies `may_be_proxied`.
    pub is_proxied: bool,
    /// Whether the request is the web console's.
    pub is_from_console: bool,
    countdowns: [SampleCountdown; ACTIVITY_KIND_COUNT],
}

fn create_denial(message: String) -> Error {
    Error::new(ErrorCode::PermissionDenied, message)
}

fn create_deadline_error() -> Error {
    Error::unavailable("timeout_ms passed while the request was queued")
}

impl Session {
    pub(crate) fn open(node: Arc<RunningNode>, principal: Principal) -> Result<Self> {
        let session = Self {
            node,
            principal,
            may_be_proxied: false,
            is_proxied: false,
            is_from_console: false,
            countdowns: Default::default(),
        };
        session.admit_call().map(|()| session)
    }

    /// Fails unless the token may start a call. A caller that keeps the session repeats this for each one.
    pub fn admit_call(&self) -> Result<()> {
        self.get_state().log.check_fence()?;
        let claim = self.principal.get_issuing_claim();
        match claim.map_or(Some(true), |claim| self.get_state().log.has_known_claim(claim)) {
            Some(true) => self.check_token().map(|()| self.record_contact()),
            Some(false) => Err(create_copy_refusal()),
            None => Err(Error::unavailable("the node has not confirmed the token's issuer")),
        }
    }

    /// Counts the caller for this node's side of a partition, unless it is another node.
    pub(crate) fn record_contact(&self) {
        if !self.is_node() {
            self.get_state().log.record_client_contact();
        }
    }

    pub(crate) fn get_state(&self) -> &Arc<NodeState> {
        &self.node.state
    }

    /// Returns whether the caller is another node.
    pub(crate) fn is_node(&self) -> bool {
        matches!(self.principal, Principal::Node | Principal::Internal)
    }

    /// Returns whether the tenant pays for the caller's reads and watches. It does not for an operator's
    /// console, and another node has counted its own client's.
    #[inline]
    pub(crate) fn is_billed(&self) -> bool {
        !(self.is_node() || self.is_from_console && self.authorize_all_tenants().is_ok())
    }

    /// Returns whether the caller is a node that chose this one as a replica. Its requests are never
    /// forwarded again.
    pub fn is_forwarded(&self) -> bool {
        matches!(self.principal, Principal::Node)
    }

    /// Returns the tenant to which the token is confined, or `None` for operators and for nodes.
    pub fn get_token_tenant(&self) -> Option<&str> {
        let Principal::Tenant(claims) = &self.principal else { return None };
        claims.operator_label.is_none().then_some(&claims.tenant)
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
        let has_time = state.log.has_store_time();
        if has_time && expiry_time <= state.get_time() {
            let message = format!("token {id} expired at {expiry_time}");
            return Err(Error::new(ErrorCode::Unauthenticated, message));
        }
        let now = state.environment.get_instant();
        state.revocations.check_token(id, &state.log, now)?;
        if let Some((claim, txid)) = claims.issuing_claim.zip(claims.creation_txid)
            && state.log.get_view().settings.is_token_discarded(claim.get_epoch(), Txid(txid))
        {
            let message = format!("token {id} was created after the txid of `promote --through`");
            return Err(Error::new(ErrorCode::Unauthenticated, message));
        }
        if !has_time {
            return Err(Error::unavailable(format!(
                "the node has the time from neither a sequencer nor the bucket, so it cannot check \
                 the expiry of token {id}"
            )));
        }
        self.find_incarnation(Tenant::from_stored_name(&claims.tenant)).map(drop)
    }

    /// Returns whether the token has expired or was revoked, which is final.
    pub fn has_access_ended(&self) -> bool {
        self.check_token().is_err_and(|error| error.get_code() == ErrorCode::Unauthenticated)
    }

    /// Fails if a request that has waited must not run any more. Its client stops waiting at `deadline`.
    pub(crate) fn check_runnable(&self, deadline: Option<Instant>) -> Result<()> {
        self.check_token()?;
        match deadline.is_some_and(|end| self.get_state().environment.get_instant() >= end) {
            true => Err(create_deadline_error()),
            false => Ok(()),
        }
    }

    /// Runs `read`, which changes nothing, until `deadline`.
    pub(crate) async fn run_until<T>(
        &self,
        deadline: Option<Instant>,
        read: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let Some(deadline) = deadline else { return read.await };
        let outcome = self.get_state().environment.timeout_at(deadline, read).await;
        outcome.map_err(|_| create_deadline_error())?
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
        let tenant = Tenant::parse(tenant).or_else(|error| {
            let stored = Some(Tenant::from_stored_name(tenant));
            stored.filter(|each| self.is_node() && each.is_system()).ok_or(error)
        })?;
        self.check_claims(tenant, scope, keys)?;
        record_tenant(tenant);
        let kind = if scope == Scope::Write { ActivityKind::Write } else { ActivityKind::Read };
        self.count_activity(tenant, kind, 1);
        Ok(tenant)
    }

    /// Counts what `tenant` sends or receives, for the ranking of the busiest tenants.
    #[inline]
    pub(crate) fn count_bytes(&self, tenant: Tenant<'_>, size_bytes: usize) {
        self.count_activity(tenant, ActivityKind::Byte, size_bytes as u32);
    }

    #[inline]
    fn count_activity(&self, tenant: Tenant<'_>, kind: ActivityKind, event_count: u32) {
        let activity = self.get_state().log.get_activity();
        activity.charge_poll(tenant);
        // The first node counts a forwarded request.
        if !self.is_node() {
            activity.count_events(&self.countdowns[kind as usize], kind, tenant, event_count);
        }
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
        match keys.into_iter().find(|key| !has_prefix(key.as_bytes(), prefix.as_bytes())) {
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
            Principal::Tenant(claims) if claims.operator_label.is_none() => {
                Err(create_denial(format!("token {} is not the admin token", claims.token_id)))
            }
            _ => self.check_token(),
        }
    }

    /// Requires the cluster's admin token. An operator who could create an operator's token could act under
    /// another's label, and after a revocation.
    pub(crate) fn authorize_operator_creation(&self) -> Result<()> {
        match &self.principal {
            Principal::Admin => Ok(()),
            _ => Err(create_denial(
                "scope is admin, which only the cluster's admin token may grant".into(),
            )),
        }
    }

    /// Returns the caller, as the admin history names it.
    pub(crate) fn get_operator(&self) -> Operator {
        let label = match &self.principal {
            Principal::Tenant(claims) => claims.operator_label.clone(),
            _ => None,
        };
        Operator { writer: self.get_writer().into(), label: label.unwrap_or_default() }
    }

    /// Returns a session that may name the system tenants.
    pub(crate) fn open_catalog(&self) -> Self {
        Self {
            principal: Principal::Internal,
            may_be_proxied: false,
            is_proxied: false,
            ..self.clone()
        }
    }

    /// Returns the account of the token's tenant, or for the admin and for nodes that of `request_tenant`.
    /// Each generation of tokens has its own, so a name's next tenant inherits no usage.
    pub fn get_memory_account(
        &self,
        purpose: MemoryPurpose,
        request_tenant: &str,
    ) -> MemoryAccount {
        let state = self.get_state();
        let tenant = Tenant::from_stored_name(self.get_token_tenant().unwrap_or(request_tenant));
        let generation = match &self.principal {
            Principal::Tenant(claims) => claims.generation,
            _ => state.find_tenant_state(tenant).unwrap_or_default().token_generation,
        };
        state
            .admission
            .memory
            .get_account(purpose, TenantHash(tenant.hash.0.wrapping_add(generation)))
    }

    /// Returns an empty reservation for the queue of a bidirectional stream. The streams of the admin
    /// and of nodes have none, since they carry many tenants, which must not wait for each other.
    pub(crate) fn reserve_for_stream(&self, purpose: MemoryPurpose) -> Option<Reservation> {
        Some(self.get_memory_account(purpose, self.get_token_tenant()?).reserve_bytes(0))
    }

    /// Returns the nodes that serve each shard.
    pub fn get_topology(&self) -> Result<v1::Topology> {
        self.check_token()?;
        let state = self.get_state();
        let is_stale = !state.log.is_connected();
        Ok(v1::Topology { is_stale, ..state.routing.get_table().topology.clone() })
    }

    /// Returns whether another node serves the tenant with `hash`. The caller applies the timeout.
    pub(crate) async fn should_forward(&self, hash: TenantHash) -> bool {
        let is_remote = |shard: &ShardEntry| match shard.location {
            Location::Local => Some(false),
            Location::Remote => Some(true),
            Location::Unassigned => (!self.get_state().log.is_connected()).then_some(false),
        };
        !self.is_forwarded() && self.get_state().routing.wait_for_shard(hash, is_remote).await
    }
}
