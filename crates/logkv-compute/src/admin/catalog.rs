//! Creating, listing and revoking tokens.
//!
//! The *catalog* describes tokens to people, and no request needs it to verify one. It is a
//! tenant that no client can name, with the key `TENANT/TOKEN_ID` for each (journal/tenant-operations.md).

use std::time::Duration;

use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use logkv_feed::SettingsRequest;
use logkv_log::admin_event::AdminChange;
use logkv_log::format::ClaimReference;
use logkv_log::state::{SettingsChange, StoreSettings};
use logkv_log::wire::AdminWrite;
use logkv_protocol::v1::{self, Scope};
use logkv_protocol::validation::validate_key_part;
use logkv_protocol::{Error, ErrorCode, RequestId, Result, Tenant, Timestamp, Txid};
use prost::Message;

use crate::access::tokens::{ALL_TENANTS, Claims, MAX_TOKEN_TTL, Principal};
use crate::read::create_cursor_after;
use crate::session::{CATALOG_TENANT, Session};

const DEFAULT_TOKEN_TTL: Duration = Duration::from_secs(90 * 24 * 3600);
const TOKEN_ID_DIGITS: usize = 16;
const MAX_LABEL_BYTES: usize = 256;
const MAX_CONCURRENT_ORIGINAL_READS: usize = 32;
const MAX_ERASURES_PER_TRANSACTION: usize = 100;

/// A value of the catalog. It is part of the stored format.
#[derive(Message)]
struct CatalogEntry {
    #[prost(message, required, tag = "1")]
    summary: v1::TokenSummary,
    #[prost(uint64, tag = "2")]
    generation: u64,
    /// False in the entries of releases 0.2 and 0.3, whose tokens are refused.
    #[prost(bool, tag = "3")]
    has_cluster_secret: bool,
    /// That of the tenant whose `generation` it has. Absent before release 0.5.
    #[prost(uint32, optional, tag = "4")]
    incarnation: Option<u32>,
    /// The token's `issuing_claim` as a big-endian integer, or empty before release 0.5.
    #[prost(bytes = "vec", tag = "5")]
    issuing_claim: Vec<u8>,
    /// If present, the label and the prefix are erased, and a read at this txid returns the original entry.
    #[prost(uint64, optional, tag = "6")]
    original_read_txid: Option<u64>,
}

impl CatalogEntry {
    fn decode_item(item: &v1::Entry) -> Result<Self> {
        Self::decode(&item.value[..]).map_err(|error| {
            Error::new(ErrorCode::DataCorrupt, format!("token {}: {error}", item.key))
        })
    }

    /// The name may have belonged to another customer before its deletion. `txid` is the entry's own.
    fn is_of_deleted_tenant(&self, txid: u64, settings: &StoreSettings) -> bool {
        let state = settings.get_tenant_state(Tenant::from_stored_name(&self.summary.tenant));
        txid < state.deletion_txid.0
            || self.incarnation.is_some_and(|incarnation| incarnation < state.incarnation)
    }

    fn is_revoked(&self, settings: &StoreSettings) -> bool {
        let state = settings.get_tenant_state(Tenant::from_stored_name(&self.summary.tenant));
        self.generation < state.token_generation
            || settings.revoked_tokens.contains_key(&self.summary.token_id)
            || !self.has_cluster_secret
    }
}

fn format_catalog_key(tenant: &str, token_id: &str) -> String {
    format!("{tenant}/{token_id}")
}

/// Returns how long a token stays listed after its expiry.
fn get_listing_duration(settings: &StoreSettings) -> Duration {
    settings.retention.min(MAX_TOKEN_TTL)
}

