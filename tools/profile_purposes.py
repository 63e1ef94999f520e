"""Divides the compute nodes' CPU time in `perf record -g` profiles by purpose, as a Markdown table.

The binary needs `-C force-frame-pointers=yes -C symbol-mangling-version=v0`.
"""

import argparse
import re
import subprocess
from collections import Counter
from functools import cache
from pathlib import Path

# A sample belongs to the first pattern that matches `thread name;outermost function;...`.
PURPOSES = {
    "Size measurement": r"^bulk|usage::(sizes|measurement|task_source)|measure_page",
    "Usage counters and CPU clocks": r"UsageMeter|UsageCounters|read_cpu_clock|ActivitySampler",
    "Prefaulting and purging": r"^(prefault|purge|memory-monitor)",
    "Replay: reading and encoding": r"::replay::|find_candidates|read_history|::read_ahead::",
    "Scans": r"ShardIndex::scan|execute_scan|scan_page|_scan_cursor|prepare_scan",
    "Gets from the tail and the layers": r"attempt_read|execute_group|DiskReads|run_gets",
    "Cached gets, and the batches of reads": r"run_reads|serve_after_barrier|prepare_get|LocalRead",
    "Decoding and sorting requests": r"BatchDecoder|Inbox|MessageReader",
    "Write ingress and send-once": r"sort_write|submit_writes|WriteLane|send_to_replicas",
    "Watches": r"Dispatcher::(commit|publish|append)|Subscribers|changes::",
    "Replacing rows at a commit": r"renew_committed_rows",
    "Applying the feed": r"append_slice|take_slice|apply_message|ShardSink",
    "Trimming the tail": r"trim_tail",
    "Flushes": r"build_delta|run_indexer|Indexer",
    "Merges, images, state runs": r"Compaction|EntryMerger|run_until_full",
    "Bucket transfers, storing in the cache": r"^transfer|CachedObject|PartialCopy|ObjectCache",
    "Barriers and renewals": r"^control|find_latest_txid",
    "Sockets between nodes and sequencer": r"create_channel",
    "Client sockets and HTTP/2": r"poll_connection|accept_connections|abort_when_stalled|h2::",
    "Request threads: sleeping, waking, disk ring": r"^worker.*(wait_for_task|io_uring)",
    "Other on request threads": r"^worker",
    "Other on stream and background threads": r"",
}
TYPE_ARGUMENTS = re.compile(r"(?<=[\w:])<[^<>]*>")


@cache
def remove_type_arguments(symbol: str) -> str:
    """Returns `symbol` without its type arguments, which name functions that are not running."""
    symbol = re.sub(r"(?<![\w:])<([^<>]*)>", r"\1", symbol.replace("->", ""))
    shorter = TYPE_ARGUMENTS.sub("", symbol)
    if shorter == symbol and not re.search("<[^<>]*>", symbol):
        return symbol
    return remove_type_arguments(shorter)


@cache
def find_purpose(stack: str) -> str:
    """Returns the key of `PURPOSES` for `stack`."""
    return next(name for name, pattern in PURPOSES.items() if re.search(pattern, stack))


def count_samples(profile: Path) -> Counter[str]:
    """Returns the samples of each purpose in the `perf` data file `profile`."""
    command = ["perf", "script", "-i", str(profile), "-F", "comm,ip,sym", "--no-inline"]
    text = subprocess.check_output(command, text=True, errors="replace")
    counts: Counter[str] = Counter()
    for sample in text.strip().split("\n\n"):
        thread_name, *frames = sample.strip().splitlines()
        symbols = [remove_type_arguments(frame.strip().partition(" ")[2]) for frame in frames]
        counts[find_purpose(";".join([thread_name.strip(), *reversed(symbols)]))] += 1
    return counts


def main() -> None:
    """Prints a column of percentages for each profile."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("profiles", nargs="+", type=Path)
    profiles = parser.parse_args().profiles
    columns = [count_samples(profile) for profile in profiles]
    print("| Purpose |", " | ".join(profile.stem for profile in profiles), "|")
    print("|---" * (1 + len(profiles)) + "|")
    for purpose in PURPOSES:
        shares = (f"{100 * counts[purpose] / counts.total():.1f}" for counts in columns)
        print(f"| {purpose} |", " | ".join(shares), "|")
    print("| Samples |", " | ".join(str(counts.total()) for counts in columns), "|")


if __name__ == "__main__":
    main()
