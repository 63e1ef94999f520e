//! The record from which an interrupted import resumes (journal/bulk-commands.md).
//!
//! An input always yields the same batches. Before a batch is sent, its digest and its request ID
//! are appended to a local file. The file says only what was attempted; the tenant's history says
//! what was committed. A later run replays that history and treats each recorded batch as follows:
//!
//! - Committed, and nobody else has changed its keys since: it is skipped.
//! - Not committed: it is sent with the same request ID, since the old request may still arrive.
//! - Somebody else has changed one of its keys: it and all later batches are written again.
//!
//! The result is therefore that of an uninterrupted import, even into a store that was emptied. The
//! attempts that a run does not resume, also those of other inputs, are [fenced](super::fence) first.
//!
//! `restore` and `delete --prefix` resume without a journal. Theirs only names the attempts to fence.

use std::fs::{self, File, TryLockError};
use std::io::{BufRead, BufReader, ErrorKind, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use foldhash::HashMap;
use futures::TryStreamExt;
use logkv_client::{ErrorCode, KeySelector, RequestId, Txid, v1};
use logkv_protocol::StorePosition;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::batch::{Batch, hash_key};
use super::fence::{REQUEST_ID_LIFETIME, RequestFence, is_fence};
use crate::commands::connection::Connection;
use crate::commands::output::encode_json_line;

pub const STATE_DIRECTORY_VARIABLE: &str = "LOGKV_STATE_DIR";
/// A journal's name is `KIND-TENANT-ID.jsonl`.
const IMPORT_KIND: &str = "import";
const CHANGE_KIND: &str = "change";

/// Returns `configured_directory`, or else the user's default.
pub fn find_state_directory(configured_directory: Option<PathBuf>) -> Result<PathBuf> {
    let user_directory = || Some(dirs::state_dir().or_else(dirs::data_local_dir)?.join("logkv"));
    let directory = configured_directory.or_else(user_directory);
    directory.with_context(|| format!("{STATE_DIRECTORY_VARIABLE} is not set"))
}

/// Returns the directory of the commands that have no `--state-dir`.
fn find_default_directory() -> Option<PathBuf> {
    let variable = std::env::var_os(STATE_DIRECTORY_VARIABLE).filter(|path| !path.is_empty());
    find_state_directory(variable.map(PathBuf::from)).ok()
}

/// Links the journal at `path` into the default directory, if it is elsewhere, so that the commands which
/// use that directory fence its attempts. Returns the link.
fn link_journal(path: &Path, tenant: &str) -> Option<PathBuf> {
    let (directory, target) = (find_default_directory()?, path.canonicalize().ok()?);
    fs::create_dir_all(&directory).ok()?;
    if target.parent()? == directory.canonicalize().ok()? {
        return None;
    }
    let path_hash = xxh3_64(target.as_os_str().as_encoded_bytes());
    let link_path = directory.join(format!("{IMPORT_KIND}-{tenant}-{path_hash:016x}.jsonl"));
    // An earlier run may have created it.
    std::os::unix::fs::symlink(target, &link_path).ok();
    link_path.exists().then_some(link_path)
}

fn get_directory(journal_path: &Path) -> &Path {
    journal_path.parent().expect("the path ends with a file name")
}

fn create_change_path(directory: &Path, fence: &RequestFence) -> PathBuf {
    let run_id = u128::from_be_bytes(fence.client.create_request_id().0);
    directory.join(format!("{CHANGE_KIND}-{}-{run_id:032x}.jsonl", fence.tenant))
}

/// Returns whether every request ID in the journal at `path` has expired.
fn has_expired(path: &Path) -> bool {
    let age =
        fs::metadata(path).and_then(|metadata| metadata.modified()).map(|time| time.elapsed());
    matches!(age, Ok(Ok(age)) if age > REQUEST_ID_LIFETIME)
}

/// One line of the file.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Record {
    /// Every attempt commits after this txid.
    Start { txid: u64, position: Option<StorePosition> },
    /// Replaces an earlier attempt with the same `batch_index`.
    Attempt { batch_index: usize, digest: String, request_id: String, key_prefix: String },
    /// Discards the attempts from `batch_index` on.
    Truncate { batch_index: usize },
}

/// An earlier run's attempt to commit a batch.
#[derive(Clone, Copy)]
pub struct Attempt {
    pub request_id: RequestId,
    /// Set if the attempt is in the history.
    pub txid: Option<u64>,
}

/// What earlier runs did.
#[derive(Default)]
struct EarlierRuns {
    start_txid: Option<u64>,
    position: Option<StorePosition>,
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
            Record::Start { txid, position } => {
                (self.start_txid, self.position) = (Some(txid), position)
            }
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

