//! The one spelling of a root's location, by which a store is told from its copies.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::settings::BucketUrl;
use super::{CloudBucket, CloudSettings};

/// What a [`CloudBucket`] was opened with.
pub(super) struct Location {
    pub url: BucketUrl,
    pub settings: CloudSettings,
    /// By bucket name.
    pub named_endpoints: Arc<BTreeMap<String, String>>,
}

impl Location {
    pub(super) fn find_endpoint(&self) -> Option<String> {
        Some(self.settings.find_endpoint()?.trim().trim_end_matches('/').to_ascii_lowercase())
    }

    pub(super) fn has_named_endpoint(&self) -> bool {
        let named_endpoint = self.named_endpoints.get(&self.url.bucket_name);
        self.find_endpoint().is_some_and(|own| named_endpoint == Some(&own))
    }

    /// See [`crate::Bucket::get_location`].
    pub(super) fn format_location(&self) -> String {
        self.format_url(!self.has_named_endpoint())
    }

    pub(super) fn format_url(&self, includes_endpoint: bool) -> String {
        let BucketUrl { cloud, bucket_name, root } = &self.url;
        let endpoint = self.find_endpoint().filter(|_| includes_endpoint);
        let origin = endpoint.unwrap_or_else(|| format!("{}:/", cloud.get_scheme()));
        format!("{origin}/{bucket_name}/{root}").trim_end_matches('/').to_owned()
    }
}

impl CloudBucket {
    /// Gives buckets their endpoints by name, so that the store records the names, and the endpoints may change.
    pub fn with_named_endpoints(mut self, named_endpoints: BTreeMap<String, String>) -> Self {
        self.location.named_endpoints = Arc::new(named_endpoints);
        self
    }
}
