//! Each rule fires on a history that breaks it, and not on the nearest history that does not.

use logkv_check::{InputError, Report, Rule, check_reader};
use serde_json::{Value, json};

/// Returns a successful record of tenant `a`, with `fields` added or replaced.
fn create_record(op: &str, [invoke_us, complete_us]: [u64; 2], fields: Value) -> Value {
    let record = json!({
        "op": op, "tenant": "a", "invoke_us": invoke_us, "complete_us": complete_us, "outcome": "ok"
    });
    set_fields(record, fields)
}

fn set_fields(mut record: Value, fields: Value) -> Value {
    record.as_object_mut().unwrap().extend(fields.as_object().unwrap().clone());
    record
}

fn create_put(times: [u64; 2], key: &str, value: &str, txid: u64) -> Value {
    create_record("put", times, json!({"key": key, "value_hash": value, "txid": txid}))
}

fn create_failed_put(times: [u64; 2], key: &str, value: &str, outcome: &str) -> Value {
    create_record("put", times, json!({"key": key, "value_hash": value, "outcome": outcome}))
}

fn create_get(times: [u64; 2], key: &str, value: Option<&str>, read_txid: u64) -> Value {
    create_record("get", times, json!({"key": key, "value_hash": value, "read_txid": read_txid}))
}

/// A txid, a key and a value. The empty key makes a progress mark, and the empty value a delete.
type Change = (u64, &'static str, &'static str);

fn create_events(changes: &[Change]) -> Value {
    let create_event = |&(txid, key, value): &Change| match key {
        "" => json!({"progress_txid": txid}),
        _ => json!({"txid": txid, "key": key, "value_hash": Some(value).filter(|v| !v.is_empty())}),
    };
    changes.iter().map(create_event).collect()
}

fn create_log(changes: &[Change]) -> Value {
    let fields = json!({"after_txid": 0, "through_txid": 1000, "events": create_events(changes)});
    create_record("final_replay", [1000, 1001], fields)
}

fn check_history(records: &[Value]) -> Report {
    let text: String = records.iter().map(|record| format!("{record}\n")).collect();
    check_reader(text.as_bytes()).unwrap()
}

/// Asserts that exactly `expected` fire.
#[track_caller]
fn assert_rules(records: &[Value], expected: &[Rule]) {
    let report = check_history(records);
    assert_eq!(report.violation_counts.keys().copied().collect::<Vec<_>>(), expected, "{report}");
    assert_eq!(report.passed, expected.is_empty(), "{report}");
}

const LOG: [Change; 5] =
    [(10, "k1", "a"), (20, "k2", "b"), (20, "k3", "c"), (30, "k1", "d"), (40, "k2", "")];

/// Checks `records` together with the writes of `LOG`, each of which completes at its txid.
#[track_caller]
fn assert_rules_on_log(records: &[Value], expected: &[Rule]) {
    let mutations = json!([{"key": "k2", "value_hash": "b"}, {"key": "k3", "value_hash": "c"}]);
    let writes = [
        create_put([5, 10], "k1", "a", 10),
        create_record("txn", [15, 20], json!({"mutations": mutations, "txid": 20})),
        create_put([25, 30], "k1", "d", 30),
        create_record("delete", [35, 40], json!({"key": "k2", "value_hash": null, "txid": 40})),
        create_log(&LOG),
    ];
    assert_rules(&[&writes, records].concat(), expected);
}

#[test]
fn deletion_empties_the_tenant_and_no_stream_passes_it() {
    let check_record = |record: Value, expected: &[Rule]| {
        let records = [
            create_put([1, 2], "k", "old", 5),
            set_fields(create_log(&[(5, "k", "old")]), json!({"through_txid": 6})),
            create_record("delete_tenant", [10, 11], json!({"txid": 8})),
            create_put([12, 13], "j", "new", 9),
            set_fields(create_log(&[(9, "j", "new")]), json!({"after_txid": 8})),
            record,
        ];
        assert_rules(&records, expected);
    };
    let create_watch = |txid| {
        let events = create_events(&[(txid, "", "")]);
        create_record("watch", [3, 20], json!({"after_txid": 5, "events": events}))
    };
    check_record(create_get([20, 21], "k", None, 9), &[]);
    check_record(
        create_get([20, 21], "k", Some("old"), 9),
        &[Rule::WrongGet, Rule::NotLinearizable],
    );
    check_record(create_get([12, 13], "j", None, 7), &[Rule::StaleRead]);
    check_record(create_watch(7), &[]);
    check_record(create_watch(8), &[Rule::StreamGap]);
}

