"""No answer on a connection that was open before a promotion hides the end of a client's history.

crates/logkv-server/tests/api/store_identity.rs has these cases for the Rust client.
"""

import contextlib

import pytest

import logkv
from client_drivers import PythonDriver, Settings, TypeScriptDriver, expect_error
from cluster import wait_until
from logkv._position import POSITION_HEADER, PositionTracker
from regions import SECRET, Region, get_error_message, pause_processes


@pytest.fixture(params=[PythonDriver, TypeScriptDriver])
def create_driver(request):
    with contextlib.ExitStack() as stack:

        def create_driver(*regions):
            settings = Settings([each.url for each in regions], SECRET, "acme", is_direct=True)
            return stack.enter_context(request.param(settings))

        yield create_driver


@pytest.fixture
def regions(tmp_path):
    """A store and a copy whose follower has stopped, each with a running cluster."""
    with contextlib.ExitStack() as stack:
        source, copy = Region(stack, tmp_path / "source"), Region(stack, tmp_path / "copy")
        source.start_cluster()
        txid = source.create_client().put("key", "copied").txid
        follower = source.start_follower(copy)
        copy.start_cluster()
        url = f"{copy.url}/v1/tenants/acme/keys/key?as_of={txid}"
        wait_until(lambda: not get_error_message(url), "the copy serves")
        follower.kill()
        follower.wait()
        yield source, copy


def promote_without_source(source, copy):
    with pause_processes(source.bucket):
        assert not source.promote_copy(copy, "--force")["is_source_fenced"]
    wait_until(lambda: not get_error_message(f"{copy.url}/readyz"), "the copy is ready")
    assert copy.create_client().get("key").value == b"copied"


def test_connection_to_the_copy_does_not_hide_a_lost_write(regions, create_driver):
    source, copy = regions
    # One of them makes its first attempt at the copy.
    drivers = [create_driver(source, copy), create_driver(copy, source)]
    for driver in drivers:
        driver.put_value("key", "lost")
    source.kill_cluster()
    promote_without_source(source, copy)
    for driver in drivers:
        with expect_error("unauthenticated", "lost"):
            driver.get_value("key")
        with expect_error("unauthenticated", "lost"):
            driver.put_value("key", "derived")


@pytest.mark.parametrize("call", ["delete_tenant", "list_admin_events", "diff"])
def test_txid_of_every_kind_of_response_counts(regions, call):
    source, copy = regions
    client = source.create_client(copy, is_direct=True)
    match call:
        case "delete_tenant":
            client.delete_tenant(destroy_history=True)
        case "list_admin_events":
            client.create_token("read")
            client.list_admin_events()
        case "diff":
            txid = source.create_client().put("key", "lost").txid
            list(client.diff(old=txid, new=txid - 1))
    source.kill_cluster()
    promote_without_source(source, copy)
    with pytest.raises(logkv.UnauthenticatedError, match="lost"):
        client.get("key")


def test_call_to_the_previous_cluster_delivers_no_answer_after_the_client_has_moved():
    tracker, new_cluster = PositionTracker(), {POSITION_HEADER: "7", "logkv-cluster": "new"}
    pipeline = tracker.create_header(may_move=True)[1]
    tracker.record_response("source", pipeline, {POSITION_HEADER: "3", "logkv-cluster": "new"})
    # A failover within the cluster ends no call.
    tracker.record_response("source", tracker.create_header(False)[1], {POSITION_HEADER: "4"})
    tracker.require_current_cluster(pipeline)
    early_call = tracker.create_header(may_move=True)[1]
    tracker.record_txid(10)
    with pytest.raises(logkv.UnavailableError, match="another store"):
        tracker.record_response("copy", early_call, new_cluster)
    call = tracker.create_header(may_move=True)[1]
    tracker.record_response("copy", call, new_cluster)
    tracker.require_current_cluster(call)
    with pytest.raises(logkv.UnavailableError, match="joined another cluster"):
        tracker.require_current_cluster(pipeline)
