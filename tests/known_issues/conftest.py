"""Runs the tests in parallel, each in its own process, network, mount and PID namespaces."""

import os
import shutil
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

import pytest

from outcomes import BrokenPromiseError, Outcome

TEST_TIMEOUT_S = 280
UNSHARE_COMMAND = ["unshare", "--net", "--mount", "--pid", "--mount-proc", "--kill-child"]
RUN_TEST_SOURCE = "import sys, outcomes; outcomes.run_test(*sys.argv[1:])"
RESULT_FUTURE = pytest.StashKey()


@dataclass
class Result:
    outcome: Outcome
    duration_s: float
    output: str

    def format_summary(self):
        last_line = self.output.strip().rpartition("\n")[2]
        return f"{self.outcome.name} after {self.duration_s:.0f} s: {last_line[:300]}"


def get_bug_id(item):
    return item.get_closest_marker("known_issue").args[0]


def run_isolated_test(item):
    start_time = time.monotonic()
    directory = Path(tempfile.mkdtemp(prefix="logkv-known-issue-"))
    target_directory = Path(os.environ.get("CARGO_TARGET_DIR", item.path.parents[2] / "target"))
    binary = os.environ.get("LOGKV_TEST_BINARY") or target_directory / "debug/logkv"
    variables = {
        "PATH": os.environ["PATH"],
        "HOME": directory,
        "TMPDIR": directory,
        "PYTHONPATH": item.path.parent,
        "LOGKV_TEST_BINARY": Path(binary).resolve(),
    }
    test_command = [sys.executable, "-Buc", RUN_TEST_SOURCE, item.path.stem, item.name]
    outcome = Outcome.SETUP_FAILED
    with tempfile.TemporaryFile("a+", errors="replace") as output_file:
        try:
            process = subprocess.run(
                [*UNSHARE_COMMAND, *test_command],
                cwd=directory,
                env=variables,
                stdin=subprocess.DEVNULL,
                stdout=output_file,
                stderr=output_file,
                timeout=TEST_TIMEOUT_S,
            )
            with suppress(ValueError):
                outcome = Outcome(process.returncode)
        except subprocess.TimeoutExpired:
            output_file.write(f"\nthe test exceeded its timeout of {TEST_TIMEOUT_S} s\n")
        finally:
            shutil.rmtree(directory, ignore_errors=True)
        output_file.seek(0)
        return Result(outcome, time.monotonic() - start_time, output_file.read())


def pytest_addoption(parser):
    parser.addoption("--jobs", type=int, help="how many tests run at once; all by default")
    parser.addoption("--require-bugs", action="store_true", help="fail unless each bug shows")


def pytest_configure(config):
    config.addinivalue_line("markers", "known_issue(bug_id): shows an open bug")


def pytest_collection_modifyitems(config, items):
    is_strict = config.getoption("--require-bugs")
    for item in items:
        bug_id = get_bug_id(item)
        item.extra_keyword_matches.add(f"[{bug_id}]")
        item.add_marker(
            pytest.mark.xfail(reason=bug_id, raises=BrokenPromiseError, strict=is_strict)
        )


@pytest.fixture(scope="session", autouse=True)
def start_tests(request):
    items = request.session.items
    with ThreadPoolExecutor(request.config.getoption("--jobs") or len(items)) as executor:
        for item in items:
            item.stash[RESULT_FUTURE] = executor.submit(run_isolated_test, item)
        yield
        executor.shutdown(cancel_futures=True)


def pytest_pyfunc_call(pyfuncitem):
    """Reports the result of the test's process, instead of calling the test here."""
    result = pyfuncitem.stash[RESULT_FUTURE].result()
    if result.outcome is Outcome.BUG_SHOWS:
        raise BrokenPromiseError(result.format_summary())
    if result.outcome is Outcome.SETUP_FAILED:
        pytest.fail(result.output, pytrace=False)
    return True


@pytest.hookimpl(wrapper=True)
def pytest_runtest_makereport(item, call):
    report = yield
    if call.when == "call":
        summary = item.stash[RESULT_FUTURE].result().format_summary()
        terminal = item.config.get_terminal_writer()
        terminal.line(f"\n{get_bug_id(item)} {item.name}: {summary}")
    return report
