//! Google Cloud Storage (journal/other-clouds.md).

use logkv_runtime::HashMap;
use object_store::ClientOptions;
use object_store::gcp::{GoogleCloudStorageBuilder, GoogleConfigKey};

use super::settings::SettingKey;

/// Google's libraries would use another endpoint or identity for them.
const UNSUPPORTED_NAMES: [&str; 2] = ["STORAGE_EMULATOR_HOST", "GOOGLE_CLOUD_UNIVERSE_DOMAIN"];

impl SettingKey for GoogleConfigKey {
    const EXAMPLE_NAME: &str = "GOOGLE_APPLICATION_CREDENTIALS";

    fn parse_variable(name: &str, value: &str) -> Result<Vec<(Self, String)>, String> {
        if UNSUPPORTED_NAMES.contains(&name) {
            return Err(
                "is not supported; unset it, and name the endpoint in GOOGLE_BASE_URL".into()
            );
        }
        let key = name.to_ascii_lowercase().parse().ok().filter(|_| name.starts_with("GOOGLE_"));
        // The errors of `object_store` would repeat these values, and so a private key.
        let value = match key {
            Some(Self::ServiceAccount | Self::ApplicationCredentials) if value.contains('{') => {
                return Err("is not a path; pass a key's text in GOOGLE_SERVICE_ACCOUNT_KEY".into());
            }
            Some(Self::ServiceAccountKey) if !value.is_empty() && !value.starts_with('{') => {
                return Err("is not a JSON object; expected the text of a key file".into());
            }
            Some(Self::BaseUrl) => value.trim_end_matches('/'),
            _ => value,
        };
        Ok(Vec::from_iter(key.map(|key| (key, value.into()))))
    }

    fn replaces_setting(self, other: Self) -> bool {
        use GoogleConfigKey::*;
        let credentials = [ServiceAccount, ServiceAccountKey, ApplicationCredentials, BearerToken];
        credentials.contains(&self) && credentials.contains(&other)
    }
}

pub(super) fn create_builder(
    settings: HashMap<GoogleConfigKey, String>,
) -> GoogleCloudStorageBuilder {
    // This builder alone allows plaintext by default.
    let builder = GoogleCloudStorageBuilder::new().with_client_options(ClientOptions::new());
    settings.into_iter().fold(builder, |builder, (key, value)| builder.with_config(key, value))
}
