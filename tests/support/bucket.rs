//! A test's own access to the bucket of a [`Cluster`].

use std::collections::BTreeMap;

use futures::{StreamExt, TryStreamExt};
use logkv_bucket::Statistics;
use object_store::aws::AmazonS3Builder;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{ObjectStore, ObjectStoreExt};
use reqwest::{Method, RequestBuilder};
use serde_json::Value;

use super::Cluster;

/// Returns a new store URL and the `AWS_*` variables, if `LOGKV_TEST_S3_PORT` names an S3 server on
/// loopback. Its bucket is `logkv`, its access key `logkv` and its secret `LOGKV_TEST_S3_SECRET`.
pub(super) fn get_external_store() -> Option<(String, BTreeMap<String, String>)> {
    let port = std::env::var("LOGKV_TEST_S3_PORT").ok()?;
    let secret = std::env::var("LOGKV_TEST_S3_SECRET").unwrap();
    let url = format!("s3://logkv/stores/{:x}", rand::random::<u64>());
    Some((url, create_bucket_variables(&format!("http://127.0.0.1:{port}"), &secret)))
}

/// Returns the `AWS_*` variables of an S3 server whose access key is `logkv`.
pub fn create_bucket_variables(endpoint_url: &str, secret: &str) -> BTreeMap<String, String> {
    let variables = [
        ("AWS_ENDPOINT_URL", endpoint_url),
        ("AWS_ALLOW_HTTP", "true"),
        ("AWS_REGION", "us-east-1"),
        ("AWS_ACCESS_KEY_ID", "logkv"),
        ("AWS_SECRET_ACCESS_KEY", secret),
    ];
    variables.map(|(name, value)| (name.to_owned(), value.to_owned())).into()
}

impl Cluster {
    /// Starts an HTTP request with the admin token.
    pub fn create_http_request(&self, method: Method, url: &str) -> RequestBuilder {
        let client = reqwest::Client::builder().no_proxy().tls_certs_only([]).build().unwrap();
        client.request(method, url).bearer_auth(self.read_description().admin_token)
    }

    /// Replaces the stand-in's fault list.
    pub async fn set_faults(&self, faults: Value) {
        let request = self.create_control_request(Method::PUT, "faults").json(&faults);
        request.send().await.unwrap().error_for_status().unwrap();
    }

    pub async fn get_bucket_statistics(&self) -> Statistics {
        self.create_control_request(Method::GET, "stats")
            .send()
            .await
            .unwrap()
            .json()
            .await
            .unwrap()
    }

    fn create_control_request(&self, method: Method, name: &str) -> RequestBuilder {
        let url = self.read_description().bucket.url.expect("this test needs the bucket stand-in");
        self.create_http_request(method, &format!("{url}/_control/{name}"))
    }

    /// Returns an S3 client whose paths are relative to the store's root.
    pub fn open_store(&self) -> impl ObjectStore + use<> {
        let bucket = self.read_description().bucket;
        let builder =
            bucket.environment.iter().fold(AmazonS3Builder::new(), |builder, (name, value)| {
                builder.with_config(name.to_lowercase().parse().unwrap(), value)
            });
        let root = bucket.store_url.strip_prefix("s3://logkv").unwrap();
        PrefixStore::new(builder.with_bucket_name("logkv").build().unwrap(), root)
    }

    /// Lists the objects below the directory `prefix`, in name order.
    pub async fn list_objects(&self, prefix: &str) -> Vec<Path> {
        let objects = self.open_store().list(Some(&prefix.into()));
        objects.map_ok(|object| object.location).try_collect().await.unwrap()
    }

    /// Deletes the objects below the directory `prefix`, of which there must be some.
    pub async fn delete_objects(&self, prefix: &str) {
        let paths = self.list_objects(prefix).await;
        assert!(!paths.is_empty(), "no object is below {prefix}");
        let results = self.open_store().delete_stream(futures::stream::iter(paths).map(Ok).boxed());
        results.try_collect::<Vec<_>>().await.unwrap();
    }

    /// Replaces an object with the result of `modify`.
    pub async fn modify_object(&self, path: &Path, modify: impl FnOnce(&mut Vec<u8>)) {
        let store = self.open_store();
        let mut bytes = store.get(path).await.unwrap().bytes().await.unwrap().to_vec();
        modify(&mut bytes);
        store.put(path, bytes.into()).await.unwrap();
    }
}
