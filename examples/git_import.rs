//! Imports the first-parent history of a git repository, one transaction per commit.
//!
//! ```sh
//! export LOGKV_ENDPOINT=http://127.0.0.1:PORT
//! export LOGKV_TOKEN=$(logkv token create --tenant repository --scope write)
//! cargo run --example git_import -- . --tenant repository     # prints "COMMIT TXID" per commit
//! logkv scan --tenant repository --prefix files/ --as-of TXID
//! ```
//!
//! | Key | Value |
//! |---|---|
//! | `files/PATH` | The content of a file, or the target of a symbolic link |
//! | `objects/PATH` | The object ID of a submodule, or of a file above the value limit |
//! | `commit` | The commit's ID |
//! | `incomplete` | Empty. It exists only between the transactions of one commit |
//!
//! A commit above the transaction limits takes several transactions, and the last one writes
//! `commit`. A new run continues after the commit that this key names. Its first commit also undoes
//! what an incomplete run has left, so the import owns every key under `files/` and `objects/`.
//!
//! Every transaction writes `commit` or `incomplete`, and requires the versions of both that its run
//! has seen last. So a late transaction of a failed run cannot commit among those of the next run.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{BufRead, BufReader, Read, Write};
use std::path::{Path, PathBuf};
use std::process::{Child, ChildStdout, Command, Stdio};

use anyhow::{Context, Result, bail, ensure};
use clap::Parser;
use futures::TryStreamExt;
use logkv_client::{Client, ClientConfig, Environment, ErrorCode, v1};
use logkv_protocol::limits::{MAX_TRANSACTION_BYTES, MAX_TRANSACTION_OPERATIONS, MAX_VALUE_BYTES};

const COMMIT_KEY: &str = "commit";
const INCOMPLETE_KEY: &str = "incomplete";
/// What each transaction reserves for a condition and a mutation of each of these two keys.
const RESERVED_OPERATION_COUNT: usize = 4;
const RESERVED_BYTES: usize = 256;
const ABSENT_MODE: &str = "000000";
const SUBMODULE_MODE: &str = "160000";

/// Imports the first-parent history of a git repository, one transaction per commit.
#[derive(Parser)]
struct Arguments {
    /// The repository's directory
    repository: PathBuf,
    /// The last commit to import
    #[arg(long, default_value = "HEAD")]
    revision: String,
    #[arg(long, env = "LOGKV_ENDPOINT")]
    endpoint: String,
    #[arg(long, env = "LOGKV_TOKEN", hide_env_values = true)]
    token: String,
    #[arg(long, env = "LOGKV_TENANT")]
    tenant: String,
}

#[tokio::main]
async fn main() -> Result<()> {
    let Arguments { repository, revision, endpoint, token, tenant } = Arguments::parse();
    let config = ClientConfig::new(vec![endpoint], token);
    let client = Client::connect(Environment::from_system(), config)?;
    let print_commit = |commit: &str, txid| drop(writeln!(std::io::stdout(), "{commit} {txid}"));
    import_repository(&client, &tenant, &repository, &revision, print_commit).await
}

/// Imports the commits up to `revision` that `tenant` lacks, and reports each with its txid.
pub async fn import_repository(
    client: &Client,
    tenant: &str,
    directory: &Path,
    revision: &str,
    mut report_commit: impl FnMut(&str, u64),
) -> Result<()> {
    let mut repository = Repository::open(directory)?;
    let commits = repository.list_commits(revision)?;
    let get_key = |key: &str| {
        client.get(v1::GetRequest { tenant: tenant.into(), key: key.into(), as_of: None })
    };
    let v1::GetResponse { value, txid: imported_txid, .. } = get_key(COMMIT_KEY).await?;
    let mut writer = CommitWriter {
        client,
        tenant,
        mutations: Vec::new(),
        size_bytes: 0,
        commit_txid: imported_txid,
        incomplete_txid: get_key(INCOMPLETE_KEY).await?.txid,
    };
    let imported_count = match value {
        None => 0,
        Some(last) => {
            let index = commits.iter().position(|commit| last == *commit);
            1 + index.with_context(|| format!("{tenant} is at {last:?}, outside {revision}"))?
        }
    };
    for (index, commit) in commits.iter().enumerate().skip(imported_count) {
        let parent = commits[..index].last().map(String::as_str);
        let changes = repository.list_changes(parent, commit)?;
        if index == imported_count {
            write_tree(&mut writer, &mut repository, commit, &changes, imported_txid).await?;
        } else {
            for change in changes {
                for mutation in convert_change(&mut repository, change)? {
                    writer.add_mutation(mutation).await?;
                }
            }
        }
        report_commit(commit, writer.finish_commit(commit).await?);
    }
    Ok(())
}

