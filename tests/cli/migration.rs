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
async fn etcd_dump_that_announces_more_keys_is_refused() {
    let cli = Cli::start().await;
    let mut dump: Value = serde_json::from_str(&read_dump("etcd")).unwrap();
    dump.as_object_mut().unwrap().remove("count");
    dump["more"] = true.into();
    cli.run_with_input("import --format etcd", dump.to_string()).expect_failure(2, "--limit");
    assert_eq!(cli.count_keys(), 0);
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
        ("time_to_live", "60"),
        ("px", "500"),
        ("key_expires_at", "5"),
        ("lease_id", "77"),
        ("deleted_at", "\"2020-01-01\""),
        ("event_type", "\"DELETE\""),
        ("expected_version", "3"),
    ] {
        let row = create_row(name, field);
        cli.run_with_input("import", &row).expect_failure(2, &format!("field \"{name}\""));
        cli.run_with_input(&format!("import --ignore-field {name}"), &row).expect_success();
    }
}

#[tokio::test]
async fn response_of_the_http_api_of_consul_is_decoded() {
    let cli = Cli::start().await;
    let dump = r#"[
        {"LockIndex": 0, "Key": "app/", "Flags": 0, "Value": null, "CreateIndex": 7, "ModifyIndex": 7},
        {"LockIndex": 0, "Key": "app/name", "Flags": 0, "Value": "dGVzdA==", "CreateIndex": 8, "ModifyIndex": 9}
    ]"#;
    for input in [dump, &dump.replace(r#""Flags": 0,"#, "")] {
        cli.run_with_input("import", input).expect_failure(2, "--format consul");
    }
    let command = "import --format consul";
    for (replacement, expected) in [("", "value"), (r#""Value": null, "Session": "1","#, "a lock")]
    {
        cli.run_with_input(command, dump.replace(r#""Value": null,"#, replacement))
            .expect_failure(2, expected);
    }
    cli.run_with_input(command, dump).expect_success();
    assert_eq!(cli.read_text("scan"), "app/\t\napp/name\ttest\n");
}

#[tokio::test]
async fn redis_key_without_an_expiry_is_permanent() {
    let cli = Cli::start().await;
    let create_row =
        |ttl| format!(r#"{{"db":0,"key":"k","ttl":{ttl},"type":"string","value":"v","size":1}}"#);
    for ttl in [-2, 60] {
        cli.run_with_input("import", create_row(ttl)).expect_failure(2, "field \"ttl\"");
    }
    cli.import_rows(create_row(-1));
    let row = cli.run("export").parse_json();
    assert_eq!((row["value"].as_str(), row.get("ttl_ms")), (Some("v"), None));
}

#[tokio::test]
async fn time_to_live_may_be_a_string_or_have_a_decimal_point() {
    let cli = Cli::start().await;
    let create_row = |ttl_ms| format!(r#"{{"key": "k", "value": "v", "ttl_ms": {ttl_ms}}}"#);
    for ttl_ms in ["0.5", "-5.0", "1e30", "\"NaN\"", "\"1h\""] {
        cli.run_with_input("import", create_row(ttl_ms)).expect_failure(2, "field \"ttl_ms\"");
    }
    for (ttl_ms, expected) in [("3600000.0", 3_600_000), ("\"7200000\"", 7_200_000)] {
        cli.import_rows(create_row(ttl_ms));
        assert_eq!(cli.run("export").parse_json()["ttl_ms"], expected);
    }
}
