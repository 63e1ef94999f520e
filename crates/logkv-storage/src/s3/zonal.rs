//! The URLs of the fast log's zonal buckets, which a process opens with the credentials of its store.

use std::collections::BTreeMap;
use std::sync::Arc;

use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};

use super::{DIRECTORY_BUCKET_SUFFIX, S3Bucket, parse_url};
use crate::BucketError;

/// What an [`S3Bucket`] was opened with.
#[derive(Clone)]
pub(super) struct Settings {
    pub bucket_name: String,
    pub builder: AmazonS3Builder,
    /// By bucket name.
    pub named_endpoints: Arc<BTreeMap<String, String>>,
}

fn find_endpoint(builder: &AmazonS3Builder) -> Option<String> {
    let keys = [AmazonS3ConfigKey::S3Endpoint, AmazonS3ConfigKey::Endpoint];
    let endpoint = keys.iter().find_map(|key| builder.get_config_value(key))?;
    Some(endpoint.trim().trim_end_matches('/').to_ascii_lowercase())
}

impl Settings {
    /// Returns `url` as `s3://BUCKET[/ROOT]`, and the settings of its client.
    fn resolve_url(&self, url: &str) -> Result<(String, AmazonS3Builder), BucketError> {
        let (scheme, location) = url.trim().split_once("://").unwrap_or_default();
        let scheme = scheme.to_ascii_lowercase();
        let (url, endpoint) = match &*scheme {
            "s3" => (url.to_owned(), self.named_endpoints.get(parse_url(url)?.0).cloned()),
            "http" | "https" => {
                let (host, path) = location.split_once('/').unwrap_or((location, ""));
                let is_host_byte =
                    |byte: u8| byte.is_ascii_alphanumeric() || b"-._:[]".contains(&byte);
                let endpoint = format!("{scheme}://{}", host.to_ascii_lowercase());
                if !host.bytes().all(is_host_byte) || reqwest::Url::parse(&endpoint).is_err() {
                    return Err(BucketError::Refused(format!(
                        "bucket URL {url:?} has no valid HOST[:PORT]"
                    )));
                }
                let named = self.named_endpoints.iter().find(|(_, each)| **each == endpoint);
                let default_name = named.map_or(&self.bucket_name, |(name, _)| name);
                (
                    format!("s3://{}", if path.is_empty() { default_name } else { path }),
                    Some(endpoint),
                )
            }
            _ => {
                return Err(BucketError::Refused(format!(
                    "bucket URL {url:?} is neither s3://BUCKET[/ROOT] nor http[s]://HOST[:PORT]/BUCKET[/ROOT]"
                )));
            }
        };
        let builder = endpoint.iter().fold(self.builder.clone(), |builder, endpoint| {
            builder
                .with_config(AmazonS3ConfigKey::S3Endpoint, endpoint)
                .with_virtual_hosted_style_request(false)
        });
        // With this option, `object_store` requests a session from AWS even if another endpoint is configured.
        let is_express = parse_url(&url)?.0.ends_with(DIRECTORY_BUCKET_SUFFIX)
            && find_endpoint(&builder).is_none();
        Ok((url, builder.with_s3_express(is_express)))
    }
}

impl S3Bucket {
    /// Gives buckets their endpoints by name, so that the store records the names, and the endpoints may change.
    pub fn with_named_endpoints(mut self, named_endpoints: BTreeMap<String, String>) -> Self {
        self.settings.named_endpoints = Arc::new(named_endpoints);
        self
    }

    fn has_named_endpoint(&self) -> bool {
        let Settings { bucket_name, builder, named_endpoints } = &self.settings;
        find_endpoint(builder).is_some_and(|own| named_endpoints.get(bucket_name) == Some(&own))
    }

    /// See [`crate::Bucket::get_location`].
    pub(super) fn format_location(&self) -> String {
        self.format_url(!self.has_named_endpoint())
    }

