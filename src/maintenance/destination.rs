//! Opens the root of a copy, which may have its own endpoint and credentials.

use std::fs::File;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use logkv_storage::{Bucket, Cloud, CloudBucket, CloudSettings};
use tokio::runtime::Handle;

use super::location::{require_endpoint_of_bucket, start_stand_ins};

const VARIABLE_PREFIX: &str = "LOGKV_DESTINATION_";

/// Opens `destination`, which is a URL or else a data directory, and returns the latter's lock too.
pub async fn open_destination(destination: &str) -> Result<(Arc<dyn Bucket>, Option<File>)> {
    // `CloudSettings` refuses a mistyped URL such as `s3:/bucket`, which is also a valid path.
    if destination.contains("://") || Cloud::from_scheme(destination).is_some() {
        let settings = CloudSettings::from_environment(destination, Some(VARIABLE_PREFIX))?;
        require_endpoint_of_bucket(destination, &settings)?;
        return Ok((Arc::new(CloudBucket::new(destination, settings, Handle::current())?), None));
    }
    let directory = Path::new(destination);
    std::fs::create_dir_all(directory).with_context(|| format!("cannot create {destination}"))?;
    let lock = logkv_bucket::lock_directory_shared(directory)?;
    Ok((start_stand_ins(directory).await?, Some(lock)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn mistyped_url_is_not_a_directory() {
        for url in ["s3:/backups/monday", "GS:backups", "az:/backups", "gcs://backups"] {
            let error = open_destination(url).await.err().unwrap();
            assert!(error.to_string().contains("does not start with s3://"), "{error}");
        }
    }
}
