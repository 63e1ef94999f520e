//! The URLs of the fast log's zonal buckets, which a process opens with the credentials of its store.

use object_store::aws::AmazonS3ConfigKey;

use super::DIRECTORY_BUCKET_SUFFIX;
use crate::BucketError;
use crate::cloud::location::Location;
use crate::cloud::settings::BucketUrl;
use crate::cloud::{CloudBucket, CloudSettings};

impl Location {
    /// Returns the location of the zonal bucket at `url`.
    fn resolve_url(&self, url: &str) -> Result<Self, BucketError> {
        let CloudSettings::S3(builder) = &self.settings else {
            let (scheme, cause) = (self.url.cloud.get_scheme(), "the fast log needs a store on S3");
            return Err(BucketError::Refused(format!("{cause}, and this one is on {scheme}://")));
        };
        let (scheme, location) = url.trim().split_once("://").unwrap_or_default();
        let scheme = scheme.to_ascii_lowercase();
        let (url, endpoint) = match &*scheme {
            "s3" => (
                url.to_owned(),
                self.named_endpoints.get(&BucketUrl::parse(url)?.bucket_name).cloned(),
            ),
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
                let default_name = named.map_or(&self.url.bucket_name, |(name, _)| name);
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
        let builder = endpoint.iter().fold(builder.clone(), |builder, endpoint| {
            builder
                .with_config(AmazonS3ConfigKey::S3Endpoint, endpoint)
                .with_virtual_hosted_style_request(false)
        });
        let url = BucketUrl::parse(&url)?;
        // With this option, `object_store` requests a session from AWS even if another endpoint is configured.
        let is_express = url.bucket_name.ends_with(DIRECTORY_BUCKET_SUFFIX)
            && endpoint.or(self.find_endpoint()).is_none();
        let settings = builder.with_s3_express(is_express).into();
        Ok(Self { url, settings, named_endpoints: self.named_endpoints.clone() })
    }
}

impl CloudBucket {
    /// See [`crate::Bucket::open_zonal_bucket`].
    pub(in crate::cloud) fn open_sibling(&self, url: &str) -> Result<Self, BucketError> {
        let mut bucket =
            Self::open_location(self.location.resolve_url(url)?, self.runtime.clone())?;
        // A copy may give the store's name another endpoint, and would then still reach a bucket without a name.
        let are_both_named =
            self.location.has_named_endpoint() && bucket.location.has_named_endpoint();
        bucket.store_location = Some(self.location.format_url(!are_both_named));
        Ok(bucket)
    }
}

#[cfg(test)]
mod tests {
    use object_store::aws::AmazonS3Builder;
    use tokio::runtime::Handle;

    use super::*;

    fn create_builder() -> AmazonS3Builder {
        AmazonS3Builder::new().with_access_key_id("id").with_secret_access_key("secret")
    }

    #[tokio::test]
    async fn every_spelling_of_a_bucket_has_one_location() {
        let builder = create_builder().with_endpoint("http://127.0.0.1:1/").with_allow_http(true);
        let named_endpoints = [("zone".into(), "http://127.0.0.1:2".into())].into();
        let store = CloudBucket::new("s3://store/root/", builder, Handle::current()).unwrap();
        let store = store.with_named_endpoints(named_endpoints);
        assert_eq!(store.location.format_location(), "http://127.0.0.1:1/store/root");
        for (url, expected) in [
            ("s3://other", "http://127.0.0.1:1/other"),
            ("s3://zone/", "s3://zone"),
            (" HTTP://127.0.0.1:2/ ", "s3://zone"),
            ("http://127.0.0.1:2/zone/root", "s3://zone/root"),
            ("http://127.0.0.1:3", "http://127.0.0.1:3/store"),
        ] {
            assert_eq!(
                store.open_sibling(url).unwrap().location.format_location(),
                expected,
                "{url}"
            );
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
        let store = CloudBucket::new("s3://store", builder, Handle::current()).unwrap();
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
        let is_express = |builder: AmazonS3Builder, url| {
            let store = Location {
                url: BucketUrl::parse("s3://store").unwrap(),
                settings: builder.into(),
                named_endpoints: <_>::default(),
            };
            let CloudSettings::S3(builder) = store.resolve_url(url).unwrap().settings else {
                panic!("a zonal bucket must be on S3");
            };
            builder.get_config_value(&AmazonS3ConfigKey::S3Express).unwrap() == "true"
        };
        let directory_url = "s3://log--use1-az4--x-s3";
        assert!(is_express(create_builder(), directory_url));
        assert!(!is_express(create_builder(), "s3://log"));
        assert!(!is_express(create_builder(), "http://127.0.0.1:1/log--use1-az4--x-s3"));
        assert!(!is_express(create_builder().with_endpoint("http://127.0.0.1:1"), directory_url));
    }
}