/// Returns the lifetime of the token.
fn validate_token_request(request: &v1::CreateTokenRequest) -> Result<Duration> {
    let is_operator = request.scope() == Scope::Admin;
    if !request.all_tenants && !is_operator {
        Tenant::parse(&request.tenant)?;
    }
    validate_key_part("prefix", request.prefix())?;
    let ttl = request.ttl_ms.map_or(DEFAULT_TOKEN_TTL, Duration::from_millis);
    let message = if request.prefix.as_deref() == Some("") {
        "prefix is empty; omit it for a token that covers the whole tenant".into()
    } else if request.scope() == Scope::Unspecified {
        "scope is absent; expected read, write or admin".into()
    } else if is_operator && (!request.tenant.is_empty() || request.prefix.is_some()) {
        "scope is admin, which covers the whole store; omit tenant and prefix".into()
    } else if is_operator && request.label.trim().is_empty() {
        "label is empty; a token with scope admin needs the operator's name".into()
    } else if request.all_tenants && !request.tenant.is_empty() {
        "tenant and all_tenants are both set; expected one".into()
    } else if request.all_tenants && request.scope() == Scope::Write {
        "scope is write; a token for all tenants must have scope read".into()
    } else if ttl.is_zero() || ttl > MAX_TOKEN_TTL {
        format!("ttl_ms is {}; expected 1 to {}", ttl.as_millis(), MAX_TOKEN_TTL.as_millis())
    } else if request.label.len() > MAX_LABEL_BYTES {
        format!("label has {} bytes; the limit is {MAX_LABEL_BYTES}", request.label.len())
    } else {
        return Ok(ttl);
    };
    Err(Error::invalid_argument(message))
}

impl Session {
    /// Creates a token for one tenant, a read token for all, or an operator's token.
    pub async fn create_token(
        &self,
        request: v1::CreateTokenRequest,
    ) -> Result<v1::CreateTokenResponse> {
        self.authorize_admin()?;
        let (ttl, state) = (validate_token_request(&request)?, self.get_state());
        let is_operator = request.scope() == Scope::Admin;
        if is_operator {
            self.authorize_operator_creation()?;
        }
        let settings = self.read_latest_settings().await?;
        let tenant = if request.tenant.is_empty() { ALL_TENANTS } else { &request.tenant };
        let tenant_state = settings.get_tenant_state(Tenant::from_stored_name(tenant));
        let mut claims = Claims {
            token_id: self.create_token_id(&request)?,
            expiry_time_s: (state.get_time() + ttl).0.div_ceil(1_000_000),
            generation: tenant_state.token_generation,
            may_write: request.scope() != Scope::Read,
            operator_label: is_operator.then(|| request.label.clone()),
            creation_txid: None,
            issuing_claim: state.log.get_connected_claim(),
            tenant: tenant.into(),
            prefix: request.prefix().into(),
        };
        let entry_ttl = ttl + get_listing_duration(&settings);
        let (entry, txid) =
            self.write_catalog_entry(&claims, tenant_state.incarnation, request, entry_ttl).await?;
        // A repeat neither extends the token nor undoes a revocation.
        claims.expiry_time_s = entry.summary.expiry_time_us / 1_000_000;
        claims.generation = entry.generation;
        if let Ok(bytes) = entry.issuing_claim.try_into() {
            claims.issuing_claim = ClaimReference::from_integer(u128::from_be_bytes(bytes));
        }
        claims.creation_txid = Some(txid);
        let (token, expiry_time_us) =
            (state.tokens.sign_claims(&claims), claims.get_expiry_time().0);
        Ok(v1::CreateTokenResponse { token, token_id: claims.token_id, expiry_time_us })
    }

    /// Returns the same ID for each of the caller's attempts of a `request` that has a `request_id`.
    fn create_token_id(&self, request: &v1::CreateTokenRequest) -> Result<String> {
        if request.request_id.is_empty() {
            let random_bits = self.get_state().environment.get_random_u64();
            return Ok(format!("{random_bits:0TOKEN_ID_DIGITS$x}"));
        }
        RequestId::from_slice(&request.request_id)?;
        let writer_hash = blake3::hash(self.get_writer().as_ref());
        let hash = blake3::keyed_hash(writer_hash.as_bytes(), &request.encode_to_vec());
        Ok(hash.to_hex()[..TOKEN_ID_DIGITS].into())
    }

    /// Returns the ID of the catalog's write for the caller's `request_id`. All operators write to one tenant.
    fn derive_write_id(&self, request_id: RequestId) -> RequestId {
        let writer_hash = blake3::hash(self.get_writer().as_ref());
        let hash = blake3::keyed_hash(writer_hash.as_bytes(), &request_id.0);
        let random_bits = hash.as_bytes().first_chunk().expect("a hash has 32 bytes");
        RequestId::new(request_id.get_creation_time(), u128::from_le_bytes(*random_bits))
    }

