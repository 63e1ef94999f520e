//! `import`.

use std::io::Write;
use std::time::Duration;

use logkv_protocol::limits::{MAX_KEY_BYTES, MAX_REQUEST_ID_AGE, MAX_VALUE_BYTES};
use rustix::process::Signal;
use serde_json::json;

use crate::runner::{Cli, create_rows, format_rows};
use crate::support::{send_signal, wait_until};

/// The rows that an import reads before it writes any.
const CHUNK_ROWS: usize = 50_000;
const ROW_COUNT: usize = CHUNK_ROWS + 5000;

#[tokio::test]
async fn spellings_of_one_file_give_the_same_keys() {
    let cli = Cli::start().await;
    let clean = "{\"key\": \"é\", \"value\": \"a\\r\\n\"}\n{\"key\":\"b\",\"value_base64\":\"/w==\",\"txid\":9}\n";
    let utf16 = format!("\u{feff}{clean}").encode_utf16().flat_map(u16::to_le_bytes).collect();
    let variants: [Vec<u8>; 6] = [
        clean.into(),
        clean.trim_end().into(),
        format!("\u{feff}{}", clean.replace('\n', "\r\n")).into(),
        format!("\n{}", clean.replace('\n', " \n\t\r\n\n")).into(),
        clean.replace('{', "\u{feff}{").into(),
        utf16,
    ];
    for (index, variant) in variants.into_iter().enumerate() {
        cli.run_with_input(&format!("import --tenant t{index}"), variant).expect_success();
        assert_eq!(cli.read_text(&format!("scan --tenant t{index}")), "b\t\\xff\né\ta\\r\\n\n");
    }
    cli.run("import").expect_failure(2, "the input has no rows");
    assert_eq!(cli.run("import --allow-empty --json").parse_json()["row_count"], 0);
}

