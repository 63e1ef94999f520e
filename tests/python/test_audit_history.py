"""The independent history checker accepts a valid history and names each corruption of it."""

import runpy
from pathlib import Path

import pytest

CHECKER_PATH = Path(__file__).parents[2] / "tools" / "audit_history.py"
check_history = runpy.run_path(str(CHECKER_PATH))["check_history"]
RETENTION_US = 1_000


def build_events(*changes):
    return [{"txid": txid, "key": key, "value_hash": value} for txid, key, value in changes]


CHANGES = [(1, "a", "a1"), (2, "a", "a2"), (2, "b", "b2"), (4, "a", None), (5, "c", "c5")]
ROWS = [{"key": "a", "value_hash": "a2"}, {"key": "b", "value_hash": "b2"}]
RECORDS = {
    "put": {"op": "put", "key": "a", "value_hash": "a1", "txid": 1},
    "txn": {"op": "txn", "conditions": [{"key": "a", "txid": 1}], "mutations": ROWS, "txid": 2},
    "get": {"op": "get", "key": "a", "value_hash": "a2", "read_txid": 2},
    "conflict": {
        "op": "txn",
        "conditions": [{"key": "a", "txid": 1}],
        "mutations": [{"key": "a", "value_hash": "a3"}],
        "outcome": "refused",
        "reason": "condition_failed",
    },
    "delete": {"op": "delete", "key": "a", "value_hash": None, "txid": 4},
    "unknown": {"op": "put", "key": "c", "value_hash": "c5", "outcome": "unknown"},
    "scan": {"op": "scan", "as_of_txid": 3, "read_txid": 3, "rows": ROWS, "has_more": False},
    "batch": {"op": "batch_get", "keys": [*"acb"], "as_of_txid": 3, "read_txid": 3, "rows": ROWS},
    "watch": {"op": "watch", "after_txid": 1, "events": build_events(*CHANGES[1:])},
    "log": {
        "op": "final_replay",
        "after_txid": 0,
        "events": build_events(*CHANGES),
        "through_txid": 9,
    },
    "other_log": {"op": "final_replay", "tenant": "u", "after_txid": 0, "through_txid": 9},
}


ADD = {"key": "n", "delta": 2, "max": 4}
COUNTER_CHANGES = [(1, "n", "int:2"), (2, "n", "int:4"), (3, "n", None)]
COUNTER_RECORDS = {
    "add": {"op": "txn", "mutations": [], "adds": [ADD | {"value": 2}], "txid": 1},
    "unknown": {
        "op": "txn",
        "mutations": [],
        "adds": [ADD],
        "ttl_ms": {"n": 1},
        "outcome": "unknown",
    },
    "full": RECORDS["conflict"] | {"conditions": [], "mutations": [], "adds": [ADD]},
    "get": {"op": "get", "key": "n", "value_hash": None, "read_txid": 3, "complete_us": 1010},
    "log": RECORDS["log"] | {"events": build_events(*COUNTER_CHANGES), "invoke_us": 2000},
}


def find_broken_rules(corrupted_name=None, fields=None, history=RECORDS):
    records = [
        {"tenant": "t", "invoke_us": 10 * index, "complete_us": 10 * index + 5, "outcome": "ok"}
        | record
        | (fields if name == corrupted_name else {})
        for index, (name, record) in enumerate(history.items())
    ]
    return {violation.rule for violation in check_history(records, RETENTION_US)}


def test_accepts_valid_history():
    assert find_broken_rules() == set()
    assert find_broken_rules(history=COUNTER_RECORDS) == set()


def test_accepts_failed_condition_on_concurrent_write():
    fields = {"conditions": [{"key": "a", "txid": 2}], "complete_us": 42}
    assert find_broken_rules("conflict", fields) == set()


