"""Models layouts of the current state on one shard, and prints their costs as Markdown tables.

It counts rows, not bytes, and omits indexes and headers. See journal/state-layout.md.
"""

import random
from collections.abc import Iterator
from dataclasses import dataclass, field
from itertools import accumulate

KEY_COUNT = 320_000
RANGE_COUNT = 32
RANGE_KEY_COUNT = KEY_COUNT // RANGE_COUNT
SCAN_ROW_COUNT = 20
FAN_IN = 4
# The run ID of a version that is only in a delta, where values are in txid order.
UNSORTED = -1
# The share of the keys in the row cache: 1,200 MiB of rows of 1,280 bytes, among 10 million.
CACHED_SHARE = 0.098


@dataclass(frozen=True)
class Layout:
    """When a key range is rewritten. Shares are relative to its key count."""

    name: str
    # The writes after which the deltas become a sorted run. With 0, flushes are sorted.
    sort_share: float
    # The writes after which all runs become one.
    base_share: float


@dataclass
class Run:
    """A sorted run of one key range."""

    keys: set[int]
    tier: int


@dataclass
class KeyRange:
    """The data above one key range's base."""

    first_key: int
    # Starts at a different value in each range, so that their rewrites are spread evenly.
    write_share: float
    unsorted_keys: list[int] = field(default_factory=list)
    runs: list[Run] = field(default_factory=list)


