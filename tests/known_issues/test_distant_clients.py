"""Clients whose connections open slowly."""

import time

import logkv
from outcomes import check_promise, mark_known_issue
from proxies import TcpProxy
from store import ADMIN_TOKEN, StandInStore, wait_until


class SlowlyOpeningLink(TcpProxy):
    """Delays the first response of a connection by 1.2 s, as two round trips of 600 ms do."""

    def read_chunks(self, source, is_request):
        time.sleep(0 if is_request else 1.2)
        return super().read_chunks(source, is_request)


@mark_known_issue("HG22")
def test_python_put_succeeds_if_connections_to_16_nodes_open_slowly():
    store, links = StandInStore(profile="instant"), [SlowlyOpeningLink(None) for _ in range(16)]
    store.add_sequencer("--shards=1")
    for link in links:
        link.target_port = store.start_node(LOGKV_ADVERTISE=f"127.0.0.1:{link.port}").port
    is_complete = wait_until(lambda: len(store.get_topology()["node_urls"]) == len(links), 60)
    assert is_complete, "the topology lacks a node"
    client, failure = (
        logkv.Client([link.url for link in links[:3]], ADMIN_TOKEN, tenant="acme"),
        None,
    )
    try:
        client.put("key", "value")
    except logkv.LogkvError as error:
        failure = error
    check_promise(failure is None, f"the put failed: {failure!r}")
