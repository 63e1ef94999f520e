//! `export`.

use std::fs::Permissions;
use std::os::unix::fs::PermissionsExt;

use logkv_protocol::v1;
use rustix::process::{Resource, Rlimit, prlimit};
use serde_json::{Value, json};

use crate::runner::{Cli, create_rows};

/// Returns the lines of an export without the fields that describe it.
fn read_rows(cli: &Cli, command: &str) -> Vec<Value> {
    let mut lines = cli.run(command).parse_json_lines();
    for (index, name) in [(0, "export"), (lines.len() - 1, "export_end")] {
        lines[index].as_object_mut().unwrap().remove(name).unwrap();
    }
    lines
}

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
    let lines = cli.run(&format!("export --prefix e --as-of {txid}")).parse_json_lines();
    let crc32 = crc32fast::hash(
        format!("{{\"key\":\"empty\",\"value\":\"\",\"txid\":{txid}}}\n").as_bytes(),
    );
    let expected = json!({
        "key": "empty", "value": "", "txid": txid,
        "export": {"tenant": "default", "prefix": "e", "as_of_txid": txid},
        "export_end": {"row_count": 1, "digest": format!("crc32:{crc32:08x}")},
    });
    assert_eq!(lines, [expected]);
}

#[tokio::test]
async fn incomplete_or_edited_export_is_not_imported() {
    let cli = Cli::start().await;
    cli.import_rows(create_rows(0..60_000, "v"));
    let text = cli.read_text("export");
    let lines: Vec<&str> = text.split_inclusive('\n').collect();
    for (input, expected) in [
        (lines[..1].concat(), "truncated after 1 row"),
        (lines[..50_000].concat(), "truncated after 50000 row"),
        (lines[..59_999].concat(), "truncated after 59999 row"),
        (lines[..2].concat() + &text, "truncated after 2 row"),
        (lines[59_000..].concat(), "lacks its first line"),
        (text.replace(lines[7], ""), "has 59999 row(s)"),
        (text.replace("\"v7\"", "\"v8\""), "has 60000 row(s) with digest"),
    ] {
        cli.write_file("edited.jsonl", input);
        cli.run("import edited.jsonl --tenant copy").expect_failure(2, expected);
        assert_eq!(cli.read_text("scan --tenant copy"), "");
        cli.run("import edited.jsonl --allow-edited --dry-run").expect_success();
    }
    let respelled = text.replace('\n', "\r\n\n").replace("\":", "\": ").replace('/', "\\/");
    assert_eq!(cli.import_rows(respelled + &text)["row_count"], 120_000);
}

#[tokio::test]
async fn export_equals_a_scan_across_ranges_pages_and_deleted_keys() {
    let cli = Cli::start().await;
    cli.import_rows(create_rows(0..45_000, &"v".repeat(250)));
    for prefix in ["row/001", "row/004"] {
        cli.run(&format!("delete --prefix {prefix}")).expect_success();
    }
    let lines = read_rows(&cli, "export");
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
    assert_eq!(read_rows(&cli, "export --history"), cli.run("history --json").parse_json_lines());
    let range = format!("--after {first} --through {second}");
    assert_eq!(
        read_rows(&cli, &format!("export {range}")),
        cli.run(&format!("history {range} --json")).parse_json_lines()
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
    cli.run("export -o - --restart").expect_failure(2, "--restart has no effect");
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
async fn export_is_private_whatever_file_it_replaces() {
    let cli = Cli::start().await;
    cli.import_rows(create_rows(0..60_000, "v"));
    cli.write_file("out.jsonl", "previous");
    std::fs::set_permissions(cli.get_path("out.jsonl"), Permissions::from_mode(0o644)).unwrap();
    interrupt_export(&cli, "export -o out.jsonl");
    let get_mode = |name| cli.get_path(name).metadata().unwrap().permissions().mode() & 0o777;
    assert_eq!(["out.jsonl.partial", "out.jsonl.resume"].map(get_mode), [0o600; 2]);
    cli.run("export -o out.jsonl").expect_success();
    assert_eq!(get_mode("out.jsonl"), 0o600);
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

#[tokio::test]
async fn interrupted_export_is_not_continued_from_another_store_with_the_same_last_row() {
    let (cli, other) = (Cli::start().await, Cli::start().await);
    for (cli, value) in [(&cli, "staging"), (&other, "production")] {
        let client = cli.cluster.create_client();
        // Each is one transaction, so both stores assign the same txids.
        for first_index in (0..8000).step_by(500) {
            let create_put = |index| v1::Mutation::put(format!("row/{index:07}"), "v".repeat(300));
            let mutations = (first_index..first_index + 500).map(create_put).collect();
            let request =
                v1::TransactRequest { tenant: "default".into(), mutations, ..Default::default() };
            client.transact(request).await.unwrap();
        }
        // This key sorts last, so it is never the saved row, whatever the size of the first page.
        cli.commit_write(&format!("put setting {value}"));
    }
    let [rows, other_rows] = [&cli, &other].map(|cli| cli.read_text("scan --prefix row/ --json"));
    assert_eq!(rows.lines().zip(other_rows.lines()).find(|(row, other)| row != other), None);
    interrupt_export(&cli, "export -o out.jsonl");
    let command = format!("export -o {:?}", cli.get_path("out.jsonl"));
    other.run(&command).expect_failure(1, "it was of another store");
}
