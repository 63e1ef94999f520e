"""Objects with one flipped bit."""

from outcomes import check_promise, mark_known_issue
from store import start_store, wait_until

VERSION_OFFSET, CHECKSUM_OFFSET = 4, 12


def rebuild_damaged_checkpoint(offset):
    """Flips a bit at `offset` of each checkpoint object. Returns whether writes resume."""
    store, node = start_store("--shards=1", profile="instant")

    def list_checkpoints():
        node.write_values("acme", {"key": "value"})
        return list(store.objects_directory.glob("checkpoints/state/*"))

    assert wait_until(list_checkpoints, 60), "the store has no checkpoint"
    for process in *store.sequencers, store.bucket:
        process.stop_process()
    for path in store.objects_directory.glob("checkpoints/state/*"):
        content = bytearray(path.read_bytes())
        content[content.index(b"LKCP") + offset] ^= 0x40
        path.write_bytes(content)
    store.bucket.start_process()
    store.get_bucket_counter("log", "put_count")
    store.start_command("rebuild-index").wait()
    store.sequencers[0].start_process()
    return node.wait_for_write(30)


@mark_known_issue("HG12")
def test_rebuild_index_repairs_flipped_version_of_checkpoint():
    """With `CHECKSUM_OFFSET`, the store serves again."""
    has_recovered = rebuild_damaged_checkpoint(VERSION_OFFSET)
    check_promise(has_recovered, "no write has succeeded in the 30 s after rebuild-index")
