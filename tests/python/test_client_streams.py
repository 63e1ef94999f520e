"""The position of a blocking Python stream that is interrupted or closed."""

import signal
import threading

import pytest

from logkv._background_loop import run_coroutine
from logkv._streams import Page, open_stream
from logkv._sync_client import Stream
from logkv._types import decode_transaction
from logkv.v1 import logkv_pb2 as v1

TIMEOUT_S = 60


def create_transaction(txid):
    return decode_transaction(v1.Transaction(txid=txid, request_id=bytes(16)))


def open_replay(transactions, is_last=True):
    """Returns a stream that starts at txid 0, and whose second page has txids up to 3."""

    async def generate_pages():
        yield Page([], 0, False)
        yield Page(transactions, 3, is_last)

    return Stream(run_coroutine(lambda: open_stream(generate_pages()), TIMEOUT_S), TIMEOUT_S)


def test_txid_follows_the_items_after_an_interrupted_read():
    has_returned_item = threading.Event()

    def decode_transactions():
        yield create_transaction(1)
        signal.pthread_kill(threading.main_thread().ident, signal.SIGUSR1)
        # This times out unless the stream returns an item of the incomplete page.
        has_returned_item.wait(0.5)
        yield from map(create_transaction, [2, 3])

    stream = open_replay(decode_transactions())
    previous_handler = signal.signal(signal.SIGUSR1, signal.default_int_handler)
    try:
        with pytest.raises(KeyboardInterrupt):
            next(stream)
    finally:
        signal.signal(signal.SIGUSR1, previous_handler)
    positions = [(0, stream.txid)]
    for transaction in stream:
        positions.append((transaction.txid, stream.txid))
        has_returned_item.set()
    assert positions == [(txid, txid) for txid in range(4)]


@pytest.mark.parametrize("is_last", [False, True])
def test_closed_stream_returns_no_item_and_keeps_its_txid(is_last):
    stream = open_replay(map(create_transaction, [1, 2, 3]), is_last)
    assert next(stream).txid == 1
    stream.close()
    assert stream.is_finished
    assert (list(stream), stream.read_batch(), stream.txid) == ([], [], 1)