    fn format_url(&self, includes_endpoint: bool) -> String {
        let Settings { bucket_name, builder, .. } = &self.settings;
        let endpoint = find_endpoint(builder).filter(|_| includes_endpoint);
        let url = format!("{}/{bucket_name}/{}", endpoint.as_deref().unwrap_or("s3:/"), self.root);
        url.trim_end_matches('/').to_owned()
    }

    /// See [`crate::Bucket::open_zonal_bucket`].
    pub(super) fn open_sibling(&self, url: &str) -> Result<Self, BucketError> {
        let (url, builder) = self.settings.resolve_url(url)?;
        let mut bucket = Self::open_any_kind(&url, builder, self.runtime.clone())?;
        bucket.settings.named_endpoints = self.settings.named_endpoints.clone();
        // A copy may give the store's name another endpoint, and would then still reach a bucket without a name.
        let are_both_named = self.has_named_endpoint() && bucket.has_named_endpoint();
        bucket.store_location = Some(self.format_url(!are_both_named));
        Ok(bucket)
    }
}

#[cfg(test)]
mod tests {
    use tokio::runtime::Handle;

    use super::*;

    fn create_builder() -> AmazonS3Builder {
        AmazonS3Builder::new().with_access_key_id("id").with_secret_access_key("secret")
    }

    #[tokio::test]
    async fn every_spelling_of_a_bucket_has_one_location() {
        let builder = create_builder().with_endpoint("http://127.0.0.1:1/").with_allow_http(true);
        let named_endpoints = [("zone".into(), "http://127.0.0.1:2".into())].into();
        let store = S3Bucket::new("s3://store/root/", builder, Handle::current()).unwrap();
        let store = store.with_named_endpoints(named_endpoints);
        assert_eq!(store.format_location(), "http://127.0.0.1:1/store/root");
        for (url, expected) in [
            ("s3://other", "http://127.0.0.1:1/other"),
            ("s3://zone/", "s3://zone"),
            (" HTTP://127.0.0.1:2/ ", "s3://zone"),
            ("http://127.0.0.1:2/zone/root", "s3://zone/root"),
            ("http://127.0.0.1:3", "http://127.0.0.1:3/store"),
        ] {
            assert_eq!(store.open_sibling(url).unwrap().format_location(), expected, "{url}");
        }
        for url in
            ["", "zone", "s3://", "gs://zone", "http://", "http://user@host/zone", "http://host:x"]
        {
            assert!(matches!(store.open_sibling(url), Err(BucketError::Refused(_))), "{url}");
        }
    }

    #[tokio::test]
    async fn store_location_omits_the_endpoint_only_for_a_named_zonal_bucket() {
        let builder = create_builder().with_endpoint("http://127.0.0.1:1").with_allow_http(true);
        let named_endpoints = [("store", "http://127.0.0.1:1"), ("zone", "http://127.0.0.1:2")];
        let named_endpoints = named_endpoints.map(|(name, url)| (name.into(), url.into())).into();
        let store = S3Bucket::new("s3://store", builder, Handle::current()).unwrap();
        let store = store.with_named_endpoints(named_endpoints);
        for (url, expected) in
            [("s3://zone", "s3://store"), ("http://127.0.0.1:3", "http://127.0.0.1:1/store")]
        {
            assert_eq!(store.open_sibling(url).unwrap().store_location.unwrap(), expected, "{url}");
        }
    }

    /// It builds no client, so nothing can contact AWS.
    #[test]
    fn only_a_directory_bucket_without_an_endpoint_uses_sessions() {
        let is_express = |builder, url| {
            let settings =
                Settings { bucket_name: "store".into(), builder, named_endpoints: Arc::default() };
            let (_, builder) = settings.resolve_url(url).unwrap();
            builder.get_config_value(&AmazonS3ConfigKey::S3Express).unwrap() == "true"
        };
        let directory_url = "s3://log--use1-az4--x-s3";
        assert!(is_express(create_builder(), directory_url));
        assert!(!is_express(create_builder(), "s3://log"));
        assert!(!is_express(create_builder(), "http://127.0.0.1:1/log--use1-az4--x-s3"));
        assert!(!is_express(create_builder().with_endpoint("http://127.0.0.1:1"), directory_url));
    }
}