/// Makes the stored tree that of `commit`, whose `changes` are relative to the commit that was
/// imported at `imported_txid`. An incomplete run may have written or deleted any key since then.
async fn write_tree(
    writer: &mut CommitWriter<'_>,
    repository: &mut Repository,
    commit: &str,
    changes: &[Change],
    imported_txid: u64,
) -> Result<()> {
    let mut txids_by_key = BTreeMap::new();
    for prefix in ["files/", "objects/"] {
        let (tenant, prefix) = (writer.tenant.into(), prefix.into());
        let request = v1::ScanRequest { tenant, prefix, keys_only: true, ..Default::default() };
        let mut pages = writer.client.scan_all(request);
        while let Some(page) = pages.try_next().await? {
            txids_by_key.extend(page.items.into_iter().map(|item| (item.key, item.txid)));
        }
    }
    let changed_paths: BTreeSet<_> = changes.iter().map(|change| &change.path).collect();
    let empty_tree = repository.run_git(&["hash-object", "-t", "tree", "--stdin"])?;
    for change in repository.list_changes(Some(empty_tree.trim()), commit)? {
        let object = change.new.context("git diff-tree deleted a path of the empty tree")?;
        let key = select_key(repository, &change.path, &object)?;
        let is_intact = txids_by_key.remove(&key).is_some_and(|txid| txid <= imported_txid);
        if !is_intact || changed_paths.contains(&change.path) {
            writer.add_mutation(create_put(repository, key, object)?).await?;
        }
    }
    for key in txids_by_key.into_keys() {
        writer.add_mutation(v1::Mutation::delete(key)).await?;
    }
    Ok(())
}

/// Writes the path's new key, and deletes its old key if that is another.
fn convert_change(repository: &mut Repository, change: Change) -> Result<Vec<v1::Mutation>> {
    let mut get_key = |object: &Object| select_key(repository, &change.path, object);
    let old_key = change.old.as_ref().map(&mut get_key).transpose()?;
    let new_key = change.new.as_ref().map(&mut get_key).transpose()?;
    let deleted_key = old_key.filter(|key| Some(key) != new_key.as_ref());
    let mut mutations = Vec::from_iter(deleted_key.map(v1::Mutation::delete));
    if let Some((key, object)) = new_key.zip(change.new) {
        mutations.push(create_put(repository, key, object)?);
    }
    Ok(mutations)
}

fn select_key(repository: &mut Repository, path: &str, object: &Object) -> Result<String> {
    let is_stored = !object.is_submodule && repository.get_size(&object.id)? <= MAX_VALUE_BYTES;
    Ok(format!("{}/{path}", if is_stored { "files" } else { "objects" }))
}

fn create_put(repository: &mut Repository, key: String, object: Object) -> Result<v1::Mutation> {
    let Object { id, .. } = object;
    let value = if key.starts_with("files/") { repository.read_blob(&id)? } else { id.into() };
    Ok(v1::Mutation::put(key, value))
}

/// Collects one commit's mutations, and commits them whenever a transaction is full.
struct CommitWriter<'a> {
    client: &'a Client,
    tenant: &'a str,
    mutations: Vec<v1::Mutation>,
    size_bytes: usize,
    /// The versions of the two keys. An absent key has 0.
    commit_txid: u64,
    incomplete_txid: u64,
}

impl CommitWriter<'_> {
    async fn add_mutation(&mut self, mutation: v1::Mutation) -> Result<()> {
        let size_bytes =
            mutation.key.len() + mutation.value.as_ref().map_or(0, |value| value.len());
        if self.mutations.len() + RESERVED_OPERATION_COUNT == MAX_TRANSACTION_OPERATIONS
            || self.size_bytes + size_bytes + RESERVED_BYTES > MAX_TRANSACTION_BYTES
        {
            self.mutations.push(v1::Mutation::put(INCOMPLETE_KEY, ""));
            self.incomplete_txid = self.commit_mutations().await?;
        }
        self.size_bytes += size_bytes;
        self.mutations.push(mutation);
        Ok(())
    }

    /// Writes the last transaction of `commit`, and returns its txid.
    async fn finish_commit(&mut self, commit: &str) -> Result<u64> {
        self.mutations.push(v1::Mutation::put(COMMIT_KEY, commit.to_owned()));
        if self.incomplete_txid != 0 {
            self.mutations.push(v1::Mutation::delete(INCOMPLETE_KEY));
        }
        (self.commit_txid, self.incomplete_txid) = (self.commit_mutations().await?, 0);
        Ok(self.commit_txid)
    }

    /// Waits for the commit, because concurrent transactions have no defined order.
    async fn commit_mutations(&mut self) -> Result<u64> {
        let (tenant, mutations) = (self.tenant.to_owned(), std::mem::take(&mut self.mutations));
        self.size_bytes = 0;
        let conditions = [(COMMIT_KEY, self.commit_txid), (INCOMPLETE_KEY, self.incomplete_txid)];
        let conditions = conditions.map(|(key, txid)| v1::Condition::has_version(key, txid)).into();
        let request = v1::TransactRequest { tenant, conditions, mutations, ..Default::default() };
        match self.client.transact(request).await {
            Err(error) if error.get_code() == ErrorCode::ConditionFailed => {
                Err(error).context("another run has written meanwhile; a new run continues")
            }
            result => Ok(result?.txid),
        }
    }
}

