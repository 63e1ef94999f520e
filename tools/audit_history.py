"""Check a client history against logkv's guarantees, independently of `logkv check`.

Written from the documents alone; docs/histories.md describes the history format. The exit status
is 1 if the history has a violation, or has no record to check.

    python tools/audit_history.py history.jsonl --retention-seconds 60
"""

import argparse
import gc
import json
import sys
from bisect import bisect_left, bisect_right
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from itertools import accumulate, islice, pairwise
from pathlib import Path
from typing import Any, NamedTuple

Record = dict[str, Any]
Mutations = frozenset[tuple[str, str | None]]

WRITE_OPERATIONS = {"put", "delete", "txn"}
READ_OPERATIONS = {"get", "batch_get", "scan"}
STREAM_OPERATIONS = {"watch", "replay"}
OTHER_OPERATIONS = {"final_replay", "delete_tenant", "retention"}
OPERATIONS = WRITE_OPERATIONS | READ_OPERATIONS | STREAM_OPERATIONS | OTHER_OPERATIONS
FLOOR_PROPAGATION_TIME_US = 20_000_000
MAX_PRINTED_VIOLATION_COUNT = 20
NUMBER_PREFIX = "int:"


class Violation(NamedTuple):
    """A broken guarantee: the rule's name and the values that break it."""

    rule: str
    message: str


class Change(NamedTuple):
    """One key's mutation in the log. `value_hash` is None for a delete."""

    txid: int
    key: str
    value_hash: str | None


class TenantLog:
    """One tenant's committed changes, rebuilt from its `final_replay` records."""

    def __init__(self, replays: list[Record]) -> None:
        self.through_txid: int = max((replay["through_txid"] for replay in replays), default=0)
        self.changes = [change for replay in replays for change in parse_changes(replay)]
        self.versions: dict[str, list[Change]] = defaultdict(list)
        transactions = defaultdict(list)
        for change in self.changes:
            self.versions[change.key].append(change)
            transactions[change.txid].append((change.key, change.value_hash))
        self.transactions = {txid: frozenset(pairs) for txid, pairs in transactions.items()}
        self.keys = sorted(self.versions)

    def get_live_version(self, key: str, txid: int) -> Change | None:
        """Return the version of `key` at `txid`, or None if it is absent or deleted."""
        versions = self.versions.get(key, [])
        index = bisect_right(versions, txid, key=lambda change: change.txid)
        if index == 0 or versions[index - 1].value_hash is None:
            return None
        return versions[index - 1]

    def scan_rows(self, scan: Record, txid: int) -> Iterator[Record]:
        """Yield the rows at `txid`. Code point order equals the order of the UTF-8 bytes."""
        prefix, start_after = scan.get("prefix", ""), scan.get("start_after", "")
        start = max(bisect_left(self.keys, prefix), bisect_right(self.keys, start_after))
        end = bisect_right(self.keys, prefix, key=lambda key: key[: len(prefix)])
        if "end_before" in scan:
            end = min(end, bisect_left(self.keys, scan["end_before"]))
        for index in range(start, end)[:: -1 if scan.get("reverse") else 1]:
            if version := self.get_live_version(self.keys[index], txid):
                yield {"key": version.key, "value_hash": version.value_hash}

    def satisfies_conditions(self, write: Record, txid: int) -> bool:
        """Return whether the conditions of `write` held immediately before `txid`."""
        for condition in write.get("conditions", []):
            version = self.get_live_version(condition["key"], txid - 1)
            if (version.txid if version else 0) != condition["txid"]:
                return False
        return True

    def compute_mutations(self, write: Record, txid: int) -> Mutations | None:
        """Return what `write` changes if it gets `txid`, or None if one of its adds must fail."""
        adds = []
        for add in write.get("adds", []):
            version = self.get_live_version(add["key"], txid - 1)
            digest = version.value_hash if version else f"{NUMBER_PREFIX}0"
            if not (digest and digest.startswith(NUMBER_PREFIX)):
                return None
            value = int(digest.removeprefix(NUMBER_PREFIX)) + add["delta"]
            if not add.get("min", -(2**63)) <= value <= add.get("max", 2**63 - 1):
                return None
            adds.append(add | {"value": value})
        return parse_mutations(write | {"adds": adds})


