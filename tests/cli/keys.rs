//! `put`, `get`, `delete` and `txn`.

use logkv_protocol::limits::MAX_VALUE_BYTES;
use logkv_protocol::{RequestId, Timestamp};
use serde_json::json;

use crate::runner::Cli;

#[tokio::test]
async fn values_pass_through_pipes_and_files_exactly() {
    let cli = Cli::start().await;
    let all_bytes: Vec<u8> = (0..=255).cycle().take(MAX_VALUE_BYTES).collect();
    for value in [&all_bytes[..], b"", b"\xef\xbb\xbf line\r\n\n"] {
        cli.run_with_input("put piped", value).expect_success();
        assert_eq!(cli.run("get piped").stdout, value);
        cli.write_file("value", value);
        cli.run("put copied --file value").expect_success();
        assert_eq!(cli.run("get copied").stdout, value);
    }
    let txid = cli.run_with_input("put binary - --json", b"\xff").parse_json()["txid"].clone();
    let expected =
        json!({"key": "binary", "value_base64": "/w==", "txid": txid, "read_txid": txid});
    assert_eq!(cli.run("get binary --json").parse_json(), expected);
    cli.run("put negative -5").expect_success();
    assert_eq!(cli.read_text("get negative"), "-5");
    cli.run_with_input("put large", vec![0; MAX_VALUE_BYTES + 1]).expect_failure(2, "1048576");
    cli.run("get large").expect_failure(3, "not_found");
}

#[tokio::test]
async fn reads_accept_txids_and_times() {
    let cli = Cli::start().await;
    let first = cli.run("put color blue --json").parse_json();
    let (txid, time) = (&first["txid"], first["commit_time"].as_str().unwrap());
    let deletion_txid = cli.commit_write("delete color");
    cli.run("get color").expect_failure(3, r#"key "color" of tenant "default" has no value"#);
    assert_eq!(cli.read_text(&format!("get color --as-of {txid}")), "blue");
    assert_eq!(cli.read_text(&format!("get color --as-of {time}")), "blue");
    cli.run("get color --as-of -24h").expect_failure(3, "at txid 0");
    cli.run("get color --as-of yesterday").expect_failure(2, "RFC 3339");
    let future = cli.run(&format!("get color --as-of {} --json", deletion_txid + 1000));
    future.expect_failure(6, "committed_txid");
    let body: serde_json::Value = serde_json::from_str(&future.stderr).unwrap();
    assert_eq!(body["error"]["code"], "future_txid");
    assert_eq!(body["error"]["committed_txid"], deletion_txid);
}

#[tokio::test]
async fn conditions_and_request_ids_guard_writes() {
    let cli = Cli::start().await;
    let txid = cli.commit_write("put lock first --if-absent");
    cli.run("put lock second --if-absent").expect_failure(4, "condition_failed");
    cli.run(&format!("delete lock --if-txid {}", txid + 1)).expect_failure(4, "condition_failed");
    cli.commit_write(&format!("put lock second --if-txid {txid}"));
    assert_eq!(cli.read_text("get lock"), "second");
    let request_id = RequestId::new(Timestamp::from(std::time::SystemTime::now()), 7);
    let command = format!("put once 1 --request-id {request_id}");
    assert_eq!(cli.commit_write(&command), cli.commit_write(&command));
}

#[tokio::test]
async fn transactions_come_from_options_or_json() {
    let cli = Cli::start().await;
    let txid = cli.commit_write("txn --if a 0 --put a 1 --put b -2");
    cli.run("txn --if a 0 --delete b").expect_failure(4, "condition_failed");
    cli.run("txn --if a first --delete b").expect_failure(2, r#"TXID "first""#);
    cli.run("txn --if-unchanged a 0 --delete b").expect_failure(4, "under prefix");
    cli.run("txn --if-unchanged '' 0 --delete b").expect_failure(4, "under prefix");
    cli.commit_write(&format!("txn --if-unchanged a {txid} --delete c"));
    assert_eq!(cli.read_text("scan"), "a\t1\nb\t-2\n");
    let body = json!({
        "conditions": [{"key": "a", "txid": txid}],
        "mutations": [{"op": "delete", "key": "a"}, {"op": "put", "key": "c", "value": "3"}],
    });
    let misspelled = body.to_string().replace("conditions", "condition");
    cli.run_with_input("txn", misspelled).expect_failure(2, "unknown field `condition`");
    cli.write_file("txn.json", format!("\u{feff}{body:#}\n").replace('\n', "\r\n"));
    cli.commit_write("txn txn.json");
    assert_eq!(cli.read_text("scan"), "b\t-2\nc\t3\n");
}

#[tokio::test]
async fn add_prints_its_result_and_keeps_its_bounds() {
    let cli = Cli::start().await;
    assert_eq!(cli.read_text("add stock 5"), "5\n");
    assert_eq!(cli.read_text("add stock -7 --min -2"), "-2\n");
    cli.run("add stock -1 --min -2").expect_failure(4, "its value -2 plus delta -1");
    cli.run("add stock -9223372036854775807").expect_failure(4, "to be from -9223372036854775808");
    cli.run("add stock 1 --min 2 --max 1").expect_failure(2, "min <= max");
    cli.run("txn --add stock 1 --put stock 2").expect_failure(2, "twice");
    let commit = cli.run("txn --add stock 3 --put name x --add count -1 --json").parse_json();
    let expected = json!([{"key": "stock", "value": "1"}, {"key": "count", "value": "-1"}]);
    assert_eq!(commit["results"], expected);
    cli.run("txn --add stock 1 --add name 1").expect_failure(4, "decimal 64-bit integer");
    assert_eq!(cli.read_text("get stock"), "1");
}

#[tokio::test]
async fn puts_adds_and_imported_rows_expire() {
    let cli = Cli::start().await;
    cli.run("put a 1 --ttl 0s").expect_failure(2, "ttl_ms 0");
    cli.run("put a 1 --ttl 10ms").expect_success();
    cli.run("add b 1 --ttl 10ms").expect_success();
    cli.import_rows(r#"[{"key": "c", "value": "1", "ttl_ms": 10}, {"key": "d", "value": "1"}]"#);
    crate::support::wait_until("three keys have expired", async || cli.count_keys() == 1).await;
    let history = cli.run("history --key a --json").parse_json_lines();
    assert_eq!(
        history[0]["changes"],
        json!([{"op": "put", "key": "a", "value": "1", "ttl_ms": 10}])
    );
    assert_eq!(history[1]["changes"][0], json!({"op": "delete", "key": "a"}));
    assert_eq!(history[1]["writer"], "expiry");
}
