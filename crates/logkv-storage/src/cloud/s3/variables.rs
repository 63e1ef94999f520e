//! The `AWS_*` environment variables.
//!
//! `object_store` knows only some of those that the AWS SDKs do, and ignores the others. A process would then use
//! another identity or endpoint than its operator has configured, so each of those is translated or refused here.

use std::collections::BTreeMap;

use object_store::ClientConfigKey;
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};

use crate::cloud::SettingsError;
use crate::cloud::transport::TRUE_VALUES;

const STATIC_KEY_NAMES: [&str; 2] = ["AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"];
/// The SDKs for Go and Java read them in place of [`STATIC_KEY_NAMES`].
const KEY_ALIAS_NAMES: [&str; 2] = ["AWS_ACCESS_KEY", "AWS_SECRET_KEY"];
/// They select the SDKs' configuration files, which would precede every source but the static keys.
const PROFILE_NAMES: [&str; 4] =
    ["AWS_PROFILE", "AWS_DEFAULT_PROFILE", "AWS_CONFIG_FILE", "AWS_SHARED_CREDENTIALS_FILE"];
/// The further sources of credentials, in their order of precedence. Each needs all of its variables.
const CREDENTIAL_SOURCES: [&[&str]; 3] = [
    &["AWS_WEB_IDENTITY_TOKEN_FILE", "AWS_ROLE_ARN"],
    &["AWS_CONTAINER_CREDENTIALS_RELATIVE_URI"],
    &["AWS_CONTAINER_CREDENTIALS_FULL_URI", "AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE"],
];
/// They select no source by themselves.
const TOKEN_NAMES: [&str; 3] =
    ["AWS_SESSION_TOKEN", "AWS_TOKEN", "AWS_CONTAINER_AUTHORIZATION_TOKEN"];
const ENDPOINT_NAMES: [&str; 3] = ["AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL", "AWS_ENDPOINT"];
const REGION_NAMES: [&str; 2] = ["AWS_REGION", "AWS_DEFAULT_REGION"];
const CA_BUNDLE_NAME: &str = "AWS_CA_BUNDLE";
const METADATA_ENDPOINT_NAME: &str = "AWS_EC2_METADATA_SERVICE_ENDPOINT";
const METADATA_MODE_NAME: &str = "AWS_EC2_METADATA_SERVICE_ENDPOINT_MODE";
const METADATA_DISABLED_NAME: &str = "AWS_EC2_METADATA_DISABLED";
const IPV6_METADATA_ENDPOINT: &str = "http://[fd00:ec2::254]";
const FIPS_NAME: &str = "AWS_USE_FIPS_ENDPOINT";
const DUAL_STACK_NAME: &str = "AWS_USE_DUALSTACK_ENDPOINT";
const IGNORE_ENDPOINTS_NAME: &str = "AWS_IGNORE_CONFIGURED_ENDPOINT_URLS";
/// The log's protocol decides these, so they change neither the identity nor the endpoint.
const TUNING_NAMES: [&str; 5] = [
    "AWS_MAX_ATTEMPTS",
    "AWS_RETRY_MODE",
    "AWS_DEFAULTS_MODE",
    "AWS_REQUEST_CHECKSUM_CALCULATION",
    "AWS_RESPONSE_CHECKSUM_VALIDATION",
];

/// The values of the `AWS_*` variables. An empty variable counts as unset, as in the AWS SDKs.
#[derive(Clone, Default)]
pub struct S3Variables(BTreeMap<String, String>);

impl S3Variables {
    /// Selects the `AWS_*` variables among `pairs`.
    pub fn from_pairs(pairs: impl IntoIterator<Item = (String, String)>) -> Self {
        let is_selected =
            |(name, value): &(String, String)| name.starts_with("AWS_") && !value.is_empty();
        Self(pairs.into_iter().filter(is_selected).collect())
    }

    /// Returns the variables after those of `pairs` that are named `prefix` and then `AWS_*` have replaced them.
    pub fn with_overrides(
        mut self,
        prefix: &str,
        pairs: impl IntoIterator<Item = (String, String)>,
    ) -> Result<Self, SettingsError> {
        let mut overrides = Vec::new();
        for (full_name, value) in pairs {
            let Some(name) = full_name.strip_prefix(prefix) else { continue };
            if !is_known_name(name) {
                let message = format!(
                    "{full_name} is no setting for this URL; expected a name like {prefix}AWS_ENDPOINT_URL"
                );
                return Err(SettingsError(message));
            }
            self.0.retain(|other_name, _| !are_related(name, other_name));
            overrides.push((name.to_owned(), value));
        }
        self.0.extend(Self::from_pairs(overrides).0);
        Ok(self)
    }

