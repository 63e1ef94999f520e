//! An undo while transactions of the interrupted command are still in flight.

use logkv_client::{RequestId, v1};
use serde_json::{Value, json};

use crate::runner::{Cli, create_rows};
use crate::support::wait_until;

/// Returns the request ID of the first attempt in any journal.
fn find_request_id(cli: &Cli) -> Option<RequestId> {
    std::fs::read_dir(cli.get_path("state")).ok()?.find_map(|entry| {
        let text = std::fs::read_to_string(entry.ok()?.path()).ok()?;
        let record: Value = serde_json::from_str(text.lines().nth(1)?).ok()?;
        record["attempt"]["request_id"].as_str()?.parse().ok()
    })
}

#[tokio::test]
async fn transaction_that_arrives_after_the_undo_is_refused() {
    for command in ["delete --prefix row/", "restore --prefix row/ --as-of 0", "import rows.jsonl"]
    {
        let cli = Cli::start().await;
        let txid = cli.commit_write("put row/0000000 current");
        cli.write_file("rows.jsonl", create_rows(0..1, "imported"));
        cli.run("tenant limits default --writes-per-s 0").expect_success();
        let child = cli.spawn(command);
        wait_until("an attempt is recorded", async || find_request_id(&cli).is_some()).await;
        child.interrupt_process();
        let late_request = v1::TransactRequest {
            tenant: "default".into(),
            mutations: vec![v1::Mutation::put("row/0000000", "late")],
            request_id: find_request_id(&cli).unwrap().to_bytes(),
            ..Default::default()
        };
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
