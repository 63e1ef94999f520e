"""A sequencer with a slow link to the bucket."""

import random

from hosts import Network, run_shell
from outcomes import check_promise, mark_known_issue
from store import start_store


def limit_upload_rate(store, rate):
    port = f"host{store.bucket.host.index}"
    run_shell(f"tc qdisc add dev {port} root tbf rate {rate} burst 16kb latency 100ms")


@mark_known_issue("LP1")
def test_large_put_on_slow_link_keeps_epoch():
    store, node = start_store("--shards=1", network=Network())
    node.write_values("acme", {"key": "value"})
    initial_epoch = node.get_status()["epoch"]
    limit_upload_rate(store, "1200kbit")
    value = random.Random(1).randbytes(1_000_000)
    status, _ = node.open_connection().put_key("acme", "large", value)
    assert node.wait_for_write(120), "no write succeeds after the large put"
    epoch = node.get_status()["epoch"]
    check_promise(
        epoch == initial_epoch,
        f"a put of {len(value)} bytes returned {status}, and epoch {initial_epoch} became {epoch}",
    )


@mark_known_issue("LP1")
def test_large_puts_succeed_after_link_falls_to_2_mbit_per_s():
    store, node = start_store("--shards=1", network=Network())
    connection, generator = node.open_connection(), random.Random(1)
    values = [generator.randbytes(1_000_000) for _ in range(7)]
    for value in values[:5]:
        node.request_json("PUT", "/v1/tenants/acme/keys/large", value)
    limit_upload_rate(store, "2mbit")
    statuses = [connection.put_key("acme", "large", value)[0] for value in values[5:]]
    check_promise(statuses == [200, 200], f"two puts of 1 MB returned {statuses}")
