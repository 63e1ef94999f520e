//! Inputs and arguments that a command must neither misread nor refuse without cause.

use logkv_protocol::limits::MAX_VALUE_BYTES;
use serde_json::{Value, json};

use crate::runner::{Cli, create_rows};

#[tokio::test]
async fn export_without_its_end_lines_or_with_appended_rows_is_not_imported() {
    let cli = Cli::start().await;
    cli.import_rows(create_rows(0..50_002, "v"));
    let text = cli.read_text("export");
    let lines: Vec<&str> = text.split_inclusive('\n').collect();
    for (input, expected) in [
        (lines[1..500].concat(), "lacks its first line"),
        (lines[1..].concat(), "lacks its first line"),
        (text.clone() + &create_rows(0..1, "edited"), "follows the export's last line"),
    ] {
        cli.write_file("edited.jsonl", input);
        cli.run("import edited.jsonl --tenant copy").expect_failure(2, expected);
        assert_eq!(cli.read_text("scan --tenant copy"), "");
        cli.run("import edited.jsonl --allow-edited --dry-run").expect_success();
    }
}

#[tokio::test]
async fn export_is_verified_when_its_times_to_live_are_ignored() {
    let cli = Cli::start().await;
    cli.commit_write("put session v --ttl 1h");
    let command = "import --ignore-field ttl_ms --tenant copy";
    cli.run_with_input(command, cli.read_text("export")).expect_success();
    assert_eq!(cli.run("export --tenant copy").parse_json().get("ttl_ms"), None);
}

#[tokio::test]
async fn delete_zero_time_to_live_and_malformed_utf16_are_not_imported() {
    let cli = Cli::start().await;
    for (name, field) in [("delete", json!(true)), ("ttl_ms", json!(0))] {
        let row = json!({"key": "k", "value": "v", name: field}).to_string();
        cli.run_with_input("import", row).expect_failure(2, &format!("field \"{name}\""));
    }
    let units = "\u{feff}\n{\"key\": \"k\", \"value\": \"?\"}".encode_utf16();
    let units = units.map(|unit| if unit == u16::from(b'?') { 0xd800 } else { unit });
    let input: Vec<u8> = units.flat_map(u16::to_le_bytes).collect();
    cli.run_with_input("import", input).expect_failure(2, "line 2 of standard input");
    assert_eq!(cli.count_keys(), 0);
}

#[tokio::test]
async fn transaction_writes_a_value_with_a_hyphen_but_not_an_option() {
    let cli = Cli::start().await;
    cli.commit_write("txn --put k -x --put n -1");
    cli.run("txn --put k --json").expect_failure(2, "--json");
    assert_eq!(cli.read_text("scan"), "k\t-x\nn\t-1\n");
}

#[tokio::test]
async fn cursor_alone_prints_rows_in_the_format_of_its_scan() {
    let cli = Cli::start().await;
    cli.commit_write("txn --put a 1 --put b/1 2 --put c 3 --put d 4");
    let first_page = cli.run("scan --keys-only --reverse --delimiter / --limit 1 --json");
    let command = format!("scan --cursor {}", first_page.parse_json()["next_cursor"]);
    assert_eq!(cli.read_text(&command), "c\nb/\na\n");
    let page = cli.run(&format!("{command} --json")).parse_json();
    assert_eq!((page["items"][0].get("value"), &page["prefixes"]), (None, &json!(["b/"])));
}

#[tokio::test]
async fn audit_accepts_the_largest_transaction_and_an_empty_snapshot() {
    let cli = Cli::start().await;
    cli.run("export --output empty.jsonl").expect_success();
    cli.run("audit empty.jsonl --tenant default").expect_success();
    let value = "\0".repeat(MAX_VALUE_BYTES - 1);
    let puts = ["a", "b", "c", "d"].map(|key| json!({"op": "put", "key": key, "value": value}));
    cli.run_with_input("txn", json!({"mutations": puts}).to_string()).expect_success();
    cli.run("export --history --output history.jsonl").expect_success();
    cli.run("audit history.jsonl").expect_success();
    cli.run("audit empty.jsonl --tenant default").expect_failure(1, "key \"a\" is missing");
}

#[tokio::test]
async fn row_with_a_condition_is_not_imported() {
    let cli = Cli::start().await;
    for (name, field) in [
        ("conditions", json!([{"key": "k", "txid": 0}])),
        ("if_match", json!("\"7\"")),
        ("If-None-Match", json!("*")),
        ("if_txid", json!(0)),
        ("cas", json!(0)),
        ("prevValue", json!("")),
    ] {
        let row = json!({"key": "k", "value": "v", name: field}).to_string();
        let expected = format!("field \"{name}\" is a condition");
        cli.run_with_input("import", row).expect_failure(2, &expected);
    }
    assert_eq!(cli.count_keys(), 0);
    let row = json!({"key": "k", "value": "v", "conditions": [], "if_match": null});
    cli.run_with_input("import", row.to_string()).expect_success();
}

