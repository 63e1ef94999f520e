"""What `read_batch` returns while a replay continues on another connection."""

import os


def test_resumed_replay_returns_no_empty_batch_without_progress(own_cluster, tenant):
    options = {"endpoint": own_cluster.urls[0], "is_direct": True, "timeout": 60}
    with own_cluster.create_client(tenant, **options) as client:
        # Larger than the flow control windows, so that the replay is incomplete at the kill.
        client.put_many({f"{index:03}": os.urandom(256 << 10) for index in range(160)})
        history = client.history()
        own_cluster.kill_node(0)
        while not history.is_finished:
            previous_txid = history.txid
            assert history.read_batch() or history.txid > previous_txid
