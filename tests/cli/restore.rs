//! `restore` and `delete --prefix`.

use std::io::{BufRead, BufReader};

use logkv_protocol::v1;
use rustix::process::Signal;
use serde_json::json;

use crate::runner::{Cli, create_rows, format_rows};
use crate::support::{send_signal, sleep_ms, wait_until};

#[tokio::test]
async fn restore_reverts_a_prefix_and_can_be_undone() {
    let cli = Cli::start().await;
    let txid =
        cli.commit_write("txn --put p/changed 1 --put p/removed '' --put p/same 3 --put q 4");
    cli.commit_write("txn --put p/added 5 --put p/changed 6 --delete p/removed --put q 7");
    let (deployed, command) =
        (cli.read_text("scan"), format!("restore --prefix p/ --as-of {txid}"));
    let expected = format!(
        "delete\tp/added\nput\tp/changed\t1\nput\tp/removed\t\n\
         dry run: would write 2 put(s) and 1 delete(s) to restore txid {txid}\n"
    );
    assert_eq!(cli.read_text(&format!("{command} --dry-run")), expected);
    assert_eq!(cli.read_text("scan"), deployed);

    let result = cli.run(&format!("{command} --json")).parse_json();
    assert_eq!(cli.read_text("scan"), "p/changed\t1\np/removed\t\np/same\t3\nq\t7\n");
    assert_eq!(cli.run(&format!("{command} --json")).parse_json()["transaction_count"], 0);
    cli.run(&format!("restore --prefix p/ --as-of {}", result["read_txid"])).expect_success();
    assert_eq!(cli.read_text("scan"), deployed);
    cli.run("restore --prefix p/ --as-of -1h").expect_success();
    assert_eq!(cli.read_text("scan"), "q\t7\n");
}

#[tokio::test]
async fn delete_with_a_prefix_spares_other_keys() {
    let cli = Cli::start().await;
    cli.commit_write("txn --put p 1 --put p/a 2 --put p/b 3 --put q 4");
    let lines = cli.run("delete --prefix p/ --dry-run --json").parse_json_lines();
    assert_eq!(lines[..2], ["p/a", "p/b"].map(|key| json!({"op": "delete", "key": key})));
    assert_eq!(lines[2]["delete_count"], 2);
    cli.run("delete p --dry-run").expect_failure(2, "--dry-run");
    cli.run("delete").expect_failure(2, "KEY");
    assert_eq!(cli.count_keys(), 4);
    cli.run("delete --prefix p/").expect_success();
    assert_eq!(cli.read_text("scan"), "p\t1\nq\t4\n");
}

/// Kills `command` after its first commit, while a write limit holds back the others.
async fn interrupt_command(cli: &Cli, command: &str) {
    let initial_key_count = cli.count_keys();
    cli.run("tenant limits default --writes-per-s 1").expect_success();
    let child = cli.spawn(command);
    wait_until("a transaction commits", async || cli.count_keys() != initial_key_count).await;
    child.interrupt_process();
    cli.run("tenant limits default --writes-per-s unlimited").expect_success();
}

#[tokio::test]
async fn killed_commands_continue_with_the_remaining_keys() {
    const ROW_COUNT: usize = 25_000;
    let cli = Cli::start().await;
    let txid = cli.import_rows(create_rows(0..ROW_COUNT, "v"))["last_txid"].clone();
    let restore = format!("restore --prefix row/ --as-of {txid} --json");
    for (command, count_field, expected) in [
        ("delete --prefix row/ --json", "delete_count", String::new()),
        (&restore, "put_count", format_rows(0..ROW_COUNT, "v")),
    ] {
        interrupt_command(&cli, command).await;
        let remaining_count = cli.run(command).parse_json()[count_field].as_u64().unwrap();
        assert!((1..ROW_COUNT as u64).contains(&remaining_count), "{command}: {remaining_count}");
        assert!(cli.read_text("scan") == expected, "{command}");
    }
}