    /// Returns the client's settings, or an error that names a variable which would have no effect.
    pub fn create_builder(&self) -> Result<AmazonS3Builder, SettingsError> {
        self.check_credentials().and_then(|()| self.check_endpoint()).map_err(SettingsError)?;
        if let Some(name) = self.find_name(&TUNING_NAMES) {
            tracing::warn!(
                "{name} has no effect, since logkv decides its retries and checksums itself"
            );
        }
        let mut builder = AmazonS3Builder::new();
        if self.has_value(METADATA_MODE_NAME, "ipv6") {
            builder = builder.with_metadata_endpoint(IPV6_METADATA_ENDPOINT);
        }
        if let Some(endpoint) = self.0.get(METADATA_ENDPOINT_NAME) {
            builder = builder.with_metadata_endpoint(endpoint.trim_end_matches('/'));
        }
        if let Some(path) = self.0.get(CA_BUNDLE_NAME) {
            let certificates = std::fs::read_to_string(path).map_err(|error| {
                SettingsError(format!("cannot read {CA_BUNDLE_NAME} {path}: {error}"))
            })?;
            // This is the only setting for further root certificates, and it applies to every server.
            let key = AmazonS3ConfigKey::Client(ClientConfigKey::ProxyCaCertificate);
            builder = builder.with_config(key, certificates);
        }
        let settings = self.0.iter().filter_map(|(name, value)| Some((parse_key(name)?, value)));
        Ok(settings.fold(builder, |builder, (key, value)| builder.with_config(key, value)))
    }

