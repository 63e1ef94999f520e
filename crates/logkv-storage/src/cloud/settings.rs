//! A bucket's URL, and the endpoint and the credentials with which it is opened.

use std::hash::Hash;

use logkv_runtime::HashMap;
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::azure::MicrosoftAzureBuilder;
use object_store::gcp::{GoogleCloudStorageBuilder, GoogleConfigKey};
use object_store::path::Path;

use super::s3::S3Variables;
use super::{azure, google};
use crate::BucketError;

/// The protocol of a bucket.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cloud {
    /// Amazon S3, and the servers that imitate it.
    S3,
    /// Google Cloud Storage.
    Google,
    /// Azure Blob Storage.
    Azure,
}

impl Cloud {
    /// Returns the cloud whose scheme starts `text`, even if the rest is no valid URL.
    pub fn from_scheme(text: &str) -> Option<Self> {
        let (scheme, _) = text.trim().split_once(':')?;
        let clouds = [Self::S3, Self::Google, Self::Azure];
        clouds.into_iter().find(|cloud| cloud.get_scheme().eq_ignore_ascii_case(scheme))
    }

    pub(super) fn get_scheme(self) -> &'static str {
        match self {
            Self::S3 => "s3",
            Self::Google => "gs",
            Self::Azure => "az",
        }
    }

    pub(super) fn get_variable_prefix(self) -> &'static str {
        match self {
            Self::S3 => "AWS",
            Self::Google => "GOOGLE",
            Self::Azure => "AZURE",
        }
    }
}

/// The parts of `SCHEME://BUCKET[/ROOT]`.
pub(super) struct BucketUrl {
    pub cloud: Cloud,
    pub bucket_name: String,
    /// Empty, or ends with `/`.
    pub root: String,
}

impl BucketUrl {
    pub(super) fn parse(url: &str) -> Result<Self, BucketError> {
        // The query would become part of every object's name.
        if let (Some(Cloud::Azure), Some((url, _))) = (Cloud::from_scheme(url), url.split_once('?'))
        {
            let advice = azure::SIGNATURE_ADVICE;
            return Err(BucketError::Refused(format!("bucket URL {url:?} has a query; {advice}")));
        }
        let create_error =
            |cause: &str| BucketError::Refused(format!("bucket URL {url:?} {cause}"));
        let location = url.trim().split_once(':').and_then(|(_, rest)| rest.strip_prefix("//"));
        let (cloud, location) = Cloud::from_scheme(url)
            .zip(location)
            .ok_or_else(|| create_error("does not start with s3://, gs:// or az://"))?;
        let (bucket_name, root) = location.split_once('/').unwrap_or((location, ""));
        let is_name_character = |byte: u8| byte.is_ascii_alphanumeric() || b"-._".contains(&byte);
        if bucket_name.is_empty() || !bucket_name.bytes().all(is_name_character) {
            let scheme = cloud.get_scheme();
            let cause = format!("has no valid bucket name; expected {scheme}://BUCKET[/ROOT]");
            return Err(create_error(&cause));
        }
        let root =
            Path::parse(root).map_err(|error| create_error(&format!("is invalid: {error}")))?;
        let root = if root.as_ref().is_empty() { String::new() } else { format!("{root}/") };
        Ok(Self { cloud, bucket_name: bucket_name.into(), root })
    }
}

/// A bucket's URL or variable that is misspelt, or that would have no effect. The message names it.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct SettingsError(pub(super) String);

/// The endpoint and the credentials for one [`Cloud`].
#[derive(Clone, derive_more::From)]
pub enum CloudSettings {
    /// From the `AWS_*` variables.
    S3(AmazonS3Builder),
    /// From the `GOOGLE_*` variables.
    Google(GoogleCloudStorageBuilder),
    /// From the `AZURE_*` variables.
    Azure(MicrosoftAzureBuilder),
}

impl CloudSettings {
    /// Reads this process's variables for the cloud of `url`. One whose name starts with `override_prefix` replaces the
    /// variable that the rest of its name denotes.
    pub fn from_environment(
        url: &str,
        override_prefix: Option<&str>,
    ) -> Result<Self, SettingsError> {
        let pairs = std::env::vars_os()
            .filter_map(|(name, value)| name.into_string().ok().zip(value.into_string().ok()));
        Self::from_pairs(url, override_prefix, &Vec::from_iter(pairs))
    }

    pub(super) fn from_pairs(
        url: &str,
        override_prefix: Option<&str>,
        pairs: &[(String, String)],
    ) -> Result<Self, SettingsError> {
        let url = BucketUrl::parse(url).map_err(|error| SettingsError(error.to_string()))?;
        Ok(match url.cloud {
            Cloud::S3 => {
                let mut variables = S3Variables::from_pairs(pairs.iter().cloned());
                if let Some(prefix) = override_prefix {
                    variables = variables.with_overrides(prefix, pairs.iter().cloned())?;
                }
                variables.create_builder()?.into()
            }
            Cloud::Google => {
                google::create_builder(collect_settings(override_prefix, pairs)?).into()
            }
            Cloud::Azure => {
                azure::create_builder(collect_settings(override_prefix, pairs)?)?.into()
            }
        })
    }