@pytest.mark.parametrize(
    ("name", "fields", "expected_rule"),
    [
        ("log", {"events": build_events(*CHANGES[1:])}, "lost_write"),
        ("log", {"events": build_events(*CHANGES[:2], *CHANGES[3:])}, "lost_write"),
        ("log", {"events": build_events(*CHANGES, (6, "c", "c5"))}, "duplicate_write"),
        ("log", {"events": build_events(*CHANGES, (6, "a", None))}, "unexplained_write"),
        ("log", {"events": build_events(*reversed(CHANGES))}, "log_order"),
        ("log", {"after_txid": 1}, "incomplete_log"),
        ("log", {"invoke_us": 0}, "incomplete_log"),
        ("other_log", {"events": build_events(CHANGES[0])}, "txid_reused"),
        ("unknown", {"outcome": "refused"}, "unexplained_write"),
        ("unknown", {"conditions": [{"key": "b", "txid": 0}]}, "condition_ignored"),
        ("txn", {"conditions": [{"key": "a", "txid": 0}]}, "condition_ignored"),
        ("conflict", {"conditions": [{"key": "a", "txid": 2}]}, "condition_wrongly_failed"),
        ("put", {"invoke_us": 16, "complete_us": 17}, "txid_order"),
        ("get", {"value_hash": "a1"}, "wrong_value"),
        ("get", {"value_hash": "a1", "read_txid": 1}, "stale_read"),
        ("scan", {"read_txid": 2}, "wrong_snapshot"),
        ("batch", {"rows": ROWS[::-1]}, "wrong_rows"),
        ("batch", {"rows": ROWS[1:]}, "wrong_rows"),
        ("scan", {"reverse": True}, "wrong_rows"),
        ("scan", {"end_before": "b"}, "wrong_rows"),
        ("scan", {"rows": ROWS[1:]}, "wrong_rows"),
        ("scan", {"rows": ROWS[:1], "limit": 1}, "wrong_rows"),
        ("scan", {"outcome": "refused", "reason": "expired"}, "early_expiry"),
        ("watch", {"events": build_events(*CHANGES[2:])}, "stream_gap"),
        ("watch", {"events": [{"progress_txid": 2}]}, "stream_gap"),
        ("watch", {"events": build_events(CHANGES[1], *CHANGES[1:])}, "stream_extra"),
        ("watch", {"events": build_events(*CHANGES[:0:-1])}, "stream_order"),
    ],
)
def test_rejects_corrupted_history(name, fields, expected_rule):
    assert expected_rule in find_broken_rules(name, fields)


@pytest.mark.parametrize(
    ("name", "fields", "expected_rule"),
    [
        ("add", {"adds": [ADD | {"delta": 1, "value": 2}]}, "wrong_sum"),
        ("add", {"adds": [ADD | {"max": 1, "value": 2}]}, "wrong_sum"),
        ("unknown", {"adds": [ADD | {"delta": 1}]}, "unexplained_write"),
        ("unknown", {"ttl_ms": {}}, "unexplained_write"),
        ("full", {"adds": [ADD | {"max": 6}]}, "condition_wrongly_failed"),
        ("get", {"complete_us": 1009}, "early_key_expiry"),
    ],
)
def test_rejects_wrong_add_or_expiry(name, fields, expected_rule):
    assert expected_rule in find_broken_rules(name, fields, COUNTER_RECORDS)


OLD_GET = {"op": "get", "key": "a", "value_hash": "a1", "read_txid": 1, "as_of_txid": 1}


@pytest.mark.parametrize(
    ("time_us", "record", "expected_rules"),
    [
        (9, {"op": "get", "key": "a", "value_hash": None, "read_txid": 3}, set()),
        (9, {"op": "get", "key": "a", "value_hash": "a1", "read_txid": 3}, {"wrong_value"}),
        (9, {"op": "watch", "after_txid": 1, "events": [{"progress_txid": 3}]}, {"stream_gap"}),
        (9, {"op": "get", "as_of_txid": 1, "outcome": "refused", "reason": "expired"}, set()),
        (9, OLD_GET, set()),
        (21_000_000, OLD_GET, {"read_below_floor"}),
    ],
)
def test_deletion_empties_the_tenant(time_us, record, expected_rules):
    old_log = RECORDS["log"] | {"events": build_events(CHANGES[0]), "through_txid": 1}
    new_log = {"op": "final_replay", "after_txid": 3, "through_txid": 9}
    history = [(1, RECORDS["put"]), (2, old_log), (3, {"op": "delete_tenant", "txid": 3})]
    records = [
        {"tenant": "t", "invoke_us": at_us, "complete_us": at_us, "outcome": "ok"} | fields
        for at_us, fields in [*history, (time_us, record), (time_us, new_log)]
    ]
    assert {violation.rule for violation in check_history(records, RETENTION_US)} == expected_rules
