"""Compares yesterday with today: for each top-level prefix, the keys and how they changed.

Usage: python examples/daily_dashboard.py [TIME], where TIME is -24h by default, with
LOGKV_ENDPOINT, LOGKV_TOKEN and LOGKV_TENANT set.
"""

import sys
from collections import Counter, defaultdict

import logkv

COLUMNS = ("yesterday", "added", "changed", "removed", "today")


def count_keys(client: logkv.Client, time: str) -> dict[str, Counter[str]]:
    """Returns the count of each column for each prefix."""
    counts: dict[str, Counter[str]] = defaultdict(Counter)
    # Each scan fixes a txid. The diff uses the same two, so the columns add up during writes.
    old, new = client.scan(as_of=time, keys_only=True), client.scan(keys_only=True)
    for column, entries in (("yesterday", old), ("today", new)):
        for entry in entries:
            counts[entry.key.partition("/")[0]][column] += 1
    for item in client.diff(old=old.txid, new=new.txid):
        column = "added" if item.old is None else "removed" if item.new is None else "changed"
        counts[item.key.partition("/")[0]][column] += 1
    return counts


if __name__ == "__main__":
    with logkv.Client() as client:
        counts = count_keys(client, sys.argv[1] if len(sys.argv) > 1 else "-24h")
    print(f"{'prefix':24}", *(f"{column:>9}" for column in COLUMNS))
    for prefix, row in sorted(counts.items()):
        print(f"{prefix!r:24}", *(f"{row[column]:9}" for column in COLUMNS))