#[test]
fn history_below_a_known_floor_is_not_read() {
    for (time_s, floor_txid, expected) in
        [(19, 6, &[][..]), (21, 5, &[]), (21, 6, &[Rule::ReadBelowFloor])]
    {
        let times = [time_s * 1_000_000; 2];
        let records = [
            create_record("retention", [1, 2], json!({"floor_txid": floor_txid})),
            create_record("get", times, json!({"key": "k", "value_hash": null, "as_of_txid": 5})),
            create_record("final_replay", times, json!({"through_txid": 9})),
        ];
        assert_rules(&records, expected);
    }
}

#[test]
fn acknowledged_write_is_in_the_log_once() {
    let put = create_put([1, 2], "k", "v", 5);
    assert_rules(&[put.clone(), create_log(&[(5, "k", "v")])], &[]);
    assert_rules(&[put.clone(), create_log(&[])], &[Rule::LostWrite]);
    assert_rules(
        &[put.clone(), create_log(&[(5, "k", "v"), (6, "k", "v")])],
        &[Rule::DuplicateWrite],
    );
    assert_rules(&[put, create_log(&[(6, "k", "v")])], &[Rule::LostWrite, Rule::DuplicateWrite]);
}

#[test]
fn unacknowledged_write_is_applied_at_most_once() {
    let [unknown, refused] =
        ["unknown", "refused"].map(|outcome| create_failed_put([1, 2], "k", "v", outcome));
    let applied = create_log(&[(5, "k", "v")]);
    assert_rules(&[unknown.clone(), refused.clone(), create_log(&[])], &[]);
    assert_rules(&[unknown.clone(), applied.clone()], &[]);
    assert_rules(&[unknown, create_log(&[(5, "k", "v"), (9, "k", "v")])], &[Rule::DuplicateWrite]);
    assert_rules(&[refused, applied.clone()], &[Rule::RefusedWriteApplied]);
    assert_rules(&[applied], &[Rule::UnexplainedWrite]);
}

#[test]
fn txids_are_unique_across_tenants() {
    let check_with_txid = |txid, expected: &[Rule]| {
        let records = [create_put([1, 12], "k", "v", txid), create_log(&[(txid, "k", "v")])];
        assert_rules_on_log(
            &records.map(|record| set_fields(record, json!({"tenant": "b"}))),
            expected,
        );
    };
    check_with_txid(11, &[]);
    check_with_txid(10, &[Rule::DuplicateTxid]);
}

#[test]
fn later_write_has_a_higher_txid() {
    let check_with_start = |invoke_us, expected: &[Rule]| {
        let log = create_log(&[(4, "j", "w"), (5, "k", "v")]);
        assert_rules(
            &[create_put([1, 2], "k", "v", 5), create_put([invoke_us, 9], "j", "w", 4), log],
            expected,
        );
    };
    check_with_start(2, &[]);
    check_with_start(3, &[Rule::TxidOrder]);
}

#[test]
fn transaction_is_logged_whole() {
    let mutations = json!([{"key": "j", "value_hash": "v"}, {"key": "k", "value_hash": null}]);
    let transaction = create_record("txn", [1, 2], json!({"mutations": mutations, "txid": 5}));
    assert_rules(&[transaction.clone(), create_log(&[(5, "k", ""), (5, "j", "v")])], &[]);
    assert_rules(&[transaction, create_log(&[(5, "j", "v")])], &[Rule::PartialTransaction]);
}