    /// Returns the committed entry and its txid, which may be that of an earlier attempt.
    async fn write_catalog_entry(
        &self,
        claims: &Claims,
        incarnation: u32,
        request: v1::CreateTokenRequest,
        ttl: Duration,
    ) -> Result<(CatalogEntry, u64)> {
        let summary = v1::TokenSummary {
            token_id: claims.token_id.clone(),
            tenant: claims.tenant.clone(),
            scope: request.scope,
            prefix: claims.prefix.clone(),
            label: request.label,
            creation_time_us: self.get_state().get_time().0,
            expiry_time_us: claims.get_expiry_time().0,
            is_revoked: false,
        };
        let change = Some(AdminChange::from_token_creation(&summary));
        let entry = CatalogEntry {
            summary,
            generation: claims.generation,
            has_cluster_secret: true,
            incarnation: Some(incarnation),
            issuing_claim: claims
                .issuing_claim
                .map_or(0, ClaimReference::to_integer)
                .to_be_bytes()
                .into(),
            original_read_txid: None,
        };
        let key = format_catalog_key(&claims.tenant, &claims.token_id);
        let put = v1::Mutation::put(key.clone(), entry.encode_to_vec());
        let request_id = RequestId::from_slice(&request.request_id).ok();
        let absence = request_id.map(|_| v1::Condition::has_version(key.clone(), 0));
        let request = v1::TransactRequest {
            tenant: CATALOG_TENANT.into(),
            request_id: request_id
                .map(|id| self.derive_write_id(id).to_bytes())
                .unwrap_or_default(),
            conditions: Vec::from_iter(absence),
            mutations: vec![put.with_ttl(ttl)],
            ..Default::default()
        };
        let catalog = self.open_catalog();
        let mut write = catalog.prepare_write(request)?;
        write.admin_write = Some(Box::new(AdminWrite { operator: self.get_operator(), change }));
        match catalog.run_write(write).boxed().await {
            // The error names the ID of the catalog's write, which the caller cannot repeat.
            Err(error) if error.get_code() == ErrorCode::OutcomeUnknown => {
                let cause = format!("token {} may have been created", claims.token_id);
                Err(match request_id {
                    Some(request_id) => Error::outcome_unknown(cause, request_id),
                    None => Error::new(ErrorCode::OutcomeUnknown, cause),
                })
            }
            Err(error) if error.get_code() == ErrorCode::ConditionFailed => {
                self.read_earlier_entry(key, &entry.summary).await?.ok_or_else(|| {
                    Error::invalid_argument(
                        "request_id yields the ID of another token; use a new one",
                    )
                })
            }
            // The entries of two attempts have different times, so the log refuses the second one's ID.
            Err(error)
                if request_id.is_some()
                    && matches!(
                        error.get_code(),
                        ErrorCode::InvalidArgument | ErrorCode::RequestIdExpired
                    ) =>
            {
                self.read_earlier_entry(key, &entry.summary).await?.ok_or(error)
            }
            outcome => outcome.map(|response| (entry, response.txid)),
        }
    }

    /// Reads the entry that an earlier attempt has committed under `key`. Only its times may differ from `expected`.
    async fn read_earlier_entry(
        &self,
        key: String,
        expected: &v1::TokenSummary,
    ) -> Result<Option<(CatalogEntry, u64)>> {
        let is_expected = |(CatalogEntry { summary, .. }, _): &(CatalogEntry, u64)| {
            (summary.scope, &summary.prefix, &summary.label)
                == (expected.scope, &expected.prefix, &expected.label)
        };
        Ok(self.read_original_entry(key, None).await?.filter(is_expected))
    }

    /// Reads the entry under `key` as its token's creation wrote it, and its txid. It starts at `read_txid`, or else
    /// at the latest txid. An erased entry's original is readable for one retention after the erasure.
    async fn read_original_entry(
        &self,
        key: String,
        mut read_txid: Option<u64>,
    ) -> Result<Option<(CatalogEntry, u64)>> {
        loop {
            let as_of = read_txid.map(|txid| Txid(txid).into());
            let request = v1::GetRequest { tenant: CATALOG_TENANT.into(), key: key.clone(), as_of };
            let response = match self.open_catalog().get(request).boxed().await {
                Err(error)
                    if error.get_code() == ErrorCode::HistoryExpired && read_txid.is_some() =>
                {
                    return Ok(None);
                }
                outcome => outcome?,
            };
            let entry = response.value.and_then(|value| CatalogEntry::decode(value).ok());
            read_txid = entry.as_ref().and_then(|entry| entry.original_read_txid);
            if read_txid.is_none() {
                return Ok(entry.map(|entry| (entry, response.txid)));
            }
        }
    }

