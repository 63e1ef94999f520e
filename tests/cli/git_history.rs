//! The `git_import` example: a scan as of each commit's txid equals that commit's tree.

#[allow(dead_code, reason = "the test calls the example's import, not its main")]
#[path = "../../examples/git_import.rs"]
mod git_import;

use std::collections::BTreeMap;
use std::io::Write;
use std::process::{Command, Stdio};

use futures::TryStreamExt;
use logkv_client::{Client, Txid, v1};
use logkv_protocol::limits::MAX_VALUE_BYTES;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use serde_json::json;
use tempfile::TempDir;

use crate::runner::RunningCommand;
use crate::support::{Cluster, read_history};

const TENANT: &str = "repository";

type Tree = BTreeMap<String, Vec<u8>>;

struct Repository(TempDir);

impl Repository {
    /// Runs git without the developer's configuration.
    fn run_git(&self, arguments: &str, input: &[u8]) -> Vec<u8> {
        let mut command = Command::new("git");
        command.env_clear().env("PATH", std::env::var_os("PATH").unwrap());
        command.env("GIT_CONFIG_NOSYSTEM", "1").current_dir(&self.0);
        command.args(["-c", "user.name=test", "-c", "user.email=test@example.com"]);
        command.args(arguments.split(' ')).stdin(Stdio::piped());
        let mut git = RunningCommand::start(command.stdout(Stdio::piped()).stderr(Stdio::piped()));
        let (mut stdin, input) = (git.stdin.take().unwrap(), input.to_vec());
        std::thread::spawn(move || stdin.write_all(&input).unwrap());
        let outcome = git.wait_for_exit();
        assert_eq!(outcome.exit_code, Some(0), "git {arguments}: {}", outcome.stderr);
        outcome.stdout
    }

    fn run_steps(&self, steps: &[&str]) {
        steps.iter().for_each(|arguments| drop(self.run_git(arguments, b"")));
    }

    fn write_file(&self, name: &str, content: impl AsRef<[u8]>) {
        let path = self.0.path().join(name);
        std::fs::create_dir_all(path.parent().unwrap()).unwrap();
        std::fs::write(path, content).unwrap();
    }

    fn commit_all(&self) {
        self.run_steps(&["add --all", "commit --allow-empty --message change"]);
    }

    /// Returns the expected keys of `commit`, from its whole tree instead of from differences.
    fn read_tree(&self, commit: &str) -> Tree {
        let listing =
            String::from_utf8(self.run_git(&format!("ls-tree -rzl {commit}"), b"")).unwrap();
        let mut tree = Tree::from([("commit".to_owned(), commit.into())]);
        let (mut files, mut ids) = (Vec::new(), String::new());
        for (fields, path) in
            listing.split_terminator('\0').map(|row| row.split_once('\t').unwrap())
        {
            let [_, _, id, size] = fields.split_whitespace().collect::<Vec<_>>()[..] else {
                panic!("git ls-tree printed {fields:?}");
            };
            match size.parse::<usize>() {
                Ok(size_bytes @ ..=MAX_VALUE_BYTES) => {
                    files.push((format!("files/{path}"), size_bytes));
                    ids += &format!("{id}\n");
                }
                _ => drop(tree.insert(format!("objects/{path}"), id.into())),
            }
        }
        // With an empty format, each content is between two line feeds.
        let (contents, mut offset) = (self.run_git("cat-file --batch=", ids.as_bytes()), 1);
        for (key, size_bytes) in files {
            tree.insert(key, contents[offset..][..size_bytes].to_vec());
            offset += size_bytes + 2;
        }
        tree
    }
}

fn create_empty_repository() -> Repository {
    let repository = Repository(TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap());
    repository.run_steps(&["init --initial-branch main"]);
    repository
}

fn create_repository() -> Repository {
    let repository = create_empty_repository();
    for name in ["a b/größe\t\n.txt", "replaced", "empty", "grows"] {
        repository.write_file(name, name.replace("empty", ""));
    }
    std::os::unix::fs::symlink("empty", repository.0.path().join("link")).unwrap();
    repository.commit_all();
    repository.commit_all();
    add_random_commits(&repository);

    repository.run_steps(&["switch --create topic HEAD~3", "rm replaced", "mv empty renamed"]);
    repository.write_file("replaced/by-directory", "1");
    repository.write_file("grows", vec![1; MAX_VALUE_BYTES + 1]);
    repository.commit_all();
    let add_submodule = format!("update-index --add --cacheinfo 160000,{},module", "1".repeat(40));
    repository.run_steps(&[
        "switch main",
        "merge --no-edit topic",
        &add_submodule,
        "commit -m add",
    ]);

    (0..2100).for_each(|index| repository.write_file(&format!("many/{index}"), index.to_string()));
    (0..5).for_each(|byte| {
        repository.write_file(&format!("large/{byte}"), vec![byte; MAX_VALUE_BYTES])
    });
    repository.commit_all();
    repository.run_steps(&["rm -r many large"]);
    repository.write_file("grows", "small again");
    repository.commit_all();
    repository
}

fn add_random_commits(repository: &Repository) {
    let mut random = StdRng::seed_from_u64(1);
    for _ in 0..30 {
        for _ in 0..random.random_range(1..8) {
            let name = format!("src/{}/{}", random.random_range(0..3), random.random_range(0..6));
            let content: Vec<u8> =
                (0..random.random_range(0..3000)).map(|_| random.random()).collect();
            repository.write_file(&name, content);
            if random.random_bool(0.25) {
                std::fs::remove_file(repository.0.path().join(name)).unwrap();
            }
        }
        repository.commit_all();
    }
}