fn create_conditional_put(times: [u64; 2], required_txid: u64, fields: Value) -> Value {
    let conditions = json!([{"key": "k", "txid": required_txid}]);
    let request = json!({"conditions": conditions, "mutations": [{"key": "j", "value_hash": "w"}]});
    set_fields(create_record("txn", times, request), fields)
}

#[test]
fn committed_transaction_met_its_conditions() {
    for (required_txid, expected) in
        [(5, &[][..]), (0, &[Rule::ConditionIgnored]), (4, &[Rule::ConditionIgnored])]
    {
        let transaction = create_conditional_put([3, 4], required_txid, json!({"txid": 6}));
        let log = create_log(&[(5, "k", "v"), (6, "j", "w")]);
        assert_rules(&[create_put([1, 2], "k", "v", 5), transaction, log], expected);
    }
}

#[test]
fn refused_transaction_had_a_false_condition() {
    let refusal = json!({"outcome": "refused", "reason": "condition_failed"});
    let wrong = &[Rule::ConditionWronglyFailed][..];
    for (times, required_txid, expected) in
        [([3, 4], 0, &[][..]), ([3, 4], 5, wrong), ([3, 8], 5, &[])]
    {
        let records = [
            create_put([1, 2], "k", "v", 5),
            create_conditional_put(times, required_txid, refusal.clone()),
            create_put([7, 9], "k", "x", 8),
            create_log(&[(5, "k", "v"), (8, "k", "x")]),
        ];
        assert_rules(&records, expected);
    }
}

#[test]
fn prefix_condition_fails_exactly_after_a_change_under_its_prefix() {
    let refusal = json!({"outcome": "refused", "reason": "condition_failed"});
    for (prefix, since_txid, has_changed) in
        [("k", 4, true), ("", 0, true), ("k", 5, false), ("k2", 0, false)]
    {
        let request = json!({"unchanged_since": {prefix: since_txid}, "mutations": [{"key": "j", "value_hash": "w"}]});
        let (put, transaction) =
            (create_put([1, 2], "k1", "v", 5), create_record("txn", [3, 4], request));
        let committed = set_fields(transaction.clone(), json!({"txid": 6}));
        let log = create_log(&[(5, "k1", "v"), (6, "j", "w")]);
        assert_rules(
            &[put.clone(), committed, log],
            if has_changed { &[Rule::ConditionIgnored] } else { &[] },
        );
        let records =
            [put, set_fields(transaction, refusal.clone()), create_log(&[(5, "k1", "v")])];
        assert_rules(&records, if has_changed { &[] } else { &[Rule::ConditionWronglyFailed] });
    }
}

#[test]
fn get_equals_the_log_prefix() {
    let check_get = |key, value, as_of_txid: u64, read_txid, expected: &[Rule]| {
        let get = set_fields(
            create_get([50, 51], key, value, read_txid),
            json!({"as_of_txid": as_of_txid}),
        );
        assert_rules_on_log(&[get], expected);
    };
    check_get("k1", Some("a"), 29, 29, &[]);
    check_get("k1", None, 0, 0, &[]);
    check_get("k2", None, 40, 40, &[]);
    check_get("k1", Some("a"), 30, 30, &[Rule::WrongGet]);
    check_get("k1", Some("d"), 29, 29, &[Rule::WrongGet]);
    check_get("k2", Some("b"), 40, 40, &[Rule::WrongGet]);
    check_get("k3", None, 40, 40, &[Rule::WrongGet]);
    check_get("k1", Some("d"), 29, 30, &[Rule::WrongSnapshot]);
}

#[test]
fn latest_read_is_not_older_than_an_acknowledgement() {
    assert_rules_on_log(&[create_get([30, 31], "k1", Some("a"), 29)], &[]);
    assert_rules_on_log(&[create_get([31, 32], "k3", Some("c"), 29)], &[Rule::StaleRead]);
    assert_rules_on_log(
        &[create_get([31, 32], "k1", Some("a"), 29)],
        &[Rule::StaleRead, Rule::NotLinearizable],
    );
}