class Timeline:
    """The bounds on the committed txid at each time, from the records of all tenants."""

    def __init__(self, records: list[Record]) -> None:
        observations = sorted(pair for record in records for pair in list_observations(record))
        self.times_us = [time_us for time_us, _ in observations]
        self.txids = list(accumulate((txid for _, txid in observations), max))
        writes = [r for r in records if r["op"] in WRITE_OPERATIONS and r["outcome"] == "ok"]
        invocations = sorted((write["invoke_us"], write["txid"]) for write in writes)
        self.invocations_us = [time_us for time_us, _ in invocations]
        self.later_txids = list(accumulate((txid for _, txid in reversed(invocations)), min))[::-1]

    def get_known_txid(self, time_us: int) -> int:
        """Return the highest txid that was observed strictly before `time_us`."""
        index = bisect_left(self.times_us, time_us)
        return self.txids[index - 1] if index else 0

    def get_observation_time(self, txid: int) -> int:
        """Return the first time at which `txid` or a higher one was observed."""
        index = bisect_left(self.txids, txid)
        return self.times_us[index] if index < len(self.txids) else sys.maxsize

    def get_uncommitted_txid(self, time_us: int) -> int:
        """Return the lowest txid of the writes that began strictly after `time_us`."""
        index = bisect_right(self.invocations_us, time_us)
        return self.later_txids[index] if index < len(self.later_txids) else sys.maxsize


def list_observations(record: Record) -> list[tuple[int, int]]:
    """Return the (time_us, txid) pairs that no later write or latest read may precede."""
    if record["op"] == "watch":
        events = record.get("events", [])
        return [(e.get("at_us", record["complete_us"]), e["txid"]) for e in events if "txid" in e]
    if record["outcome"] == "ok" and record["op"] in WRITE_OPERATIONS:
        return [(record["complete_us"], record["txid"])]
    if record["outcome"] == "ok" and record["op"] in READ_OPERATIONS and "as_of_txid" not in record:
        return [(record["complete_us"], record["read_txid"])]
    return []


def parse_changes(stream: Record) -> list[Change]:
    """Return the changes of a watch or replay, without its progress marks."""
    events = stream.get("events", [])
    return [Change(e["txid"], e["key"], e["value_hash"]) for e in events if "txid" in e]


def parse_mutations(write: Record) -> Mutations:
    """Return the (key, value_hash) pairs of a write, including the known results of its adds."""
    pairs = [(m["key"], m.get("value_hash")) for m in write.get("mutations", [write])]
    adds = (add for add in write.get("adds", []) if "value" in add)
    return frozenset(pairs + [(add["key"], f"{NUMBER_PREFIX}{add['value']}") for add in adds])


def check_final_replays(replays: list[Record], records: list[Record]) -> Iterator[Violation]:
    """Check that `replays` are ordered and cover everything that `records` could have seen."""
    through_txid = 0
    for replay in replays:
        if replay["after_txid"] != through_txid:
            yield Violation("incomplete_log", f"no final_replay after txid {through_txid}")
        through_txid = replay["through_txid"]
        txids = [replay["after_txid"] + 1, *(c.txid for c in parse_changes(replay)), through_txid]
        if len(txids) > 2 and txids != sorted(txids):
            yield Violation("log_order", f"the final_replay through {through_txid} is unordered")
    end_us = max((r["complete_us"] for r in records if r["op"] != "final_replay"), default=0)
    if not replays or replays[-1]["invoke_us"] < end_us:
        yield Violation("incomplete_log", f"no final_replay starts after {end_us} us")


def check_writes(log: TenantLog, writes: list[Record], timeline: Timeline) -> Iterator[Violation]:
    """Check that each acknowledged write is in the log, and that a write explains every txid."""
    unexplained = dict(log.transactions)
    for write in (write for write in writes if write["outcome"] == "ok"):
        txid = write["txid"]
        if unexplained.pop(txid, None) != parse_mutations(write):
            yield Violation("lost_write", f"txid {txid} does not hold exactly {write}")
        if txid <= (known_txid := timeline.get_known_txid(write["invoke_us"])):
            yield Violation("txid_order", f"txid {known_txid} was known before {write}")
        if not log.satisfies_conditions(write, txid):
            yield Violation("condition_ignored", f"a condition was false for {write}")
        if "adds" in write and log.compute_mutations(write, txid) != parse_mutations(write):
            yield Violation("wrong_sum", f"the previous values do not give the results of {write}")
    yield from check_unacknowledged_transactions(log, unexplained, writes, timeline)
    puts = Counter((c.key, c.value_hash) for c in log.changes if c.value_hash is not None)
    for put, count in puts.items():
        if count > 1 and not put[1].startswith(NUMBER_PREFIX):
            yield Violation("duplicate_write", f"{put} is in the log {count} times")


