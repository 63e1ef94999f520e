"""The three outcomes of a test, and the program that runs one test and exits with its outcome."""

import enum
import importlib
import os
import subprocess
import time
import traceback

import pytest


class Outcome(enum.Enum):
    """The values are exit codes. Any other exit code also means SETUP_FAILED."""

    PROMISE_HOLDS = 0
    SETUP_FAILED = 1
    BUG_SHOWS = 3


class BrokenPromiseError(Exception):
    """The bug has shown. Any other exception, AssertionError included, is a failed setup."""


def check_promise(condition, message):
    if not condition:
        raise BrokenPromiseError(message)


def check_latency(send_request, description, limit_s, duration_s, interval_s=0):
    """Repeats `send_request` for `duration_s`. Each must return 200 within `limit_s`."""
    deadline, maximum_s = time.monotonic() + duration_s, 0
    while (start_time := time.monotonic()) < deadline:
        status, _ = send_request()
        latency_s = time.monotonic() - start_time
        maximum_s = max(maximum_s, latency_s)
        message = f"{description} returned {status} after {latency_s:.1f} s"
        check_promise(status == 200 and latency_s < limit_s, message)
        time.sleep(interval_s)
    print(f"{description} took at most {maximum_s:.1f} s")


def mark_known_issue(bug_id):
    """Marks a test as the expected failure of journal/bugs/`bug_id`-*.md."""
    return pytest.mark.known_issue(bug_id)


def run_test(module_name, function_name):
    """Runs as process 1 of new namespaces, so its exit ends every process that the test started."""
    outcome = Outcome.PROMISE_HOLDS
    try:
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        # libfaketime names its semaphores by process ID, which repeats in other PID namespaces.
        subprocess.run(["mount", "-t", "tmpfs", "tmpfs", "/dev/shm"], check=True)
        getattr(importlib.import_module(module_name), function_name)()
    except BrokenPromiseError as error:
        outcome = Outcome.BUG_SHOWS
        print(error)
    except Exception:
        outcome = Outcome.SETUP_FAILED
        traceback.print_exc()
    # A normal exit would wait for the test's threads.
    os._exit(outcome.value)