#[test]
fn latest_read_is_not_older_than_a_read_or_an_event() {
    let events = json!([{"txid": 30, "key": "k1", "value_hash": "d", "at_us": 26}]);
    let watch =
        create_record("watch", [22, 60], json!({"key": "k1", "after_txid": 20, "events": events}));
    for earlier in [create_get([25, 26], "k1", Some("d"), 30), watch] {
        assert_rules_on_log(&[earlier.clone(), create_get([26, 28], "k3", Some("c"), 20)], &[]);
        assert_rules_on_log(
            &[earlier, create_get([27, 28], "k3", Some("c"), 20)],
            &[Rule::StaleRead],
        );
    }
}

#[test]
fn linearizability_is_checked_without_a_log() {
    let check_second_get = |value| {
        let gets = [create_get([2, 3], "k", Some("v"), 5), create_get([4, 5], "k", value, 5)];
        check_history(&[&[create_put([1, 9], "k", "v", 5)], &gets[..]].concat())
    };
    let (current, stale) = (check_second_get(Some("v")), check_second_get(None));
    assert_eq!((current.violation_count, current.registers.decided_key_count), (0, 1));
    assert_eq!(stale.violation_counts, [(Rule::NotLinearizable, 1)].into());
}

#[test]
fn scan_equals_the_log_prefix() {
    let check_scan = |rows: &[(&str, &str)], fields, is_right: bool| {
        let rows: Value =
            rows.iter().map(|(key, value)| json!({"key": key, "value_hash": value})).collect();
        let scan =
            json!({"prefix": "k", "as_of_txid": 30, "limit": 9, "has_more": false, "rows": rows});
        let scan = set_fields(create_record("scan", [50, 51], scan), fields);
        assert_rules_on_log(&[scan], if is_right { &[] } else { &[Rule::WrongScan] });
    };
    let rows = [("k1", "d"), ("k2", "b"), ("k3", "c")];
    check_scan(&rows, json!({}), true);
    check_scan(&rows[1..], json!({"start_after": "k1"}), true);
    check_scan(&rows[..2], json!({"limit": 2, "has_more": true}), true);
    check_scan(&[rows[0], rows[2]], json!({"as_of_txid": 40}), true);
    check_scan(&[rows[0], rows[2]], json!({}), false);
    check_scan(&[rows[1], rows[0], rows[2]], json!({}), false);
    check_scan(&[("k1", "a"), rows[1], rows[2]], json!({}), false);
    check_scan(&rows, json!({"as_of_txid": 40}), false);
    check_scan(&rows, json!({"prefix": "k1"}), false);
    check_scan(&rows, json!({"start_after": "k1"}), false);
    check_scan(&rows, json!({"limit": 2}), false);
    check_scan(&rows[..2], json!({"limit": 2}), false);
    check_scan(&rows[..2], json!({"has_more": true}), false);
    check_scan(&rows[..2], json!({"end_before": "k3"}), true);
    check_scan(&rows, json!({"end_before": "k3"}), false);
    check_scan(&[rows[2], rows[1]], json!({"reverse": true, "start_after": "k1"}), true);
    check_scan(&[rows[2], rows[1]], json!({"reverse": true}), false);
    check_scan(&rows, json!({"reverse": true}), false);
}

#[test]
fn batch_get_equals_the_log_prefix_in_request_order() {
    for (rows, is_right) in [
        (&[("k3", "c"), ("k1", "d")][..], true),
        (&[("k1", "d"), ("k3", "c")], false),
        (&[("k3", "c")], false),
        (&[("k3", "c"), ("k1", "a")], false),
        (&[("k3", "c"), ("k2", "b"), ("k1", "d")], false),
    ] {
        let rows =
            Value::from_iter(rows.iter().map(|row| json!({"key": row.0, "value_hash": row.1})));
        let batch = json!({"keys": ["k3", "absent", "k1"], "as_of_txid": 30, "rows": rows});
        let record = create_record("batch_get", [50, 51], batch);
        assert_rules_on_log(&[record], if is_right { &[] } else { &[Rule::WrongGet] });
    }
}

