"""The bulk commands and their fences."""

import time
from pathlib import Path

from http2 import GrpcConnection
from logkv.v1 import admin_pb2 as admin_messages
from logkv.v1 import logkv_pb2 as messages
from outcomes import check_promise, mark_known_issue
from store import run_cli, start_store, start_thread, wait_until


@mark_known_issue("SE9")
def test_fence_checks_of_one_tenant_do_not_delay_writes_of_another():
    """Every key passes 1,024 sibling prefixes in the trie: 11 levels of 93 characters."""
    _, node, other_node = start_store(node_count=2)
    connections = [GrpcConnection(node.port, node.create_token("heavy")) for _ in range(16)]
    node.request_json("PUT", "/v1/tenants/heavy/limits", {"writes_per_s": 100})
    calls = []
    for index in range(1024):
        prefix = "~" * (index // 93) + chr(ord("!") + index % 93)
        calls.append(connections[index // 64].open_call("FenceBulkWrites", "Admin"))
        request = admin_messages.FenceBulkWritesRequest(tenant="heavy", prefix=prefix)
        calls[-1].send_message(request, is_last=True)
        if len(calls) == 64:
            assert all(
                call.receive_message(admin_messages.FenceBulkWritesResponse) for call in calls
            )
            calls.clear()
    mutations = [{"key": f"{'~' * 12}{index:03}"} for index in range(1000)]
    transaction = {"tenant": "heavy", "mutations": mutations, "fence_version": 1}
    batch = messages.RequestBatch(requests=[{"id": i, "transact": transaction} for i in range(50)])
    pipeline = connections[0].open_call("Pipeline")

    def send_batches():
        while True:
            pipeline.send_message(batch)
            time.sleep(0.1)

    assert other_node.wait_for_write(5), "a write is slow before the transactions"
    start_thread(send_batches)
    is_delayed = wait_until(lambda: not other_node.wait_for_write(5), 20)
    check_promise(not is_delayed, "another tenant's put took over 5 s")


@mark_known_issue("BP9")
def test_import_with_json_names_ignored_fields():
    _, node = start_store("--shards=1", profile="instant")
    Path("rows.jsonl").write_text('{"key": "a", "value": "b", "valid_until": 5}\n')
    command = run_cli(node.url, "import", "--json", "rows.jsonl")
    assert command.returncode == 0, command.stderr
    check_promise("valid_until" in command.stdout + command.stderr, "no output names valid_until")
