//! `export`.

use std::fs::Permissions;
use std::os::unix::fs::PermissionsExt;

use rustix::process::{Resource, Rlimit, prlimit};
use serde_json::json;

use crate::runner::{Cli, create_rows};

#[tokio::test]
async fn snapshot_export_imports_into_an_equal_tenant() {
    let cli = Cli::start().await;
    cli.import_rows(create_rows(0..12_000, "v"));
    cli.run_with_input("put binary", vec![0xff; 1 << 20]).expect_success();
    let txid = cli.commit_write("put empty ''");
    let expected = cli.read_text("scan");
    cli.commit_write("delete binary");
    let exported = cli.read_text(&format!("export --as-of {txid}"));
    cli.run_with_input("import --tenant copy", exported).expect_success();
    assert!(cli.read_text("scan --tenant copy") == expected);
    let lines = cli.run("export --prefix e").parse_json_lines();
    assert_eq!(lines, [json!({"key": "empty", "value": "", "txid": txid})]);
}

#[tokio::test]
async fn export_equals_a_scan_across_ranges_pages_and_deleted_keys() {
    let cli = Cli::start().await;
    cli.import_rows(create_rows(0..45_000, &"v".repeat(250)));
    for prefix in ["row/001", "row/004"] {
        cli.run(&format!("delete --prefix {prefix}")).expect_success();
    }
    let lines = cli.run("export").parse_json_lines();
    assert_eq!(lines.len(), 30_000);
    // With --limit, a scan follows cursors instead of reading ranges.
    for command in ["scan --json --limit 45000", "scan --json"] {
        assert!(cli.run(command).parse_json()["items"] == json!(lines), "{command}");
    }
}

#[tokio::test]
async fn history_export_equals_the_history() {
    let cli = Cli::start().await;
    let [first, second, _] =
        ["put a 1", "delete a", "put b 2"].map(|command| cli.commit_write(command));
    assert_eq!(cli.read_text("export --history"), cli.read_text("history --json"));
    let range = format!("--after {first} --through {second}");
    assert_eq!(
        cli.read_text(&format!("export {range}")),
        cli.read_text(&format!("history {range} --json"))
    );
    cli.run(&format!("export {range} --as-of 1")).expect_failure(2, "--as-of");
}

#[tokio::test]
async fn failed_export_keeps_the_previous_file() {
    let cli = Cli::start().await;
    cli.write_file("out.jsonl", "previous");
    cli.run("export -o out.jsonl --as-of 999999").expect_failure(6, "future_txid");
    assert_eq!(cli.read_file("out.jsonl"), "previous");
    assert!(!cli.get_path("out.jsonl.partial").exists());
    cli.run("export -o logkv-data").expect_failure(1, "not a regular file");
    cli.run("export -o out.jsonl").expect_success();
    assert_eq!(cli.read_file("out.jsonl"), "");
}

/// Ends an export in the middle of a line, with a limit on the size of its files.
fn interrupt_export(cli: &Cli, arguments: &str) {
    // The export cannot write before it has read its cluster file, which is standard input here.
    let mut export = cli.spawn(&format!("{arguments} --cluster /dev/stdin"));
    let pid = Some(rustix::process::Pid::from_child(&export));
    for (resource, limit) in [(Resource::Core, 0), (Resource::Fsize, 1_500_001)] {
        prlimit(pid, resource, Rlimit { current: Some(limit), maximum: Some(limit) }).unwrap();
    }
    let cluster_file = cli.read_file("logkv-data/cluster.json");
    std::io::copy(&mut cluster_file.as_bytes(), export.stdin.as_mut().unwrap()).unwrap();
    assert_ne!(export.wait_for_exit().exit_code, Some(0));
    assert!(cli.get_path("out.jsonl.resume").exists());
}

#[tokio::test]
async fn interrupted_export_resumes_at_its_snapshot() {
    let cli = Cli::start().await;
    cli.import_rows(create_rows(0..60_000, "v"));
    for selection in ["export", "export --history"] {
        let (expected, command) = (cli.read_text(selection), format!("{selection} -o out.jsonl"));
        interrupt_export(&cli, &command);
        assert!(!cli.get_path("out.jsonl").exists());
        cli.commit_write(&format!("put row/0059999 '{selection}'"));
        cli.run(&format!("{command} --prefix r"))
            .expect_failure(1, "another tenant, prefix or point");
        let result = cli.run(&format!("{command} --json")).parse_json();
        assert!(result["resumed_count"].as_u64() > Some(0), "{result}");
        assert!(cli.read_file("out.jsonl") == expected, "{selection}");
        assert!(!cli.get_path("out.jsonl.resume").exists());
        std::fs::remove_file(cli.get_path("out.jsonl")).unwrap();
    }
}

#[tokio::test]
async fn partial_export_is_as_private_as_the_file_that_it_replaces() {
    let cli = Cli::start().await;
    cli.import_rows(create_rows(0..60_000, "v"));
    cli.write_file("out.jsonl", "previous");
    std::fs::set_permissions(cli.get_path("out.jsonl"), Permissions::from_mode(0o600)).unwrap();
    interrupt_export(&cli, "export -o out.jsonl");
    let metadata = cli.get_path("out.jsonl.partial").metadata().unwrap();
    assert_eq!(metadata.permissions().mode() & 0o777, 0o600);
}

#[tokio::test]
async fn interrupted_export_is_not_continued_from_another_store() {
    let (cli, other) = (Cli::start().await, Cli::start().await);
    cli.import_rows(create_rows(0..60_000, "v"));
    other.import_rows(create_rows(0..65_000, "other"));
    interrupt_export(&cli, "export -o out.jsonl");
    let command = format!("export -o {:?}", cli.get_path("out.jsonl"));
    other.run(&command).expect_failure(1, "it was of another store");
    other.run(&format!("{command} --restart")).expect_success();
    assert!(cli.read_file("out.jsonl") == other.read_text("export"));
}