fn create_watch(invoke_us: u64, after_txid: u64, changes: &[Change], fields: Value) -> Value {
    let watch = json!({"prefix": "k", "after_txid": after_txid, "events": create_events(changes)});
    set_fields(create_record("watch", [invoke_us, invoke_us + 1], watch), fields)
}

#[test]
fn watch_delivers_every_match_once_and_in_order() {
    let check_watch = |changes: &[Change], fields, expected: &[Rule]| {
        assert_rules_on_log(&[create_watch(50, 0, changes, fields)], expected);
    };
    check_watch(&LOG, json!({"resume_txid": 45}), &[]);
    check_watch(&[LOG[0], (19, "", "")], json!({}), &[]);
    check_watch(&[LOG[0], LOG[3]], json!({"prefix": "k1"}), &[]);
    check_watch(&[LOG[0], LOG[3]], json!({}), &[Rule::StreamGap]);
    check_watch(&[LOG[0], (20, "", "")], json!({}), &[Rule::StreamGap]);
    check_watch(&LOG[..4], json!({"resume_txid": 40}), &[Rule::StreamGap]);
    check_watch(&[&LOG[..4], &LOG[..1]].concat(), json!({}), &[Rule::StreamOrder]);
    check_watch(&[LOG[0], LOG[0]], json!({}), &[Rule::StreamOrder]);
    check_watch(&[LOG[0], (9, "", "")], json!({}), &[Rule::StreamOrder]);
    check_watch(&LOG, json!({"resume_txid": 30}), &[Rule::StreamOrder]);
    check_watch(&LOG[..2], json!({}), &[Rule::PartialTransaction]);
    check_watch(&[(10, "k1", "d")], json!({}), &[Rule::WrongEvent]);
    check_watch(&[(5, "k1", "a")], json!({}), &[Rule::WrongEvent]);
    check_watch(&LOG[..1], json!({"prefix": "k2"}), &[Rule::WrongEvent]);
}

#[test]
fn resumed_watch_skips_only_after_an_explicit_expiry() {
    let check_resume = |end: &str, after_txid, changes: &[Change], expected: &[Rule]| {
        let first = create_watch(50, 0, &LOG[..1], json!({"subscription": "s", "end": end}));
        let second = create_watch(60, after_txid, changes, json!({"subscription": "s"}));
        assert_rules_on_log(&[second, first], expected);
    };
    check_resume("cut_off", 10, &LOG[1..], &[]);
    check_resume("expired", 30, &LOG[4..], &[]);
    check_resume("cut_off", 30, &LOG[4..], &[Rule::StreamGap]);
    check_resume("closed", 0, &LOG, &[Rule::StreamOrder]);
}

#[test]
fn complete_replay_has_exactly_its_range() {
    let check_replay = |changes: &[Change], end: &str, expected: &[Rule]| {
        let fields = json!({"op": "replay", "through_txid": 30, "end": end});
        assert_rules_on_log(&[create_watch(50, 10, changes, fields)], expected);
    };
    check_replay(&LOG[1..4], "complete", &[]);
    check_replay(&LOG[1..3], "closed", &[]);
    check_replay(&LOG[1..3], "complete", &[Rule::StreamGap]);
    check_replay(&LOG[1..], "complete", &[Rule::WrongEvent]);
}

#[test]
fn history_without_a_whole_log_does_not_pass() {
    let (put, log) = (create_put([1, 2], "k", "v", 5), create_log(&[(5, "k", "v")]));
    let first_part = set_fields(log.clone(), json!({"through_txid": 7, "invoke_us": 3}));
    let create_rest =
        |after_txid: u64| set_fields(create_log(&[]), json!({"after_txid": after_txid}));
    assert_rules(&[put.clone(), create_rest(7), first_part.clone()], &[]);
    for records in [
        vec![],
        vec![put.clone()],
        vec![put.clone(), first_part, create_rest(8)],
        vec![put.clone(), set_fields(log.clone(), json!({"invoke_us": 1}))],
        vec![put, log, create_get([3, 4], "k", Some("v"), 1001)],
    ] {
        let report = check_history(&records);
        assert!(!report.passed && report.violation_count == 0, "{report}");
    }
}

