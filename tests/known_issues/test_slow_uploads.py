"""A sequencer with a slow link to the bucket."""

import random

from hosts import Network, run_shell
from outcomes import check_promise, mark_known_issue
from store import start_store


@mark_known_issue("LP1")
def test_large_put_on_slow_link_keeps_epoch():
    store, node = start_store("--shards=1", network=Network())
    node.write_values("acme", {"key": "value"})
    initial_epoch = node.get_status()["epoch"]
    port = f"host{store.bucket.host.ip_address.rpartition('.')[2]}"
    run_shell(f"tc qdisc add dev {port} root tbf rate 1200kbit burst 16kb latency 100ms")
    value = random.Random(1).randbytes(1_000_000)
    status, _ = node.open_connection().put_key("acme", "large", value)
    assert node.wait_for_write(120), "no write succeeds after the large put"
    epoch = node.get_status()["epoch"]
    check_promise(
        epoch == initial_epoch,
        f"a put of {len(value)} bytes returned {status}, and epoch {initial_epoch} became {epoch}",
    )
