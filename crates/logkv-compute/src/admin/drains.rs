//! The operator's calls that drain a node.

use logkv_log::wire::SettingsRequest;
use logkv_protocol::{Result, v1};

use crate::Session;

impl Session {
    /// Starts to move every shard off a node. The status has the progress.
    pub async fn drain_node(&self, request: v1::DrainNodeRequest) -> Result<v1::DrainNodeResponse> {
        self.set_drain(request, true).await
    }

    /// Lets a drained node hold shards again.
    pub async fn undrain_node(
        &self,
        request: v1::DrainNodeRequest,
    ) -> Result<v1::DrainNodeResponse> {
        self.set_drain(request, false).await
    }

    async fn set_drain(
        &self,
        request: v1::DrainNodeRequest,
        is_drained: bool,
    ) -> Result<v1::DrainNodeResponse> {
        self.authorize_admin()?;
        let url = self.get_state().log.resolve_node_url(request.url).await?;
        let change = SettingsRequest::SetNodeDrain { url: url.clone(), is_drained };
        self.commit_settings_request(request.request_id, request.settings_version, change).await?;
        Ok(v1::DrainNodeResponse { url })
    }
}
