//! Times below the floor of a tenant that has a retention of its own.

use serde_json::Value;

use crate::runner::Cli;
use crate::support::wait_until;

#[tokio::test]
async fn expired_time_names_the_floor_of_the_tenant_and_its_time() {
    let cli = Cli::start().await;
    cli.run("tenant retention default 1s --destroy-history").expect_success();
    cli.commit_write("put key old");
    let commit = cli.run("put key new --json").parse_json();
    let read_error = |command: &str| {
        let stderr = cli.run(&format!("{command} --json")).stderr;
        serde_json::from_str::<Value>(&stderr).unwrap_or_default()["error"].take()
    };
    for command in ["get key --as-of -1h", "diff --from -1h", "history --after -1h"] {
        let has_floor = async || read_error(command)["retention_floor_txid"] == commit["txid"];
        wait_until("the floor reaches the last write", has_floor).await;
        let has_time = async || read_error(command)["earliest_time"] == commit["commit_time"];
        wait_until("the error names the time of that write", has_time).await;
    }
    assert_eq!(cli.read_text(&format!("get key --as-of {}", commit["commit_time"])), "new");
}
