"""One tenant or client that takes what others need."""

import time
from concurrent.futures import ThreadPoolExecutor

from http2 import GrpcConnection
from logkv.v1 import logkv_pb2 as messages
from outcomes import check_promise, mark_known_issue
from proxies import SlowLink
from store import StandInStore, start_store, start_thread


def open_watches(node, tenant, keys):
    """Watches each of `keys` on one stream. Returns the connection once each has been answered."""
    connection = GrpcConnection(node.port, node.create_token(tenant, "read"))
    stream, answered_ids, batch_size = connection.open_call("MultiplexWatches"), set(), 20_000
    for start in range(0, len(keys), batch_size):
        commands = [
            {"watch_id": index, "open": {"tenant": tenant, "selector": {"key": keys[index]}}}
            for index in range(start, start + batch_size)
        ]
        stream.send_message(messages.WatchCommandBatch(commands=commands))
        while len(answered_ids) < start + batch_size:
            batch = stream.receive_message(messages.WatchUpdateBatch)
            assert batch, "a watch got no answer"
            answered_ids.update(update.watch_id for update in batch.updates)
    return connection


@mark_known_issue("I9")
def test_one_tenant_leaves_watches_for_others():
    """A node's limit of 1,000,000 watches has no share for each tenant."""
    _, node = start_store("--shards=4")
    token = node.create_token("other")
    open_watches(node, "heavy", [str(index) for index in range(1_000_000)])
    stream = GrpcConnection(node.port, token).open_call("Watch")
    stream.send_message(messages.WatchRequest(tenant="other"), is_last=True)
    check_promise(
        stream.receive_message(messages.ChangeBatch) is not None,
        f"another tenant's first watch was refused: {stream.headers.get('grpc-message')}",
    )


@mark_known_issue("P5")
def test_distant_client_wins_some_new_keys():
    """The sequencer draws a winner only for a key on which a condition has failed before."""
    round_count, delay_s = 100, 0.005
    _, node = start_store("--shards=1")
    connections, win_count = [node.open_connection() for _ in range(2)], 0

    def create_key(client_index, key):
        time.sleep(client_index * delay_s)
        return connections[client_index].put_key("acme", key, headers={"If-None-Match": "*"})[0]

    with ThreadPoolExecutor(2) as executor:
        for index in range(round_count):
            statuses = list(executor.map(create_key, (0, 1), [f"job/{index}"] * 2))
            assert sorted(statuses) == [200, 412], f"the statuses are {statuses}"
            win_count += statuses[1] == 200
    message = f"the client with {delay_s} s more latency won {win_count} of {round_count} keys"
    check_promise(win_count >= round_count / 5, message)


@mark_known_issue("I12")
def test_light_tenant_writes_while_others_fill_queue_to_sequencer():
    """The node refuses every write once 384 MiB wait for the sequencer."""
    store = StandInStore()
    link = SlowLink(None, bytes_per_s=12_500_000)
    link.target_port = store.add_sequencer("--shards=4", f"--advertise=127.0.0.1:{link.port}").port
    node = store.add_node()
    connection = node.open_connection(node.create_token("light"))

    def write_continuously(tenant, token):
        connection = node.open_connection(token)
        while True:
            if connection.put_key(tenant, "key", bytes(1 << 20))[0] != 200:
                time.sleep(0.2)

    tokens = {tenant: node.create_token(tenant) for tenant in ("a", "b", "c", "d")}
    for tenant, token in tokens.items():
        for _ in range(150):
            start_thread(write_continuously, tenant, token)
    deadline = time.monotonic() + 40
    while time.monotonic() < deadline:
        status, body = connection.put_key("light", "key")
        check_promise(status != 429, f"a tenant with one write of 5 bytes was throttled: {body}")
        time.sleep(0.1)
