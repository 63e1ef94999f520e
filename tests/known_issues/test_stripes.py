"""Stores that span several buckets."""

import contextlib
import os
import subprocess
from pathlib import Path

from outcomes import check_promise, mark_known_issue
from store import StandInStore, get_binary


def create_store_without_list_id(name):
    """Returns two stripes without the object `stripe-list-id`, which release 0.2 does not write."""
    stripes = []
    for index in range(2):
        directory = Path(f"{name}-{index}")
        directory.mkdir()
        with contextlib.chdir(directory):
            stripes.append(StandInStore("instant"))
    store = stripes[0]
    store.variables["LOGKV_BUCKET_STRIPES"] = ",".join(stripe.bucket.url for stripe in stripes)
    sequencer, node = store.add_sequencer("--shards=1"), store.add_node()
    node.write_values("acme", {"key": "value"})
    node.stop_process()
    sequencer.stop_process()
    for stripe in stripes:
        stripe.bucket.stop_process()
        (stripe.objects_directory / "stripe-list-id.object").unlink()
        stripe.bucket.start_process()
        stripe.get_bucket_counter("log", "put_count")
    return stripes


def run_verify(*stripes):
    urls = ",".join(stripe.bucket.url for stripe in stripes)
    variables = os.environ | stripes[0].variables | {"LOGKV_BUCKET_STRIPES": urls}
    return subprocess.run([get_binary(), "verify"], env=variables, capture_output=True, text=True)


@mark_known_issue("R3K1")
def test_verify_with_wrong_stripe_list_leaves_other_store_usable():
    first, second = create_store_without_list_id("first"), create_store_without_list_id("second")
    run_verify(first[0], second[1])
    result = run_verify(*second)
    assert result.returncode == 0 or "different stores" in result.stderr, result
    check_promise(result.returncode == 0, f"with the correct list: {result.stderr.strip()}")