    /// Finds the attempts that committed. Returns false if the history no longer shows that.
    async fn replay_history(&mut self, connection: &Connection) -> Result<bool> {
        let (Some(start_txid), Some(prefix)) = (self.start_txid, self.key_prefix.clone()) else {
            return Ok(false);
        };
        let mut batches = connection.client.history(v1::HistoryRequest {
            tenant: connection.tenant.clone(),
            selector: Some(KeySelector::Prefix(prefix).into()),
            after: Some(Txid(start_txid).into()),
            through: None,
        });
        let attempts = self.attempts.iter_mut().map(|(_, attempt)| attempt);
        let mut attempts: HashMap<_, _> =
            attempts.map(|attempt| (attempt.request_id.to_bytes(), attempt)).collect();
        loop {
            let transactions = match batches.try_next().await {
                Ok(Some(batch)) => batch.transactions,
                Ok(None) => return Ok(true),
                Err(error) => match error.get_code() {
                    ErrorCode::HistoryExpired | ErrorCode::FutureTxid => return Ok(false),
                    // An attempt had a key outside the token's prefix.
                    ErrorCode::PermissionDenied => return Ok(false),
                    _ => return Err(error.into()),
                },
            };
            for transaction @ v1::Transaction { txid, request_id, changes, .. } in &transactions {
                match attempts.get_mut(request_id).filter(|_| !is_fence(transaction)) {
                    Some(attempt) => attempt.txid = Some(*txid),
                    None => self.foreign_txids.extend(changes.iter().map(|c| (hash_key(c), *txid))),
                }
            }
        }
    }

    async fn has_other_store(&self, fence: &RequestFence) -> Result<bool> {
        let Some(position) = self.position else { return Ok(false) };
        Ok(!fence.client.has_position(position).await?)
    }

    /// Fences the attempts from `batch_index` on that are not known to be committed.
    async fn fence_attempts(&self, fence: &RequestFence, batch_index: usize) -> Result<()> {
        if self.has_other_store(fence).await? {
            return Ok(());
        }
        let attempts = self.attempts.iter().skip(batch_index).map(|(_, attempt)| attempt);
        let request_ids = attempts.filter(|each| each.txid.is_none()).map(|each| each.request_id);
        let outcome = fence.fence_requests(request_ids.collect()).await;
        outcome.context("cannot end the transactions of an interrupted command")
    }

    /// Returns whether another writer changed a key of `batch` after `attempt`.
    fn is_overwritten(&self, batch: &Batch, attempt: Attempt) -> bool {
        let is_later = |foreign_txid: &u64| Some(*foreign_txid) > attempt.txid;
        let mut key_hashes = batch.mutations.iter().map(hash_key);
        key_hashes.any(|hash| self.foreign_txids.get(&hash).is_some_and(is_later))
    }
}

fn find_common_prefix<'a>(left: &'a str, right: &str) -> &'a str {
    let length = left.bytes().zip(right.bytes()).take_while(|(left, right)| left == right).count();
    &left[..left.floor_char_boundary(length)]
}

/// Returns the kind and the tenant of the journal at `path`.
fn parse_journal_name(path: &Path) -> Option<(&str, &str)> {
    let name = path.file_name()?.to_str()?.strip_suffix(".jsonl")?;
    name.rsplit_once('-')?.0.split_once('-')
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
    /// See [`link_journal`].
    link_path: Option<PathBuf>,
    /// Locked, so that concurrent imports of one input do not share it.
    file: File,
    earlier_runs: EarlierRuns,
    fence: RequestFence,
    /// The batches of the input that [`Self::find_attempt`] has seen.
    batch_count: usize,
    /// The keys that earlier runs committed, and that this run has skipped.
    pub skipped_key_count: u64,
}

impl Journal {
    /// Opens the journal of the input that starts with `first_batch`. It is named by content, so
    /// that standard input and a renamed file resume too.
    pub fn open(directory: &Path, connection: &Connection, first_batch: &Batch) -> Result<Self> {
        let tenant = connection.tenant.clone();
        let name = format!("{IMPORT_KIND}-{tenant}-{}.jsonl", first_batch.compute_digest());
        let path = directory.join(name);
        let file = open_file(directory, &path)?;
        if let Err(TryLockError::WouldBlock) = file.try_lock() {
            bail!("another import is using {}", path.display());
        }
        let mut earlier_runs = EarlierRuns::default();
        file.set_len(earlier_runs.read_records(&file))?;
        let (client, key_prefix) =
            (connection.client.clone(), first_batch.mutations[0].key.clone());
        let link_path = link_journal(&path, &tenant);
        let fence = RequestFence { client, tenant, key_prefix };
        Ok(Self {
            path,
            link_path,
            file,
            earlier_runs,
            fence,
            batch_count: 0,
            skipped_key_count: 0,
        })
    }

    /// Creates the journal of one run of `restore` or `delete --prefix`, which starts after `start_txid`.
    pub fn create_for_change(
        directory: &Path,
        fence: RequestFence,
        start_txid: u64,
    ) -> Result<Self> {
        let path = create_change_path(directory, &fence);
        let file = open_file(directory, &path)?;
        // Another command locks it only to read it.
        file.lock()?;
        let (earlier_runs, position) = (EarlierRuns::default(), Some(fence.client.get_position()));
        let mut journal = Self {
            path,
            link_path: None,
            file,
            earlier_runs,
            fence,
            batch_count: 0,
            skipped_key_count: 0,
        };
        journal.append_record(&Record::Start { txid: start_txid, position })?;
        Ok(journal)
    }

