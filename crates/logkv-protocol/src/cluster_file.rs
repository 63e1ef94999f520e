//! `cluster.json`, in which `logkv up` describes its processes to the other commands and tools.

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Deserializer};

/// The file's name in a data directory.
pub const CLUSTER_FILE_NAME: &str = "cluster.json";
/// The compute nodes that `logkv up` starts by default.
pub const DEFAULT_NODE_COUNT: u16 = 3;

/// A cluster. A file that describes a remote one needs only the token and the nodes' URLs.
#[derive(Clone, Deserialize)]
pub struct ClusterFile {
    /// The token that may do everything.
    pub admin_token: String,
    /// The value of `LOGKV_CLUSTER_SECRETS` in its processes.
    pub cluster_secrets: Option<String>,
    /// The store's bucket.
    pub bucket: Option<BucketEntry>,
    /// The value of `LOGKV_BUCKET_ENDPOINTS` in its processes.
    pub bucket_endpoints: Option<String>,
    /// The stand-ins of the fast log.
    #[serde(default)]
    pub log_buckets: Vec<ProcessEntry>,
    /// The active sequencer and its standbys, in no order.
    #[serde(default)]
    pub sequencers: Vec<ProcessEntry>,
    /// The compute nodes.
    pub compute_nodes: Vec<ProcessEntry>,
}

/// One process.
#[derive(Clone, Deserialize)]
pub struct ProcessEntry {
    /// Its ID on its machine.
    pub pid: Option<u32>,
    /// A URL, or `host:port` for a sequencer.
    #[serde(default, alias = "address", deserialize_with = "deserialize_nullable")]
    pub url: String,
    /// Empty if it has none.
    #[serde(default, deserialize_with = "deserialize_nullable")]
    pub zone: String,
    /// The disk cache of a compute node.
    pub cache_dir: Option<PathBuf>,
}

/// A bucket.
#[derive(Clone, Deserialize)]
pub struct BucketEntry {
    /// The stand-in. Its `url` is empty if the cluster was started with `--bucket-url`.
    #[serde(flatten)]
    pub process: ProcessEntry,
    /// `s3://BUCKET` or `s3://BUCKET/ROOT`.
    #[serde(default)]
    pub store_url: String,
    /// The `AWS_*` variables that reach the stand-in.
    #[serde(default)]
    pub environment: BTreeMap<String, String>,
}

fn deserialize_nullable<'de, D: Deserializer<'de>>(deserializer: D) -> Result<String, D::Error> {
    Option::deserialize(deserializer).map(Option::unwrap_or_default)
}

impl ClusterFile {
    /// Reads the file at `path`, which may start with a byte order mark.
    pub fn read(path: &Path) -> io::Result<Self> {
        Ok(serde_json::from_str(std::fs::read_to_string(path)?.trim_start_matches('\u{feff}'))?)
    }

    /// Returns the URLs of the compute nodes.
    pub fn list_node_urls(&self) -> Vec<String> {
        self.compute_nodes.iter().map(|node| node.url.clone()).collect()
    }
}