    pub(super) fn get_cloud(&self) -> Cloud {
        match self {
            Self::S3(_) => Cloud::S3,
            Self::Google(_) => Cloud::Google,
            Self::Azure(_) => Cloud::Azure,
        }
    }

    /// Returns `None` for the default endpoint. On Azure the endpoint names the account, so there is no default.
    pub fn find_endpoint(&self) -> Option<String> {
        match self {
            Self::S3(builder) => [AmazonS3ConfigKey::S3Endpoint, AmazonS3ConfigKey::Endpoint]
                .iter()
                .find_map(|key| builder.get_config_value(key)),
            Self::Google(builder) => builder.get_config_value(&GoogleConfigKey::BaseUrl),
            Self::Azure(builder) => azure::find_endpoint(builder),
        }
    }

    /// Replaces the endpoint.
    pub fn with_endpoint(self, endpoint: &str) -> Self {
        match self {
            Self::S3(builder) => {
                builder.with_config(AmazonS3ConfigKey::S3Endpoint, endpoint).into()
            }
            Self::Google(builder) => builder.with_base_url(endpoint).into(),
            Self::Azure(builder) => builder.with_endpoint(endpoint.into()).into(),
        }
    }
}

/// A setting of `object_store`, which several variables may name.
pub(super) trait SettingKey: Copy + Eq + Hash {
    /// A variable to name as an example.
    const EXAMPLE_NAME: &str;

    /// Returns the settings in a variable, which are none if it is not one of this cloud. The error continues a sentence
    /// that starts with the variable's name, and has no part of a secret.
    fn parse_variable(name: &str, value: &str) -> Result<Vec<(Self, String)>, String>;

    /// Returns whether an override of this setting removes `other`, which belongs to another identity or account.
    fn replaces_setting(self, other: Self) -> bool;
}

/// An empty variable counts as unset, and an empty override removes its setting.
fn collect_settings<Key: SettingKey>(
    override_prefix: Option<&str>,
    pairs: &[(String, String)],
) -> Result<HashMap<Key, String>, SettingsError> {
    let (mut settings, mut overrides) = (HashMap::default(), HashMap::default());
    for (full_name, value) in pairs {
        let create_error = |cause: String| SettingsError(format!("{full_name} {cause}"));
        let prefix = override_prefix.filter(|prefix| full_name.starts_with(prefix));
        if prefix.is_none() && value.is_empty() {
            continue;
        }
        let name = &full_name[prefix.map_or(0, str::len)..];
        let entries = Key::parse_variable(name, value.trim()).map_err(create_error)?;
        if let Some(prefix) = prefix.filter(|_| entries.is_empty()) {
            let example = Key::EXAMPLE_NAME;
            return Err(create_error(format!(
                "is no setting for this URL; expected a name like {prefix}{example}"
            )));
        }
        let target = if prefix.is_some() { &mut overrides } else { &mut settings };
        for (key, value) in entries {
            let (other_name, other_value) = target.entry(key).or_insert((full_name, value.clone()));
            if *other_value != value {
                return Err(create_error(format!("contradicts {other_name}; unset one of them")));
            }
        }
    }
    settings.retain(|other, _| !overrides.keys().any(|key| key.replaces_setting(*other)));
    settings.extend(overrides);
    let settings = settings.into_iter().map(|(key, (_, value))| (key, value));
    Ok(settings.filter(|(_, value)| !value.is_empty()).collect())
}

#[cfg(test)]
mod tests {
    use object_store::azure::AzureConfigKey;

    use super::*;

    fn parse_variables(url: &str, text: &str) -> Result<CloudSettings, SettingsError> {
        let pairs = text.split_whitespace().map(|pair| pair.split_once('=').unwrap());
        let pairs = Vec::from_iter(pairs.map(|(name, value)| (name.into(), value.into())));
        CloudSettings::from_pairs(url, Some("COPY_"), &pairs)
    }

    fn get_azure_values(text: &str) -> [Option<String>; 4] {
        use AzureConfigKey::*;
        let settings = parse_variables("az://container", text).unwrap();
        let CloudSettings::Azure(builder) = &settings else { panic!("not Azure") };
        let [account, key, sas] =
            [AccountName, AccessKey, SasKey].map(|key| builder.get_config_value(&key));
        [account, key, sas, settings.find_endpoint()]
    }

