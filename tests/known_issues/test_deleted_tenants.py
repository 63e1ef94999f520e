"""Requests that are repeated after the deletion of their tenant."""

from http2 import GrpcConnection
from logkv.v1 import logkv_pb2 as messages
from outcomes import check_promise, mark_known_issue
from store import ADMIN_TOKEN, create_request_id, run_cli, start_store


def send_transaction(node, request):
    """Returns the response, or None after an error, and the call's headers."""
    call = GrpcConnection(node.port, ADMIN_TOKEN).open_call("Transact")
    call.send_message(request, is_last=True)
    return call.receive_message(messages.WriteResponse), call.headers


@mark_known_issue("R3K3")
def test_repeat_with_read_txid_gets_original_txid_after_deletion_of_tenant():
    _, node = start_store("--shards=1", profile="instant")
    request = messages.TransactRequest(
        tenant="acme",
        mutations=[{"key": "key", "value": b"value"}],
        request_id=create_request_id().bytes,
        read_txid=0,
    )
    original, headers = send_transaction(node, request)
    assert original, headers
    run_cli(node.url, "tenant", "delete", "acme", "--destroy-history").check_returncode()
    repeat, headers = send_transaction(node, request)
    assert repeat or "history_expired" in str(headers), headers
    check_promise(repeat and repeat.txid == original.txid, f"the repeat got {repeat or headers}")
