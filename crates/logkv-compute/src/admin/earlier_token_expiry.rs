//! Revokes the tokens of releases 0.1 to 0.3 once none that was issued is valid, so that only forged ones end.

use std::sync::Weak;
use std::time::Duration;

use logkv_log::admin_event::Operator;
use logkv_log::state::SettingsChange;
use logkv_log::timer::EXPIRY_WRITER;
use logkv_log::wire::Call;
use logkv_protocol::{Result, Timestamp};
use logkv_runtime::Environment;

use crate::Session;
use crate::access::earlier_tokens::EARLIER_RELEASES_ID;
use crate::access::tokens::Principal;
use crate::node::RunningNode;

/// On average, in the whole cluster.
const CHECK_INTERVAL: Duration = Duration::from_secs(600);

/// Runs until those tokens are revoked. It needs a store that was never in format 1, in which no release has
/// listed its tokens.
pub(crate) async fn run_earlier_token_expiry(environment: Environment, node: Weak<RunningNode>) {
    loop {
        environment.sleep(CHECK_INTERVAL).await;
        let Some(node) = node.upgrade() else { return };
        let view = node.state.log.get_view().clone();
        if view.settings.revoked_tokens.contains_key(EARLIER_RELEASES_ID) {
            return;
        }
        if !environment.get_random_u64().is_multiple_of(view.nodes.len().max(1) as u64) {
            continue;
        }
        let check =
            async { Session::open(node, Principal::Internal)?.expire_earlier_tokens().await };
        if let Err(error) = check.await {
            tracing::debug!(%error, "cannot check the tokens of earlier releases");
        }
    }
}

impl Session {
    async fn expire_earlier_tokens(&self) -> Result<()> {
        let (state, settings) = (self.get_state(), self.read_latest_settings().await?);
        if self.has_valid_earlier_token(&settings).await? {
            return Ok(());
        }
        let (token_id, expiry_time) = (EARLIER_RELEASES_ID.into(), Timestamp(u64::MAX));
        let call = Call::ChangeSettings(SettingsChange::RevokeToken { token_id, expiry_time });
        let operator = Operator { writer: EXPIRY_WRITER.into(), label: String::new() };
        state.log.call_as_operator(operator, call).await
    }
}
