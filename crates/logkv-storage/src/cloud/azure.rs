//! Azure Blob Storage (journal/other-clouds.md).

use logkv_runtime::HashMap;
use object_store::azure::{
    AzureAuthorizer, AzureConfigKey, AzureCredentialProvider, MicrosoftAzureBuilder,
};
use object_store::client::HttpRequest;

use super::settings::{SettingKey, SettingsError};

const PUBLIC_ENDPOINT_SUFFIX: &str = "core.windows.net";
pub(super) const SIGNATURE_ADVICE: &str =
    "pass a shared access signature in AZURE_STORAGE_SAS_TOKEN";

impl SettingKey for AzureConfigKey {
    const EXAMPLE_NAME: &str = "AZURE_STORAGE_ACCOUNT";

    fn parse_variable(name: &str, value: &str) -> Result<Vec<(Self, String)>, String> {
        let key = match name {
            "AZURE_STORAGE_CONNECTION_STRING" => return parse_connection_string(value),
            "AZURE_CLIENT_CERTIFICATE_PATH" => {
                return Err("is not supported; unset it, and use a managed identity, a workload \
                    identity or AZURE_CLIENT_SECRET"
                    .into());
            }
            "AZURE_STORAGE_USE_EMULATOR" | "AZURE_USE_FABRIC_ENDPOINT" => {
                return Err("is not supported; name the endpoint in AZURE_STORAGE_ENDPOINT".into());
            }
            // The Azure CLI and the managed identities' hosts use these names.
            "AZURE_STORAGE_ACCOUNT" => Some(Self::AccountName),
            "AZURE_STORAGE_KEY" => Some(Self::AccessKey),
            "AZURE_STORAGE_SERVICE_ENDPOINT" => Some(Self::Endpoint),
            "IDENTITY_ENDPOINT" => Some(Self::MsiEndpoint),
            _ => name.to_ascii_lowercase().parse().ok().filter(|_| name.starts_with("AZURE_")),
        };
        let value = if key == Some(Self::Endpoint) { parse_endpoint(value)? } else { value };
        Ok(Vec::from_iter(key.map(|key| (key, value.into()))))
    }

    fn replaces_setting(self, other: Self) -> bool {
        use AzureConfigKey::*;
        let identity = [ClientId, ClientSecret, AuthorityId, FederatedTokenFile, ObjectId];
        let is_credential = |key| {
            identity.contains(&key)
                || [AccessKey, SasKey, Token, MsiResourceId, UseAzureCli, CredentialType]
                    .contains(&key)
        };
        // The source's endpoint names the source's account.
        (is_credential(self) && is_credential(other)) || (self, other) == (AccountName, Endpoint)
    }
}

/// Refuses a query, since copy records store the endpoint. `object_store` would double a trailing slash.
fn parse_endpoint(url: &str) -> Result<&str, String> {
    if url.contains('?') {
        return Err(format!("has an endpoint with a query; {SIGNATURE_ADVICE}"));
    }
    Ok(url.trim_end_matches('/'))
}

fn parse_connection_string(text: &str) -> Result<Vec<(AzureConfigKey, String)>, String> {
    let mut fields = HashMap::default();
    for field in text.split(';').map(str::trim).filter(|field| !field.is_empty()) {
        let (name, value) = field.split_once('=').ok_or("has a field that is not NAME=VALUE")?;
        fields.insert(name.to_ascii_lowercase(), value);
    }
    let get_field = |name: &str| fields.get(name).copied();
    let endpoint = get_field("blobendpoint").map(parse_endpoint).transpose()?;
    // A string with a shared access signature has the account only as the first label of its endpoint.
    let first_label = endpoint.and_then(|url| url.split_once("://")?.1.split('.').next());
    let account = get_field("accountname").or(first_label);
    let account = account.ok_or("has neither AccountName nor BlobEndpoint")?;
    let endpoint = endpoint.map(String::from).unwrap_or_else(|| {
        let protocol = get_field("defaultendpointsprotocol").unwrap_or("https");
        let suffix = get_field("endpointsuffix").unwrap_or(PUBLIC_ENDPOINT_SUFFIX);
        format!("{protocol}://{account}.blob.{suffix}")
    });
    let settings = [
        (AzureConfigKey::AccountName, Some(account)),
        (AzureConfigKey::Endpoint, Some(&*endpoint)),
        (AzureConfigKey::AccessKey, get_field("accountkey")),
        (AzureConfigKey::SasKey, get_field("sharedaccesssignature")),
    ];
    Ok(settings.into_iter().filter_map(|(key, value)| Some((key, value?.into()))).collect())
}

pub(super) fn create_builder(
    settings: HashMap<AzureConfigKey, String>,
) -> Result<MicrosoftAzureBuilder, SettingsError> {
    use AzureConfigKey::*;
    if !settings.contains_key(&AccountName) {
        let message = "az:// needs AZURE_STORAGE_ACCOUNT or AZURE_STORAGE_CONNECTION_STRING";
        return Err(SettingsError(message.into()));
    }
    // `object_store` would use the host's managed identity instead.
    for (key, name) in
        [(ClientSecret, "AZURE_CLIENT_SECRET"), (FederatedTokenFile, "AZURE_FEDERATED_TOKEN_FILE")]
    {
        let has_identity = settings.contains_key(&ClientId) && settings.contains_key(&AuthorityId);
        if settings.contains_key(&key) && !has_identity {
            let message = format!("{name} needs both AZURE_CLIENT_ID and AZURE_TENANT_ID");
            return Err(SettingsError(message));
        }
    }
    let builder = MicrosoftAzureBuilder::new();
    Ok(settings.into_iter().fold(builder, |builder, (key, value)| builder.with_config(key, value)))
}

pub(super) fn find_endpoint(builder: &MicrosoftAzureBuilder) -> Option<String> {
    builder.get_config_value(&AzureConfigKey::Endpoint).or_else(|| {
        let account = builder.get_config_value(&AzureConfigKey::AccountName)?;
        Some(format!("https://{account}.blob.{PUBLIC_ENDPOINT_SUFFIX}"))
    })
}

/// Signs a request again, since the signature of an account key covers `Content-MD5`.
#[derive(Clone, Debug)]
pub(super) struct AzureSigner {
    pub credentials: AzureCredentialProvider,
    pub account: String,
}

impl AzureSigner {
    pub(super) async fn replace_signature(
        &self,
        request: &mut HttpRequest,
    ) -> object_store::Result<()> {
        let authorization = request.headers().get("authorization");
        if !authorization.is_some_and(|value| value.as_bytes().starts_with(b"SharedKey ")) {
            return Ok(());
        }
        request.headers_mut().remove("authorization");
        let credential = self.credentials.get_credential().await?;
        AzureAuthorizer::new(&credential, &self.account).try_authorize(request)
    }
}
