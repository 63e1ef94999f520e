"""The three outcomes of a test, and the program that runs one test and exits with its outcome."""

import enum
import importlib
import os
import subprocess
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