/// A path that differs between two trees. A side is `None` where the path does not exist.
struct Change {
    path: String,
    old: Option<Object>,
    new: Option<Object>,
}

struct Object {
    id: String,
    is_submodule: bool,
}

/// Parses `:OLD_MODE NEW_MODE OLD_ID NEW_ID STATUS` and the path that follows it.
fn parse_change([summary, path]: &[&str; 2]) -> Result<Change> {
    let fields: Vec<&str> = summary.trim_start_matches(':').split(' ').collect();
    let [old_mode, new_mode, old_id, new_id, _status] = fields[..] else {
        bail!("git diff-tree printed {summary:?}; expected 5 fields");
    };
    let parse_object = |mode, id: &str| {
        (mode != ABSENT_MODE)
            .then(|| Object { id: id.into(), is_submodule: mode == SUBMODULE_MODE })
    };
    let (old, new) = (parse_object(old_mode, old_id), parse_object(new_mode, new_id));
    Ok(Change { path: (*path).to_owned(), old, new })
}

/// Reads a repository through git's plumbing commands.
struct Repository {
    directory: PathBuf,
    /// `git cat-file --batch-command`, which ends when its standard input is dropped.
    object_server: Child,
    responses: BufReader<ChildStdout>,
}

impl Repository {
    fn open(directory: &Path) -> Result<Self> {
        let mut command = Command::new("git");
        command.arg("-C").arg(directory).args(["cat-file", "--batch-command"]);
        let spawned = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn();
        let mut object_server = spawned.context("cannot run git")?;
        let responses = BufReader::new(object_server.stdout.take().expect("stdout is piped"));
        Ok(Self { directory: directory.to_owned(), object_server, responses })
    }

    fn run_git(&self, arguments: &[&str]) -> Result<String> {
        let output = Command::new("git").arg("-C").arg(&self.directory).args(arguments).output()?;
        let message = String::from_utf8_lossy(&output.stderr);
        ensure!(output.status.success(), "git {arguments:?} failed: {}", message.trim());
        String::from_utf8(output.stdout)
            .with_context(|| format!("git {arguments:?} printed a path that is not UTF-8"))
    }

    /// Returns the first-parent ancestors of `revision`, the oldest first.
    fn list_commits(&self, revision: &str) -> Result<Vec<String>> {
        let arguments =
            ["rev-list", "--first-parent", "--reverse", "--end-of-options", revision, "--"];
        Ok(self.run_git(&arguments)?.lines().map(String::from).collect())
    }

    fn list_changes(&self, parent: Option<&str>, commit: &str) -> Result<Vec<Change>> {
        let options = ["-r", "-z", "--no-renames", "--no-commit-id", "--ignore-submodules=none"];
        let trees = [parent.unwrap_or("--root"), commit, "--"];
        let output = self.run_git(&[&["diff-tree"][..], &options, &trees].concat())?;
        let fields: Vec<&str> = output.split_terminator('\0').collect();
        fields.as_chunks().0.iter().map(parse_change).collect()
    }

    /// Sends `command` for the object `id`, and returns the size in the response's first line.
    fn request_object(&mut self, command: &str, id: &str) -> Result<usize> {
        writeln!(self.object_server.stdin.as_mut().expect("stdin is piped"), "{command} {id}")?;
        let mut header = String::new();
        self.responses.read_line(&mut header)?;
        let size_bytes = header.split_whitespace().nth(2).and_then(|size| size.parse().ok());
        size_bytes.with_context(|| format!("git cat-file answered {header:?} for object {id}"))
    }

    fn get_size(&mut self, id: &str) -> Result<usize> {
        self.request_object("info", id)
    }

    fn read_blob(&mut self, id: &str) -> Result<Vec<u8>> {
        let mut content = vec![0; self.request_object("contents", id)?];
        self.responses.read_exact(&mut content)?;
        self.responses.skip_until(b'\n')?;
        Ok(content)
    }
}

impl Drop for Repository {
    fn drop(&mut self) {
        self.object_server.wait().ok();
    }
}
