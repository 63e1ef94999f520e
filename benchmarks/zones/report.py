"""Compares what the clients saw, and what the nodes downloaded, with the limits of each phase."""

from collections import Counter
from dataclasses import dataclass
from itertools import accumulate
from statistics import median
from typing import Any

from scenarios import Phase

NORMAL_LATENCY_FACTOR = 2
BASELINE_S = 15
TIMELINE_STEP_S = 5


@dataclass
class Sample:
    """The cluster at the start of a second."""

    downloaded_bytes: int
    status: dict[str, Any]


@dataclass
class Second:
    """The requests that were scheduled in one second, over all generators."""

    success_counts: Counter[str]
    failure_counts: Counter[str]
    # That of the zone whose clients had the highest.
    get_p99_ms: float
    downloaded_bytes: int
    status: dict[str, Any]


@dataclass
class Sizes:
    """The amounts that downloads are compared with."""

    # The live data, and one write, each times the replica count.
    replicated_bytes: float
    replicated_write_bytes: float
    total_link_bytes_per_s: float


def list_seconds(reports: list[dict[str, Any]], samples: list[Sample]) -> list[Second]:
    """Join the series of the generators' `reports` with `samples`."""
    seconds = []
    lengths = (len(report["series"]["get"]["p99_ms"]) for report in reports)
    for index in range(min(len(samples) - 1, *lengths)):
        downloaded_bytes = samples[index + 1].downloaded_bytes - samples[index].downloaded_bytes
        p99_ms = max(report["series"]["get"]["p99_ms"][index] for report in reports)
        second = Second(Counter(), Counter(), p99_ms, downloaded_bytes, samples[index].status)
        for report in reports:
            for name, series in report["series"].items():
                second.success_counts[name] += series["success_count"][index]
                second.failure_counts[name] += series["failure_count"][index]
        seconds.append(second)
    return seconds


def _count_failures(seconds: list[Second]) -> Counter[str]:
    return sum((second.failure_counts for second in seconds), Counter[str]())


def format_timeline(seconds: list[Second]) -> str:
    """Return a table with a row for every few seconds."""
    rows = ["time  get p99: median, worst   MB/s  epoch  shards by warm replicas, failures"]
    for start in range(0, len(seconds), TIMELINE_STEP_S):
        window = seconds[start : start + TIMELINE_STEP_S]
        latencies, status = [second.get_p99_ms for second in window], window[-1].status
        rate = sum(second.downloaded_bytes for second in window) / len(window) / 1e6
        shards = status.get("shards", [])
        warm_counts = Counter(len(shard.get("warm_replica_urls", [])) for shard in shards)
        rows.append(
            f"{start:4} {median(latencies):16.1f} {max(latencies):6.0f} {rate:6.1f}"
            f" {status.get('epoch', '?'):>6}  {dict(sorted(warm_counts.items()))}"
            f" {dict(_count_failures(window))}"
        )
    return "\n".join(rows)


def _check_limit(name: str, value: float, minimum: float = 0, maximum: float = 1) -> bool:
    is_met = minimum <= value <= maximum
    limit = f"at least {minimum:g}" if minimum else f"at most {maximum:.3g}"
    print(f"  {'met   ' if is_met else 'MISSED'} {name}: {round(value, 3)} ({limit})")
    return is_met


def _check_cold_start(seconds: list[Second], sizes: Sizes) -> list[bool]:
    totals = list(accumulate(second.downloaded_bytes for second in seconds))
    half_s = min(sum(total < sizes.replicated_bytes / 2 for total in totals), len(totals) - 1)
    link_ratio = totals[half_s] / (half_s + 1) / sizes.total_link_bytes_per_s
    window = seconds[half_s : half_s + TIMELINE_STEP_S]
    success_count = sum(second.success_counts["get"] for second in window)
    success_ratio = success_count / (success_count + _count_failures(window)["get"])
    return [
        _check_limit("failed writes after 10 s", _count_failures(seconds[10:])["write"], maximum=0),
        _check_limit("use of the links until half is loaded", link_ratio, minimum=0.8),
        _check_limit("successful gets when half is loaded", success_ratio, minimum=0.8),
    ]


def check_phase(phase: Phase, seconds: list[Second], baseline_ms: float, sizes: Sizes) -> bool:
    """Print the figures of `phase`, which lasted for `seconds`, and return whether it passed."""
    failure_counts = _count_failures(seconds)
    latencies = [second.get_p99_ms for second in seconds]
    limit_ms = NORMAL_LATENCY_FACTOR * baseline_ms
    slow_seconds = [index + 1 for index, p99_ms in enumerate(latencies) if p99_ms > limit_ms]
    epochs = {second.status["epoch"] for second in seconds if second.status}
    print(
        f"{phase.name}: {len(seconds)} s, of which {len(slow_seconds)} above {limit_ms:.1f} ms;"
        f" get p99 median {median(latencies):.1f}, worst {max(latencies):.0f} ms;"
        f" {len(epochs)} epochs; failures {dict(failure_counts)}"
    )
    if phase.is_cold_start:
        results = _check_cold_start(seconds, sizes)
    else:
        normal_after_s = max(slow_seconds, default=0)
        results = [
            _check_limit("failed requests", failure_counts.total(), maximum=0),
            _check_limit("seconds until normal", normal_after_s, maximum=phase.normal_after_s),
        ]
    if phase.max_download_ratio is not None:
        excess_bytes = sum(
            second.downloaded_bytes - second.success_counts["write"] * sizes.replicated_write_bytes
            for second in seconds
        )
        name, ratio = "downloads over the replicas' bytes", excess_bytes / sizes.replicated_bytes
        results.append(_check_limit(name, max(ratio, 0), maximum=phase.max_download_ratio))
    return all(results)
