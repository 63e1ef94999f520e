//! `scan`, `diff`, `history` and `watch`.

use std::io::{BufRead, BufReader};

use serde_json::json;

use crate::runner::{Cli, create_rows};

#[tokio::test]
async fn scan_filters_and_groups_keys() {
    let cli = Cli::start().await;
    let txid = cli.commit_write("txn --put a 1 --put b/1 2 --put b/2 3 --put c 4");
    cli.commit_write("put b/1 changed");
    assert_eq!(cli.read_text("scan b/"), "b/1\tchanged\nb/2\t3\n");
    assert_eq!(cli.read_text(&format!("scan --prefix b/ --as-of {txid}")), "b/1\t2\nb/2\t3\n");
    assert_eq!(cli.read_text("scan --delimiter /"), "a\t1\nb/\nc\t4\n");
    assert_eq!(cli.read_text("scan --start-after b/1 --keys-only"), "b/2\nc\n");
    assert_eq!(cli.read_text("scan --reverse --delimiter /"), "c\t4\nb/\na\t1\n");
    assert_eq!(cli.read_text("scan --end-before b/2"), "a\t1\nb/1\tchanged\n");
    assert_eq!(
        cli.read_text("scan --reverse --start-after a --end-before c"),
        "b/2\t3\nb/1\tchanged\n"
    );
    assert_eq!(cli.read_text("scan --tenant other"), "");
    let listing = cli.run(&format!("scan --delimiter / --keys-only --as-of {txid} --json"));
    let items = json!([{"key": "a", "txid": txid}, {"key": "c", "txid": txid}]);
    let expected =
        json!({"read_txid": txid, "items": items, "prefixes": ["b/"], "next_cursor": null});
    assert_eq!(listing.parse_json(), expected);
}

#[tokio::test]
async fn listings_follow_cursors_on_one_snapshot() {
    let cli = Cli::start().await;
    cli.import_rows(create_rows(0..25_000, "v"));
    let commands = ["scan --json", "diff --from 0 --json"];
    let listings = commands.map(|command| {
        let first_part = cli.run(&format!("{command} --limit 10001")).parse_json();
        (command, cli.run(command).parse_json(), first_part)
    });
    cli.commit_write("put later 1");
    for (command, complete, first_part) in listings {
        let cursor = first_part["next_cursor"].as_str().unwrap();
        let second_part = cli.run(&format!("{command} --cursor {cursor}")).parse_json();
        let [items, first_items, second_items] =
            [&complete, &first_part, &second_part].map(|page| page["items"].as_array().unwrap());
        assert_eq!((items.len(), first_items.len()), (25_000, 10_001), "{command}");
        assert!(first_items.iter().chain(second_items).eq(items), "{command}");
        assert_eq!(second_part["next_cursor"], json!(null));
    }
}

#[tokio::test]
async fn diff_shows_both_sides() {
    let cli = Cli::start().await;
    let from = cli.commit_write("txn --put changed 1 --put removed 2 --put same 3");
    let to = cli.commit_write("txn --put added 4 --put changed 5 --delete removed");
    cli.commit_write("delete same");
    let expected = "+\tadded\t4\n-\tchanged\t1\n+\tchanged\t5\n-\tremoved\t2\n";
    assert_eq!(cli.read_text(&format!("diff --from {from} --to {to}")), expected);
    assert_eq!(cli.read_text("diff added --from -1h"), "+\tadded\t4\n");
}

/// Removes the commit time from each line of `history` or `watch`.
fn remove_times(text: &str) -> Vec<String> {
    let remove_time = |line: &str| {
        let mut fields: Vec<&str> = line.split('\t').collect();
        fields.remove(1);
        fields.join(" ")
    };
    text.lines().map(remove_time).collect()
}

#[tokio::test]
async fn history_replays_a_range() {
    let cli = Cli::start().await;
    let [first, second, third] = ["put a 1", "txn --put ab 2 --delete a", "put b 3"]
        .map(|command| cli.commit_write(command));
    let read_history = |options: &str| remove_times(&cli.read_text(&format!("history {options}")));
    assert_eq!(read_history("--key a"), [format!("{first} put a 1"), format!("{second} delete a")]);
    assert_eq!(read_history(&format!("--after {second}")), [format!("{third} put b 3")]);
    assert_eq!(read_history(&format!("a --after -1h --through {first}")).len(), 1);
    let lines = cli.run("history --prefix a --json").parse_json_lines();
    let changes = json!([{"op": "put", "key": "ab", "value": "2"}, {"op": "delete", "key": "a"}]);
    assert_eq!(lines[1]["changes"], changes);
    assert_eq!(lines[2..], [json!({"through_txid": third})]);
    let limited = cli.run("history --limit 1 --json").parse_json_lines();
    assert_eq!(limited[1..], [json!({"through_txid": first})]);
}

#[tokio::test]
async fn watch_follows_changes_across_a_handoff_and_resumes() {
    let cli = Cli::start().await;
    let start_txid = cli.commit_write("put a/old 0");
    let mut watch = cli.spawn("watch --prefix a/ --limit 2");
    let mut notice = String::new();
    BufReader::new(watch.stderr.as_mut().unwrap()).read_line(&mut notice).unwrap();
    assert_eq!(notice, format!("watching tenant default after txid {start_txid}\n"));
    let first = cli.commit_write("put a/1 1");
    cli.commit_write("put b 2");
    cli.run("handoff").expect_success();
    let second = cli.commit_write("delete a/1");
    let expected = [format!("{first} put a/1 1"), format!("{second} delete a/1")];
    assert_eq!(remove_times(watch.wait_for_exit().expect_success()), expected);
    let resumed = cli.run(&format!("watch --key a/1 --after {first} --limit 1 --json"));
    assert_eq!(resumed.parse_json()["txid"], second);
}

#[tokio::test]
async fn batch_get_lists_the_present_keys_in_request_order() {
    let cli = Cli::start().await;
    let txid = cli.commit_write("txn --put a 1 --put b 2");
    cli.commit_write("put b changed");
    assert_eq!(cli.read_text("batch-get b absent a"), "b\tchanged\na\t1\n");
    let listing = cli.run(&format!("batch-get b --as-of {txid} --json")).parse_json();
    assert_eq!(
        listing,
        json!({"read_txid": txid, "items": [{"key": "b", "value": "2", "txid": txid}]})
    );
}
