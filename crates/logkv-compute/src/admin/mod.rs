//! The operator's calls.

mod bulk_fences;
mod catalog;
mod drains;
mod fast_log;
mod history;
mod request_ids;
mod retention;
mod token_erasure;

use std::sync::Arc;
use std::time::Duration;

use futures::TryFutureExt;
use logkv_client::{Client, ClientConfig};
use logkv_feed::{Limit, LimitsUpdate, SettingsRequest};
use logkv_log::format::Epoch;
use logkv_log::state::{SettingsChange, StoreSettings};
use logkv_log::wire::Call;
use logkv_protocol::validation::parse_page_limit;
use logkv_protocol::{Error, ErrorCode, Result, Tenant, TenantHash, v1};
use logkv_storage::envelope::FormatVersion;

pub(crate) use self::token_erasure::run_token_erasure;
use crate::session::Session;

/// A page of tenants ends after this time, since counting a tenant's keys takes time.
const TENANT_PAGE_DURATION: Duration = Duration::from_secs(2);

/// The position in the list of tenants: a hash, and the last tenant with that hash that was returned.
struct TenantCursor {
    hash: TenantHash,
    previous_name: String,
}

impl TenantCursor {
    fn parse(text: &str) -> Result<Self> {
        let (hash, name) =
            if text.is_empty() { ("0", "") } else { text.split_once('.').unwrap_or_default() };
        let hash = u64::from_str_radix(hash, 16).map(TenantHash).map_err(|_| {
            Error::invalid_argument("cursor is not a next_cursor that a tenant list returned")
        })?;
        Ok(Self { hash, previous_name: name.to_owned() })
    }

    fn encode(&self) -> String {
        format!("{:x}.{}", self.hash.0, self.previous_name)
    }
}

/// Returns the cursor of a tenant listing that starts at `hash`, inclusive.
pub fn create_tenant_cursor(hash: TenantHash) -> String {
    TenantCursor { hash, previous_name: String::new() }.encode()
}

/// Returns the hash below which the listing with `cursor` has no more tenants.
pub fn parse_tenant_cursor_hash(cursor: &str) -> Result<TenantHash> {
    Ok(TenantCursor::parse(cursor)?.hash)
}

/// Selects the limits in `names`, or all if there are none.
fn create_limits_update(limits: v1::TenantLimits, names: &[String]) -> Result<LimitsUpdate> {
    const LIMIT_NAMES: [&str; 4] = ["writes_per_s", "reads_per_s", "watch_count", "storage_bytes"];
    if let Some(name) = names.iter().find(|name| !LIMIT_NAMES.contains(&name.as_str())) {
        let message = format!("limit_names has {name:.80}; expected one of {LIMIT_NAMES:?}");
        return Err(Error::invalid_argument(message));
    }
    let [has_writes, has_reads, has_watches, has_storage] =
        LIMIT_NAMES.map(|name| names.is_empty() || names.iter().any(|other| other == name));
    let convert_limit = |value: Option<u64>| value.map_or(Limit::Unlimited, Limit::AtMost);
    Ok(LimitsUpdate {
        writes_per_s: has_writes.then_some(convert_limit(limits.writes_per_s)),
        reads_per_s: has_reads.then_some(convert_limit(limits.reads_per_s)),
        watch_count: has_watches.then_some(convert_limit(limits.watch_count)),
        storage_bytes: has_storage.then_some(convert_limit(limits.storage_bytes)),
    })
}

impl Session {
    /// Describes the cluster and this node.
    pub async fn get_status(&self, _: v1::GetStatusRequest) -> Result<v1::Status> {
        self.authorize_admin()?;
        let state = self.get_state();
        let status =
            state.log.get_status().await.map_err(|error| match state.log.get_log_damage() {
                Some(_) if state.log.check_fence().is_ok() => {
                    Error::new(ErrorCode::DataCorrupt, error.message.clone())
                }
                _ => error,
            })?;
        Ok(v1::Status { cache: Some(state.get_cache_status()), ..status })
    }

    /// Returns the busiest and the most throttled tenants, each once.
    pub async fn get_tenant_metrics(
        &self,
        _: v1::GetTenantMetricsRequest,
    ) -> Result<v1::TenantMetrics> {
        self.authorize_all_tenants()?;
        let status = self.get_state().log.get_status().await?;
        let mut tenants = [status.busiest_tenants, status.throttled_tenants].concat();
        tenants.sort_by(|left, right| left.tenant.cmp(&right.tenant));
        tenants.dedup();
        Ok(v1::TenantMetrics { tenants })
    }

    /// Makes a standby the active sequencer, and returns once it is.
    pub async fn request_handoff(&self, request: v1::HandoffRequest) -> Result<v1::Status> {
        self.authorize_admin()?;
        let log = &self.get_state().log;
        let current_epoch = log.get_status().await?.epoch;
        let epoch = match request.epoch {
            None if self.may_be_proxied => Err(format!(
                "epoch is absent, so a retry could hand off twice; send the current epoch, {current_epoch}"
            )),
            Some(epoch) if epoch > current_epoch => {
                Err(format!("epoch {epoch} is above the current epoch, {current_epoch}"))
            }
            epoch => Ok(Epoch(epoch.unwrap_or(current_epoch))),
        };
        self.call_sequencer(Call::Handoff(epoch.map_err(Error::invalid_argument)?)).await?;
        self.get_status(v1::GetStatusRequest {}).await.map_err(|error| {
            let message = format!("the epoch has ended, but the status is unreadable: {error}");
            Error::new(ErrorCode::OutcomeUnknown, message)
        })
    }