#[tokio::test]
async fn invalid_line_is_named_and_nothing_is_written() {
    let cli = Cli::start().await;
    let create_row = |key_bytes, value_bytes| {
        json!({"key": "k".repeat(key_bytes), "value": "v".repeat(value_bytes)}).to_string()
    };
    let cases: [(&[u8], &str); 12] = [
        (br#"{"key": "a", "value": "1""#, "EOF while parsing"),
        (br#"{"value": "1"}"#, "missing field `key`"),
        (br#"{"key": "a"}"#, "exactly one of value and value_base64"),
        (br#"{"key": "a", "value": 1}"#, "expected a string"),
        (br#"{"key": "a", "value_base64": "*"}"#, "Base64"),
        (br#"["a", "1", null]"#, "one JSON object per line"),
        (b"{\"key\": \"a\", \"value\": \"\xe9\"}", "invalid unicode"),
        (b"{\"key\": \"a\", \"value\": \"\"}\r{}", "not CR"),
        (&create_row(0, 1).into_bytes(), "key is empty"),
        (&create_row(MAX_KEY_BYTES + 1, 1).into_bytes(), "key has 1025 bytes"),
        (&create_row(1, MAX_VALUE_BYTES + 1).into_bytes(), "value has 1048577 bytes"),
        (&create_row(1, 9 * MAX_VALUE_BYTES).into_bytes(), "the line is longer"),
    ];
    for (line, expected_message) in cases {
        cli.write_file("rows.jsonl", [create_rows(0..1, "v").as_bytes(), b"\n", line].concat());
        for command in ["import rows.jsonl", "import rows.jsonl --dry-run"] {
            let outcome = cli.run(command);
            outcome.expect_failure(2, "line 3 of rows.jsonl");
            outcome.expect_failure(2, expected_message);
        }
    }
    let dry_run = cli.run_with_input("import --dry-run", create_rows(0..3, "v"));
    assert_eq!(dry_run.expect_success(), "dry run: 3 rows are valid\n");
    assert_eq!(cli.read_text("history"), "");
}

#[tokio::test]
async fn repeated_keys_keep_their_order() {
    let cli = Cli::start().await;
    let rows: String = (0..3).map(|round| create_rows(0..40_000, &format!("r{round}-"))).collect();
    let result = cli.import_rows(&rows);
    assert!(cli.read_text("scan") == format_rows(0..40_000, "r2-"));
    let last_txid = cli.run("status --json").parse_json()["committed_txid"].clone();
    assert_eq!((&result["row_count"], &result["last_txid"]), (&json!(120_000), &last_txid));

    let versions: String = (0..20).map(|round| create_rows(0..3, &format!("r{round}-"))).collect();
    cli.run_with_input("import --keep-versions --tenant all", versions).expect_success();
    let history = cli.read_text("history --key row/0000001 --tenant all");
    let values = history.lines().map(|line| line.rsplit('\t').next().unwrap());
    assert!(values.eq((0..20).map(|round| format!("r{round}-1"))), "{history}");
}

/// Sends `rows` to an import without ending its input, and kills it once `is_due` returns true.
async fn interrupt_import(cli: &Cli, options: &str, rows: &str, is_due: impl Fn() -> bool) {
    let mut import = cli.spawn(&format!("import {options}"));
    import.stdin.as_mut().unwrap().write_all(rows.as_bytes()).unwrap();
    wait_until("the import reaches the point of interruption", async || is_due()).await;
    import.interrupt_process();
}

fn count_journal_lines(cli: &Cli) -> usize {
    let journals = std::fs::read_dir(cli.get_path("state")).into_iter().flatten();
    journals
        .map(|entry| std::fs::read_to_string(entry.unwrap().path()).unwrap().lines().count())
        .sum()
}

fn assert_each_row_is_written_once(cli: &Cli) {
    assert!(cli.read_text("scan") == format_rows(0..ROW_COUNT, "v"));
    assert_eq!(cli.read_text("history").lines().count(), ROW_COUNT);
    assert_eq!(count_journal_lines(cli), 0);
}

#[tokio::test]
async fn killed_import_resumes_with_a_prefix_token() {
    let cli = Cli::start().await;
    let token = cli.read_text("token create --scope write --prefix row/");
    let (options, rows) = (format!("--token {token}"), create_rows(0..ROW_COUNT, "v"));
    interrupt_import(&cli, &options, &rows, || cli.count_keys() == CHUNK_ROWS).await;
    cli.write_file("rows.jsonl", rows);
    let result = cli.run(&format!("import rows.jsonl --json {options}")).parse_json();
    assert_eq!(result["resumed_count"], CHUNK_ROWS);
    assert_each_row_is_written_once(&cli);
}

#[tokio::test]
async fn transactions_in_flight_at_the_kill_are_not_repeated() {
    let cli = Cli::start().await;
    let rows = create_rows(0..ROW_COUNT, "v");
    let delay = json!({"method": "PUT", "prefix": "log/", "action": "delay", "delay_ms": 1500});
    cli.cluster.set_faults(json!([delay])).await;
    interrupt_import(&cli, "", &rows, || count_journal_lines(&cli) > 16).await;
    cli.cluster.set_faults(json!([])).await;
    cli.import_rows(&rows);
    assert_each_row_is_written_once(&cli);
}

/// Imports the first chunk, and stops at an invalid last line.
fn import_first_chunk(cli: &Cli) {
    let outcome = cli.run_with_input("import", create_rows(0..ROW_COUNT - 1, "v") + "{");
    outcome.expect_failure(2, &format!("line {ROW_COUNT} of standard input"));
    outcome.expect_failure(2, &format!("only the first {CHUNK_ROWS} lines were imported"));
}

#[tokio::test]
async fn corrected_input_resumes() {
    let cli = Cli::start().await;
    import_first_chunk(&cli);
    assert_eq!(cli.import_rows(create_rows(0..ROW_COUNT, "v"))["resumed_count"], CHUNK_ROWS);
    assert_each_row_is_written_once(&cli);
}

#[tokio::test]
async fn resumed_import_rewrites_what_was_changed_since() {
    let cli = Cli::start().await;
    let rows = create_rows(0..ROW_COUNT, "v");
    import_first_chunk(&cli);
    cli.commit_write("delete row/0020500");
    assert_eq!(cli.import_rows(&rows)["resumed_count"], 20_000);
    assert!(cli.read_text("scan") == format_rows(0..ROW_COUNT, "v"));

    import_first_chunk(&cli);
    assert_eq!(
        cli.run_with_input("import --restart --json", &rows).parse_json()["resumed_count"],
        0
    );
}

#[tokio::test]
async fn journal_of_another_store_or_input_skips_nothing() {
    let (cli, other) = (Cli::start().await, Cli::start().await);
    let rows = create_rows(0..ROW_COUNT, "v");
    import_first_chunk(&cli);
    let command = format!("import --state-dir {:?}", cli.get_path("state"));
    other.run_with_input(&command, &rows).expect_success();
    assert_each_row_is_written_once(&other);

    for changed_rows in [rows.replace("\"v30000\"", "\"changed\""), create_rows(0..2000, "v")] {
        import_first_chunk(&cli);
        cli.write_file("rows.jsonl", changed_rows);
        cli.run("import rows.jsonl").expect_failure(1, "the input differs");
        assert_eq!(cli.run("import rows.jsonl --json").parse_json()["resumed_count"], 0);
    }
}

#[tokio::test]
async fn delete_with_which_release_0_3_ended_an_attempt_is_not_its_commit() {
    let cli = Cli::start().await;
    cli.run("tenant limits default --writes-per-s 0").expect_success();
    cli.write_file("rows.jsonl", create_rows(0..1, "v"));
    interrupt_import(&cli, "rows.jsonl", "", || count_journal_lines(&cli) > 1).await;
    // Its fence ends an attempt that is still in flight.
    cli.run("delete --prefix row/").expect_success();
    cli.run("tenant limits default --writes-per-s unlimited").expect_success();
    let path = std::fs::read_dir(cli.get_path("state")).unwrap().next().unwrap().unwrap().path();
    let journal = std::fs::read_to_string(path).unwrap();
    let record: serde_json::Value = serde_json::from_str(journal.lines().last().unwrap()).unwrap();
    let request_id = record["attempt"]["request_id"].as_str().unwrap();
    cli.commit_write(&format!("delete row/0000000.import-fence-0 --request-id {request_id}"));
    cli.run("import rows.jsonl").expect_success();
    assert_eq!(cli.read_text("scan"), format_rows(0..1, "v"));
}

#[tokio::test]
async fn import_waits_while_it_is_throttled() {
    let cli = Cli::start().await;
    cli.run("tenant limits default --writes-per-s 0").expect_success();
    cli.write_file("rows.jsonl", create_rows(0..ROW_COUNT, "v"));
    let mut import = cli.spawn("import rows.jsonl --timeout 2s");
    wait_until("the import has sent its first window", async || count_journal_lines(&cli) > 16)
        .await;
    // Together these outlast the import's own timeout.
    for _ in 0..2 {
        cli.run("put probe 1 --timeout 2s").expect_failure(7, "throttled");
    }
    assert!(import.try_wait().unwrap().is_none());
    cli.run("tenant limits default --writes-per-s unlimited").expect_success();
    import.wait_for_exit().expect_success();
    assert_each_row_is_written_once(&cli);
}

#[tokio::test]
async fn import_continues_while_the_sequencer_and_the_nodes_are_killed() {
    let cli = Cli::start().await;
    cli.cluster.wait_for_standby().await;
    let delay = json!({"method": "PUT", "prefix": "log/", "action": "delay", "delay_ms": 1500});
    cli.cluster.set_faults(json!([delay])).await;
    cli.write_file("rows.jsonl", create_rows(0..ROW_COUNT, "v"));
    let mut import = cli.spawn("import rows.jsonl");
    wait_until("the import has sent its first window", async || count_journal_lines(&cli) > 16)
        .await;
    let sequencer_id = cli.cluster.get_active_sequencer().await.pid;
    assert!(import.try_wait().unwrap().is_none());
    for process_id in [cli.cluster.get_node(0).pid, cli.cluster.get_node(1).pid, sequencer_id] {
        cli.cluster.restart_process(process_id, Signal::KILL).await;
    }
    cli.cluster.set_faults(json!([])).await;
    import.wait_for_exit().expect_success();
    assert_each_row_is_written_once(&cli);
}

#[tokio::test]
async fn import_with_a_prefix_token_runs_again_after_a_key_is_corrected() {
    let cli = Cli::start().await;
    let token = cli.read_text("token create --scope write --prefix row/");
    let (command, rows) = (format!("import --token {token}"), create_rows(0..2500, "v"));
    let outcome = cli.run_with_input(&command, rows.replace("row/0002499", "ow/0002499"));
    outcome.expect_failure(5, "the import is incomplete");
    cli.run_with_input(&command, rows).expect_success();
    assert!(cli.read_text("scan") == format_rows(0..2500, "v"));
}

/// Pauses `command` from the arrival of its transaction until that request ID has expired, and commits
/// `later_write` meanwhile. Returns the resumed command.
async fn run_paused_command(
    cli: &Cli,
    command: &str,
    later_write: &str,
) -> crate::runner::RunningCommand {
    let delay = json!({"method": "PUT", "prefix": "log/", "action": "delay", "delay_ms": 3000});
    cli.cluster.set_faults(json!([delay])).await;
    let child = cli.spawn(command);
    // The tail includes a transaction during its upload.
    cli.cluster.wait_for_status("the row has arrived", |status| status.tail_record_count > 0).await;
    send_signal(child.id(), Signal::STOP);
    cli.cluster.set_faults(json!([])).await;
    cli.commit_write(later_write);
    tokio::time::sleep(MAX_REQUEST_ID_AGE + Duration::from_secs(2)).await;
    send_signal(child.id(), Signal::CONT);
    child
}

#[tokio::test]
async fn import_that_is_paused_until_its_request_id_expires_commits_once() {
    let cli = Cli::start().await;
    cli.write_file("rows.jsonl", create_rows(0..1, "imported"));
    let import = run_paused_command(&cli, "import rows.jsonl", "put row/0000000 later0").await;
    import.wait_for_exit().expect_success();
    assert_eq!(cli.read_text("scan"), format_rows(0..1, "later"));
}

#[tokio::test]
async fn restore_that_is_paused_until_its_request_id_expires_commits_once() {
    let cli = Cli::start().await;
    let command = format!("restore --prefix row/ --as-of {}", cli.commit_write("put row/0 value"));
    cli.commit_write("delete row/0");
    cli.cluster.wait_until_indexed().await;
    let restore = run_paused_command(&cli, &command, "delete row/0").await;
    restore.wait_for_exit().expect_success();
    assert_eq!(cli.read_text("history").lines().count(), 4);
}
