"""`logkv rebuild-index` on a copy that no sequencer has served."""

import contextlib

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
