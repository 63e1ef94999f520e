"""Writes, reads and watches one tenant until its input ends, with either release's Python client.

It prints the client's path, and at the end its record as JSON. Any failed request ends it.
"""

import itertools
import json
import os
import sys
import threading
import time
import traceback

import logkv

WRITER_COUNT = 2
WRITE_INTERVAL_S = 0.1
# The lifetime of a request ID.
TIMEOUT_S = 60


def write_keys(client, writer_index, is_stopping, writes):
    for index in itertools.takewhile(lambda _: not is_stopping.is_set(), itertools.count()):
        key = f"keys/{writer_index}-{index}"
        commit = client.transact({key: key}, adds={"count": 1})
        writes.append((commit.txid, key, commit.results["count"]))
        entry = client.get(key)
        assert entry == logkv.Entry(key, key.encode(), commit.txid), f"{key} is {entry}"
        time.sleep(WRITE_INTERVAL_S)


def scan_keys(client, is_stopping, scans):
    while not is_stopping.wait(0.5):
        scan = client.scan("keys/", page_size=100)
        key_count = len(list(scan))
        scans.append((scan.txid, key_count))


def watch_keys(watch, events):
    for transaction in watch:
        if transaction.changes[0].key == "keys/end":
            return
        events.extend((transaction.txid, change.key) for change in transaction.changes)


def exit_after_error(arguments):
    traceback.print_exception(arguments.exc_value)
    sys.stderr.flush()
    os._exit(1)


def run_client():
    threading.excepthook = exit_after_error
    is_stopping, writes, scans, events = threading.Event(), [], [], []
    with logkv.Client(timeout=TIMEOUT_S) as client:
        watcher = threading.Thread(target=watch_keys, args=(client.watch("keys/"), events))
        threads = [threading.Thread(target=scan_keys, args=(client, is_stopping, scans))]
        threads += [
            threading.Thread(target=write_keys, args=(client, index, is_stopping, writes))
            for index in range(WRITER_COUNT)
        ]
        for thread in [watcher, *threads]:
            thread.start()
        print(logkv.__file__, flush=True)
        sys.stdin.read()
        is_stopping.set()
        for thread in threads:
            thread.join()
        client.put("keys/end", "")
        watcher.join()
    json.dump({"writes": sorted(writes), "scans": scans, "events": events}, sys.stdout)


if __name__ == "__main__":
    run_client()
