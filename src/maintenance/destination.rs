//! Opens the root of a copy, which may have its own endpoint and credentials.

use std::fs::File;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use logkv_protocol::Error;
use logkv_storage::{Bucket, S3Bucket};
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use tokio::runtime::Handle;

use super::location::{require_endpoint_of_bucket, start_stand_in};

const VARIABLE_PREFIX: &str = "LOGKV_DESTINATION_";

/// Opens `destination`, which is a URL or else a data directory, and returns the latter's lock too.
pub async fn open_destination(destination: &str) -> Result<(Arc<dyn Bucket>, Option<File>)> {
    // `S3Bucket` refuses a mistyped URL such as `s3:/bucket`, which is also a valid path.
    if destination.contains("://") || destination.trim().to_ascii_lowercase().starts_with("s3:") {
        let variables = std::env::vars_os()
            .filter_map(|(name, value)| name.into_string().ok().zip(value.into_string().ok()));
        let builder = create_builder(&variables.collect::<Vec<_>>())?;
        require_endpoint_of_bucket(destination, &builder)?;
        return Ok((Arc::new(S3Bucket::new(destination, builder, Handle::current())?), None));
    }
    let directory = Path::new(destination);
    std::fs::create_dir_all(directory).with_context(|| format!("cannot create {destination}"))?;
    let lock = logkv_bucket::lock_directory_shared(directory)?;
    Ok((start_stand_in(&directory.join("bucket")).await?, Some(lock)))
}

/// Returns the key that stands for all settings that are overridden together with `key`. A session token of the
/// source would invalidate the destination's access key, and would be sent to another server.
fn get_group(key: AmazonS3ConfigKey) -> AmazonS3ConfigKey {
    use AmazonS3ConfigKey::*;
    match key {
        SecretAccessKey
        | Token
        | RoleArn
        | WebIdentityTokenFile
        | ContainerCredentialsRelativeUri
        | ContainerCredentialsFullUri
        | ContainerAuthorizationTokenFile => AccessKeyId,
        S3Endpoint => Endpoint,
        DefaultRegion => Region,
        key => key,
    }
}

/// Applies the `AWS_*` among `variables`, except for those that `LOGKV_DESTINATION_AWS_*` override.
fn create_builder(variables: &[(String, String)]) -> Result<AmazonS3Builder> {
    let parse_key = |name: &str| -> Option<AmazonS3ConfigKey> {
        name.starts_with("AWS_").then(|| name.to_ascii_lowercase().parse().ok())?
    };
    let mut overrides = Vec::new();
    for (name, value) in variables {
        let Some(suffix) = name.strip_prefix(VARIABLE_PREFIX) else { continue };
        let message =
            format!("{name} is no setting; expected a name like {VARIABLE_PREFIX}AWS_ENDPOINT_URL");
        overrides.push((parse_key(suffix).ok_or(Error::invalid_argument(message))?, value));
    }
    let inherited = variables.iter().filter_map(|(name, value)| Some((parse_key(name)?, value)));
    let inherited = inherited
        .filter(|(key, _)| overrides.iter().all(|(other, _)| get_group(*other) != get_group(*key)));
    // An empty value restores the default.
    let settings =
        inherited.chain(overrides.iter().copied().filter(|(_, value)| !value.is_empty()));
    Ok(settings
        .fold(AmazonS3Builder::new(), |builder, (key, value)| builder.with_config(key, value)))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_variables(text: &str) -> Result<AmazonS3Builder> {
        let pairs = text.split_whitespace().map(|pair| pair.split_once('=').unwrap());
        create_builder(&pairs.map(|(name, value)| (name.into(), value.into())).collect::<Vec<_>>())
    }

    #[tokio::test]
    async fn mistyped_url_is_not_a_directory() {
        let error = open_destination("s3:/backups/monday").await.err().unwrap();
        assert!(error.to_string().contains("does not start with s3://"), "{error}");
    }

    #[test]
    fn override_replaces_the_related_variables_of_the_source() {
        use AmazonS3ConfigKey::*;
        let builder = parse_variables(
            "LOGKV_DESTINATION_AWS_ACCESS_KEY_ID=own LOGKV_DESTINATION_AWS_ENDPOINT_URL=
             AWS_ACCESS_KEY_ID=source AWS_SESSION_TOKEN=source AWS_ENDPOINT_URL_S3=http://127.0.0.1:1
             AWS_REGION=shared",
        );
        let builder = builder.unwrap();
        let values = [AccessKeyId, Token, S3Endpoint, Endpoint, Region]
            .map(|key| builder.get_config_value(&key));
        assert_eq!(values, [Some("own".into()), None, None, None, Some("shared".into())]);
    }

    #[test]
    fn misspelt_override_is_refused() {
        let error = parse_variables("LOGKV_DESTINATION_AWS_ENDPIONT=x").unwrap_err();
        assert!(error.to_string().contains("AWS_ENDPIONT is no setting"), "{error}");
    }
}
