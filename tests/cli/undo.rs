//! An undo while transactions of the interrupted command are still in flight.

use logkv_client::{RequestId, v1};
use serde_json::{Value, json};

use crate::runner::{Cli, create_rows};
use crate::support::wait_until;

/// Returns the request ID of the first attempt in any journal.
fn find_request_id(cli: &Cli) -> Option<RequestId> {
    find_request_id_of_kind(cli, "")
}

fn find_request_id_of_kind(cli: &Cli, kind: &str) -> Option<RequestId> {
    std::fs::read_dir(cli.get_path("state")).ok()?.find_map(|entry| {
        let entry =
            entry.ok().filter(|entry| entry.file_name().to_string_lossy().starts_with(kind))?;
        let text = std::fs::read_to_string(entry.path()).ok()?;
        let record: Value = serde_json::from_str(text.lines().nth(1)?).ok()?;
        record["attempt"]["request_id"].as_str()?.parse().ok()
    })
}

fn create_late_request(request_id: RequestId) -> v1::TransactRequest {
    v1::TransactRequest {
        tenant: "default".into(),
        mutations: vec![v1::Mutation::put("row/0000000", "late")],
        request_id: request_id.to_bytes(),
        ..Default::default()
    }
}

#[tokio::test]
async fn transaction_that_arrives_after_the_undo_is_refused() {
    for command in [
        "delete --prefix row/",
        "restore --prefix row/ --as-of 0",
        "import rows.jsonl",
        "import rows.jsonl --state-dir other",
    ] {
        let cli = Cli::start().await;
        let txid = cli.commit_write("put row/0000000 current");
        cli.write_file("rows.jsonl", create_rows(0..1, "imported"));
        cli.run("tenant limits default --writes-per-s 0").expect_success();
        let child = cli.spawn(command);
        wait_until("an attempt is recorded", async || find_request_id(&cli).is_some()).await;
        child.interrupt_process();
        let late_request = create_late_request(find_request_id(&cli).unwrap());
        cli.run("tenant limits default --writes-per-s unlimited").expect_success();
        cli.run(&format!("restore --prefix row/ --as-of {txid}")).expect_success();
        cli.cluster.create_client().transact(late_request).await.unwrap_err();
        assert_eq!(cli.read_text("scan"), "row/0000000\tcurrent\n", "{command}");
        // Only an import resumes from its journal.
        let journal_count = std::fs::read_dir(cli.get_path("state")).unwrap().count();
        assert_eq!(journal_count, usize::from(command.starts_with("import")));
    }
}

#[tokio::test]
async fn undo_without_the_journal_waits_for_a_transaction_that_is_being_uploaded() {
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
async fn unreadable_journal_fails_an_undo_only_until_its_request_ids_have_expired() {
    let cli = Cli::start().await;
    std::fs::create_dir_all(cli.get_path("state")).unwrap();
    // Not even root can open a socket.
    let path = cli.get_path("state/change-default-0.jsonl");
    std::os::unix::net::UnixListener::bind(cli.get_path("s")).unwrap();
    std::fs::rename(cli.get_path("s"), &path).unwrap();
    cli.run("restore --prefix row/ --as-of 0").expect_failure(1, "cannot read");
    let touch = std::process::Command::new("touch").arg("-t202001010000").arg(&path).status();
    assert!(touch.unwrap().success());
    cli.run("restore --prefix row/ --as-of 0").expect_success();
}

#[tokio::test]
async fn import_with_the_journal_of_another_store_is_fenced_on_both_stores() {
    let stores = [Cli::start().await, Cli::start().await];
    let state_directory = stores[0].get_path("state");
    std::fs::create_dir_all(&state_directory).unwrap();
    std::os::unix::fs::symlink(&state_directory, stores[1].get_path("state")).unwrap();
    let mut request_ids = Vec::new();
    for cli in &stores {
        cli.write_file("rows.jsonl", create_rows(0..1, "imported"));
        cli.run("tenant limits default --writes-per-s 0").expect_success();
        let child = cli.spawn("import rows.jsonl");
        cli.cluster
            .wait_for_status("the import is throttled", |status| {
                !status.throttled_tenants.is_empty()
            })
            .await;
        child.interrupt_process();
        request_ids.push(find_request_id_of_kind(cli, "import").unwrap());
    }
    for (cli, request_id) in stores.iter().zip(request_ids) {
        cli.run("tenant limits default --writes-per-s unlimited").expect_success();
        cli.run("restore --prefix row/ --as-of 0").expect_success();
        cli.cluster.create_client().transact(create_late_request(request_id)).await.unwrap_err();
    }
}