def check_unacknowledged_transactions(
    log: TenantLog, transactions: dict[int, Mutations], writes: list[Record], timeline: Timeline
) -> Iterator[Violation]:
    """Check that each of `transactions` is an expiry, or its own write with an unknown outcome."""
    writes_by_txid = {write["txid"]: write for write in writes if write["outcome"] == "ok"}
    unknown_adds = [w for w in writes if w["outcome"] == "unknown" and "adds" in w]
    unknown_adds.sort(key=lambda write: write["invoke_us"])
    candidates = defaultdict(list)
    for write in writes:
        if write["outcome"] == "unknown" and "adds" not in write:
            candidates[parse_mutations(write)].append(write)
    applied_counts: Counter[Mutations] = Counter()
    for txid, mutations in transactions.items():
        deadline_us = find_expiry_deadline(log, txid, writes_by_txid)
        if deadline_us is not None and deadline_us <= timeline.get_observation_time(txid):
            continue
        for index, write in enumerate(unknown_adds):
            if (
                timeline.get_known_txid(write["invoke_us"]) < txid
                and log.compute_mutations(write, txid) == mutations
                and log.satisfies_conditions(write, txid)
            ):
                candidates[mutations].insert(0, unknown_adds.pop(index))
                break
        # Deletes of one key are indistinguishable, so they are counted instead of matched.
        applied_counts[mutations] += 1
        earlier = [
            w for w in candidates[mutations] if timeline.get_known_txid(w["invoke_us"]) < txid
        ]
        if len(earlier) < applied_counts[mutations]:
            message = f"txid {txid} is refused, repeated, partial or never sent: {set(mutations)}"
            rule = "unexplained_write" if deadline_us is None else "early_key_expiry"
            yield Violation(rule, message)
        elif not any(log.satisfies_conditions(write, txid) for write in earlier):
            yield Violation("condition_ignored", f"a condition was false at txid {txid}")
        else:
            writes_by_txid[txid] = earlier[0]


def find_expiry_deadline(
    log: TenantLog, txid: int, writes_by_txid: dict[int, Record]
) -> int | None:
    """If `txid` deletes only versions with a `ttl_ms`, return the earliest time when it may."""
    deadline_us = 0
    for key, value_hash in log.transactions[txid]:
        version = log.get_live_version(key, txid - 1)
        write = writes_by_txid.get(version.txid, {}) if version else {}
        if value_hash is not None or key not in write.get("ttl_ms", {}):
            return None
        deadline_us = max(deadline_us, write["invoke_us"] + 1000 * write["ttl_ms"][key])
    return deadline_us


def check_failed_condition(
    log: TenantLog, write: Record, timeline: Timeline
) -> Iterator[Violation]:
    """Check that a condition of the refused `write` was false at some txid during the call."""
    first_txid = timeline.get_known_txid(write["invoke_us"])
    last_txid = timeline.get_uncommitted_txid(write["complete_us"]) - 1
    txids = [first_txid]
    for operation in write.get("conditions", []) + write.get("adds", []):
        versions = log.versions.get(operation["key"], [])
        start, end = (
            bisect_right(versions, t, key=lambda c: c.txid) for t in (first_txid, last_txid)
        )
        txids += [version.txid for version in versions[start:end]]
    for txid in txids:
        if not (
            log.satisfies_conditions(write, txid + 1) and log.compute_mutations(write, txid + 1)
        ):
            return
    yield Violation("condition_wrongly_failed", f"the conditions held through {last_txid}: {write}")


def check_read(log: TenantLog, read: Record, timeline: Timeline) -> Iterator[Violation]:
    """Check a successful get, batch get or scan against the log prefix at its `read_txid`."""
    txid = read["read_txid"]
    if txid != read.get("as_of_txid", txid) or txid > log.through_txid:
        yield Violation("wrong_snapshot", f"the log ends at {log.through_txid}: {read}")
    known_txid = timeline.get_known_txid(read["invoke_us"])
    if "as_of_txid" not in read and txid < known_txid:
        yield Violation("stale_read", f"txid {known_txid} was known before {read}")
    if read["op"] == "get":
        version = log.get_live_version(read["key"], txid)
        if read["value_hash"] != (version.value_hash if version else None):
            yield Violation("wrong_value", f"expected {version} for {read}")
        return
    if read["op"] == "batch_get":
        versions = filter(None, (log.get_live_version(key, txid) for key in read["keys"]))
        expected_rows = [{"key": item.key, "value_hash": item.value_hash} for item in versions]
        if read["rows"] != expected_rows:
            yield Violation("wrong_rows", f"expected {expected_rows} for {read}")
        return
    rows = log.scan_rows(read, txid)
    expected_rows = list(islice(rows, read.get("limit")))
    if read["rows"] != expected_rows:
        yield Violation("wrong_rows", f"expected {expected_rows} for {read}")
    elif not read["has_more"] and next(rows, None):
        yield Violation("wrong_rows", f"has_more is false before the last row: {read}")


