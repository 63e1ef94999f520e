//! `audit`.

use serde_json::{Value, json};

use crate::runner::{Cli, Outcome, create_rows};
use crate::support::wait_until;

fn audit_lines(cli: &Cli, options: &str, lines: &[Value]) -> Outcome {
    let text: String = lines.iter().map(|line| format!("{line}\r\n")).collect();
    cli.run_with_input(&format!("audit {options}"), text)
}

#[tokio::test]
async fn first_missing_added_or_changed_transaction_is_named() {
    let cli = Cli::start().await;
    let txids = ["a 1", "a 2", "a 3", "b 4", "a 5"]
        .map(|row| cli.commit_write(&format!("put {row} --tenant acme")));
    // The output of `history` names no tenant or prefix.
    let files = [("export --history", ""), ("history --json", "--tenant acme --prefix a")].map(
        |(command, options)| {
            (cli.run(&format!("{command} --tenant acme --prefix a")).parse_json_lines(), options)
        },
    );
    cli.commit_write("put a later --tenant acme");
    for (lines, options) in files {
        assert!(audit_lines(&cli, options, &lines).expect_success().contains(": 4 transaction(s)"));
        let audit_edit = |edit_lines: &dyn Fn(&mut Vec<Value>), txid: u64, expected: &str| {
            let mut lines = lines.clone();
            edit_lines(&mut lines);
            let outcome = audit_lines(&cli, "--tenant acme --prefix a", &lines);
            outcome.expect_failure(1, &format!("transaction {txid} {expected}"));
        };
        for (index, txid) in [(0, txids[0]), (1, txids[1]), (3, txids[4])] {
            audit_edit(&|lines| drop(lines.remove(index)), txid, "is missing");
        }
        audit_edit(&|lines| lines.truncate(2), txids[2], "is missing");
        audit_edit(&|lines| lines.insert(2, lines[1].clone()), txids[1], "was added at line 3");
        audit_edit(&|lines| lines.insert(3, json!({"txid": txids[3]})), txids[3], "was added");
        for field in ["writer", "commit_time", "request_id", "changes", "note"] {
            let expected = format!("was changed at line 2, in {field}");
            audit_edit(&|lines| lines[1][field] = "edited".into(), txids[1], &expected);
        }
        audit_lines(&cli, options, &[&lines[..], &lines[1..2]].concat())
            .expect_failure(2, "follows the end");
        assert_ne!(audit_lines(&cli, options, &lines[..4]).exit_code, Some(0));
    }
}

#[tokio::test]
async fn snapshot_is_compared_at_its_txid() {
    let cli = Cli::start().await;
    cli.import_rows(create_rows(0..12_000, "v"));
    let mut lines = cli.run("export").parse_json_lines();
    cli.commit_write("delete row/0000005");
    assert_eq!(audit_lines(&cli, "--json", &lines).parse_json()["row_count"], 12_000);
    audit_lines(&cli, "--tenant other", &lines).expect_failure(2, "is of tenant \"default\"");
    audit_lines(&cli, "--after 1", &lines).expect_failure(2, "--after has no effect");
    audit_lines(&cli, "", &[]).expect_failure(2, "expected a transaction");
    lines[11_000]["value"] = "edited".into();
    let outcome = audit_lines(&cli, "--json", &lines);
    outcome.expect_failure(1, "was changed");
    let expected =
        json!({"kind": "changed", "key": "row/0011000", "line": 11_001, "fields": ["value"]});
    assert_eq!(serde_json::from_slice::<Value>(&outcome.stdout).unwrap()["mismatch"], expected);
}

#[tokio::test]
async fn expired_transactions_are_skipped_only_on_request() {
    let cli = Cli::start().await;
    let [first_txid, _] = ["put a 1", "put a 2"].map(|command| cli.commit_write(command));
    let lines = cli.run("export --history").parse_json_lines();
    let result = audit_lines(&cli, &format!("--after {first_txid} --json"), &lines).parse_json();
    assert_eq!([&result["skipped_count"], &result["row_count"]], [1, 1]);
    let plain_lines = cli.run("history --json").parse_json_lines();
    cli.run("retention 2s --destroy-history").expect_success();
    // Each node learns the floor by itself, and the audit may use any replica.
    for url in cli.get_node_urls() {
        let old_read = format!("get a --as-of {first_txid} --direct --endpoint {url}");
        wait_until("the history expires", async || cli.run(&old_read).exit_code == Some(6)).await;
    }
    for lines in [lines, plain_lines] {
        audit_lines(&cli, "", &lines).expect_failure(6, "--after");
    }
}
