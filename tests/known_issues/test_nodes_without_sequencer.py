"""A node that starts in an intact store while no sequencer runs."""

from outcomes import check_promise, mark_known_issue
from store import start_store, wait_until

READ_TIMEOUT_S = 30


def check_tenant_read(faults):
    """Restarts a node alone under `faults`, and reads a write that is not yet in the index."""
    store, node = start_store("--shards=1", profile="instant")
    token = node.create_token("acme")
    query = f"?as_of={node.write_values('acme', {'key': 'value'})}"
    for process in store.sequencers[0], node:
        process.stop_process()
    store.set_bucket_faults(faults)
    node.start_process()

    def is_served(connection):
        return wait_until(
            lambda: connection.get_key("acme", "key", query)[0] == 200, READ_TIMEOUT_S
        )

    assert is_served(node.open_connection()), "the admin token cannot read the key either"
    check_promise(
        is_served(node.open_connection(token)),
        f"the admin token reads the key, and the tenant's does not within {READ_TIMEOUT_S} s",
    )


@mark_known_issue("HG97")
def test_starting_node_serves_tenants_while_listings_of_the_index_are_slow():
    check_tenant_read(
        [{"method": "LIST", "prefix": "index/", "action": "delay", "delay_ms": 70_000}]
    )


@mark_known_issue("HG97")
def test_starting_node_serves_tenants_while_listings_of_the_index_fail():
    check_tenant_read([{"method": "LIST", "prefix": "index/", "action": "fail"}])