    /// Fences the attempts of the tenant's other interrupted commands.
    pub async fn fence_other_commands(&self) -> Result<()> {
        for path in [&self.path].into_iter().chain(&self.link_path) {
            self.fence_directory(get_directory(path)).await?;
        }
        Ok(())
    }

    async fn fence_directory(&self, directory: &Path) -> Result<()> {
        for entry in fs::read_dir(directory)? {
            let path = entry?.path();
            let Some((kind @ (IMPORT_KIND | CHANGE_KIND), tenant)) = parse_journal_name(&path)
            else {
                continue;
            };
            if path == self.path || tenant != self.fence.tenant {
                continue;
            }
            let mut other_runs = EarlierRuns::default();
            match File::open(&path) {
                // Its command is running, or has completed.
                Ok(file) if matches!(file.try_lock_shared(), Err(TryLockError::WouldBlock)) => {
                    continue;
                }
                Err(error) if error.kind() == ErrorKind::NotFound || has_expired(&path) => continue,
                file => other_runs.read_records(
                    &file.with_context(|| format!("cannot read {}, which is needed for {REQUEST_ID_LIFETIME:?} after its last change", path.display()))?,
                ),
            };
            other_runs.fence_attempts(&self.fence, 0).await?;
            // A journal without its first record may be about to be locked.
            if kind == CHANGE_KIND
                && other_runs.start_txid.is_some()
                && !other_runs.has_other_store(&self.fence).await?
            {
                // A concurrent command may have deleted it, and a second fence is harmless.
                fs::remove_file(&path).ok();
            }
        }
        Ok(())
    }

    pub fn has_attempts(&self) -> bool {
        !self.earlier_runs.attempts.is_empty()
    }

    /// Compares the attempts with the history, or if there are none to resume, starts at
    /// `latest_txid`.
    pub async fn start_run(&mut self, connection: &Connection, latest_txid: u64) -> Result<()> {
        if self.earlier_runs.has_other_store(&self.fence).await? {
            // The next command on that store fences the attempts of the copy.
            let copy_path = create_change_path(get_directory(&self.path), &self.fence);
            fs::copy(&self.path, &copy_path)
                .with_context(|| format!("cannot create {}", copy_path.display()))?;
        } else if self.has_attempts() && self.earlier_runs.replay_history(connection).await? {
            return Ok(());
        }
        self.clear_records().await?;
        let position = Some(connection.client.get_position());
        self.append_record(&Record::Start { txid: latest_txid, position })
    }

    pub async fn clear_records(&mut self) -> Result<()> {
        self.earlier_runs.fence_attempts(&self.fence, 0).await?;
        self.earlier_runs = EarlierRuns::default();
        Ok(self.file.set_len(0)?)
    }

    /// Returns the earlier attempt at `batch` if it still stands. Call it for each batch in order.
    pub async fn find_attempt(
        &mut self,
        batch_index: usize,
        batch: &Batch,
    ) -> Result<Option<Attempt>> {
        self.batch_count = batch_index + 1;
        let Some((digest, attempt)) = self.earlier_runs.attempts.get(batch_index) else {
            return Ok(None);
        };
        let attempt = *attempt;
        if *digest != batch.compute_digest() {
            return self.reject_input().await;
        }
        if self.earlier_runs.is_overwritten(batch, attempt) {
            self.earlier_runs.fence_attempts(&self.fence, batch_index).await?;
            self.earlier_runs.attempts.truncate(batch_index);
            self.append_record(&Record::Truncate { batch_index })?;
            return Ok(None);
        }
        self.skipped_key_count += attempt.txid.map_or(0, |_| batch.mutations.len() as u64);
        Ok(Some(attempt))
    }

    pub fn record_attempt(
        &mut self,
        batch_index: usize,
        batch: &Batch,
        request_id: RequestId,
    ) -> Result<()> {
        let keys = batch.mutations.iter().map(|mutation| mutation.key.as_str());
        let key_prefix = keys.reduce(find_common_prefix).unwrap_or_default().to_owned();
        let (digest, request_id) = (batch.compute_digest(), request_id.to_string());
        self.append_record(&Record::Attempt { batch_index, digest, request_id, key_prefix })
    }

    /// Deletes the journal of a command whose batches have all committed.
    pub async fn finish_run(&mut self) -> Result<()> {
        if self.batch_count < self.earlier_runs.attempts.len() {
            return self.reject_input().await;
        }
        self.remove_files()
    }

    fn remove_files(&self) -> Result<()> {
        if let Some(link_path) = &self.link_path {
            // A link without a target is ignored.
            fs::remove_file(link_path).ok();
        }
        fs::remove_file(&self.path)
            .with_context(|| format!("cannot delete {}", self.path.display()))
    }

    /// The earlier input's later batches may have overwritten keys that this run has skipped, and
    /// standard input cannot be read again, so the import fails and the next one starts afresh.
    async fn reject_input<T>(&mut self) -> Result<T> {
        self.earlier_runs.fence_attempts(&self.fence, 0).await?;
        self.remove_files()?;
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
