//! The files with secrets in the data directory: `cluster.json`, `admin-token` and `cluster-secret`.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind, Write};
use std::path::Path;

use anyhow::{Context, Result};
use logkv_log::{ClusterSecrets, validate_secret};
use logkv_protocol::cluster_file::CLUSTER_FILE_NAME;
use serde_json::{Value, json};

use super::plan::{ClusterPlan, Role};
use crate::roles::secrets::find_cluster_secrets;

pub const ADMIN_TOKEN_FILE_NAME: &str = "admin-token";
const CLUSTER_SECRET_FILE_NAME: &str = "cluster-secret";

/// Returns the directory's admin token.
pub fn load_admin_token(directory: &Path) -> Result<String> {
    load_secret(directory, ADMIN_TOKEN_FILE_NAME)
}

/// Returns the secrets in `LOGKV_CLUSTER_SECRETS`, or else the directory's.
pub fn load_cluster_secrets(directory: &Path) -> Result<ClusterSecrets> {
    if let Some(secrets) = find_cluster_secrets()? {
        return Ok(secrets);
    }
    let text = load_secret(directory, CLUSTER_SECRET_FILE_NAME)?;
    Ok(ClusterSecrets::parse(CLUSTER_SECRET_FILE_NAME, &text)?)
}

/// Returns the secret in the file `name`, which is generated on first use.
fn load_secret(directory: &Path, name: &str) -> Result<String> {
    let path = directory.join(name);
    match std::fs::read_to_string(&path) {
        Ok(text) if !text.trim().is_empty() => {
            validate_secret(&path.display().to_string(), text.trim())?;
            Ok(text.trim().to_owned())
        }
        Err(error) if error.kind() != ErrorKind::NotFound => Err(error),
        _ => {
            let secret = format!("{:032x}{:032x}", rand::random::<u128>(), rand::random::<u128>());
            replace_private_file(directory, name, &secret).map(|()| secret)
        }
    }
    .with_context(|| format!("cannot use {}", path.display()))
}

/// Removes an earlier run's file, so that the file's existence means that this run is ready.
pub fn remove_cluster_file(directory: &Path) -> Result<()> {
    match std::fs::remove_file(directory.join(CLUSTER_FILE_NAME)) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        result => result.with_context(|| format!("cannot remove the old {CLUSTER_FILE_NAME}")),
    }
}

/// Returns whether `path` names the cluster file of a directory in which `logkv up` has ever started.
pub fn has_cluster_started(path: &Path) -> bool {
    path.ends_with(CLUSTER_FILE_NAME) && path.with_file_name(ADMIN_TOKEN_FILE_NAME).exists()
}

/// Returns whether no `logkv up` holds the lock of the directory with the cluster file `path`. The
/// file's addresses may then belong to any program, or to the cluster that it was copied from.
pub fn is_cluster_stopped(path: &Path) -> bool {
    let lock_file = std::fs::File::open(path.with_file_name("lock"));
    lock_file.is_ok_and(|file| file.try_lock_shared().is_ok())
}

/// Writes `cluster.json`, given the ID of each process by its name.
pub fn write_cluster_file(plan: &ClusterPlan, process_ids: &BTreeMap<String, u32>) -> Result<()> {
    let bucket = plan.get_processes(Role::Bucket).next();
    let sequencers = plan
        .get_processes(Role::Sequencer)
        .map(|process| json!({"pid": process_ids[&process.name], "address": process.address, "zone": process.zone}));
    let compute_nodes = plan.get_processes(Role::Compute).map(|process| {
        let cache_directory = plan.cache_directories[0].join(&process.name);
        json!({"pid": process_ids[&process.name], "url": process.get_url(), "zone": process.zone, "cache_dir": cache_directory.to_string_lossy()})
    });
    let log_buckets = plan.get_processes(Role::LogBucket).map(|process| {
        json!({"pid": process_ids[&process.name], "url": process.get_url(), "zone": process.zone})
    });
    let cluster = json!({
        "admin_token": plan.admin_token,
        "cluster_secrets": plan.cluster_secrets,
        "bucket": {
            "pid": bucket.map(|process| process_ids[&process.name]),
            "url": bucket.map(|process| process.get_url()),
            "store_url": plan.bucket_url,
            "environment": Value::from_iter(plan.bucket_variables.iter().cloned()),
        },
        "bucket_endpoints": plan.bucket_endpoints,
        "log_buckets": Value::from_iter(log_buckets),
        "sequencers": Value::from_iter(sequencers),
        "compute_nodes": Value::from_iter(compute_nodes),
    });
    replace_private_file(&plan.directory, CLUSTER_FILE_NAME, &format!("{cluster:#}")).with_context(
        || format!("cannot write {CLUSTER_FILE_NAME} in {}", plan.directory.display()),
    )
}

/// Replaces a file atomically with one of mode 0600, the mode of a temporary file.
fn replace_private_file(directory: &Path, name: &str, text: &str) -> io::Result<()> {
    let mut file = tempfile::NamedTempFile::new_in(directory)?;
    writeln!(file, "{text}")?;
    file.persist(directory.join(name))?;
    Ok(())
}