    /// Overwrites the label and the prefix of each expired token of a deleted tenant. The catalog's history has
    /// them for as long as the token is listed, and their bytes expire with it.
    pub(super) async fn erase_token_texts(&self) -> Result<()> {
        let (now, settings) = (self.get_state().get_time(), self.read_latest_settings().await?);
        let mut scan = v1::ScanRequest { tenant: CATALOG_TENANT.into(), ..Default::default() };
        loop {
            let page = self.open_catalog().scan(scan.clone()).boxed().await?;
            let mut erasures = Vec::new();
            for item in page.items {
                let mut entry = CatalogEntry::decode_item(&item)?;
                let expiry_time = Timestamp(entry.summary.expiry_time_us);
                if entry.original_read_txid.is_some()
                    || expiry_time > now
                    || !entry.is_of_deleted_tenant(item.txid, &settings)
                {
                    continue;
                }
                entry.summary.label.clear();
                entry.summary.prefix.clear();
                // The new txid no longer shows that it precedes the deletion.
                entry.incarnation = Some(0);
                entry.original_read_txid = Some(page.read_txid);
                let ttl = expiry_time + get_listing_duration(&settings) - now;
                let put = v1::Mutation::put(item.key.clone(), entry.encode_to_vec())
                    .with_ttl(ttl.max(Duration::from_secs(1)));
                erasures.push((v1::Condition::has_version(item.key, item.txid), put));
            }
            self.commit_erasures(CATALOG_TENANT, &erasures).await?;
            if page.next_cursor.is_empty() {
                return Ok(());
            }
            scan.cursor = page.next_cursor;
        }
    }

    /// Commits each put of `erasures` to the system tenant `tenant`, under its condition.
    pub(super) async fn commit_erasures(
        &self,
        tenant: &str,
        erasures: &[(v1::Condition, v1::Mutation)],
    ) -> Result<()> {
        for chunk in erasures.chunks(MAX_ERASURES_PER_TRANSACTION) {
            let (tenant, (conditions, mutations)) = (tenant.into(), chunk.iter().cloned().unzip());
            let request =
                v1::TransactRequest { tenant, conditions, mutations, ..Default::default() };
            self.open_catalog().transact(request).boxed().await?;
        }
        Ok(())
    }

    /// Reads one page of the tokens' descriptions.
    pub async fn list_tokens(
        &self,
        request: v1::ListTokensRequest,
    ) -> Result<v1::ListTokensResponse> {
        let prefix = match (&request.tenant, &request.token_id) {
            (Some(tenant), _) => {
                self.authorize_keys(tenant, Scope::Read, [""])?;
                format!("{tenant}/{:.TOKEN_ID_DIGITS$}", request.token_id())
            }
            (None, None) => self.authorize_all_tenants().map(|()| String::new())?,
            (None, Some(_)) => return Err(Error::invalid_argument("token_id needs tenant")),
        };
        // A cursor is refused unless it has this prefix, or the prefix is empty.
        let (tenant, limit, cursor) = (CATALOG_TENANT.into(), request.limit, request.cursor);
        let mut scan = v1::ScanRequest { tenant, prefix, limit, cursor, ..Default::default() };
        loop {
            let page = self.scan_catalog(request.tenant.as_deref(), scan.clone()).await?;
            let tokens = self.select_tokens(page.items, request.token_id.as_deref()).await?;
            // The page's own cursor may hold the ID of a token that the caller must not see.
            let next_cursor = match tokens.last() {
                _ if page.next_cursor.is_empty() => None,
                Some(last) => {
                    let key = format_catalog_key(&last.tenant, &last.token_id);
                    let txid = Txid(page.read_txid);
                    let history_id = self.get_state().log.get_history_id(txid);
                    Some(create_cursor_after(history_id, scan, txid, &key)?)
                }
                None => {
                    scan.cursor = page.next_cursor;
                    continue;
                }
            };
            return Ok(v1::ListTokensResponse { tokens, next_cursor });
        }
    }

    /// Reads a page under the limits of `tenant`, since every tenant's scan is one of [`CATALOG_TENANT`].
    async fn scan_catalog(
        &self,
        tenant: Option<&str>,
        request: v1::ScanRequest,
    ) -> Result<v1::ScanResponse> {
        let (state, tenant) =
            (self.get_state(), Tenant::from_stored_name(tenant.unwrap_or(CATALOG_TENANT)));
        if self.authorize_admin().is_err() {
            let stored_name = self.find_stored_name(tenant)?;
            state.admit_read(Tenant {
                name: stored_name.as_deref().unwrap_or(tenant.name),
                ..tenant
            })?;
        }
        let permit = state.admission.token_listings.acquire_permits(tenant.hash, 1);
        let _permit = state.limit_wait(permit.map(Ok)).await?;
        self.open_catalog().scan(request).boxed().await
    }