def check_stream(log: TenantLog, stream: Record, timeline: Timeline) -> Iterator[Violation]:
    """Check that a watch or replay delivered every matching change up to its last position."""
    events = stream.get("events", [])
    name = f"{stream['op']} {stream.get('subscription')} at {stream['invoke_us']} us"
    after_txid = stream.get("after_txid")
    if after_txid is None:
        if not events:
            return
        after_txid = events[0].get("progress_txid", events[0].get("txid", 0) - 1)
        if stream["op"] == "watch" and after_txid < timeline.get_known_txid(stream["invoke_us"]):
            yield Violation("stale_read", f"{name} starts at the old txid {after_txid}")
    # A progress mark at T sorts after the changes of T, so no change of T may follow it.
    positions = [(after_txid, 1)]
    positions += [(e["txid"], 0) if "txid" in e else (e["progress_txid"], 1) for e in events]
    if "resume_txid" in stream:
        positions.append((stream["resume_txid"], 1))
    if stream.get("end") == "complete" and "through_txid" in stream:
        positions.append((stream["through_txid"], 1))
    for previous, current in pairwise(positions):
        if current < previous:
            yield Violation("stream_order", f"{name} has txid {current[0]} after {previous[0]}")
    last_txid = max(positions)[0]
    if last_txid > log.through_txid:
        yield Violation("wrong_snapshot", f"{name} reaches {last_txid} > {log.through_txid}")
    changes = log.versions.get(stream["key"], []) if "key" in stream else log.changes
    start, end = (bisect_right(changes, t, key=lambda c: c.txid) for t in (after_txid, last_txid))
    expected = Counter(c for c in changes[start:end] if c.key.startswith(stream.get("prefix", "")))
    delivered = Counter(parse_changes(stream))
    if missing := expected - delivered:
        yield Violation("stream_gap", f"{name} lacks {next(iter(missing))}")
    if extra := delivered - expected:
        yield Violation("stream_extra", f"{name} repeats or invents {next(iter(extra))}")


def expand_deletions(records: list[Record]) -> list[Record]:
    """Return `records`, with a logged transaction that deletes every key for each deletion."""
    deletions = [r for r in records if r["op"] == "delete_tenant" and r["outcome"] != "refused"]
    keys = {deletion["tenant"]: {""} for deletion in deletions}
    records = [dict(r) if r["tenant"] in keys else r for r in records]
    replays = defaultdict(list)
    for record in (record for record in records if record["tenant"] in keys):
        if record["op"] == "final_replay" and record["outcome"] == "ok":
            replays[record["tenant"]].append(record)
            keys[record["tenant"]].update(change.key for change in parse_changes(record))
    for deletion in sorted(deletions, key=lambda deletion: deletion["txid"]):
        txid, parts = deletion["txid"], replays[deletion["tenant"]]
        deletes = [{"txid": txid, "key": k, "value_hash": None} for k in keys[deletion["tenant"]]]
        records.append(deletion | {"op": "txn", "mutations": deletes})
        end_txid = max((p["through_txid"] for p in parts if p["after_txid"] < txid), default=0)
        if end_txid < txid:
            fields = {"op": "final_replay", "after_txid": end_txid, "through_txid": txid}
            parts.append(deletion | fields)
            records.append(parts[-1])
        part = next(p for p in parts if p["after_txid"] < txid <= p["through_txid"])
        events = part.get("events", [])
        index = bisect_left(events, txid, key=lambda event: event["txid"])
        part["events"] = [*events[:index], *deletes, *events[index:]]
    return records


def check_floors(records: list[Record]) -> Iterator[Violation]:
    """Check that no history of one tenant was read long after a deletion or a floor passed it."""
    floors: list[tuple[int, int]] = sorted(
        (r["complete_us"] + FLOOR_PROPAGATION_TIME_US, r.get("floor_txid") or r.get("txid", 0))
        for r in records
        if r["op"] in ("delete_tenant", "retention") and r["outcome"] == "ok"
    )
    floor_txids = [0, *accumulate((txid for _, txid in floors), max)]
    for record in records if floors else []:
        is_stream = record["op"] in STREAM_OPERATIONS and record.get("events")
        txid = record.get("after_txid" if is_stream else "read_txid", sys.maxsize)
        if txid < (floor_txid := floor_txids[bisect_left(floors, (record["invoke_us"], 0))]):
            yield Violation("read_below_floor", f"the floor was {floor_txid} before {record}")


