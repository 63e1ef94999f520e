"""A cluster that `logkv up` starts."""

import json
import os
import subprocess
from pathlib import Path

from hosts import run_shell
from outcomes import check_promise, mark_known_issue
from store import PORTS, Connection, get_binary, wait_until


@mark_known_issue("HG12")
def test_cache_grows_after_start_on_full_disk():
    """The default capacity is half of the free space, which becomes 512 MiB for 64 MiB of data."""
    cache_directory, port = Path("cache").resolve(), next(PORTS)
    cache_directory.mkdir()
    run_shell(f"mount -t tmpfs -o size=512m tmpfs {cache_directory}")
    filler_path = cache_directory / "filler"
    run_shell(f"fallocate --length 512MiB {filler_path}")
    options = ["--compute-nodes=1", "--sequencers=1", "--threads=4", "--bucket-profile=instant"]
    subprocess.Popen(
        [get_binary(), "up", f"--port={port}", f"--cache-dir={cache_directory}", *options],
        stdout=subprocess.DEVNULL,
    )
    cluster_path = Path("logkv-data/cluster.json")
    assert wait_until(cluster_path.exists, 60), "the cluster has not started"
    token = json.loads(cluster_path.read_text())["admin_token"]
    connection = Connection(f"127.0.0.1:{port}", token)
    connection.request_json("PUT", "/v1/tenants/acme/keys/first", b"value")
    filler_path.unlink()
    for index in range(256):
        connection.request_json("PUT", f"/v1/tenants/acme/keys/{index}", os.urandom(256 << 10))

    def get_cached_mib():
        return sum(path.stat().st_blocks for path in cache_directory.rglob("*.data")) >> 11

    has_grown = wait_until(lambda: get_cached_mib() >= 48, 60, 1)
    check_promise(has_grown, f"the node has cached {get_cached_mib()} of 64 MiB")
