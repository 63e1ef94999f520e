"""The time from `logkv promote` to the first write and the first latest read on the copy."""

import argparse
import contextlib
import json
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from processes import (
    Link,
    find_free_port,
    read_cluster,
    run_bucket,
    run_process,
    send_request,
    wait_until,
)

NODE_COUNT = 3
TENANT_COUNT = 32


def _is_answered(url: str, token: str, body: bytes | None = None) -> bool:
    with contextlib.suppress(OSError):
        return bool(send_request(url, token, body))
    return False


def _move_writer(urls: tuple[str, str], token: str, tenant: str) -> tuple[float, float, int]:
    """Write to the source until it fails, and then to the copy.

    Return the times of the copy's first write and latest read, and the number of checked writes.
    """
    source_url, copy_url = (f"{url}/v1/tenants/{tenant}/keys" for url in urls)
    write_count = 0
    while _is_answered(f"{source_url}/{write_count}", token, b"v"):
        write_count += 1

    def time_request(url: str, body: bytes | None) -> float:
        wait_until(lambda: _is_answered(url, token, body), f"{url} answers")
        return time.time()

    with ThreadPoolExecutor() as pool:
        write = pool.submit(time_request, f"{copy_url}/promoted", b"v")
        read = pool.submit(time_request, f"{copy_url}/{write_count - 1}", None)
    page = json.loads(send_request(f"{copy_url}?limit=1000", token))
    keys = {item["key"] for item in page["items"]}
    assert keys >= set(map(str, range(write_count))), f"the copy has lost a write of {tenant}"
    return write.result(), read.result(), write_count


def _start_cluster(
    stack: contextlib.ExitStack, options: argparse.Namespace, variables: dict[str, str]
) -> list[str]:
    """Start two sequencers and the nodes, and return the nodes' URLs."""
    arguments = ["--bucket-url=s3://logkv", "--threads=4", "--memory-size=4GiB", "--listen"]
    addresses = [f"127.0.0.1:{find_free_port()}" for _ in range(NODE_COUNT)]
    commands: list[list[Any]] = [["sequencer", *arguments, "127.0.0.1:0"]] * 2
    for address in addresses:
        commands.append(
            ["compute", *arguments, address, "--cache-dir", options.directory / address]
        )
    for command in commands:
        process = run_process([options.logkv, *command], env=variables, stdout=2)
        # After SIGTERM, a node would wait for another to take its shards.
        stack.callback(stack.enter_context(process).kill)
    return [f"http://{address}" for address in addresses]


def measure_promotion(options: argparse.Namespace) -> dict[str, Any]:
    """Promote a copy of the peak mix from the destination's region, where a cluster waits."""
    logkv, directory = options.logkv, options.directory
    start_time = int(time.time() + options.load_time)
    bench = [logkv, "bench", "--workload", options.workload, "--data-dir", directory / "source"]
    bench += [f"--multiple={options.multiple}", f"--keys={options.keys}"]
    bench.append(f"--duration={options.duration + 5}")
    bench.append(time.strftime("--start-time=%Y-%m-%dT%H:%M:%SZ", time.gmtime(start_time)))
    with contextlib.ExitStack() as stack, ThreadPoolExecutor(TENANT_COUNT) as pool:
        destination = stack.enter_context(run_bucket(logkv, directory / "destination"))
        stack.enter_context(run_process(bench, stdout=subprocess.DEVNULL))
        source, source_url = read_cluster(directory / "source")
        link = Link(source, options.round_trip_ms / 1000, None)
        variables = link.variables | destination.get_destination_variables()
        command = [logkv, "backup", "s3://logkv", "--bucket-url=s3://logkv", "--follow"]
        stack.enter_context(run_process([*command, "--deletion-delay=5s"], env=variables, stdout=2))
        time.sleep(max(0, start_time - time.time()))
        token = source.admin_token
        secrets = {"LOGKV_ADMIN_TOKEN": token, "LOGKV_CLUSTER_SECRETS": token}
        urls = _start_cluster(stack, options, destination.variables | secrets)
        time.sleep(options.duration - 3)
        writers = [
            pool.submit(_move_writer, (source_url, urls[index % NODE_COUNT]), token, f"p{index}")
            for index in range(TENANT_COUNT)
        ]
        time.sleep(3)
        start = time.time()
        output = subprocess.check_output([logkv, "promote", "s3://logkv", "--json"], env=variables)
        result = json.loads(output) | {"command_s": round(time.time() - start, 1)}
        write_times, read_times, counts = zip(*(each.result() for each in writers), strict=True)
        result["stored_bytes"] = destination.get_statistics()["stored_bytes"]
    for name, times in (("write_s", write_times), ("latest_read_s", read_times)):
        result[name] = {"first": round(min(times) - start, 1), "all": round(max(times) - start, 1)}
    return dict(result, checked_write_count=sum(counts))