def check_expiry(records: list[Record], retention_us: int) -> Iterator[Violation]:
    """Check that no txid was refused as expired while a write at or below it was retained."""
    writes = [r for r in records if r["op"] in WRITE_OPERATIONS and r["outcome"] == "ok"]
    writes.sort(key=lambda write: write["txid"])
    newest_invocations_us = list(accumulate((write["invoke_us"] for write in writes), max))
    retentions_us: dict[str, int] = defaultdict(lambda: retention_us)
    deletions = defaultdict(list)
    for record in (record for record in records if record["outcome"] != "refused"):
        tenant = record["tenant"]
        if record["op"] == "delete_tenant":
            deletions[tenant].append(record)
        elif "retention_ms" in record:
            retentions_us[tenant] = min(retentions_us[tenant], 1000 * record["retention_ms"])
    for record in records:
        if "expired" not in (record.get("reason"), record.get("end")):
            continue
        txid = max(record.get(field, 0) for field in ("resume_txid", "as_of_txid", "after_txid"))
        tenant, end_us = record["tenant"], record["complete_us"]
        if any(txid < d["txid"] and d["invoke_us"] <= end_us for d in deletions[tenant]):
            continue
        index = bisect_right(writes, txid, key=lambda write: write["txid"])
        if index and end_us - newest_invocations_us[index - 1] < retentions_us[tenant]:
            yield Violation("early_expiry", f"txid {txid} expired at {record['complete_us']} us")


def check_history(records: list[Record], retention_us: int = 0) -> Iterator[Violation]:
    """Yield every violation in `records`."""
    records = expand_deletions(records)
    timeline = Timeline(records)
    records_by_tenant = defaultdict(list)
    for record in records:
        records_by_tenant[record["tenant"]].append(record)
    tenants_by_txid: dict[int, str] = {}
    for tenant, tenant_records in records_by_tenant.items():
        replays = [r for r in tenant_records if r["op"] == "final_replay" and r["outcome"] == "ok"]
        replays.sort(key=lambda replay: (replay["after_txid"], replay["invoke_us"]))
        if violations := list(check_final_replays(replays, tenant_records)):
            yield from (Violation(rule, f"{tenant}: {message}") for rule, message in violations)
            continue
        log = TenantLog(replays)
        for txid in log.transactions:
            if (other := tenants_by_txid.setdefault(txid, tenant)) != tenant:
                yield Violation("txid_reused", f"txid {txid} is in {other} and {tenant}")
        writes = [record for record in tenant_records if record["op"] in WRITE_OPERATIONS]
        yield from check_writes(log, writes, timeline)
        yield from check_floors(tenant_records)
        for record in tenant_records:
            if record["op"] in STREAM_OPERATIONS:
                yield from check_stream(log, record, timeline)
            elif record["op"] in READ_OPERATIONS and record["outcome"] == "ok":
                yield from check_read(log, record, timeline)
            elif record.get("reason") == "condition_failed":
                yield from check_failed_condition(log, record, timeline)
    yield from check_expiry(records, retention_us)


def parse_history(lines: Iterable[str]) -> list[Record]:
    """Parse JSON Lines. Raise ValueError for an unknown `op`, which no rule would check."""
    records = [json.loads(line) for line in lines if line.strip()]
    if unknown_operations := {record["op"] for record in records} - OPERATIONS:
        raise ValueError(f"op must be one of {sorted(OPERATIONS)}, not {unknown_operations}")
    return records


def main() -> int:
    """Print the first violations and a summary, and return the exit status."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("history_path", type=Path)
    parser.add_argument("--retention-seconds", type=int, default=0, help="report earlier expiry")
    arguments = parser.parse_args()
    gc.disable()  # Millions of acyclic records make each collection slow and useless.
    with arguments.history_path.open(encoding="utf-8-sig") as lines:
        records = parse_history(lines)
    violations = list(check_history(records, arguments.retention_seconds * 1_000_000))
    for rule, message in violations[:MAX_PRINTED_VIOLATION_COUNT]:
        print(f"{rule}: {message!a:.600}")
    summary = {
        "violation_counts": Counter(violation.rule for violation in violations),
        "record_count": len(records),
        "event_count": sum(len(record.get("events", [])) for record in records),
        "outcome_counts": Counter(record["outcome"] for record in records),
    }
    print(json.dumps(summary))
    return 1 if violations or not records else 0


if __name__ == "__main__":
    sys.exit(main())
