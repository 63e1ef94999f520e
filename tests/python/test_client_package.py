"""The Python client as a program sees it: its types, and its behavior at exit and after fork."""

import importlib.metadata
import subprocess
import sys

from cluster import REPOSITORY, TIMEOUT_S


def run_program(cluster, tenant, source):
    command = [sys.executable, "-c", source]
    options = {"env": cluster.get_environment(tenant), "text": True, "timeout": TIMEOUT_S}
    return subprocess.run(command, capture_output=True, **options)


def test_program_exits_silently_without_closing_anything(cluster, tenant):
    source = """
import asyncio, logkv
async def read_key():
    client = logkv.AsyncClient()
    await (await client.watch()).read_batch(timeout=0.01)
    print((await client.get("key")).value)
client = logkv.Client()
client.put("key", "value")
watch = client.watch()
watch.read_batch(timeout=0.01)
asyncio.run(read_key())
"""
    result = run_program(cluster, tenant, source)
    assert (result.returncode, result.stdout, result.stderr) == (0, "b'value'\n", "")


def test_client_works_after_fork_only_if_the_parent_has_not_used_one(cluster, tenant):
    source = """
import os
os.environ["GRPC_ENABLE_FORK_SUPPORT"] = "0"  # Its handlers sometimes abort the child.
import logkv
client = logkv.Client()
for _ in range(2):
    if os.fork() == 0:
        try:
            print(client.get("key"), flush=True)
        except RuntimeError as error:
            print(error, flush=True)
        os._exit(0)
    os.wait()
    client.get("key")
"""
    first_line, second_line = run_program(cluster, tenant, source).stdout.splitlines()
    assert first_line == "None"
    assert "was forked" in second_line


def test_distribution_includes_the_license():
    text = importlib.metadata.distribution("logkv").read_text("licenses/LICENSE")
    assert text == (REPOSITORY / "LICENSE").read_text()


def test_programs_in_the_manual_run(cluster, tenant):
    blocks = (REPOSITORY / "docs/python.md").read_text().split("```python\n")[1:]
    assert blocks
    for block in blocks:
        result = run_program(cluster, tenant, block.split("```")[0])
        assert (result.returncode, result.stderr) == (0, "")
