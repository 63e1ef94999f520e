//! `import` of other programs' files. etcdctl 3.4.16 and Consul 1.7.3 wrote the fixtures.

use serde_json::Value;

use crate::runner::Cli;

const EXPECTED_KEYS: &str =
    "app/binary\t\\xff\\u{0}\napp/empty\t\napp/name\ttest\napp/é\ttwo words\n";

fn read_dump(name: &str) -> String {
    let path = format!("{}/tests/fixtures/dumps/{name}.json", env!("CARGO_MANIFEST_DIR"));
    std::fs::read_to_string(path).unwrap()
}

#[tokio::test]
async fn dumps_are_decoded_with_their_format_and_refused_without() {
    let cli = Cli::start().await;
    for (format, rows_pointer, field) in
        [("consul", "", "flags"), ("etcd", "/kvs", "create_revision")]
    {
        let dump = read_dump(format);
        let document: Value = serde_json::from_str(&dump).unwrap();
        let rows = document.pointer(rows_pointer).unwrap().as_array().unwrap();
        let lines = rows.iter().map(|row| format!("{row}\n")).collect();
        let indented = format!("\u{feff}\r\n{}", dump.replace('{', "{\r\n  ").replace(':', ": "));
        let sorted = document.to_string().replace(":4", ":\"4\"").replace(":0", ":0.0");
        for (index, input) in [&dump, &lines, &indented, &sorted].into_iter().enumerate() {
            let outcome = cli.run_with_input("import", input);
            outcome.expect_failure(2, &format!("field \"{field}\""));
            outcome.expect_failure(2, &format!("--format {format}"));
            let option = format!("--tenant {format}-{index}");
            cli.run_with_input(&format!("import --format {format} {option}"), input)
                .expect_success();
            assert_eq!(cli.read_text(&format!("scan {option}")), EXPECTED_KEYS);
        }
        let command = format!("import --format {format}");
        for (offset, _) in dump.match_indices([',', ']', '}']) {
            cli.run_with_input(&command, &dump[..offset]).expect_failure(2, "nothing was imported");
        }
        cli.run_with_input(&command, dump.repeat(2)).expect_failure(2, "text follows");
    }
    for (name, format, expected) in [
        ("etcd-limit", "etcd", "--limit"),
        ("etcd-lease", "etcd", "field \"lease\""),
        ("consul-flags", "consul", "field \"flags\""),
    ] {
        cli.run_with_input(&format!("import --format {format}"), read_dump(name))
            .expect_failure(2, expected);
    }
    cli.run_with_input("import --format etcd", read_dump("etcd-empty")).expect_success();
    assert_eq!(cli.count_keys(), 0);
    cli.run_with_input("import --format etcd --ignore-field lease", read_dump("etcd-lease"))
        .expect_success();
    assert_eq!(cli.read_text("get app/lock"), "x");
}

#[tokio::test]
async fn etcd_dump_without_values_overwrites_nothing() {
    let cli = Cli::start().await;
    cli.commit_write("put app/name kept");
    let mut dump: Value = serde_json::from_str(&read_dump("etcd")).unwrap();
    for row in dump["kvs"].as_array_mut().unwrap() {
        row.as_object_mut().unwrap().remove("value");
    }
    cli.run_with_input("import --format etcd", dump.to_string()).expect_failure(2, "--keys-only");
    assert_eq!(cli.read_text("scan"), "app/name\tkept\n");
    cli.run_with_input("import --format etcd --allow-empty-values", dump.to_string())
        .expect_success();
    assert_eq!(cli.count_keys(), 4);
}

#[tokio::test]
async fn field_that_changes_the_meaning_of_a_row_is_not_ignored() {
    let cli = Cli::start().await;
    let create_row = |name, field| format!(r#"{{"key": "k", "value": "aGk=", "{name}": {field}}}"#);
    for (name, field, expected) in [
        ("base64", "true", "hi"),
        ("base64", "false", "aGk="),
        ("encoding", "\"UTF-8\"", "aGk="),
        ("op", "\"put\"", "aGk="),
        ("type", "\"string\"", "aGk="),
        ("export", "true", "aGk="),
    ] {
        for input in [create_row(name, field), format!("[{}]", create_row(name, field))] {
            cli.commit_write("delete k");
            cli.import_rows(&input);
            assert_eq!(cli.read_text("get k"), expected, "{input}");
        }
    }
    for (name, field) in [
        ("base64", "\"true\""),
        ("isBase64Encoded", "true"),
        ("encoding", "\"hex\""),
        ("op", "\"delete\""),
        ("type", "\"Base64\""),
        ("binary", "true"),
        ("compression", "\"zstd\""),
        ("type", "\"DELETE\""),
        ("if_absent", "true"),
        ("if_txid", "0"),
        ("pttl", "500"),
        ("deleted", "true"),
        ("expiration_ttl", "60"),
        ("flags", "0"),
    ] {
        let row = create_row(name, field);
        cli.run_with_input("import", &row).expect_failure(2, &format!("field \"{name}\""));
        cli.run_with_input(&format!("import --ignore-field {name}"), &row).expect_success();
    }
}