#[tokio::test]
async fn concurrent_writes_are_kept_and_reported() {
    // A command sends 4,000 keys before its first commit, so no request has the last keys yet.
    const ROW_COUNT: usize = 5000;
    let cli = Cli::start().await;
    let txid = cli.import_rows(create_rows(0..ROW_COUNT, "old"))["last_txid"].clone();
    for (command, equal_write, remaining_rows) in [
        (
            format!("restore --as-of {txid}"),
            "--put row/0004997 old4997",
            format_rows(0..4998, "old"),
        ),
        ("delete".to_owned(), "--delete row/0004997", String::new()),
    ] {
        cli.import_rows(create_rows(0..ROW_COUNT, "new"));
        if !remaining_rows.is_empty() {
            cli.commit_write("delete row/0004999");
        }
        // The command prints its notice after it has chosen its snapshot, and cannot commit yet.
        cli.run("tenant limits default --writes-per-s 0").expect_success();
        let mut child = cli.spawn(&format!("{command} --prefix row/"));
        BufReader::new(child.stderr.as_mut().unwrap()).read_line(&mut String::new()).unwrap();
        send_signal(child.id(), Signal::STOP);
        cli.run("tenant limits default --writes-per-s unlimited").expect_success();
        let own_writes = "--put row/0004998 own4998 --put row/0004999 own4999";
        cli.commit_write(&format!("txn {own_writes} {equal_write}"));
        send_signal(child.id(), Signal::CONT);
        let outcome = child.wait_for_exit();
        outcome.expect_failure(4, "2 key(s)");
        assert!(
            outcome.stdout.starts_with(b"conflict\trow/0004998\nconflict\trow/0004999\nwrote ")
        );
        let expected = remaining_rows + &format_rows(4998..ROW_COUNT, "own");
        assert!(cli.read_text("scan") == expected, "{command}");
    }
}

#[tokio::test]
async fn restore_waits_while_its_own_conditions_have_used_up_the_read_limit() {
    let cli = Cli::start_with(&["--replicas=1"]).await;
    // The diff has 16 pages, and the conditions of each use over 30 s of the limit.
    let write_rows = |value: &str| {
        cli.import_rows(create_rows(0..8000, &value.repeat(1000)))["last_txid"].as_u64().unwrap()
    };
    let txid = write_rows("a");
    let expected = cli.read_text("scan");
    let last_txid = write_rows("b");
    cli.run("tenant limits default --reads-per-s 15").expect_success();
    let child = cli.spawn(&format!("restore --all-keys --as-of {txid}"));
    let has_commit = |status: &v1::Status| status.committed_txid > last_txid + 1;
    cli.cluster.wait_for_status("the restore has committed a transaction", has_commit).await;
    // The next page is requested meanwhile.
    sleep_ms(3000).await;
    cli.run("tenant limits default --reads-per-s unlimited").expect_success();
    child.wait_for_exit().expect_success();
    assert!(cli.read_text("scan") == expected);
}

#[tokio::test]
async fn restore_without_changes_ends_while_writes_are_stopped() {
    let cli = Cli::start().await;
    let txid = cli.commit_write("put key value");
    cli.run("tenant limits default --writes-per-s 0").expect_success();
    let output = cli.read_text(&format!("restore --all-keys --as-of {txid}"));
    assert!(output.starts_with("wrote 0 put(s) and 0 delete(s)"), "{output}");
}

#[tokio::test]
async fn export_import_and_restore_keep_each_time_to_live() {
    let cli = Cli::start().await;
    cli.commit_write("put a old --ttl 2h");
    cli.commit_write("put a permanent");
    let txid = cli.commit_write("put b session --ttl 1h");
    cli.cluster.wait_until_indexed().await;
    cli.commit_write("txn --put a new --put b new");
    cli.run(&format!("restore --all-keys --as-of {txid}")).expect_success();
    cli.run("export --output rows.jsonl").expect_success();
    cli.run("audit rows.jsonl").expect_success();
    cli.run("import rows.jsonl --tenant copy").expect_success();
    let rows = cli.run("export --tenant copy").parse_json_lines();
    let ttls_ms: Vec<_> = rows.iter().map(|row| row["ttl_ms"].as_u64()).collect();
    assert_eq!(ttls_ms, [None, Some(3_600_000)]);
}

