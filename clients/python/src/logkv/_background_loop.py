"""The event loop on which blocking calls run: one for each process, on a thread of its own.

A signal handler or a finalizer can start a call between any two bytecodes of another. So no caller
holds a lock that the loop or another caller needs, which rules out `concurrent.futures.Future`.
"""

import _thread
import asyncio
import sys
import threading
from collections.abc import Callable, Coroutine
from typing import Any, TypeVar

from logkv._process import ProcessKey, get_process_key, get_unpatched_function

T = TypeVar("T")

_STALL_CHECK_INTERVAL_S = 1.0
_TURN_DURATION_S = 0.01

_loops_by_process: dict[ProcessKey, asyncio.AbstractEventLoop] = {}
"""A forked child keeps its parent's loop, whose finalizers would unregister the shared sockets."""
_locks_by_threadless_loop: dict[asyncio.AbstractEventLoop, _thread.LockType] = {}
"""Python 3.12.0 to 3.12.2 start no thread once `__main__` has ended. The callers then take turns
to run the loop, each while it holds the lock."""


def run_coroutine(create_coroutine: Callable[[], Coroutine[Any, Any, T]], timeout: float) -> T:
    """Returns the coroutine's result, unless the loop runs nothing for over `timeout` seconds."""
    if sys.is_finalizing():
        raise RuntimeError(
            "logkv cannot run a call while the interpreter exits, because threads have stopped; "
            "make the call earlier, or in an atexit handler"
        )
    loop = _get_loop()
    if asyncio._get_running_loop() is loop:
        raise RuntimeError(
            "logkv cannot block in a finalizer that the garbage collector runs on logkv's own "
            "thread; call only close() in __del__"
        )
    completion = _create_held_lock()
    tasks: list[asyncio.Task[T]] = []

    def start_task() -> None:
        tasks.append(loop.create_task(_await_coroutine(create_coroutine)))
        tasks[0].add_done_callback(lambda _: completion.release())

    try:
        loop.call_soon_threadsafe(start_task)
        if loop in _locks_by_threadless_loop:
            _run_until_completion(loop, completion)
        else:
            _wait_for_completion(loop, completion, timeout)
    except BaseException:
        # Stops the retries, as after a KeyboardInterrupt.
        loop.call_soon_threadsafe(lambda: tasks and tasks[0].cancel())
        raise
    return tasks.pop().result()


def run_cleanup(create_coroutine: Callable[[], Coroutine[Any, Any, None]], timeout: float) -> None:
    """Like `run_coroutine`, but returns without waiting where the caller cannot block."""
    if sys.is_finalizing():
        return
    loop = _get_loop()
    if asyncio._get_running_loop() is loop:
        loop.call_soon_threadsafe(loop.create_task, create_coroutine())
    else:
        run_coroutine(create_coroutine, timeout)


async def _await_coroutine(create_coroutine: Callable[[], Coroutine[Any, Any, T]]) -> T:
    """Makes a failure of `create_coroutine`, such as a wrong argument, the result of the task."""
    return await create_coroutine()


def _wait_for_completion(
    loop: asyncio.AbstractEventLoop, completion: _thread.LockType, timeout: float
) -> None:
    # Counts checks and not seconds, so that a suspended process does not look like a stall.
    unanswered_checks: list[None] = []
    while not completion.acquire(timeout=_STALL_CHECK_INTERVAL_S):
        if len(unanswered_checks) * _STALL_CHECK_INTERVAL_S >= timeout:
            raise RuntimeError(
                f"logkv's thread was blocked for timeout {timeout} s, for example by a finalizer "
                "that waits for a lock; a write may still be applied"
            )
        unanswered_checks.append(None)
        loop.call_soon_threadsafe(unanswered_checks.clear)


def _run_until_completion(loop: asyncio.AbstractEventLoop, completion: _thread.LockType) -> None:
    lock, caller_loop = _locks_by_threadless_loop[loop], asyncio._get_running_loop()
    while not completion.acquire(blocking=False):
        if lock.acquire(timeout=_TURN_DURATION_S):
            try:
                # The caller's own loop, which this call blocks, would keep `loop` from running.
                asyncio._set_running_loop(None)
                loop.call_later(_TURN_DURATION_S, loop.stop)
                loop.run_forever()
            finally:
                asyncio._set_running_loop(caller_loop)
                lock.release()


def _create_held_lock() -> _thread.LockType:
    lock = threading.Lock()
    lock.acquire()
    return lock


def _get_loop() -> asyncio.AbstractEventLoop:
    process_key = get_process_key()
    if process_key not in _loops_by_process:
        _start_loop(process_key)
    return _loops_by_process[process_key]


def _start_loop(process_key: ProcessKey) -> None:
    """Concurrent callers each start a thread, and all but one of the threads end at once."""
    completion = _create_held_lock()
    errors: list[OSError] = []

    def run_loop() -> None:
        try:
            loop = asyncio.SelectorEventLoop()
            is_first = _loops_by_process.setdefault(process_key, loop) is loop
        except OSError as error:
            errors.append(error)
            return
        finally:
            completion.release()
        if is_first:
            loop.run_forever()
        loop.close()

    # In a greenlet, the loop would count as running in all the others, which Django refuses.
    start_thread = get_unpatched_function("_thread", "start_new_thread")
    if "gevent.monkey" in sys.modules:
        # The first hub imports modules, and waiting for a patched import lock needs a hub. So two
        # threads that create their hubs at once can deadlock.
        sys.modules["gevent"].get_hub()
    try:
        start_thread(run_loop, ())
    except RuntimeError:
        if threading.main_thread().is_alive():
            raise
        loop = asyncio.SelectorEventLoop()
        _locks_by_threadless_loop[loop] = threading.Lock()
        if _loops_by_process.setdefault(process_key, loop) is not loop:
            loop.close()
        return
    while not completion.acquire(timeout=_STALL_CHECK_INTERVAL_S):
        pass
    if errors:
        raise errors[0]
