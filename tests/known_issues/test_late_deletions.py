"""A deletion that takes effect long after it was sent."""

from pathlib import Path
from urllib.parse import unquote

from outcomes import check_promise, mark_known_issue
from store import start_store, wait_until


@mark_known_issue("DL42")
def test_deletion_from_before_a_move_and_its_move_back_removes_no_referenced_layer():
    """The test repeats a node's deletion, in place of a delayed duplicate of that request."""
    store, node = start_store("--shards=1", profile="instant", root="first")

    def list_layers(root: str) -> set[str]:
        directory = store.objects_directory / root
        paths = directory.glob("index/**/*%2Ekeys.object")
        return {unquote(str(path.relative_to(directory).with_suffix(""))) for path in paths}

    def write_until(is_done) -> None:
        assert wait_until(lambda: node.write_values("acme", {"key": "value"}) and is_done(), 150)

    write_until(lambda: len(list_layers("first")) >= 2)
    store.run_command("backup", "s3://logkv/second")
    write_until(lambda: list_layers("second") - list_layers("first"))
    deleted_names = list_layers("second") - list_layers("first")
    store.run_command("promote", "s3://logkv/second")
    for process in node, *store.sequencers:
        process.stop_process()
    store.run_command(
        "backup", "s3://logkv/first", "--incremental", "--bucket-url=s3://logkv/second"
    )
    store.run_command("promote", "s3://logkv/first", "--bucket-url=s3://logkv/second")
    store.run_command("verify")
    for name in deleted_names:
        store.delete_object(f"first/{name}")
    is_intact = store.start_command("verify").wait() == 0
    check_promise(is_intact, f"the store is damaged: {Path('command.log').read_text()[-300:]}")