#[tokio::test]
async fn restore_reverts_a_change_of_only_the_time_to_live() {
    let cli = Cli::start().await;
    cli.commit_write("txn --put account v --put same v");
    cli.commit_write("put lock v --ttl 1h");
    let txid = cli.commit_write("put session v --ttl 1h");
    for command in ["account v --ttl 1h", "lock v", "same v", "session v --ttl 2h"] {
        cli.commit_write(&format!("put {command}"));
    }
    let result = cli.run(&format!("restore --all-keys --as-of {txid} --json")).parse_json();
    assert_eq!(result["put_count"], 3);
    let rows = cli.run("export").parse_json_lines();
    let ttls_ms: Vec<_> = rows.iter().map(|row| row["ttl_ms"].as_u64()).collect();
    assert_eq!(ttls_ms, [None, Some(3_600_000), None, Some(3_600_000)]);
}

#[tokio::test]
async fn restore_keeps_concurrent_deletes_and_times_to_live() {
    const ROW_COUNT: usize = 15_000;
    let cli = Cli::start().await;
    let txid = cli.import_rows(create_rows(0..ROW_COUNT, "v"))["last_txid"].clone();
    cli.run("delete --prefix row/").expect_success();
    cli.run("tenant limits default --writes-per-s 1").expect_success();
    let child = cli.spawn(&format!("restore --as-of {txid} --prefix row/"));
    // The command has then read the history for its first 10,000 keys, but has not sent the last of them.
    wait_until("a transaction commits", async || cli.count_keys() > 0).await;
    send_signal(child.id(), Signal::STOP);
    cli.run("tenant limits default --writes-per-s unlimited").expect_success();
    cli.commit_write("put row/0009998 v9998 --ttl 1h");
    cli.commit_write("txn --put row/0009999 own --put row/0014999 own");
    cli.commit_write("txn --delete row/0009999 --delete row/0014999");
    send_signal(child.id(), Signal::CONT);
    child.wait_for_exit().expect_failure(4, "3 key(s)");
    let expected = format_rows(0..9999, "v") + &format_rows(10_000..ROW_COUNT - 1, "v");
    assert!(cli.read_text("scan") == expected);
    assert_eq!(cli.read_text("history --key row/0014999").lines().count(), 4);
}

#[tokio::test]
async fn restore_leaves_no_key_in_the_next_tenant_of_a_deleted_name() {
    let cli = Cli::start().await;
    let txid = cli.import_rows(create_rows(0..15_000, "v"))["last_txid"].clone();
    cli.run("delete --prefix row/").expect_success();
    cli.run("tenant limits default --writes-per-s 1").expect_success();
    let child = cli.spawn(&format!("restore --as-of {txid} --prefix row/"));
    // The command has then read the history for its first 10,000 keys, but has not sent the last of them.
    wait_until("a transaction commits", async || cli.count_keys() > 0).await;
    send_signal(child.id(), Signal::STOP);
    cli.run("tenant delete default --destroy-history").expect_success();
    cli.commit_write("put row/own value");
    send_signal(child.id(), Signal::CONT);
    child.wait_for_exit().expect_failure(6, "was deleted");
    assert_eq!(cli.count_keys(), 1);
    assert_eq!(cli.read_text("history").matches("row/").count(), 1);
}

#[tokio::test]
async fn import_writes_no_row_to_the_next_tenant_of_a_deleted_name() {
    let cli = Cli::start().await;
    cli.import_rows(create_rows(0..15_000, "v"));
    cli.run("export --output rows.jsonl").expect_success();
    cli.run("tenant delete default --destroy-history").expect_success();
    cli.run("tenant limits default --writes-per-s 1").expect_success();
    let child = cli.spawn("import rows.jsonl");
    wait_until("a transaction commits", async || cli.count_keys() > 0).await;
    cli.run("tenant delete default --destroy-history").expect_success();
    child.wait_for_exit().expect_failure(6, "was deleted");
    assert_eq!(cli.count_keys(), 0);
}
