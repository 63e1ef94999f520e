"""The Python client at exit, in finalizers and signal handlers, after fork, and under gevent."""

import asyncio
import socket
from concurrent.futures import ThreadPoolExecutor

import pytest

import logkv


def test_program_exits_silently_without_closing_anything(cluster, tenant):
    source = """
import asyncio, logkv
async def read_key():
    client = logkv.AsyncClient()
    await (await client.watch()).read_batch(timeout=0.01)
    print((await client.get("key")).value)
client = logkv.Client()
client.put("key", "value")
watch = client.watch()
watch.read_batch(timeout=0.01)
asyncio.run(read_key())
"""
    assert cluster.run_program(tenant, source) == ["b'value'"]


def test_finalizers_at_exit_can_close_and_get_an_error_from_other_calls(cluster, tenant):
    source = """
import logkv
def follow_changes():
    with logkv.Client() as client, client.watch() as watch:
        client.put("key", "value")
        yield from watch
class Owner:
    def __init__(self):
        self.client = logkv.Client()
        self.client.get("key")
    def __del__(self):
        try:
            self.client.get("key")
        except RuntimeError as error:
            print(error)
        self.client.close()
generator, owner = follow_changes(), Owner()
next(generator)
"""
    [line] = cluster.run_program(tenant, source)
    assert "while the interpreter exits" in line


def test_host_name_is_resolved_after_the_main_thread_has_ended(cluster, tenant):
    source = """
import atexit, logkv, threading
client = logkv.Client()
def write_key():
    threading.main_thread().join()
    client.put("key", "value")
threading.Thread(target=write_key).start()
atexit.register(lambda: print(client.get("key").value))
"""
    url = cluster.urls[0].replace("127.0.0.1", "localhost")
    assert cluster.run_program(tenant, source, LOGKV_ENDPOINT=url) == ["b'value'"]


def test_finalizer_on_the_thread_of_the_client_does_not_deadlock(cluster, tenant):
    source = """
import gc, logkv, threading
gc.disable()
client, other, lock = logkv.Client(timeout=2), logkv.Client(), threading.Lock()
class Cycle:
    def __init__(self, finalize):
        self.cycle, self.finalize = self, finalize
    def __del__(self):
        report_error(self.finalize)
def report_error(call):
    try:
        call()
    except Exception as error:
        print(error)
class Value(str):
    def encode(self):  # It runs on the client's thread.
        gc.collect()
        return b""
watch = client.watch("unchanged/")
for finalize in (watch.close, other.close, lambda: client.get("key")):
    Cycle(finalize)
    client.put("key", Value())
assert list(watch) == []
report_error(lambda: other.get("key"))
with lock:
    Cycle(lock.acquire)
    report_error(lambda: client.put("key", Value()))
client.get("key")
"""
    blocking_call, closed_client, stall = cluster.run_program(tenant, source)
    assert "cannot block in a finalizer" in blocking_call
    assert closed_client == "the client is closed"
    assert "was blocked for timeout 2 s" in stall


def test_signal_handler_can_interrupt_a_call_with_another(cluster, tenant):
    source = """
import logkv, random, signal
client, commits = logkv.Client(), []
def write_key(*arguments):
    commits.append(client.put("key", "value"))
    if len(commits) < 100:
        signal.setitimer(signal.ITIMER_REAL, random.uniform(0.0001, 0.002))
signal.signal(signal.SIGALRM, write_key)
signal.setitimer(signal.ITIMER_REAL, 0.0001)
while len(commits) < 100:
    client.get("key")
watch = client.watch()
signal.signal(signal.SIGALRM, lambda *arguments: watch.close())
signal.setitimer(signal.ITIMER_REAL, 0.05)
print(list(watch), len(list(client.history())))
"""
    assert cluster.run_program(tenant, source) == ["[] 100"]


def test_forked_children_use_the_client_without_disturbing_the_parent(cluster, tenant):
    source = """
import gc, logkv, multiprocessing, warnings
warnings.simplefilter("ignore", DeprecationWarning)  # From Python 3.12, for a fork with threads.
client = logkv.Client()
watch = client.watch()
watch.read_batch(timeout=0.01)
def write_key(key):
    client.put(key, "")
    try:
        with client, watch:
            next(watch)
    except RuntimeError as error:
        gc.collect()
        return str(error).split(";")[0]
with multiprocessing.get_context("fork").Pool(4, maxtasksperchild=1) as pool:
    print(*set(pool.map(write_key, map(str, range(40)), chunksize=1)))
print(sorted(int(next(watch).changes[0].key) for _ in range(40)))
"""
    assert cluster.run_program(tenant, source) == [
        "the stream belongs to the event loop and the process that opened it",
        str(list(range(40))),
    ]


def test_greenlets_call_concurrently(cluster, tenant):
    source = """
from gevent import monkey
monkey.patch_all()
import asyncio, gevent, logkv
client = logkv.Client()
def write_key(key):
    commit = client.put(key, "")
    assert all(client.get(key).txid == commit.txid for _ in range(20))
watch = client.watch()
reader = gevent.spawn(lambda: [next(watch) for _ in range(100)])
gevent.joinall([gevent.spawn(write_key, str(index)) for index in range(100)], raise_error=True)
reader.join()  # Otherwise the next call may take one of its transactions.
with gevent.Timeout(0.05, False):
    next(watch)
print(len(reader.get()), asyncio._get_running_loop())
"""
    url = cluster.urls[0].replace("127.0.0.1", "localhost")
    assert cluster.run_program(tenant, source, LOGKV_ENDPOINT=url) == ["100 None"]


def test_first_call_under_gevent_does_not_deadlock_on_slow_imports(cluster, tenant):
    source = """
from time import sleep as block_thread
from gevent import monkey
monkey.patch_all()
import logkv, sys
client = logkv.Client()
sys.addaudithook(lambda event, arguments: event == "exec" and block_thread(0.02))
print(client.get("key"))
"""
    url = cluster.urls[0].replace("127.0.0.1", "localhost")
    assert cluster.run_program(tenant, source, LOGKV_ENDPOINT=url) == ["None"]


def test_blocking_call_works_inside_an_event_loop(client):
    async def write_key():
        return client.put("key", "value")

    assert asyncio.run(write_key()).txid == client.get("key").txid


def test_async_client_works_on_consecutive_and_concurrent_event_loops(cluster, tenant):
    client = cluster.create_client(tenant, logkv.AsyncClient)
    watch = asyncio.run(client.watch())
    with ThreadPoolExecutor(4) as executor:
        keys = [str(index) for index in range(20)]
        list(executor.map(lambda key: asyncio.run(client.put(key, "")), keys))
    assert list(asyncio.run(client.get_many(keys))) == keys
    assert len(client._routers._routers_by_loop) == 1
    with pytest.raises(RuntimeError, match="belongs to the event loop"):
        asyncio.run(watch.read_batch())
    asyncio.run(watch.close())
    asyncio.run(client.close())
    with pytest.raises(logkv.ClientClosedError):
        asyncio.run(client.get("key"))


def test_proxy_variables_are_ignored(cluster, tenant):
    with socket.socket() as refusing_socket:
        refusing_socket.bind(("127.0.0.1", 0))
        url = f"http://127.0.0.1:{refusing_socket.getsockname()[1]}"
        variables = dict.fromkeys(["http_proxy", "https_proxy", "grpc_proxy"], url)
        source = "import logkv; print(logkv.Client().get('key'))"
        assert cluster.run_program(tenant, source, no_proxy="", **variables) == ["None"]