class Shard:
    """Applies flushes to one layout."""

    def __init__(self, layout: Layout) -> None:
        self.layout = layout
        self.run_ids = [0] * KEY_COUNT
        self.written_row_count = 0
        self.ranges = [
            KeyRange(index * RANGE_KEY_COUNT, layout.base_share * index / RANGE_COUNT)
            for index in range(RANGE_COUNT)
        ]

    def apply_flush(self, keys: list[int]) -> None:
        """Adds one version of each of `keys`, and makes the rewrites that are due."""
        self.written_row_count += len(keys)
        for key in keys:
            self.run_ids[key] = UNSORTED
            self.ranges[key // RANGE_KEY_COUNT].unsorted_keys.append(key)
        for key_range in self.ranges:
            previous_share = key_range.write_share
            key_range.write_share += len(keys) / KEY_COUNT
            sort_share = self.layout.sort_share
            if key_range.write_share >= self.layout.base_share:
                self.rewrite_base(key_range)
            elif sort_share == 0:
                self.sort_deltas(key_range)
                self.merge_tiers(key_range)
            elif key_range.write_share // sort_share > previous_share // sort_share:
                self.written_row_count += self.sort_deltas(key_range)

    def rewrite_base(self, key_range: KeyRange) -> None:
        """Merges everything in `key_range`."""
        key_range.write_share -= self.layout.base_share
        key_range.unsorted_keys, key_range.runs = [], []
        start = key_range.first_key
        self.run_ids[start : start + RANGE_KEY_COUNT] = [0] * RANGE_KEY_COUNT
        self.written_row_count += RANGE_KEY_COUNT

    def sort_deltas(self, key_range: KeyRange) -> int:
        """Adds a run with the newest unsorted versions, and returns its row count."""
        keys, key_range.unsorted_keys = set(key_range.unsorted_keys), []
        self.add_run(key_range, Run(keys, 0))
        return len(keys)

    def merge_tiers(self, key_range: KeyRange) -> None:
        """Merges the newest runs while `FAN_IN` of them have one tier."""
        runs = key_range.runs
        while len(runs) >= FAN_IN and runs[-FAN_IN].tier == runs[-1].tier:
            inputs = [runs.pop() for _ in range(FAN_IN)]
            keys = {key for run in inputs for key in run.keys}
            self.add_run(key_range, Run(keys, inputs[0].tier + 1))
            self.written_row_count += len(keys)

    def add_run(self, key_range: KeyRange, run: Run) -> None:
        """Makes `run` the newest of `key_range`."""
        key_range.runs.append(run)
        for key in run.keys:
            self.run_ids[key] = len(key_range.runs)

    def count_stored_rows(self) -> int:
        """Returns the rows that a replica pins, superseded ones included."""
        return KEY_COUNT + sum(
            len(key_range.unsorted_keys) + sum(len(run.keys) for run in key_range.runs)
            for key_range in self.ranges
        )

    def count_scan_reads(self, start: int, cached_keys: set[int]) -> tuple[int, int]:
        """Returns a scan's disk reads with an index of blocks, and with an index of rows."""
        keys = range(start, min(start + SCAN_ROW_COUNT, KEY_COUNT))
        run_ids = [self.run_ids[key] for key in keys if key not in cached_keys]
        unsorted_count = run_ids.count(UNSORTED)
        run_count = 1 + len(self.ranges[start // RANGE_KEY_COUNT].runs)
        return unsorted_count + run_count, unsorted_count + len({0, *run_ids} - {UNSORTED})


def compute_skewed_weights(generator: random.Random) -> list[float]:
    """Returns each key's share of the traffic, for every 32nd tenant of the peak mix."""
    tenant_weights = [rank**-0.9 for rank in range(8, 40_000, 32)]
    generator.shuffle(tenant_weights)
    keys_per_weight = KEY_COUNT / sum(tenant_weights)
    weights: list[float] = []
    for tenant_weight in tenant_weights:
        ranks = range(1, int(tenant_weight * keys_per_weight) + 2)
        key_weights = [rank**-0.99 for rank in ranks]
        generator.shuffle(key_weights)
        factor = tenant_weight / sum(key_weights)
        weights += [weight * factor for weight in key_weights]
    return weights[:KEY_COUNT]


def measure_layout(
    layout: Layout, weights: list[float], flush_share: float, generator: random.Random
) -> str:
    """Writes three times the key count, after one period of the base, and returns a table row."""
    cumulative_weights = list(accumulate(weights))

    def draw_keys(count: int) -> list[int]:
        return generator.choices(range(KEY_COUNT), cum_weights=cumulative_weights, k=count)

    def apply_writes(share: float) -> Iterator[int]:
        for flush_index in range(round(share / flush_share)):
            shard.apply_flush(draw_keys(round(flush_share * KEY_COUNT)))
            yield flush_index

    ranked_keys = sorted(range(KEY_COUNT), key=lambda key: (-weights[key], generator.random()))
    cached_keys = set(ranked_keys[: int(CACHED_SHARE * KEY_COUNT)])
    shard, max_stored_count = Shard(layout), 0
    scans: list[tuple[int, int]] = []
    list(apply_writes(layout.base_share))
    shard.written_row_count = 0
    for flush_index in apply_writes(3):
        if flush_index % round(0.1 / flush_share) == 0:
            max_stored_count = max(max_stored_count, shard.count_stored_rows())
            scans += [shard.count_scan_reads(key, cached_keys) for key in draw_keys(500)]
    figures = [shard.written_row_count / (3 * KEY_COUNT), max_stored_count / KEY_COUNT]
    figures += [sum(counts) / len(scans) for counts in zip(*scans, strict=True)]
    return f"| {layout.name} | " + " | ".join(f"{figure:.2f}" for figure in figures) + " |"


def main() -> None:
    """Prints one table for each traffic and flush size."""
    layouts = [
        Layout("Images at 3", 3, 3),
        Layout("Base at 0.25", 0.25, 0.25),
        Layout("Base at 0.5", 0.5, 0.5),
        Layout("Runs at 0.125, base at 0.375", 0.125, 0.375),
        Layout("Runs at 0.125, base at 0.5", 0.125, 0.5),
        Layout("Runs at 0.25, base at 0.75", 0.25, 0.75),
        Layout("Runs at 0.25, base at 1", 0.25, 1),
        Layout("Sorted flushes, base at 0.5", 0, 0.5),
        Layout("Sorted flushes, base at 1", 0, 1),
    ]
    generator = random.Random(1)
    traffic = {"Skewed": compute_skewed_weights(generator), "Uniform": [1.0] * KEY_COUNT}
    for name, weights in traffic.items():
        for flush_share in (0.024, 0.0006):
            print(f"\n| {name}, flushes of {flush_share} | Written | Stored | Scan | By rows |")
            print("|---" * 5 + "|")
            for layout in layouts:
                print(measure_layout(layout, weights, flush_share, generator), flush=True)


if __name__ == "__main__":
    main()
