//! The bucket client and the cache on virtual time, and the S3 adapter against scripted responses.
#![allow(clippy::disallowed_methods, reason = "tests use Tokio's clock and loopback sockets")]

mod cache;
mod client;
mod connections;
mod credentials;
mod disk;
mod downloads;
mod history;
mod misses;
mod other_clouds;
mod s3;
mod signing;
mod slow_links;
mod stripes;

use std::sync::Arc;

use logkv_runtime::testing::TestNetwork;
use logkv_storage::testing::TestBucket;
use logkv_storage::{BucketClient, MemoryBucket};

fn create_client(has_latency: bool) -> (BucketClient, Arc<TestBucket>) {
    let environment = TestNetwork::new(1).create_host("node").get_environment();
    let objects = Arc::new(MemoryBucket::new(environment.clone()));
    let bucket = Arc::new(TestBucket::new(environment.clone(), objects, has_latency));
    (BucketClient::new(environment, bucket.clone()), bucket)
}
