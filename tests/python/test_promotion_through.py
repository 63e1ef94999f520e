"""After `logkv promote --through TXID`, the store is what it was at TXID."""

import itertools
import re
import urllib.parse

import pytest

from cluster import wait_until
from regions import get_error_message

KEY_PATH = "/v1/tenants/acme/keys/key"
DAY_MS = 86_400_000


@pytest.fixture
def source(create_region):
    region = create_region("source")
    region.start_cluster()
    region.create_client().put("key", "first")
    return region


@pytest.fixture
def copy(source, create_region):
    """A backup, which `promote` extends."""
    region = create_region("copy")
    source.copy_to(region)
    return region


def promote_through(source, copy, txid):
    report = source.promote_copy(copy, f"--through={txid}")
    assert source.promote_copy(copy, f"--through={txid}")["txid"] == report["txid"]
    source.kill_cluster()
    copy.start_cluster()
    wait_until(lambda: not get_error_message(f"{copy.url}/readyz"), "the copy is ready")
    return report["txid"]


def create_token(region):
    return region.send_request("POST", "/v1/tokens", {"tenant": "acme", "scope": "write"})["token"]


def list_events(region):
    return region.send_request("GET", "/v1/admin-history")["events"]


def read_at_commit_time(region, commit):
    query = urllib.parse.urlencode({"as_of_time": commit["commit_time"]})
    return get_error_message(f"{region.url}{KEY_PATH}?{query}")


def list_generations(region):
    """Reads only the shards' directories, since a usage archive's name starts with an epoch."""
    names = region.list_objects("index") | region.list_objects("snapshots")
    matches = (re.search(r"(?:^|/)\d+/(\d+)-[^/]*$", name) for name in names)
    return {int(match[1]) for match in matches if match}


def wait_for_other_generation(region, generations):
    def has_other_generation():
        client.put("key", "value")
        return list_generations(region) - generations

    client = region.create_client()
    wait_until(has_other_generation, "a new indexer has flushed")


def test_revocation_at_the_txid_is_kept_and_nothing_later_is(source, copy, create_region):
    third = create_region("third")
    kept = source.send_request("PUT", KEY_PATH, "kept")
    kept_token, token = create_token(source), create_token(source)
    source.send_request("POST", "/v1/tokens/revoke", {"token": token})
    txid, retention = list_events(source)[-1]["txid"], source.send_request("GET", "/v1/retention")
    source.send_request("PUT", "/v1/retention", {"retention_ms": 900 * DAY_MS})
    discarded = source.send_request("PUT", KEY_PATH, "discarded")
    discarded_token = create_token(source)
    source.copy_to(third)
    source.copy_to(copy, "--incremental")
    assert promote_through(source, copy, txid) == txid
    assert "revoked" in get_error_message(copy.url + KEY_PATH, "PUT", token)
    assert "--through" in get_error_message(copy.url + KEY_PATH, "PUT", discarded_token)
    for valid_token in (kept_token, create_token(copy)):
        assert get_error_message(copy.url + KEY_PATH, "PUT", valid_token) == ""
    assert copy.send_request("GET", "/v1/retention")["retention_ms"] == retention["retention_ms"]
    assert read_at_commit_time(copy, kept) == ""
    assert "history_expired" in read_at_commit_time(copy, discarded)
    assert "expected an empty root" in copy.copy_to(third, "--incremental")


def test_deletion_at_the_txid_keeps_its_event_and_later_generations_end(source, copy):
    txid = source.create_client().delete_tenant(destroy_history=True).txid
    events = list_events(source)
    for _ in range(2):
        source.kill_cluster()
        earlier = list_generations(source)
        source.start_cluster()
        wait_for_other_generation(source, earlier)
    source.copy_to(copy, "--incremental")
    discarded = list_generations(copy)
    assert promote_through(source, copy, txid) == txid + 1
    assert list_events(copy) == events
    wait_for_other_generation(copy, discarded)
    assert min(list_generations(copy) - discarded) > max(discarded)


def read_at_time(region, commit):
    return read_at_commit_time(region, {"commit_time": commit.commit_time.isoformat()})


@pytest.mark.parametrize("is_cut", [False, True])
def test_commit_time_of_the_last_segment_is_refused_only_if_it_was_cut(source, copy, is_cut):
    commits = source.create_client().put_many({f"key{index}": "value" for index in range(500)})
    commits = sorted(commits.values(), key=lambda commit: commit.txid)
    pairs = itertools.pairwise(commits)
    shared = next(first for first, second in pairs if first.commit_time == second.commit_time)
    kept = shared if is_cut else commits[-1]
    source.create_client().put("key", "discarded")
    promote_through(source, copy, kept.txid)
    assert ("history_expired" in read_at_time(copy, kept)) == is_cut


def test_backup_of_an_unstarted_promoted_store_refuses_a_lost_time(source, copy, create_region):
    backup = create_region("backup")
    source.promote_copy(copy)
    source.kill_cluster()
    copy.copy_to(backup)
    copy.start_cluster()
    lost = copy.create_client().put("key", "lost")
    copy.kill_cluster()
    backup.start_cluster()
    backup.create_client().put("key", "new")
    assert "history_expired" in read_at_time(backup, lost)


def test_planned_move_of_an_unstarted_store_keeps_its_lost_times(source, copy, create_region):
    third = create_region("third")
    kept, lost = (source.create_client().put("key", value) for value in ("kept", "lost"))
    source.promote_copy(copy, f"--through={kept.txid}")
    source.kill_cluster()
    copy.copy_to(third)
    assert copy.promote_copy(third)["txid"] == kept.txid
    third.start_cluster()
    third.create_client().put("key", "new")
    assert "history_expired" in read_at_time(third, lost)