#[test]
fn line_endings_and_blank_lines_are_accepted() {
    let text = format!(
        "\u{feff}{}\r\n\r\n{}",
        create_put([1, 2], "k", "v", 5),
        create_log(&[(5, "k", "v")])
    );
    assert!(check_reader(text.as_bytes()).unwrap().passed);
}

#[test]
fn malformed_record_is_an_error_with_its_line() {
    for (record, expected) in [
        ("{\"op\": \"put\"".to_owned(), "EOF"),
        (create_record("append", [1, 2], json!({})).to_string(), "unknown variant `append`"),
        (create_put([2, 1], "k", "v", 5).to_string(), "complete_us 1 is before invoke_us 2"),
        (create_failed_put([1, 2], "k", "v", "ok").to_string(), "needs txid"),
        (create_record("get", [1, 2], json!({"key": "k"})).to_string(), "needs read_txid"),
    ] {
        let error = check_reader(format!("\n{record}\n").as_bytes()).unwrap_err();
        assert!(
            matches!(&error, InputError::Malformed { line: 2, message } if message.contains(expected)),
            "{error}"
        );
    }
}

/// Returns a transaction with one add of 2 to the key `n`, whose result must be at most 4.
fn create_add(times: [u64; 2], value: Option<i64>, fields: Value) -> Value {
    let adds = json!([{"key": "n", "delta": 2, "max": 4, "value": value}]);
    set_fields(create_record("txn", times, json!({"mutations": [], "adds": adds})), fields)
}

#[test]
fn add_writes_the_previous_value_plus_its_delta_once() {
    let first = create_add([1, 2], Some(2), json!({"txid": 1}));
    let check_second = |second: Value, logged: &[Change], expected: &[Rule]| {
        let log = create_log(&[&[(1, "n", "int:2")], logged].concat());
        assert_rules(&[first.clone(), second, log], expected);
    };
    let acknowledge = |value| create_add([3, 4], Some(value), json!({"txid": 2}));
    check_second(acknowledge(4), &[(2, "n", "int:4")], &[]);
    check_second(acknowledge(2), &[(2, "n", "int:2")], &[Rule::WrongSum]);
    check_second(acknowledge(3), &[(2, "n", "int:4")], &[Rule::LostWrite, Rule::UnexplainedWrite]);
    let unknown = create_add([3, 4], None, json!({"outcome": "unknown"}));
    check_second(unknown.clone(), &[(2, "n", "int:4")], &[]);
    check_second(unknown, &[(2, "n", "int:3")], &[Rule::UnexplainedWrite]);
    let refused =
        create_add([5, 6], None, json!({"outcome": "refused", "reason": "condition_failed"}));
    check_second(refused.clone(), &[], &[Rule::ConditionWronglyFailed]);
    let log = [(1, "n", "int:2"), (2, "n", "int:4"), (3, "n", "int:6")];
    assert_rules(&[first.clone(), acknowledge(4), refused, create_log(&log[..2])], &[]);
    let excessive = create_add([5, 6], Some(6), json!({"txid": 3}));
    assert_rules(&[first, acknowledge(4), excessive, create_log(&log)], &[Rule::WrongSum]);
}

#[test]
fn only_a_version_with_a_time_to_live_expires_and_not_early() {
    let mutations = json!([{"key": "k", "value_hash": "a"}]);
    let fields = json!({"mutations": mutations, "ttl_ms": {"k": 1}, "txid": 1});
    let (put, log) =
        (create_record("txn", [0, 1], fields), create_log(&[(1, "k", "a"), (3, "k", "")]));
    assert_rules(&[put.clone(), create_get([998, 1000], "k", None, 3), log.clone()], &[]);
    assert_rules(
        &[put.clone(), create_get([998, 999], "k", None, 3), log],
        &[Rule::EarlyKeyExpiry],
    );
    let log = create_log(&[(1, "k", "a"), (2, "k", "b"), (3, "k", "")]);
    assert_rules(&[put, create_put([2, 3], "k", "b", 2), log], &[Rule::UnexplainedWrite]);
}
