"""Stores of earlier releases, during and after their upgrade."""

import base64
import json

from http2 import GrpcConnection
from logkv.v1 import logkv_pb2 as messages
from outcomes import check_promise, mark_known_issue
from store import (
    ADMIN_TOKEN,
    FIXTURE_DIRECTORY,
    StandInStore,
    start_store,
    wait_until,
)

SCAN_PATH = "/v1/tenants/acme/keys"


def start_node_without_sequencer():
    """Returns a node as in step 3 of the upgrade, and a txid at which it serves reads."""
    store = StandInStore(profile="instant", initial_objects=FIXTURE_DIRECTORY / "format-3/bucket")
    node = store.start_node()
    txid = json.loads((FIXTURE_DIRECTORY / "format-3/expected.json").read_text())["floor_txid"]
    node.request_json("GET", f"{SCAN_PATH}?as_of={txid}")
    return node, txid


@mark_known_issue("HG8")
def test_node_without_sequencer_does_not_name_store_0():
    """A client of 0.3 keeps its first `logkv-store`, and the nodes of 0.3 refuse that value."""
    node, txid = start_node_without_sequencer()
    stream = GrpcConnection(node.port, ADMIN_TOKEN).open_call("Get")
    stream.send_message(messages.GetRequest(tenant="acme", key="key", as_of={"txid": txid}), True)
    assert wait_until(lambda: stream.has_ended, 30), "the get has no response"
    check_promise(stream.headers.get("logkv-store") != "0", "the response has `logkv-store: 0`")


@mark_known_issue("HG8")
def test_cursor_of_store_in_format_3_has_no_history_id():
    """A node of 0.3 takes that suffix for another store's, and answers `history_expired`."""
    node, txid = start_node_without_sequencer()
    cursor = node.request_json("GET", f"{SCAN_PATH}?as_of={txid}&limit=1")["next_cursor"]
    has_history_id = b"\0#" in base64.urlsafe_b64decode(cursor + "==")
    check_promise(not has_history_id, "the cursor has a history ID")


@mark_known_issue("SE1")
def test_upgraded_store_accepts_no_token_that_a_reader_of_its_bucket_can_sign():
    _, node = start_store(initial_objects=FIXTURE_DIRECTORY / "earlier-tokens/0.2/bucket")
    is_forgeable = node.get_status()["accepts_forgeable_tokens"]
    check_promise(not is_forgeable, "the status has accepts_forgeable_tokens")