async fn scan_tree(client: &Client, txid: u64) -> Tree {
    let as_of = Some(Txid(txid).into());
    let request = v1::ScanRequest { tenant: TENANT.into(), as_of, ..Default::default() };
    let pages: Vec<_> = client.scan_all(request).try_collect().await.unwrap();
    pages
        .into_iter()
        .flat_map(|page| page.items)
        .map(|item| (item.key, item.value.into()))
        .collect()
}

async fn verify_nodes(cluster: &Cluster, trees: &[(u64, Tree)]) {
    for client in cluster.create_node_clients() {
        for (txid, tree) in trees {
            assert!(scan_tree(&client, *txid).await == *tree, "{client:?} differs as of {txid}");
        }
    }
}

#[tokio::test]
async fn scans_equal_the_commits_before_and_after_indexing() {
    let (repository, mut cluster) = (create_repository(), Cluster::start(&[]).await);
    let fault = json!({"method": "PUT", "prefix": "index/", "action": "fail", "probability": 1.0});
    cluster.set_faults(json!([fault])).await;
    let (client, mut trees) = (cluster.create_client(), Vec::new());
    for revision in ["HEAD~10", "HEAD", "HEAD"] {
        let add_tree = |commit: &str, txid| trees.push((txid, repository.read_tree(commit)));
        let directory = repository.0.path();
        git_import::import_repository(&client, TENANT, directory, revision, add_tree)
            .await
            .unwrap();
    }
    let commit_count = repository.run_git("rev-list --first-parent --count HEAD", b"");
    assert_eq!(format!("{}\n", trees.len()).as_bytes(), commit_count);
    // The two large commits take several transactions each, and every other commit takes one.
    let history = read_history(&client, TENANT, "", 0).await.unwrap();
    let extra_txids = history.iter().filter(|(txid, _)| trees.iter().all(|tree| tree.0 != *txid));
    let last_small_txid = trees[trees.len() - 3].0;
    assert_eq!(extra_txids.map(|(txid, _)| *txid > last_small_txid).collect::<Vec<_>>(), [true; 5]);

    verify_nodes(&cluster, &trees).await;
    let record_count: usize = history.iter().map(|(_, changes)| changes.len()).sum();
    assert_eq!(cluster.get_status().await.tail_record_count, record_count as u64);

    cluster.set_faults(json!([])).await;
    cluster.wait_until_indexed().await;
    verify_nodes(&cluster, &trees).await;
    cluster.restart_cold().await;
    verify_nodes(&cluster, &trees).await;
}

#[tokio::test]
async fn import_removes_the_changes_of_an_incomplete_commit_that_was_replaced() {
    let (repository, cluster) = (create_empty_repository(), Cluster::start(&[]).await);
    let (client, directory) = (cluster.create_client(), repository.0.path());
    ["deleted", "edited", "kept"].iter().for_each(|name| repository.write_file(name, name));
    repository.commit_all();
    // The import fails at the last path, which is above the key limit, after one transaction.
    repository.run_steps(&["rm deleted"]);
    repository.write_file("edited", "incomplete");
    (0..1500).for_each(|index| repository.write_file(&format!("many/{index}"), ""));
    repository.write_file(&vec!["z".repeat(200); 6].join("/"), "");
    repository.commit_all();
    git_import::import_repository(&client, TENANT, directory, "HEAD", |_, _| ()).await.unwrap_err();

    repository.run_steps(&["reset --hard HEAD~1"]);
    repository.write_file("replacement", "");
    repository.commit_all();
    let mut trees = Vec::new();
    let add_tree = |commit: &str, txid| trees.push((txid, repository.read_tree(commit)));
    git_import::import_repository(&client, TENANT, directory, "HEAD", add_tree).await.unwrap();
    assert_eq!(trees.len(), 1);
    verify_nodes(&cluster, &trees).await;
    let history = read_history(&client, TENANT, "files/kept", 0).await.unwrap();
    assert_eq!(history.len(), 1, "an unchanged file was written again");
}

#[tokio::test(flavor = "multi_thread")]
async fn transaction_is_refused_after_one_of_another_run() {
    for is_other_run_complete in [true, false] {
        let (repository, cluster) = (create_empty_repository(), Cluster::start(&[]).await);
        let (client, directory) = (cluster.create_client(), repository.0.path());
        for content in ["first", "second"] {
            repository.write_file("file", content);
            repository.commit_all();
        }
        repository.run_steps(&["switch --create other HEAD~1"]);
        (0..1100).for_each(|index| repository.write_file(&format!("many/{index}"), ""));
        if !is_other_run_complete {
            // The other run fails at this path, after one transaction.
            repository.write_file(&vec!["z".repeat(200); 6].join("/"), "");
        }
        repository.commit_all();

        // The other run writes between the two commits of `main`.
        let mut report_count = 0;
        let run_other_import = |_: &str, _| {
            report_count += 1;
            if report_count == 1 {
                let import =
                    git_import::import_repository(&client, TENANT, directory, "other", |_, _| ());
                let result = tokio::task::block_in_place(|| {
                    tokio::runtime::Handle::current().block_on(import)
                });
                assert_eq!(result.is_ok(), is_other_run_complete);
            }
        };
        let result =
            git_import::import_repository(&client, TENANT, directory, "main", run_other_import)
                .await;
        assert!(result.unwrap_err().to_string().contains("another run"));
    }
}
