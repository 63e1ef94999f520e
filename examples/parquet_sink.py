"""Appends the changes of all tenants to Parquet files, which DuckDB can query at any time.

A file's name has its partition and the txid up to which the files are complete. One rename
publishes the rows and that txid together, so after a kill no row is lost or repeated.

It needs pyarrow, LOGKV_ENDPOINT, and a read token for all tenants in LOGKV_TOKEN.
docs/changes.md has the queries.
"""

import argparse
import contextlib
import fcntl
import os
import re
import time
from collections.abc import Iterator
from pathlib import Path

import pyarrow
import pyarrow.parquet

import logkv

SCHEMA = pyarrow.schema(
    [
        ("txid", pyarrow.int64()),
        ("commit_time", pyarrow.timestamp("us", "UTC")),
        ("tenant", pyarrow.string()),
        ("op", pyarrow.string()),
        ("key", pyarrow.string()),
        ("value", pyarrow.binary()),
    ]
)
MAX_FILE_BYTES = 64 << 20
ROW_OVERHEAD_BYTES = 256
IDLE_INTERVAL_MULTIPLE = 12
"""Without rows, an empty file keeps the resume txid above the floor, after this many intervals."""

Row = tuple[object, ...]


def convert_transaction(transaction: logkv.Transaction) -> Iterator[Row]:
    """Yields a row for each change, or one row without a key."""
    head = (transaction.txid, transaction.commit_time, transaction.tenant)
    if transaction.is_tenant_deletion or transaction.is_expired:
        yield (*head, "expired" if transaction.is_expired else "delete-tenant", None, None)
    for change in transaction.changes:
        yield (*head, "delete" if change.value is None else "put", change.key, change.value)


def write_file(path: Path, temporary_path: Path, rows: list[Row]) -> None:
    """Makes the file appear whole, and durable before the next one."""
    columns = list(zip(*rows, strict=True)) or [() for _ in SCHEMA]
    with temporary_path.open("wb") as file:
        pyarrow.parquet.write_table(pyarrow.table(columns, schema=SCHEMA), file)
        file.flush()
        os.fsync(file.fileno())
    temporary_path.rename(path)
    descriptor = os.open(path.parent, os.O_RDONLY)
    os.fsync(descriptor)
    os.close(descriptor)


def find_resume_txid(directory: Path, index: int, count: int) -> int | None:
    """Returns the highest txid in the names of the partition's files."""
    txids = []
    for path in directory.glob("*.parquet"):
        match = re.fullmatch(r"(\d+)-of-(\d+)-through-(\d+)", path.stem)
        if not match or int(match[2]) != count:
            raise SystemExit(f"{path} is not the file of a partition with count {count}")
        if int(match[1]) == index:
            txids.append(int(match[3]))
    return max(txids, default=None)


def run_sink(directory: Path, index: int, count: int, after: int, interval_s: float) -> None:
    """Runs until interrupted."""
    name = f"{index}-of-{count}"
    saved_txid = find_resume_txid(directory, index, count)
    after = after if saved_txid is None else saved_txid
    with (
        logkv.Client(tenant="unused") as client,
        client.changes(f"{index}/{count}", after=after) as feed,
    ):
        rows: list[Row] = []
        size_bytes, write_time = 0, time.monotonic()
        while True:
            delay_s = interval_s * (1 if rows else IDLE_INTERVAL_MULTIPLE)
            is_due = size_bytes >= MAX_FILE_BYTES or time.monotonic() >= write_time + delay_s
            if saved_txid is None or (is_due and feed.txid > saved_txid):
                path = directory / f"{name}-through-{feed.txid:016}.parquet"
                write_file(path, directory / f"{name}.tmp", rows)
                print(f"{path}: {len(rows)} rows", flush=True)
                rows, size_bytes, saved_txid, write_time = [], 0, feed.txid, time.monotonic()
            for transaction in feed.read_batch(timeout=interval_s):
                rows += convert_transaction(transaction)
                for change in transaction.changes:
                    size_bytes += ROW_OVERHEAD_BYTES + len(change.key) + len(change.value or b"")


def main() -> None:
    """Runs the sink of one partition, unless another process does."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--partition", default="0/1", help="INDEX/COUNT, one for each process")
    parser.add_argument("--after", type=int, default=0, help="the txid of the first start")
    parser.add_argument("--interval", type=float, default=5, help="the seconds between files")
    arguments = parser.parse_args()
    if not (match := re.fullmatch(r"(\d+)/(\d+)", arguments.partition)):
        parser.error(f"--partition is {arguments.partition!r}; expected INDEX/COUNT")
    index, count = map(int, match.groups())
    arguments.directory.mkdir(parents=True, exist_ok=True)
    with (arguments.directory / f"{index}-of-{count}.lock").open("w") as lock_file:
        try:
            fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            run_sink(arguments.directory, index, count, arguments.after, arguments.interval)
        except BlockingIOError:
            raise SystemExit(f"another process holds {lock_file.name}") from None
        except logkv.LogkvError as error:
            raise SystemExit(f"{type(error).__name__}: {error}") from None


if __name__ == "__main__":
    with contextlib.suppress(KeyboardInterrupt):
        main()
