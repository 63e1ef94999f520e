//! The record from which an interrupted import resumes (journal/bulk-commands.md).
//!
//! An input always yields the same batches. Before a batch is sent, its digest and its request ID
//! are appended to a local file. The file says only what was attempted; the tenant's history says
//! what was committed. A later run fences the attempted keys, replays that history and treats each
//! recorded batch as follows:
//!
//! - Committed, and nobody else has changed its keys since: it is skipped.
//! - Not committed: it is sent with a new request ID.
//! - Somebody else has changed one of its keys: it and all later batches are written again.
//!
//! The result is therefore that of an uninterrupted import, even into a store that was emptied.

use std::fs::{self, File, TryLockError};
use std::io::{BufRead, BufReader, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use foldhash::HashMap;
use futures::TryStreamExt;
use logkv_client::{ErrorCode, KeySelector, RequestId, Txid, v1};
use logkv_protocol::find_common_prefix;
use serde::{Deserialize, Serialize};

use super::batch::{Batch, hash_key};
use super::commit::Fence;
use crate::commands::connection::Connection;
use crate::commands::output::encode_json_line;

pub const STATE_DIRECTORY_VARIABLE: &str = "LOGKV_STATE_DIR";

/// Returns `configured_directory`, or else the user's default.
pub fn find_state_directory(configured_directory: Option<PathBuf>) -> Result<PathBuf> {
    let user_directory = || Some(dirs::state_dir().or_else(dirs::data_local_dir)?.join("logkv"));
    let directory = configured_directory.or_else(user_directory);
    directory.with_context(|| format!("{STATE_DIRECTORY_VARIABLE} is not set"))
}

/// One line of the file.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Record {
    /// Every attempt commits after this txid.
    Start { txid: u64 },
    /// Replaces an earlier attempt with the same `batch_index`.
    Attempt { batch_index: usize, digest: String, request_id: String, key_prefix: String },
    /// Discards the attempts from `batch_index` on.
    Truncate { batch_index: usize },
}

/// An earlier run's attempt to commit a batch.
#[derive(Clone, Copy)]
struct Attempt {
    request_id: RequestId,
    /// Set if the attempt is in the history.
    txid: Option<u64>,
}

/// What earlier runs did.
#[derive(Default)]
struct EarlierRuns {
    start_txid: Option<u64>,
    /// The digest and the attempt of each batch, by index.
    attempts: Vec<(String, Attempt)>,
    /// Common to all attempted keys, so that a token that is limited to a prefix can replay them.
    key_prefix: Option<String>,
    /// By key hash, the last transaction of another writer.
    foreign_txids: HashMap<u64, u64>,
}

impl EarlierRuns {
    /// Reads up to the first invalid line, which a crash may have left. Returns the valid length.
    fn read_records(&mut self, file: &File) -> u64 {
        let (mut reader, mut line, mut size_bytes) = (BufReader::new(file), String::new(), 0);
        while reader.read_line(&mut line).is_ok()
            && line.ends_with('\n')
            && self.apply_record(&line).is_some()
        {
            size_bytes += std::mem::take(&mut line).len() as u64;
        }
        size_bytes
    }

    fn apply_record(&mut self, line: &str) -> Option<()> {
        match serde_json::from_str(line).ok()? {
            Record::Start { txid } => self.start_txid = Some(txid),
            Record::Truncate { batch_index } => self.attempts.truncate(batch_index),
            Record::Attempt { batch_index, digest, request_id, key_prefix } => {
                let entry = (digest, Attempt { request_id: request_id.parse().ok()?, txid: None });
                if batch_index == self.attempts.len() {
                    self.attempts.push(entry);
                } else {
                    *self.attempts.get_mut(batch_index)? = entry;
                }
                let earlier_prefix = self.key_prefix.as_deref().unwrap_or(&key_prefix);
                self.key_prefix = Some(find_common_prefix(earlier_prefix, &key_prefix).to_owned());
            }
        }
        Some(())
    }

    /// Finds the attempts that committed. Returns false if the history shows none, as in another store.
    async fn replay_history(&mut self, connection: &Connection) -> Result<bool> {
        let (Some(start_txid), Some(prefix)) = (self.start_txid, self.key_prefix.clone()) else {
            return Ok(false);
        };
        // Each attempt is then in the history, or never commits.
        match Fence::commit(connection, &prefix).await {
            // An attempt had a key outside the prefix of this run's token.
            Err(error) if error.get_code() == ErrorCode::PermissionDenied => return Ok(false),
            outcome => outcome?,
        };
        let mut batches = connection.client.history(v1::HistoryRequest {
            tenant: connection.tenant.clone(),
            selector: Some(KeySelector::Prefix(prefix).into()),
            after: Some(Txid(start_txid).into()),
            through: None,
            digest: None,
        });
        let attempts = self.attempts.iter_mut().map(|(_, attempt)| attempt);
        let mut attempts: HashMap<_, _> =
            attempts.map(|attempt| (attempt.request_id.to_bytes(), attempt)).collect();
        loop {
            let transactions = match batches.try_next().await {
                Ok(Some(batch)) => batch.transactions,
                Ok(None) => return Ok(attempts.values().any(|attempt| attempt.txid.is_some())),
                Err(error) => match error.get_code() {
                    ErrorCode::HistoryExpired | ErrorCode::FutureTxid => return Ok(false),
                    _ => return Err(error.into()),
                },
            };
            for v1::Transaction { txid, request_id, changes, .. } in &transactions {
                // Release 0.3 ended an attempt with a delete under its request ID.
                let has_put = changes.iter().any(|change| change.value.is_some());
                match attempts.get_mut(request_id).filter(|_| has_put) {
                    Some(attempt) => attempt.txid = Some(*txid),
                    None => self.foreign_txids.extend(changes.iter().map(|c| (hash_key(c), *txid))),
                }
            }
        }
    }

