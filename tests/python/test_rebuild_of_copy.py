"""`logkv rebuild-index` on the two buckets of a promotion."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

from cluster import wait_until
from regions import BUCKET_URL, Region


def test_promoted_copy_is_rebuilt_without_a_sequencer(tmp_path):
    with contextlib.ExitStack() as stack:
        east, west = (Region(stack, tmp_path / name) for name in ("east", "west"))
        east.start_cluster()
        east.create_client().put("key", "value")
        east.copy_to(west)
        east.promote_copy(west)
        result = west.run_command("rebuild-index", "--bucket-url", BUCKET_URL)
        assert isinstance(result, dict), result
        west.start_cluster()
        assert west.create_client().get("key").value == b"value"


def test_rebuild_of_a_source_fails_once_it_is_fenced(tmp_path):
    with contextlib.ExitStack() as stack, ThreadPoolExecutor() as executor:
        east, west = (Region(stack, tmp_path / name) for name in ("east", "west"))
        east.start_cluster()
        east.create_client().put("key", "value")
        wait_until(
            lambda: east.send_request("GET", "/v1/status")["tail_record_count"] == 0,
            "the write is indexed",
        )
        east.copy_to(west)
        east.set_faults(
            {"method": "PUT", "prefix": "index/", "action": "delay", "delay_ms": 60_000}
        )
        arguments = ("rebuild-index", "--bucket-url", BUCKET_URL)
        overlapping_run = executor.submit(east.run_command, *arguments)
        result = east.promote_copy(west)
        assert isinstance(result, dict), result
        east.set_faults()
        assert "has fenced" in overlapping_run.result()
        assert "has fenced" in east.run_command(*arguments)