    fn find_name(&self, names: &[&'static str]) -> Option<&'static str> {
        names.iter().copied().find(|name| self.0.contains_key(*name))
    }

    fn has_value(&self, name: &str, expected: &str) -> bool {
        self.0.get(name).is_some_and(|value| value.eq_ignore_ascii_case(expected))
    }

    /// Fails unless the credentials come from the source that an AWS SDK would use.
    fn check_credentials(&self) -> Result<(), String> {
        const ADVICE: &str = "set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY";
        if self.find_name(&STATIC_KEY_NAMES).is_some() {
            return Ok(());
        }
        if let Some(name) = self.find_name(&KEY_ALIAS_NAMES) {
            return Err(format!(
                "{name} is set, but logkv does not read it; {ADVICE}, or unset it"
            ));
        }
        if let Some(name) = self.find_name(&PROFILE_NAMES) {
            return Err(format!(
                "{name} is set, but logkv reads no profile; {ADVICE}, or unset it"
            ));
        }
        for names in CREDENTIAL_SOURCES {
            let missing_name = names.iter().find(|name| !self.0.contains_key(**name));
            match (self.find_name(names), missing_name) {
                (None, _) => {}
                (Some(_), None) => return Ok(()),
                (Some(name), Some(missing_name)) => {
                    return Err(format!(
                        "{name} is set without {missing_name}; expected both or neither"
                    ));
                }
            }
        }
        if let Some(name) = self.find_name(&TOKEN_NAMES) {
            return Err(format!(
                "{name} is set, but no credentials that use it; {ADVICE}, or unset it"
            ));
        }
        if self.has_value(METADATA_DISABLED_NAME, "true")
            && !TRUE_VALUES.iter().any(|value| self.has_value("AWS_SKIP_SIGNATURE", value))
        {
            return Err(format!(
                "{METADATA_DISABLED_NAME} excludes the host's role, and no other credentials are set; {ADVICE}"
            ));
        }
        Ok(())
    }

    fn check_endpoint(&self) -> Result<(), String> {
        let variant_name =
            [FIPS_NAME, DUAL_STACK_NAME].into_iter().find(|name| self.has_value(name, "true"));
        match (self.find_name(&ENDPOINT_NAMES), variant_name) {
            (Some(name), _) if self.has_value(IGNORE_ENDPOINTS_NAME, "true") => {
                Err(format!("{IGNORE_ENDPOINTS_NAME} is not supported; unset it or {name}"))
            }
            (None, Some(name)) => {
                Err(format!("{name} is not supported; name that endpoint in AWS_ENDPOINT_URL"))
            }
            _ => Ok(()),
        }
    }
}

fn parse_key(name: &str) -> Option<AmazonS3ConfigKey> {
    name.starts_with("AWS_").then(|| name.to_ascii_lowercase().parse().ok())?
}

fn is_credential_name(name: &str) -> bool {
    let groups = [&STATIC_KEY_NAMES[..], &KEY_ALIAS_NAMES, &PROFILE_NAMES, &TOKEN_NAMES];
    groups.into_iter().chain(CREDENTIAL_SOURCES).any(|names| names.contains(&name))
}

fn is_known_name(name: &str) -> bool {
    let translated_names = [
        CA_BUNDLE_NAME,
        METADATA_ENDPOINT_NAME,
        METADATA_MODE_NAME,
        METADATA_DISABLED_NAME,
        FIPS_NAME,
        DUAL_STACK_NAME,
        IGNORE_ENDPOINTS_NAME,
    ];
    parse_key(name).is_some() || is_credential_name(name) || translated_names.contains(&name)
}

/// Returns whether an override of one variable replaces the other too. A session token of the source would
/// invalidate the destination's access key, and would be sent to another server.
fn are_related(name: &str, other_name: &str) -> bool {
    let are_both_in = |names: &[&str]| names.contains(&name) && names.contains(&other_name);
    name == other_name
        || (is_credential_name(name) && is_credential_name(other_name))
        || are_both_in(&ENDPOINT_NAMES)
        || are_both_in(&REGION_NAMES)
}

#[cfg(test)]
mod tests {
    use AmazonS3ConfigKey::*;

    use super::*;

    fn parse_variables(text: &str) -> Result<AmazonS3Builder, SettingsError> {
        let pairs = text.split_whitespace().map(|pair| pair.split_once('=').unwrap());
        let pairs = Vec::from_iter(pairs.map(|(name, value)| (name.into(), value.into())));
        S3Variables::from_pairs(pairs.clone()).with_overrides("COPY_", pairs)?.create_builder()
    }

    #[test]
    fn variable_that_would_have_no_effect_is_refused_by_name() {
        for text in [
            "AWS_PROFILE=production",
            "AWS_SHARED_CREDENTIALS_FILE=file AWS_CONTAINER_CREDENTIALS_RELATIVE_URI=/role",
            "AWS_CONTAINER_CREDENTIALS_FULL_URI=http://127.0.0.1:1 AWS_CONTAINER_AUTHORIZATION_TOKEN=token",
            "AWS_CONTAINER_AUTHORIZATION_TOKEN=token",
            "AWS_ROLE_ARN=role",
            "AWS_WEB_IDENTITY_TOKEN_FILE=file AWS_ROLE_ARN=",
            "AWS_SESSION_TOKEN=token",
            "AWS_EC2_METADATA_DISABLED=True",
            "AWS_EC2_METADATA_DISABLED=true AWS_SKIP_SIGNATURE=false",
            "AWS_ACCESS_KEY=key AWS_SECRET_KEY=secret",
            "AWS_USE_FIPS_ENDPOINT=true",
            "AWS_USE_DUALSTACK_ENDPOINT=true",
            "AWS_IGNORE_CONFIGURED_ENDPOINT_URLS=true AWS_ENDPOINT_URL=http://127.0.0.1:1",
            "AWS_CA_BUNDLE=/missing",
            "COPY_AWS_ENDPIONT=x",
        ] {
            let (name, _) = text.split_once('=').unwrap();
            let error = parse_variables(text).unwrap_err();
            assert!(error.to_string().contains(name), "{text}: {error}");
        }
    }

    #[test]
    fn source_of_credentials_precedes_the_variables_of_later_ones() {
        for text in [
            "AWS_ACCESS_KEY_ID=key AWS_PROFILE=production AWS_ROLE_ARN=role AWS_EC2_METADATA_DISABLED=true",
            "AWS_ROLE_ARN=role AWS_WEB_IDENTITY_TOKEN_FILE=file AWS_CONTAINER_CREDENTIALS_FULL_URI=uri",
            "AWS_PROFILE= AWS_EC2_METADATA_DISABLED=false AWS_USE_FIPS_ENDPOINT=false",
        ] {
            assert!(parse_variables(text).is_ok(), "{text}");
        }
    }

    #[test]
    fn endpoint_of_the_metadata_service_is_translated() {
        let get_endpoint =
            |text| parse_variables(text).unwrap().get_config_value(&MetadataEndpoint);
        let mode = "AWS_EC2_METADATA_SERVICE_ENDPOINT_MODE=IPv6";
        assert_eq!(get_endpoint(mode).unwrap(), IPV6_METADATA_ENDPOINT);
        let both = format!("{mode} AWS_EC2_METADATA_SERVICE_ENDPOINT=http://127.0.0.1:1/");
        assert_eq!(get_endpoint(&both).unwrap(), "http://127.0.0.1:1");
    }

    #[test]
    fn override_replaces_the_related_variables() {
        let builder = parse_variables(
            "COPY_AWS_ACCESS_KEY_ID=own COPY_AWS_SECRET_ACCESS_KEY=secret COPY_AWS_ENDPOINT_URL=
             AWS_ACCESS_KEY_ID=source AWS_SESSION_TOKEN=source AWS_ENDPOINT_URL_S3=http://127.0.0.1:1
             AWS_REGION=shared",
        );
        let builder = builder.unwrap();
        let values = [AccessKeyId, Token, S3Endpoint, Endpoint, Region]
            .map(|key| builder.get_config_value(&key));
        assert_eq!(values, [Some("own".into()), None, None, None, Some("shared".into())]);
    }
}