    /// Returns whether another writer changed a key of `batch` after `attempt`.
    fn is_overwritten(&self, batch: &Batch, attempt: Attempt) -> bool {
        let is_later = |foreign_txid: &u64| Some(*foreign_txid) > attempt.txid;
        let mut key_hashes = batch.mutations.iter().map(hash_key);
        key_hashes.any(|hash| self.foreign_txids.get(&hash).is_some_and(is_later))
    }
}

/// Creates the file at `path` in `directory` durably, or opens it.
fn open_file(directory: &Path, path: &Path) -> Result<File> {
    let file = fs::create_dir_all(directory)
        .and_then(|()| File::options().read(true).append(true).create(true).open(path))
        .with_context(|| format!("cannot create {}", path.display()))?;
    File::open(directory)?.sync_all()?;
    Ok(file)
}

pub struct Journal {
    path: PathBuf,
    /// Locked, so that concurrent imports of one input do not share it.
    file: File,
    earlier_runs: EarlierRuns,
    /// The batches of the input that [`Self::find_attempt`] has seen.
    batch_count: usize,
    /// The keys that earlier runs committed, and that this run has skipped.
    pub skipped_key_count: u64,
}

impl Journal {
    /// Opens the journal of the input that starts with `first_batch`. It is named by content, so
    /// that standard input and a renamed file resume too.
    pub fn open(directory: &Path, connection: &Connection, first_batch: &Batch) -> Result<Self> {
        let name = format!("import-{}-{}.jsonl", connection.tenant, first_batch.compute_digest());
        let path = directory.join(name);
        let file = open_file(directory, &path)?;
        if let Err(TryLockError::WouldBlock) = file.try_lock() {
            bail!("another import is using {}", path.display());
        }
        let mut earlier_runs = EarlierRuns::default();
        file.set_len(earlier_runs.read_records(&file))?;
        Ok(Self { path, file, earlier_runs, batch_count: 0, skipped_key_count: 0 })
    }

    /// Returns whether an earlier run has committed a batch. If not, it starts at `latest_txid`.
    pub async fn start_run(&mut self, connection: &Connection, latest_txid: u64) -> Result<bool> {
        let is_resumed = self.earlier_runs.replay_history(connection).await?;
        if !is_resumed {
            self.clear_records()?;
            self.append_record(&Record::Start { txid: latest_txid })?;
        }
        Ok(is_resumed)
    }

    pub fn clear_records(&mut self) -> Result<()> {
        self.earlier_runs = EarlierRuns::default();
        Ok(self.file.set_len(0)?)
    }

    /// Returns the txid of an earlier run's commit of `batch`, if it still stands. Call it for each batch in order.
    pub fn find_commit(&mut self, batch_index: usize, batch: &Batch) -> Result<Option<u64>> {
        self.batch_count = batch_index + 1;
        let Some((digest, attempt)) = self.earlier_runs.attempts.get(batch_index) else {
            return Ok(None);
        };
        let attempt = *attempt;
        if *digest != batch.compute_digest() {
            return self.reject_input();
        }
        if self.earlier_runs.is_overwritten(batch, attempt) {
            self.earlier_runs.attempts.truncate(batch_index);
            self.append_record(&Record::Truncate { batch_index })?;
            return Ok(None);
        }
        self.skipped_key_count += attempt.txid.map_or(0, |_| batch.mutations.len() as u64);
        Ok(attempt.txid)
    }

    pub fn record_attempt(
        &mut self,
        batch_index: usize,
        batch: &Batch,
        request_id: RequestId,
    ) -> Result<()> {
        let key_prefix = batch.find_key_prefix().to_owned();
        let (digest, request_id) = (batch.compute_digest(), request_id.to_string());
        self.append_record(&Record::Attempt { batch_index, digest, request_id, key_prefix })
    }

    /// Deletes the journal of a command whose batches have all committed.
    pub fn finish_run(&self) -> Result<()> {
        if self.batch_count < self.earlier_runs.attempts.len() {
            return self.reject_input();
        }
        self.remove_file()
    }

    fn remove_file(&self) -> Result<()> {
        fs::remove_file(&self.path)
            .with_context(|| format!("cannot delete {}", self.path.display()))
    }

    /// The earlier input's later batches may have overwritten keys that this run has skipped, and
    /// standard input cannot be read again, so the import fails and the next one starts afresh.
    fn reject_input<T>(&self) -> Result<T> {
        self.remove_file()?;
        bail!(
            "the input differs from that of the interrupted import; \
             run the command again to import it from the first line"
        )
    }

    /// The record is durable before its request is sent, so it survives a crash of the host too.
    fn append_record(&mut self, record: &Record) -> Result<()> {
        let result =
            self.file.write_all(&encode_json_line(record)?).and_then(|()| self.file.sync_data());
        result.with_context(|| format!("cannot write {}", self.path.display()))
    }
}
