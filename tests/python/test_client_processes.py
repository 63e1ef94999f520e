"""The Python client in a forked child, and with arguments that belong to the caller's thread."""

import sqlite3

import pytest


def test_children_on_an_inherited_event_loop_leave_the_parents_connection_alone(cluster, tenant):
    source = """
import asyncio, logkv, os, sys
loop, client = asyncio.new_event_loop(), logkv.AsyncClient()
run = loop.run_until_complete
watch = run(client.watch())
run(watch.read_batch(timeout=0.01))
async def use_client(key):
    commit = await client.put(key, key)
    assert await client.get(key) == logkv.Entry(key, key.encode(), commit.txid)
    try:
        await watch.read_batch(timeout=1)
    except RuntimeError as error:
        print(str(error).split(";")[0], flush=True)
for key in "abc":
    if (pid := os.fork()) == 0:
        run(use_client(key))
        os._exit(0)
    assert os.waitpid(pid, 0)[1] == 0
[router] = client._routers._routers_by_loop.values()
connections = list(router._connections.values())
print(*(run(anext(watch)).changes[0].key for _ in "abc"), run(client.get("b")).value)
print(all(connection.error is None for connection in connections))
run(watch.close())
run(client.close())
"""
    url = cluster.urls[0].replace("127.0.0.1", "localhost")
    source = f"import warnings; warnings.simplefilter('ignore', DeprecationWarning)\n{source}"
    assert cluster.run_program(tenant, source, LOGKV_ENDPOINT=url) == [
        *["the stream belongs to the event loop and the process that opened it"] * 3,
        "a b c b'b'",
        "True",
    ]


def test_child_with_the_process_id_of_its_parent_has_its_own_thread(cluster, tenant):
    source = """
import pytest

import logkv, os, warnings
warnings.simplefilter("ignore", DeprecationWarning)
os.getpid = lambda: 1  # As in a new PID namespace, whose first process has the same ID.
client = logkv.Client()
client.put("key", "value")
if (pid := os.fork()) == 0:
    print(client.get("key").value, flush=True)
    os._exit(0)
assert os.waitpid(pid, 0)[1] == 0
"""
    assert cluster.run_program(tenant, source) == ["b'value'"]


def test_lazy_arguments_run_on_the_callers_thread(client):
    client.put_many({"a": "1", "b": "2"})
    cursor = sqlite3.connect(":memory:").execute("select 'a'")
    assert list(client.get_many(row[0] for row in cursor)) == ["a"]
    client.transact(deletes=(entry.key for entry in client.scan(page_size=1)))
    assert list(client.scan()) == []


def test_first_call_succeeds_at_exit_if_no_thread_can_start(cluster, tenant):
    source = """
import _thread, atexit, logkv, threading
def refuse_thread(*arguments):
    raise RuntimeError("can't create new thread at interpreter shutdown")
def write_key(key):
    threading.main_thread().join()
    _thread.start_new_thread = refuse_thread  # As Python 3.12.1 does.
    client.put(key, "")
client = logkv.Client()
for key in "ab":
    threading.Thread(target=write_key, args=[key]).start()
atexit.register(lambda: print(*(entry.key for entry in client.scan())))
"""
    url = cluster.urls[0].replace("127.0.0.1", "localhost")
    assert cluster.run_program(tenant, source, LOGKV_ENDPOINT=url) == ["a b"]


@pytest.mark.parametrize("context", ["gevent", "event loop"])
def test_first_call_at_exit_succeeds_without_threads_in_any_context(cluster, tenant, context):
    source = """
import _thread, atexit, os
if os.environ["CONTEXT"] == "gevent":
    from gevent import monkey, threadpool
    monkey.patch_all()
import asyncio, logkv
def refuse_thread(*arguments):
    raise RuntimeError("can't create new thread at interpreter shutdown")
def write_key():
    print(logkv.Client().put("key", "").txid > 0)
async def write_key_in_loop():
    loop = asyncio.get_running_loop()
    write_key()
    assert asyncio.get_running_loop() is loop
@atexit.register
def handle_exit():
    # As Python 3.12.1 does.
    if os.environ["CONTEXT"] == "gevent":
        monkey.saved["_thread"]["start_new_thread"] = threadpool.start_new_thread = refuse_thread
        write_key()
    else:
        _thread.start_new_thread = refuse_thread
        asyncio.run(write_key_in_loop())
"""
    url = cluster.urls[0].replace("127.0.0.1", "localhost")
    assert cluster.run_program(tenant, source, LOGKV_ENDPOINT=url, CONTEXT=context) == ["True"]
