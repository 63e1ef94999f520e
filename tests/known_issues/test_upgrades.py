"""Stores of earlier releases, after their upgrade."""

import base64
import hmac
import json
import os
import secrets
import time
from datetime import datetime
from pathlib import Path
from unittest import mock

import pytest

from outcomes import check_promise, mark_known_issue
from store import FIXTURE_DIRECTORY, StandInStore, find_files_with_marker, start_store, wait_until

TARGET_DIRECTORY = Path(os.environ.get("CARGO_TARGET_DIR", Path(__file__).parents[2] / "target"))
PREVIOUS_BINARY = TARGET_DIRECTORY / "previous-release/logkv"
TOKEN_KEYS = {
    "0.1": "5d86c0051f6b01367185fa444acd046e671cae27d2f4529882428b6d9a622dac",
    "0.2": "70dcb069a2a277572a3eebbe260b3f0cac38212de98d2c79fe717e24cb871bb3",
}
"""What BLAKE3 derives from the secret in each fixture's `store`, for "logkv tenant token"."""


@pytest.mark.skipif(not PREVIOUS_BINARY.exists(), reason="needs scripts/build-previous-release")
@mark_known_issue("HG26")
def test_sequencer_of_release_0_4_exits_on_copy_of_format_5():
    store = StandInStore(profile="instant", root="source")
    with mock.patch.dict(os.environ, LOGKV_TEST_BINARY=str(PREVIOUS_BINARY)):
        store.add_sequencer()
    node = store.add_node()
    store.sequencers.pop().stop_process()
    store.add_sequencer()
    store.start_command("backup", "s3://logkv/copy", "--follow")
    bases_directory = store.objects_directory / "copy/copy/bases"
    has_bases = wait_until(lambda: len(list(bases_directory.glob("*"))) > 1, 60)
    assert has_bases, "the follower has not replaced its first base"
    with mock.patch.dict(os.environ, LOGKV_TEST_BINARY=str(PREVIOUS_BINARY)):
        standby = store.add_sequencer(LOGKV_BUCKET_URL="s3://logkv/copy")
    assert wait_until(lambda: "waiting for" in standby.log_path.read_text(), 60), "it does not wait"
    node.request_json("PUT", "/v1/format", {"format_version": 5})
    has_read_version = wait_until(lambda: "newer release" in standby.log_path.read_text(), 60)
    assert has_read_version, "the copy has no record of format 5"
    has_exited = wait_until(lambda: standby.child.poll() is not None, 5)
    check_promise(has_exited, "the sequencer of release 0.4 keeps running")


def encode_base64(data):
    return base64.urlsafe_b64encode(data).rstrip(b"=").decode()


def sign_claims(release, claims):
    parts = ({"typ": "JWT", "alg": "HS256"}, claims)
    text = ".".join(encode_base64(json.dumps(part).encode()) for part in parts)
    signature = hmac.digest(bytes.fromhex(TOKEN_KEYS[release]), text.encode(), "sha256")
    return f"{text}.{encode_base64(signature)}"


def start_earlier_store(release):
    _, node = start_store(initial_objects=FIXTURE_DIRECTORY / f"listed-tokens/{release}/bucket")
    node.write_values("acme", {"key": "value"})
    return node


def is_accepted(node, token):
    status, body = node.open_connection(token).get_key("acme", "key")
    assert status in (200, 401), f"the get returned {status} {body}"
    return status == 200


@mark_known_issue("SE1")
def test_reader_of_bucket_cannot_sign_the_claims_of_an_issued_token():
    node = start_earlier_store("0.2")
    entry = node.request_json("GET", "/v1/tokens")["tokens"][0]
    expiry_time_s = int(datetime.fromisoformat(entry["expiry_time"]).timestamp())
    claims = {"jti": entry["token_id"], "sub": "acme", "may_write": False, "prefix": ""}
    later_token = sign_claims("0.2", claims | {"exp": expiry_time_s + 1})
    assert not is_accepted(node, later_token), "a token that was never issued is accepted"
    token = sign_claims("0.2", claims | {"exp": expiry_time_s})
    check_promise(not is_accepted(node, token), "a token with an entry's claims is accepted")


@mark_known_issue("SE1")
def test_reader_of_bucket_of_release_0_1_cannot_sign_a_token():
    node = start_earlier_store("0.1")
    claims = {"jti": "0123456789abcdef", "sub": "*", "may_write": False, "prefix": ""}
    claims["exp"] = int(time.time()) + 86_400
    is_forged = is_accepted(node, sign_claims("0.1", claims))
    check_promise(not is_forged, "a token for all tenants that was never issued is accepted")


def start_store_of_release_0_4(retention_s):
    """Returns a store in format 4, with a sequencer of this release and no node."""
    store = StandInStore(profile="instant")
    with mock.patch.dict(os.environ, LOGKV_TEST_BINARY=str(PREVIOUS_BINARY)):
        store.add_sequencer(f"--retention={retention_s}s")
    store.add_node()
    for processes in store.nodes, store.sequencers:
        processes.pop().stop_process()
    store.add_sequencer()
    return store


def create_labeled_token(node):
    """Returns the label of a new token of the tenant `erased`, which expires after 1 s."""
    token = {"tenant": "erased", "scope": "read", "ttl_ms": 1000, "label": secrets.token_hex(16)}
    node.request_json("POST", "/v1/tokens", token)
    return token["label"]


def check_label_erasure(store, node, label, retention_s):
    assert find_files_with_marker(store.objects_directory, label), "no file has the label"
    node.delete_tenant("erased")
    time.sleep(retention_s + 95)
    assert label not in str(node.request_json("GET", "/v1/admin-history")), "an event has it"
    paths = find_files_with_marker(store.objects_directory, label)
    check_promise(not paths, f"the label of a deleted tenant's expired token is in {paths}")


@pytest.mark.skipif(not PREVIOUS_BINARY.exists(), reason="needs scripts/build-previous-release")
@mark_known_issue("SE15")
def test_token_label_of_deleted_tenant_leaves_catalog_in_format_4():
    """The retention exceeds the 90 s that erasure may take."""
    retention_s = 100
    store = start_store_of_release_0_4(retention_s)
    node = store.add_node()
    check_label_erasure(store, node, create_labeled_token(node), retention_s)