    #[test]
    fn variable_that_would_have_no_effect_is_refused_by_name() {
        for (url, text) in [
            ("gs://b", "STORAGE_EMULATOR_HOST=http://127.0.0.1:1"),
            ("gs://b", "COPY_GOOGLE_BASE_ULR=x"),
            ("gs://b", "COPY_AWS_REGION=x"),
            ("gs://b", "GOOGLE_SERVICE_ACCOUNT=a GOOGLE_SERVICE_ACCOUNT_PATH=b"),
            ("gs://b", r#"GOOGLE_APPLICATION_CREDENTIALS={"private_key":"hidden"}"#),
            ("gs://b", r#"GOOGLE_SERVICE_ACCOUNT={"private_key":"hidden"}"#),
            ("gs://b", r#"GOOGLE_SERVICE_ACCOUNT_KEY="hidden""#),
            ("az://c", "AZURE_STORAGE_ENDPOINT=http://127.0.0.1:1/a?sig=hidden"),
            ("az://c", "AZURE_STORAGE_CONNECTION_STRING=BlobEndpoint=http://a/?sig=hidden"),
            ("az://c/root?sig=hidden", "AZURE_STORAGE_SAS_TOKEN= AZURE_STORAGE_ACCOUNT=a"),
            ("az://c", "AZURE_STORAGE_ACCOUNT="),
            ("az://c", "AZURE_STORAGE_ACCOUNT=a AZURE_STORAGE_CONNECTION_STRING=AccountName=b"),
            ("az://c", "AZURE_STORAGE_CONNECTION_STRING=UseDevelopmentStorage=true"),
            ("az://c", "AZURE_STORAGE_CONNECTION_STRING=hidden"),
            ("az://c", "AZURE_STORAGE_USE_EMULATOR=true AZURE_STORAGE_ACCOUNT=a"),
            ("az://c", "AZURE_CLIENT_SECRET=hidden AZURE_CLIENT_ID=id AZURE_STORAGE_ACCOUNT=a"),
            ("az://c", "AZURE_FEDERATED_TOKEN_FILE=file AZURE_STORAGE_ACCOUNT=a"),
            ("az://c", "AZURE_CLIENT_CERTIFICATE_PATH=file AZURE_STORAGE_ACCOUNT=a"),
        ] {
            let (name, _) = text.split_once('=').unwrap();
            let message = parse_variables(url, text).err().expect(text).to_string();
            assert!(message.contains(name) && !message.contains("hidden"), "{text}: {message}");
        }
    }

    #[test]
    fn connection_string_equals_its_separate_variables() {
        let endpoint = "https://a.blob.core.chinacloudapi.cn";
        let separate = format!(
            "AZURE_STORAGE_ACCOUNT=a AZURE_STORAGE_KEY=a2V5== AZURE_STORAGE_ENDPOINT={endpoint}/"
        );
        let expected = [Some("a"), Some("a2V5=="), None, Some(endpoint)];
        assert_eq!(get_azure_values(&separate).each_ref().map(Option::as_deref), expected);
        let combined = "AZURE_STORAGE_CONNECTION_STRING=DefaultEndpointsProtocol=https;accountname=a;\
            AccountKey=a2V5==;EndpointSuffix=core.chinacloudapi.cn;QueueEndpoint=https://queue;";
        assert_eq!(get_azure_values(combined), get_azure_values(&separate));
        let signed = "AZURE_STORAGE_CONNECTION_STRING=BlobEndpoint=https://b.blob.core.windows.net/;\
            SharedAccessSignature=sv=1&sig=x";
        let expected =
            [Some("b"), None, Some("sv=1&sig=x"), Some("https://b.blob.core.windows.net")];
        assert_eq!(get_azure_values(signed).each_ref().map(Option::as_deref), expected);
    }

    #[test]
    fn override_hides_the_account_and_the_credentials_of_the_source() {
        let actual = get_azure_values(
            "AZURE_STORAGE_CONNECTION_STRING=AccountName=a;AccountKey=a2V5;BlobEndpoint=http://127.0.0.1:1/a
             COPY_AZURE_STORAGE_ACCOUNT=b COPY_AZURE_STORAGE_SAS_TOKEN=sig=x",
        );
        let expected = [Some("b"), None, Some("sig=x"), Some("https://b.blob.core.windows.net")];
        assert_eq!(actual.each_ref().map(Option::as_deref), expected);
        let text = "GOOGLE_BEARER_TOKEN=source GOOGLE_BASE_URL=http://127.0.0.1:1
            COPY_GOOGLE_APPLICATION_CREDENTIALS=file COPY_GOOGLE_BASE_URL=";
        let settings = parse_variables("gs://bucket", text).unwrap();
        let CloudSettings::Google(builder) = &settings else { panic!("not Google") };
        assert_eq!(builder.get_config_value(&GoogleConfigKey::BearerToken), None);
        assert_eq!(settings.find_endpoint(), None);
    }
}
