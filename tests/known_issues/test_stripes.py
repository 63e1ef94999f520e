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


@mark_known_issue("N3O2")
def test_list_that_mixes_stripes_of_release_0_2_is_refused():
    first, second = create_store_without_list_id("first"), create_store_without_list_id("second")
    urls = f"{first[0].bucket.url},{second[1].bucket.url}"
    variables = os.environ | first[0].variables | {"LOGKV_BUCKET_STRIPES": urls}
    result = subprocess.run([get_binary(), "verify"], env=variables, capture_output=True, text=True)
    check_promise("different stores" in result.stderr, f"the list is accepted: {result}")
