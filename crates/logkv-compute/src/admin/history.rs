//! Reading the admin history, which the sequencer writes.

use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use logkv_log::admin_event::{
    ADMIN_HISTORY_TENANT, TIME_KEY_PREFIX, TXID_KEY_PREFIX, create_time_key, create_txid_key,
    find_tenant_token, has_token_texts, set_token_texts,
};
use logkv_log::state::StoreSettings;
use logkv_protocol::v1::{self, point};
use logkv_protocol::validation::parse_txid;
use logkv_protocol::{Error, ErrorCode, Result, Tenant, Timestamp};
use prost::Message;

use crate::Session;

const MAX_CONCURRENT_LOOKUPS: usize = 32;

impl Session {
    /// Reads one page of the operators' changes, oldest first.
    pub async fn list_admin_events(
        &self,
        v1::ListAdminEventsRequest { after, limit, cursor }: v1::ListAdminEventsRequest,
    ) -> Result<v1::ListAdminEventsResponse> {
        self.authorize_all_tenants()?;
        // The point is a key's bound, and is not resolved, since it may be older than the retention.
        let (prefix, start_after) = match after.and_then(|point| point.kind) {
            _ if !cursor.is_empty() => ("", String::new()),
            None => (TXID_KEY_PREFIX, String::new()),
            Some(point::Kind::Txid(txid)) => {
                (TXID_KEY_PREFIX, create_txid_key(parse_txid("after", txid)?))
            }
            Some(point::Kind::Time(time)) => {
                let time = Timestamp::parse(&time, self.get_state().get_time())?;
                (TIME_KEY_PREFIX, create_time_key(time))
            }
        };
        let (tenant, prefix) = (ADMIN_HISTORY_TENANT.into(), prefix.into());
        let scan =
            v1::ScanRequest { tenant, prefix, start_after, limit, cursor, ..Default::default() };
        let page = self.open_catalog().scan(scan).boxed().await?;
        let events: Vec<_> = page.items.iter().map(decode_event).collect::<Result<_>>()?;
        let settings = self.read_latest_settings().await?;
        let lookups = Vec::from_iter(
            events.into_iter().map(|event| self.add_token_texts(event, &settings).boxed()),
        );
        Ok(v1::ListAdminEventsResponse {
            events: stream::iter(lookups).buffered(MAX_CONCURRENT_LOOKUPS).try_collect().await?,
            next_cursor: Some(page.next_cursor).filter(|cursor| !cursor.is_empty()),
        })
    }

    /// Takes the label and the prefix of the tenant's token that `event` creates from the catalog.
    async fn add_token_texts(
        &self,
        mut event: v1::AdminEvent,
        settings: &StoreSettings,
    ) -> Result<v1::AdminEvent> {
        let Some((tenant, token_id)) = find_tenant_token(&event) else { return Ok(event) };
        let token = match self.find_listed_token(tenant, token_id, settings).await {
            // The texts are lost with the catalog, but the event is intact.
            Err(error) if error.get_code() == ErrorCode::DataCorrupt => None,
            outcome => outcome?,
        };
        // The events of earlier releases have both texts, which end only with their tenant.
        if token.is_some() || is_of_deleted_tenants_token(&event, settings) {
            set_token_texts(&mut event, token.as_ref());
        }
        Ok(event)
    }

    /// Overwrites the label and the prefix that release 0.4 has stored in the event of a deleted tenant's token.
    /// No listing changes, since [`Self::add_token_texts`] replaces both in such an event.
    pub(super) async fn erase_event_texts(&self) -> Result<()> {
        let settings = self.read_latest_settings().await?;
        // A transaction with both keys of one event would pass for a new event.
        for prefix in [TIME_KEY_PREFIX, TXID_KEY_PREFIX] {
            let (tenant, prefix) = (ADMIN_HISTORY_TENANT.into(), prefix.into());
            let mut scan = v1::ScanRequest { tenant, prefix, ..Default::default() };
            loop {
                let page = self.open_catalog().scan(scan.clone()).boxed().await?;
                let mut erasures = Vec::new();
                for item in page.items {
                    let mut event = decode_event(&item)?;
                    if is_of_deleted_tenants_token(&event, &settings) && has_token_texts(&event) {
                        set_token_texts(&mut event, None);
                        let put = v1::Mutation::put(item.key.clone(), event.encode_to_vec());
                        erasures.push((v1::Condition::has_version(item.key, item.txid), put));
                    }
                }
                self.commit_erasures(ADMIN_HISTORY_TENANT, &erasures).await?;
                if page.next_cursor.is_empty() {
                    break;
                }
                scan.cursor = page.next_cursor;
            }
        }
        Ok(())
    }
}

fn decode_event(item: &v1::Entry) -> Result<v1::AdminEvent> {
    v1::AdminEvent::decode(&item.value[..]).map_err(|error| {
        Error::new(ErrorCode::DataCorrupt, format!("admin event {}: {error}", item.key))
    })
}

/// Returns whether `event` creates a token of a tenant that has been deleted since.
fn is_of_deleted_tenants_token(event: &v1::AdminEvent, settings: &StoreSettings) -> bool {
    find_tenant_token(event).is_some_and(|(tenant, _)| {
        event.txid < settings.get_tenant_state(Tenant::from_stored_name(tenant)).deletion_txid.0
    })
}
