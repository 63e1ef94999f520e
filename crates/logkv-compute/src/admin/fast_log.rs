//! The operator's calls that switch the fast log.

use logkv_log::wire::{SettingsRequest, require_fast_log_format};
use logkv_log::zonal::ZonalUrls;
use logkv_protocol::{Error, Result, v1};

use crate::Session;

const MAX_URL_BYTES: usize = 1024;

impl Session {
    /// Tests three zonal buckets, and makes the store commit on them.
    pub async fn enable_fast_log(
        &self,
        request: v1::EnableFastLogRequest,
    ) -> Result<v1::Acknowledgement> {
        self.authorize_admin()?;
        let urls = ZonalUrls::try_from(request.bucket_urls).map_err(|urls| {
            Error::invalid_argument(format!("bucket_urls has {} URLs; expected 3", urls.len()))
        })?;
        if urls.iter().any(|url| url.len() > MAX_URL_BYTES) {
            return Err(Error::invalid_argument(format!(
                "bucket_urls has a URL of over {MAX_URL_BYTES} bytes"
            )));
        }
        // A sequencer of release 0.5 cannot decode the request.
        require_fast_log_format(&*self.read_latest_settings().await?)?;
        let change = SettingsRequest::SetFastLog(Some(urls));
        self.commit_settings_request(request.request_id, request.settings_version, change).await
    }

    /// Returns once the store commits on its standard bucket, and needs no zonal one.
    pub async fn disable_fast_log(
        &self,
        request: v1::DisableFastLogRequest,
    ) -> Result<v1::Acknowledgement> {
        self.authorize_admin()?;
        require_fast_log_format(&*self.read_latest_settings().await?)?;
        let change = SettingsRequest::SetFastLog(None);
        self.commit_settings_request(request.request_id, request.settings_version, change).await
    }
}
