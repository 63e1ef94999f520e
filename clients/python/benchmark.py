"""The Python side of `logkv-interface-bench`, which docs/benchmark-programs.md describes.

It reads a run from standard input, prints a line once it has connected, and then prints the timing.
One caller uses the blocking client, and several share an asyncio client.
"""

import asyncio
import itertools
import json
import os
import sys
import time
from collections.abc import Callable, Iterator
from typing import Any

import logkv

Request = dict[str, Any]


class Run:
    """Hands out the requests, and records the latency and checks the size of each answer."""

    def __init__(self, settings: dict[str, Any]) -> None:
        self._settings = settings
        self._requests = itertools.islice(
            itertools.cycle(settings["requests"]), min(settings["max_request_count"], sys.maxsize)
        )
        self._latencies_s: list[float] = []
        print("connected", flush=True)
        self._start_time, self._start_cpu_time = time.perf_counter(), time.process_time()

    def generate_requests(self) -> Iterator[tuple[Request, list[int]]]:
        """Yields each request with a list, which the caller fills with the sizes of its values."""
        for request, expected in self._requests:
            sizes, send_time = list[int](), time.perf_counter()
            yield request, sizes
            self._latencies_s.append(time.perf_counter() - send_time)
            if (count := {"row_count": len(sizes), "size_bytes": sum(sizes)}) != expected:
                raise SystemExit(f"the answer has {count}; expected {expected}")
            if time.perf_counter() >= self._start_time + self._settings["duration_s"]:
                return

    def print_timing(self) -> None:
        """Prints the result of the run."""
        timing = {
            "duration_s": time.perf_counter() - self._start_time,
            "client_cpu_time_s": time.process_time() - self._start_cpu_time,
            "latencies_s": self._latencies_s,
        }
        print(json.dumps(timing), flush=True)


def start_call(client: Any, request: Request, page_rows: int) -> Any:
    """Calls the method of either client that runs `request`."""
    match request["op"]:
        case "get":
            return client.get(request["key"], as_of=request["as_of"])
        case "batch_get":
            return client.get_many(request["keys"])
        case "scan":
            page_size = request["limit"] or page_rows
            options = {name: request[name] for name in ("start_after", "end_before", "reverse")}
            return client.scan(**options, page_size=page_size)
        case "diff":
            return client.diff(old=request["from"], page_size=page_rows)
        case "history":
            return client.history(key=request["key"])
        case "watch":
            return client.watch(after=request["after"])
        case "add":
            return client.transact(adds=dict.fromkeys(request["keys"], 1))
        case "expiring_put":
            value = os.urandom(request["value_size_bytes"])
            return client.put(request["key"], value, ttl=request["ttl_ms"] / 1000)
        case "put":
            return client.put(request["key"], os.urandom(request["value_size_bytes"]))
    return client.transact(dict.fromkeys(request["keys"], os.urandom(request["value_size_bytes"])))


def list_sizes(
    request: Request, result: logkv.Entry | dict[str, logkv.Entry] | logkv.Commit | None
) -> list[int]:
    """Returns the sizes of the values that a get read or a write wrote."""
    if isinstance(result, logkv.Commit) and result.results:
        return [0] * len(result.results)
    if isinstance(result, logkv.Commit):
        return [request["value_size_bytes"]] * (len(request.get("keys", ())) or 1)
    if isinstance(result, dict):
        return [len(entry.value) for entry in result.values()]
    return [len(result.value)] if result else []


SIZE_READERS: dict[str, Callable[[Any], list[int]]] = {
    "scan": lambda entry: [len(entry.value)],
    "diff": lambda difference: [len(difference.new.value)],
    "history": lambda transaction: [len(change.value) for change in transaction.changes],
}
SIZE_READERS["watch"] = SIZE_READERS["history"]


def get_row_limit(request: Request) -> int | None:
    """Returns the number of rows after which the caller closes a stream."""
    return request.get("limit") or request.get("row_count")


def time_blocking_calls(options: dict[str, Any], settings: dict[str, Any], page_rows: int) -> None:
    """Runs one caller."""
    with logkv.Client(**options) as client:
        client.get("key")
        run = Run(settings)
        for request, sizes in run.generate_requests():
            result = start_call(client, request, page_rows)
            if not (read_sizes := SIZE_READERS.get(request["op"])):
                sizes += list_sizes(request, result)
                continue
            with result as stream:
                all_sizes = itertools.chain.from_iterable(map(read_sizes, stream))
                sizes += itertools.islice(all_sizes, get_row_limit(request))
        run.print_timing()


async def time_concurrent_calls(
    options: dict[str, Any], settings: dict[str, Any], page_rows: int
) -> None:
    """Runs each caller as a task."""

    async def run_caller() -> None:
        for request, sizes in run.generate_requests():
            result = await start_call(client, request, page_rows)
            if not (read_sizes := SIZE_READERS.get(request["op"])):
                sizes += list_sizes(request, result)
                continue
            row_limit = get_row_limit(request)
            async with result as stream:
                async for item in stream:
                    sizes += read_sizes(item)
                    if len(sizes) == row_limit:
                        break

    async with logkv.AsyncClient(**options) as client:
        await client.get("key")
        run = Run(settings)
        await asyncio.gather(*(run_caller() for _ in range(settings["caller_count"])))
        run.print_timing()


def run_benchmark(target: dict[str, str], run: dict[str, Any], page_rows: int) -> None:
    """Times `run` against `target`."""
    options = {"endpoint": target["url"], "token": target["token"], "tenant": target["tenant"]}
    if run["caller_count"] == 1:
        time_blocking_calls(options, run, page_rows)
    else:
        asyncio.run(time_concurrent_calls(options, run, page_rows))


if __name__ == "__main__":
    run_benchmark(**json.load(sys.stdin))