    /// Returns the descriptions among `items` that the caller may see, and that have `token_id` if it is given.
    async fn select_tokens(
        &self,
        items: Vec<v1::Entry>,
        token_id: Option<&str>,
    ) -> Result<Vec<v1::TokenSummary>> {
        let (settings, mut tokens) = (self.read_latest_settings().await?, Vec::new());
        // The node may only now have seen the deletion of the caller's tenant.
        self.check_token()?;
        for item in items {
            let mut entry = CatalogEntry::decode_item(&item)?;
            entry.summary.is_revoked = entry.is_revoked(&settings);
            let is_of_deleted_tenant = entry.is_of_deleted_tenant(item.txid, &settings);
            let summary = entry.summary;
            let is_outdated = self.is_outdated(&summary, &settings);
            if is_outdated || is_of_deleted_tenant && self.authorize_all_tenants().is_err() {
                continue;
            }
            if token_id.is_none_or(|id| id == summary.token_id) {
                tokens.push(self.restore_texts(summary, entry.original_read_txid).boxed());
            }
        }
        let tokens = stream::iter(tokens).buffered(MAX_CONCURRENT_ORIGINAL_READS);
        Ok(tokens.try_collect::<Vec<_>>().await?.into_iter().flatten().collect())
    }

    /// Returns `token` with its original label and prefix, or `None` once those have expired.
    async fn restore_texts(
        &self,
        token: v1::TokenSummary,
        original_read_txid: Option<u64>,
    ) -> Result<Option<v1::TokenSummary>> {
        if original_read_txid.is_none() {
            return Ok(Some(token));
        }
        let key = format_catalog_key(&token.tenant, &token.token_id);
        let original = self.read_original_entry(key, original_read_txid).await?;
        let is_revoked = token.is_revoked;
        Ok(original.map(|(entry, _)| v1::TokenSummary { is_revoked, ..entry.summary }))
    }

    /// Returns whether the listing of `token` has ended. Its entry may outlive the record of its revocation.
    fn is_outdated(&self, token: &v1::TokenSummary, settings: &StoreSettings) -> bool {
        Timestamp(token.expiry_time_us) + get_listing_duration(settings)
            <= self.get_state().get_time()
    }

    /// Returns the description of a token for as long as operators can list it.
    pub(super) async fn find_listed_token(
        &self,
        tenant: &str,
        token_id: &str,
        settings: &StoreSettings,
    ) -> Result<Option<v1::TokenSummary>> {
        let entry = self.read_original_entry(format_catalog_key(tenant, token_id), None).await?;
        Ok(entry.map(|(entry, _)| entry.summary).filter(|token| !self.is_outdated(token, settings)))
    }

    /// Revokes a token, which is named by itself or by its ID, on every node.
    pub async fn revoke_token(
        &self,
        request: v1::RevokeTokenRequest,
    ) -> Result<v1::Acknowledgement> {
        self.authorize_admin()?;
        let (state, token) = (self.get_state(), request.token.trim());
        let is_id =
            token.len() == TOKEN_ID_DIGITS && token.bytes().all(|byte| byte.is_ascii_hexdigit());
        let (token_id, expiry_time) = match state.tokens.verify_token(token) {
            Ok(Principal::Tenant(claims)) => (claims.token_id.clone(), claims.get_expiry_time()),
            Err(_) if is_id => (token.to_ascii_lowercase(), state.get_time() + MAX_TOKEN_TTL),
            _ => {
                return Err(Error::invalid_argument(
                    "token is neither a tenant token nor a token ID",
                ));
            }
        };
        let expiry_time = expiry_time + get_listing_duration(&state.log.get_view().settings);
        self.change_settings(SettingsChange::RevokeToken { token_id, expiry_time }).await
    }

    /// Revokes every token that a tenant has so far.
    pub async fn revoke_tenant_tokens(
        &self,
        request: v1::RevokeTenantTokensRequest,
    ) -> Result<v1::Acknowledgement> {
        self.authorize_admin()?;
        Tenant::parse(&request.tenant)?;
        let change = SettingsRequest::RevokeTenantTokens { tenant: request.tenant };
        self.commit_settings_request(request.request_id, request.settings_version, change).await
    }
}
