//! A bulk command while transactions of an interrupted or a running one are still in flight.

use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio_util::task::AbortOnDropHandle;

use crate::runner::{Cli, RunningCommand, create_rows, format_rows};
use crate::support::wait_until;

/// A [`HoldingProxy`] holds the requests that contain this text.
const MARKER: &str = "marker";

#[derive(Clone, Copy, Default)]
struct ProxyState {
    has_request: bool,
    is_released: bool,
    has_fence_refusal: bool,
}

/// Holds a transaction as a paused node does, also after its command has ended.
struct HoldingProxy {
    state: watch::Sender<ProxyState>,
    _task: AbortOnDropHandle<()>,
}

async fn forward_connection(
    mut client: TcpStream,
    target: String,
    state: watch::Sender<ProxyState>,
) {
    let mut server = TcpStream::connect(target).await.unwrap();
    let ((mut client_input, mut client_output), (mut server_input, mut server_output)) =
        (client.split(), server.split());
    let forward_requests = async {
        let mut buffer = vec![0; 1 << 16];
        while let Ok(length @ 1..) = client_input.read(&mut buffer).await {
            if String::from_utf8_lossy(&buffer[..length]).contains(MARKER) {
                state.send_modify(|state| state.has_request = true);
                state.subscribe().wait_for(|state| state.is_released).await.unwrap();
            }
            server_output.write_all(&buffer[..length]).await.ok();
        }
    };
    let forward_responses = async {
        let mut buffer = vec![0; 1 << 16];
        while let Ok(length @ 1..) = server_input.read(&mut buffer).await {
            let is_refusal = String::from_utf8_lossy(&buffer[..length]).contains("was fenced");
            state.send_modify(|state| state.has_fence_refusal |= is_refusal);
            client_output.write_all(&buffer[..length]).await.ok();
        }
    };
    tokio::join!(forward_requests, forward_responses);
}

impl HoldingProxy {
    /// Starts `command` with a state directory of its own, and returns once its transaction is held.
    async fn hold_command(cli: &Cli, command: &str) -> (Self, RunningCommand) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        let (state, target) =
            (watch::Sender::default(), cli.get_node_urls()[0].replace("http://", ""));
        let task_state = state.clone();
        let task = tokio::spawn(async move {
            let mut connections = JoinSet::new();
            while let Ok((stream, _)) = listener.accept().await {
                connections.spawn(forward_connection(stream, target.clone(), task_state.clone()));
            }
        });
        let mut command =
            cli.create_command(&format!("{command} --direct --endpoint http://{address}"));
        command.env("LOGKV_TOKEN", cli.cluster.read_description().admin_token);
        let child = RunningCommand::start(command.env("LOGKV_STATE_DIR", cli.get_path("other")));
        wait_until("the transaction is held", async || state.borrow().has_request).await;
        (Self { state, _task: AbortOnDropHandle::new(task) }, child)
    }

    fn release_requests(&self) {
        self.state.send_modify(|state| state.is_released = true);
    }

    async fn wait_for_fence_refusal(&self) {
        wait_until("a fence refuses it", async || self.state.borrow().has_fence_refusal).await;
    }
}

#[tokio::test]
async fn transaction_that_arrives_after_the_undo_is_refused() {
    for command in ["delete --prefix row/", "restore --all-keys --as-of 0", "import rows.jsonl"] {
        let cli = Cli::start().await;
        let txid = cli.commit_write(&format!("put row/{MARKER} current"));
        cli.write_file("rows.jsonl", create_rows(0..1, MARKER));
        let token = cli.read_text("token create --scope write --prefix row/");
        let (proxy, child) = HoldingProxy::hold_command(&cli, command).await;
        child.interrupt_process();
        cli.run(&format!("restore --prefix row/ --as-of {txid} --token {token}")).expect_success();
        proxy.release_requests();
        proxy.wait_for_fence_refusal().await;
        assert_eq!(cli.read_text("scan"), format!("row/{MARKER}\tcurrent\n"), "{command}");
        assert_eq!(cli.read_text("history").lines().count(), 1, "{command}");
    }
}

