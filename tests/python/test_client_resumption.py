"""The points from which the caller continues a watch or a replay."""

from datetime import UTC, datetime

import pytest

import logkv


@pytest.mark.parametrize("method", ["watch", "history"])
@pytest.mark.parametrize("after", [0, 7, datetime(2026, 1, 1, tzinfo=UTC), None])
def test_stream_that_is_refused_at_its_start_continues_from_its_start(
    cluster, tenant, method, after
):
    client = cluster.create_client(tenant, token="not-a-token")
    with client, pytest.raises(logkv.UnauthenticatedError) as refusal:
        getattr(client, method)(after=after)
    assert refusal.value.resume_txid == after


@pytest.mark.parametrize("method", ["watch", "history"])
def test_continuing_from_the_txid_of_a_stream_repeats_and_skips_nothing(client, method):
    commits = client.put_many({str(index): "" for index in range(20)})
    received_txids, after = [], 0
    for _ in commits:
        with getattr(client, method)(after=after) as stream:
            received_txids.append(next(stream).txid)
            after = stream.txid
    assert received_txids == sorted(commit.txid for commit in commits.values())
