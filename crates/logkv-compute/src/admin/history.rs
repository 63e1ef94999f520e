//! Reading the admin history, which the sequencer writes.

use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use logkv_log::admin_event::{
    ADMIN_HISTORY_TENANT, TIME_KEY_PREFIX, TXID_KEY_PREFIX, create_time_key, create_txid_key,
    find_tenant_token, set_token_texts,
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
        let decode_event = |item: v1::Entry| {
            v1::AdminEvent::decode(item.value).map_err(|error| {
                Error::new(ErrorCode::DataCorrupt, format!("admin event {}: {error}", item.key))
            })
        };
        let events: Vec<_> = page.items.into_iter().map(decode_event).collect::<Result<_>>()?;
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
        let deletion_txid =
            settings.get_tenant_state(Tenant::from_stored_name(tenant)).deletion_txid;
        // The events of earlier releases have both texts, which end only with their tenant.
        if token.is_some() || event.txid < deletion_txid.0 {
            set_token_texts(&mut event, token.as_ref());
        }
        Ok(event)
    }
}