#[tokio::test]
async fn row_with_a_delta_is_not_imported() {
    let cli = Cli::start().await;
    let row = json!({"key": "k", "value": "1", "delta": 5}).to_string();
    cli.run_with_input("import", row).expect_failure(2, "field \"delta\"");
    assert_eq!(cli.count_keys(), 0);
}

#[tokio::test]
async fn rows_of_different_namespaces_are_not_merged() {
    let cli = Cli::start().await;
    let command = "import --format consul";
    let create_dump = |name: &str, fields: [serde_json::Value; 2]| {
        json!(fields.map(|field| json!({"key": "k", "flags": 0, "value": "dg==", name: field})))
            .to_string()
    };
    for name in ["namespace", "partition", "tenant"] {
        for fields in [[json!("a"), json!("b")], [json!(null), json!("b")]] {
            let expected = format!("field \"{name}\" is \"b\"");
            cli.run_with_input(command, create_dump(name, fields)).expect_failure(2, &expected);
        }
    }
    assert_eq!(cli.count_keys(), 0);
    for fields in [[json!("a"), json!("a")], [json!(""), json!("default")]] {
        cli.run_with_input(command, create_dump("namespace", fields)).expect_success();
    }
    let dump = create_dump("namespace", [json!("a"), json!("b")]);
    cli.run_with_input(&format!("{command} --ignore-field namespace"), dump).expect_success();
}

#[tokio::test]
async fn advised_option_ignores_a_namespace_field_in_another_case() {
    let cli = Cli::start().await;
    let rows = json!(["a", "b"].map(|name| json!({"key": "k", "value": "v", "Namespace": name})));
    cli.run_with_input("import", rows.to_string()).expect_failure(2, "--ignore-field namespace");
    cli.run_with_input("import --ignore-field namespace", rows.to_string()).expect_success();
}

#[tokio::test]
async fn exports_of_different_tenants_are_not_merged() {
    let cli = Cli::start().await;
    let [first, second] = ["first", "second"].map(|tenant| {
        cli.commit_write(&format!("put key {tenant} --tenant {tenant}"));
        cli.read_text(&format!("export --tenant {tenant}"))
    });
    for command in ["import", "import --allow-edited"] {
        cli.run_with_input(command, first.clone() + &second).expect_failure(2, "tenant \"second\"");
    }
    assert_eq!(cli.count_keys(), 0);
    cli.run_with_input("import", first.repeat(2)).expect_success();
    cli.run_with_input("import --ignore-field tenant", first + &second).expect_success();
    assert_eq!(cli.read_text("get key"), "second");
}

#[tokio::test]
async fn rows_of_one_key_that_differ_in_any_unused_field_are_not_merged() {
    let cli = Cli::start().await;
    for (name, fields) in [
        ("db", [json!(0), json!(1)]),
        ("db", [json!(0), json!(null)]),
        ("partition", [json!(null), json!(1)]),
        ("txid", [json!(4), json!(7)]),
        ("origin", [json!({"region": "eu"}), json!({"region": "us"})]),
    ] {
        let create_input = |keys: [&str; 3]| {
            let create_row = |index: usize| json!({"key": keys[index], "value": index.to_string(), name: fields[index % 2]});
            json!([0, 1, 2].map(create_row)).to_string()
        };
        for command in ["import", "import --keep-versions", "import --dry-run"] {
            let outcome = cli.run_with_input(command, create_input(["k", "k", "other"]));
            outcome.expect_failure(2, &format!("row 2 of standard input: field \"{name}\""));
        }
        assert_eq!(cli.count_keys(), 0);
        let command = format!("import --tenant copy --ignore-field {name}");
        cli.run_with_input(&command, create_input(["k", "k", "other"])).expect_success();
        assert_eq!(cli.read_text("get k --tenant copy"), "1");
        cli.run_with_input("import --tenant copy", create_input(["k", "other", "k"]))
            .expect_success();
        assert_eq!(cli.read_text("get k --tenant copy"), "2");
    }
}

#[tokio::test]
async fn rows_of_one_key_whose_numbers_round_to_one_value_are_not_merged() {
    let cli = Cli::start().await;
    for template in ["8901410321111851072N", r#"{"cards": [-8901410321111851072N]}"#] {
        let create_row = |key: &str, digit: &str| {
            let id = template.replace('N', digit);
            format!("{{\"key\": \"{key}\", \"value\": \"{digit}\", \"id\": {id}}}\n")
        };
        let input = create_row("k", "0") + &create_row("k", "1");
        cli.run_with_input("import", &input).expect_failure(2, "too large to compare");
        cli.run_with_input("import --ignore-field id", &input).expect_success();
        cli.import_rows(create_row("k", "0") + &create_row("other", "1"));
    }
}