#[tokio::test]
async fn late_transaction_of_a_killed_import_does_not_overwrite_the_next_import() {
    let cli = Cli::start().await;
    // The next import reaches this key only after it has widened its fence.
    cli.write_file("rows.jsonl", create_rows(1500..1501, MARKER));
    let (proxy, child) = HoldingProxy::hold_command(&cli, "import rows.jsonl").await;
    child.interrupt_process();
    cli.import_rows(create_rows(0..2000, "second"));
    proxy.release_requests();
    proxy.wait_for_fence_refusal().await;
    assert!(cli.read_text("scan") == format_rows(0..2000, "second"));
    cli.run("import rows.jsonl --state-dir other").expect_success();
    assert_eq!(cli.read_text("scan --prefix row/0001500"), format_rows(1500..1501, MARKER));
}

#[tokio::test]
async fn running_import_commits_once_beside_the_fence_of_another_command() {
    for prefix in ["row/", "unrelated/"] {
        let cli = Cli::start().await;
        cli.write_file("rows.jsonl", create_rows(0..1, MARKER));
        let (proxy, child) = HoldingProxy::hold_command(&cli, "import rows.jsonl").await;
        cli.run(&format!("delete --prefix {prefix}")).expect_success();
        proxy.release_requests();
        tokio::task::spawn_blocking(|| child.wait_for_exit()).await.unwrap().expect_success();
        assert_eq!(proxy.state.borrow().has_fence_refusal, prefix == "row/");
        assert_eq!(cli.read_text("scan"), format_rows(0..1, MARKER));
        assert_eq!(cli.read_text("history").lines().count(), 1);
    }
}

#[tokio::test]
async fn fence_needs_a_token_that_writes_its_whole_prefix() {
    let cli = Cli::start().await;
    for (options, cause) in [("write --prefix row/", "outside prefix"), ("read", "expected write")]
    {
        let token = cli.read_text(&format!("token create --scope {options}"));
        cli.run(&format!("delete --prefix row --token {token}")).expect_failure(5, cause);
    }
}

#[tokio::test]
async fn link_to_an_unreadable_journal_fails_no_command() {
    let cli = Cli::start().await;
    std::fs::create_dir_all(cli.get_path("state")).unwrap();
    let path = cli.get_path("state/import-default-0.jsonl");
    std::os::unix::fs::symlink(&path, &path).unwrap();
    cli.import_rows(create_rows(0..1, "value"));
    cli.run("restore --prefix row/ --as-of 0").expect_success();
    assert_eq!(cli.read_text("scan"), "");
}

#[tokio::test]
async fn undo_waits_for_a_transaction_that_is_being_uploaded() {
    let cli = Cli::start().await;
    let txid = cli.commit_write("put row/0 current");
    cli.cluster.wait_until_indexed().await;
    let delay = json!({"method": "PUT", "prefix": "log/", "action": "delay", "delay_ms": 2000});
    cli.cluster.set_faults(json!([delay])).await;
    let delete = cli.spawn("delete row/0");
    // The tail includes a transaction during its upload.
    cli.cluster
        .wait_for_status("the delete has arrived", |status| status.tail_record_count > 0)
        .await;
    cli.cluster.set_faults(json!([])).await;
    cli.run(&format!("restore --prefix row/ --as-of {txid}")).expect_success();
    delete.wait_for_exit().expect_success();
    assert_eq!(cli.read_text("scan"), "row/0\tcurrent\n");
    assert_eq!(cli.read_text("history").lines().count(), 3);
}

#[tokio::test]
async fn killed_command_with_json_has_printed_its_undo_point() {
    for command in ["delete --prefix row/ --json", "restore --all-keys --as-of 0 --json"] {
        let cli = Cli::start().await;
        let txid = cli.commit_write(&format!("put row/{MARKER} current"));
        let (_proxy, mut child) = HoldingProxy::hold_command(&cli, command).await;
        child.kill().unwrap();
        let notice: serde_json::Value =
            serde_json::from_str(&child.wait_for_exit().stderr).unwrap();
        assert_eq!(notice["notice"]["read_txid"], txid, "{command}");
    }
}