    /// Reads a tenant's limits.
    pub async fn get_tenant_limits(
        &self,
        request: v1::GetTenantLimitsRequest,
    ) -> Result<v1::TenantLimits> {
        self.authorize_admin()?;
        Tenant::parse(&request.tenant)?;
        let settings = self.read_latest_settings().await?;
        Ok(settings.tenant_limits.get(&request.tenant).copied().unwrap_or_default())
    }

    /// Replaces a tenant's limits, or those in `limit_names`.
    pub async fn set_tenant_limits(
        &self,
        request: v1::SetTenantLimitsRequest,
    ) -> Result<v1::Acknowledgement> {
        self.authorize_admin()?;
        Tenant::parse(&request.tenant)?;
        let update =
            create_limits_update(request.limits.unwrap_or_default(), &request.limit_names)?;
        let change = SettingsRequest::SetTenantLimits { tenant: request.tenant, update };
        self.commit_settings_request(request.request_id, request.settings_version, change).await
    }

    /// Makes the store write a newer format, which earlier releases cannot open.
    pub async fn upgrade_format(
        &self,
        request: v1::UpgradeFormatRequest,
    ) -> Result<v1::Acknowledgement> {
        self.authorize_admin()?;
        let version = FormatVersion(request.format_version);
        self.change_settings(SettingsChange::UpgradeFormat(version)).await
    }

    /// The sequencer sends each change before any later barrier's reply.
    async fn read_latest_settings(&self) -> Result<Arc<StoreSettings>> {
        self.get_state().request_barrier().await?;
        Ok(self.get_state().log.get_view().settings.clone())
    }

    /// Sends `call`, whose change the admin history attributes to the caller.
    async fn call_sequencer(&self, call: Call) -> Result<()> {
        self.get_state().log.call_as_operator(self.get_operator(), call).await
    }

    async fn change_settings(&self, change: SettingsChange) -> Result<v1::Acknowledgement> {
        self.call_sequencer(Call::ChangeSettings(change)).await?;
        Ok(v1::Acknowledgement {})
    }

    /// Reads one page of the tenants, in the order of their hashes.
    pub async fn list_tenants(
        &self,
        request: v1::ListTenantsRequest,
    ) -> Result<v1::ListTenantsResponse> {
        self.authorize_all_tenants()?;
        let (state, limit) = (self.get_state(), parse_page_limit(request.limit)?);
        let deadline = state.environment.get_instant() + TENANT_PAGE_DURATION;
        let mut page =
            v1::ListTenantsResponse { tenants: Vec::new(), next_cursor: Some(request.cursor) };
        while let Some(cursor) = &page.next_cursor {
            let (cursor, row_count) = (TenantCursor::parse(cursor)?, limit - page.tenants.len());
            let part = state.limit_wait(self.list_shard_tenants(cursor, row_count)).await?;
            page.tenants.extend(part.tenants);
            page.next_cursor = part.next_cursor;
            let is_late = state.environment.get_instant() >= deadline;
            if page.tenants.len() >= limit || is_late || self.is_forwarded() {
                break;
            }
        }
        self.raise_last_txids(&mut page.tenants).await?;
        Ok(page)
    }

    /// Lists at most `limit` tenants of the shard at `cursor`.
    async fn list_shard_tenants(
        &self,
        mut cursor: TenantCursor,
        limit: usize,
    ) -> Result<v1::ListTenantsResponse> {
        let state = self.get_state();
        if self.should_forward(cursor.hash).await {
            let request =
                v1::ListTenantsRequest { limit: Some(limit as u32), cursor: cursor.encode() };
            let token_hash = TenantHash::from_name(self.get_writer().as_bytes());
            let _permit = state.admission.forwarded_listings.acquire_permits(token_hash, 1).await;
            return self.connect_to_replicas(cursor.hash)?.list_tenants(request).await;
        }
        let txid = state.request_barrier().await?;
        let (index, mut tenants) = (state.acquire_index(cursor.hash, txid).await?, Vec::new());
        let deadline = state.environment.get_instant() + TENANT_PAGE_DURATION;
        while tenants.len() < limit && state.environment.get_instant() < deadline {
            let previous = Tenant { hash: cursor.hash, name: &cursor.previous_name };
            let next = index.find_next_tenant(Some(previous), txid);
            let Some(mut summary) =
                next.or_else(|error| state.confirm_corruption(&index, error)).await?
            else {
                let next_hash = index.get_range().last.0.checked_add(1).map(TenantHash);
                let next_cursor = next_hash.map(create_tenant_cursor);
                return Ok(v1::ListTenantsResponse { tenants, next_cursor });
            };
            let (tenant, view) = (Tenant::from_stored_name(&summary.tenant), state.log.get_view());
            cursor = TenantCursor { hash: tenant.hash, previous_name: summary.tenant.clone() };
            if view.settings.is_current_tenant(tenant) && !tenant.is_system() {
                summary.tenant = tenant.get_public_name().to_owned();
                summary.limits = view.settings.tenant_limits.get(&summary.tenant).copied();
                tenants.push(summary);
            }
        }
        Ok(v1::ListTenantsResponse { tenants, next_cursor: Some(cursor.encode()) })
    }

    /// Returns a client whose endpoints are the replicas of the shard that holds `hash`, then this node.
    fn connect_to_replicas(&self, hash: TenantHash) -> Result<Client> {
        let state = self.get_state();
        let (view, config) = (state.log.get_view(), state.routing.peer_config.clone());
        let routes = view.shards.iter().filter(|route| route.range.contains(hash));
        let urls = routes
            .flat_map(|route| &route.serving)
            .filter_map(|node| Some(&view.nodes.get(node)?.url));
        let endpoints = urls.chain(&config.endpoints).cloned().collect();
        let client =
            Client::connect(state.environment.clone(), ClientConfig { endpoints, ..config })?;
        client.advance_position(state.get_position());
        Ok(client)
    }
}