#[tokio::test]
async fn row_of_another_database_does_not_overwrite_a_key_of_an_earlier_chunk() {
    let cli = Cli::start().await;
    let first_row = json!({"key": "mode", "value": "production"});
    let last_row = json!({"key": "mode", "value": "staging", "db": 1});
    let input = format!("{first_row}\n{}{last_row}", create_rows(0..50_000, "v"));
    cli.run_with_input("import", input).expect_failure(2, "line 50002 of standard input: field");
    assert_eq!(cli.read_text("get mode"), "production");
}

#[tokio::test]
async fn later_export_of_the_same_tenant_replaces_an_earlier_one() {
    let cli = Cli::start().await;
    let exports = ["put key old", "txn --put key new --put other 1"].map(|command| {
        cli.commit_write(command);
        cli.read_text("export")
    });
    cli.run_with_input("import --tenant copy", exports.concat()).expect_success();
    assert_eq!(cli.read_text("get key --tenant copy"), "new");
}

#[tokio::test]
async fn edited_export_does_not_merge_renamed_keys() {
    let cli = Cli::start().await;
    cli.commit_write("put eu/mode first");
    cli.commit_write("put us/mode second");
    let input = cli.read_text("export").replace("us/", "eu/");
    cli.run_with_input("import --allow-edited", input).expect_failure(2, "field \"txid\"");
}

#[tokio::test]
async fn audit_refuses_histories_that_omit_a_transaction_between_them() {
    let cli = Cli::start().await;
    let first_txid = cli.commit_write("put key first");
    let first = cli.read_text("export --history");
    let omitted_txid = cli.commit_write("put key omitted");
    cli.commit_write("put key last");
    let second = cli.read_text(&format!("export --after {omitted_txid}"));
    cli.run_with_input("audit", first + &second).expect_failure(2, "follows the end of the export");
    cli.run_with_input(&format!("audit --after {first_txid}"), second)
        .expect_failure(1, &format!("transaction {omitted_txid} is missing"));
}

#[tokio::test]
async fn rows_of_different_tenants_are_refused_although_their_keys_differ() {
    let cli = Cli::start().await;
    let rows = ["acme", "other"].map(|name| json!({"key": name, "value": "v", "Tenant": name}));
    let input = json!(rows).to_string();
    cli.run_with_input("import", &input).expect_failure(2, "--ignore-field tenant");
    assert_eq!(cli.count_keys(), 0);
    cli.run_with_input("import --ignore-field tenant", &input).expect_success();
    assert_eq!(cli.count_keys(), 2);
}

#[tokio::test]
async fn repeated_field_is_neither_audited_nor_imported() {
    let cli = Cli::start().await;
    cli.commit_write("put balance 100");
    for command in ["export", "export --history"] {
        let text = cli.read_text(command);
        cli.run_with_input("audit", &text).expect_success();
        let edited = text.replace(r#""value":"100""#, r#""value":"999","value":"100""#);
        cli.run_with_input("audit", edited).expect_failure(2, "duplicate field \"value\"");
    }
    let row = r#"{"key": "k", "value": "v", "deleted": true, "deleted": false}"#;
    for input in [row, &format!("[{row}]")] {
        cli.run_with_input("import", input).expect_failure(2, "duplicate field \"deleted\"");
    }
}

#[tokio::test]
async fn export_with_respelled_numbers_is_verified() {
    fn respell_numbers(value: &mut Value, respell: fn(u64) -> Value) {
        if let Some(number) = value.as_u64() {
            *value = respell(number);
        } else if let Some(fields) = value.as_object_mut() {
            fields.values_mut().for_each(|field| respell_numbers(field, respell));
        }
    }

    let cli = Cli::start().await;
    cli.import_rows(create_rows(0..4, "v"));
    for respell in [|number| json!(number as f64), |number: u64| json!(number.to_string())] {
        let mut rows = cli.run("export").parse_json_lines();
        rows.iter_mut().for_each(|row| respell_numbers(row, respell));
        let import_rows = |rows: &[Value]| {
            let text: String = rows.iter().map(|row| format!("{row}\n")).collect();
            cli.run_with_input("import --tenant copy", text)
        };
        import_rows(&rows).expect_success();
        import_rows(&rows[..2]).expect_failure(2, "truncated");
        import_rows(&rows[1..3]).expect_failure(2, "lacks its first line");
        rows[0]["export"]["as_of_txid"] = Value::Null;
        import_rows(&rows[..2]).expect_failure(2, "--allow-edited");
    }
}

#[tokio::test]
async fn import_names_the_fields_that_it_ignores() {
    let cli = Cli::start().await;
    let row = json!({"key": "k", "value": "v", "valid_until": 5, "id": 1});
    let outcome = cli.run_with_input("import --ignore-field id", row.to_string());
    assert!(outcome.stderr.contains(r#"ignored: {"valid_until"}"#), "{}", outcome.stderr);
    for arguments in ["import --json", "import --json --dry-run"] {
        let result = cli.run_with_input(arguments, row.to_string()).parse_json();
        assert_eq!(result["ignored_fields"], json!(["id", "valid_until"]));
    }
    assert_eq!(cli.read_text("get k"), "v");
}
