"""One tenant or client that takes what others need."""

import time
from concurrent.futures import ThreadPoolExecutor

from http2 import GrpcConnection
from logkv.v1 import logkv_pb2 as messages
from outcomes import check_promise, mark_known_issue
from proxies import SlowLink
from store import StandInStore, start_store, start_thread


def open_watches(node, tenant, keys):
    """Watches each of `keys` on one stream. Returns once each has been answered."""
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


@mark_known_issue("I12")
def test_light_tenant_writes_while_others_fill_queue_to_sequencer():
    """The node refuses every write once 384 MiB wait for the sequencer."""
    store = StandInStore()
    link = SlowLink(None, bytes_per_s=12_500_000)
    link.target_port = store.add_sequencer("--shards=4", f"--advertise=127.0.0.1:{link.port}").port
    node = store.add_node()
    light_token = node.create_token("light")

    def write_continuously(tenant, token):
        connection = node.open_connection(token)
        while True:
            if connection.put_key(tenant, "key", bytes(1 << 20))[0] != 200:
                time.sleep(0.2)

    tokens = {tenant: node.create_token(tenant) for tenant in ("a", "b", "c", "d")}
    for tenant, token in tokens.items():
        for _ in range(150):
            start_thread(write_continuously, tenant, token)

    def write_after_delay(delay_s):
        time.sleep(delay_s)
        return node.open_connection(light_token).put_key("light", "key")

    with ThreadPoolExecutor(200) as executor:
        responses = executor.map(write_after_delay, [index / 5 for index in range(200)])
        errors = [body for status, body in responses if status == 429]
    check_promise(not errors, f"{len(errors)} of 200 small writes were throttled: {errors[:1]}")


@mark_known_issue("I8")
def test_conditional_writes_on_many_pipelines_do_not_stall_other_tenants():
    """Each of 100 pipelines has one batch of 100 transactions with 999 conditions in flight."""
    _, node = start_store("--shards=4")
    token, connection = node.create_token("heavy"), node.open_connection(node.create_token("other"))
    transaction = {
        "tenant": "heavy",
        "conditions": [{"key": f"k{index}"} for index in range(999)],
        "mutations": [{"key": "key", "value": b"1"}],
    }
    batch = messages.RequestBatch(requests=[{"transact": transaction}] * 100)

    def run_pipeline():
        stream = GrpcConnection(node.port, token).open_call("Pipeline")
        while True:
            stream.send_message(batch)
            response_count = 0
            while response_count < len(batch.requests):
                response_count += len(stream.receive_message(messages.ResponseBatch).responses)

    for _ in range(100):
        start_thread(run_pipeline)
    deadline, maximum_s = time.monotonic() + 90, 0
    while (start_time := time.monotonic()) < deadline:
        status, _ = connection.put_key("other", "key")
        duration_s = time.monotonic() - start_time
        maximum_s = max(maximum_s, duration_s)
        message = f"another tenant's put returned {status} after {duration_s:.1f} s"
        check_promise(status == 200 and duration_s < 5, message)
    print(f"the slowest put took {maximum_s:.1f} s")
