import contextlib
import os
import shutil
import socket
import uuid

import pytest
from playwright.sync_api import expect, sync_playwright

from cluster import TIMEOUT_S, start_cluster
from regions import Region
from restores import Relay

# The developer's own settings must not reach the processes under test. The workers of `pytest -n`
# inherit this environment, and need LOGKV_TEST_BINARY.
for name in set(os.environ) - {"LOGKV_TEST_BINARY"}:
    if name.startswith(("LOGKV_", "AWS_", "AZURE_", "GOOGLE_", "STORAGE_EMULATOR_")):
        del os.environ[name]
os.environ["no_proxy"] = "127.0.0.1,localhost"


@pytest.hookimpl(wrapper=True)
def pytest_runtest_makereport():
    """With `CI` set, a test whose program is missing fails instead of being skipped."""
    report = yield
    if os.environ.get("CI") and report.skipped and not hasattr(report, "wasxfail"):
        report.outcome, report.longrepr = "failed", f"CI is set; {report.longrepr[2]}"
    return report


@pytest.fixture(scope="session")
def cluster(tmp_path_factory):
    """A cluster that the tests share, and in which they inject no faults."""
    with start_cluster(tmp_path_factory.mktemp("cluster")) as cluster:
        yield cluster


@pytest.fixture
def own_cluster(tmp_path):
    with start_cluster(tmp_path / "cluster") as cluster:
        yield cluster


@pytest.fixture
def create_region(tmp_path):
    with contextlib.ExitStack() as stack:
        yield lambda name: Region(stack, tmp_path / name)


@pytest.fixture
def tenant():
    return f"test-{uuid.uuid4().hex[:12]}"


@pytest.fixture
def client(cluster, tenant):
    with cluster.create_client(tenant) as client:
        yield client


@pytest.fixture
def relay():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        yield Relay(listener)


@pytest.fixture(scope="module")
def browser():
    chromium = shutil.which("chromium") or shutil.which("chromium-browser")
    if not chromium:
        pytest.skip("the console tests need `chromium` on PATH (apt-get install chromium)")
    expect.set_options(timeout=TIMEOUT_S * 1000)
    with sync_playwright() as playwright:
        arguments = ["--disable-gpu", "--disable-quic"]
        arguments += ["--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"]
        yield playwright.chromium.launch(executable_path=chromium, args=arguments)


@pytest.fixture
def page(browser):
    """A page that fails its test on an uncaught error or a violation of the security policy."""
    with browser.new_context(viewport={"width": 1440, "height": 900}) as context:
        page, errors = context.new_page(), []
        page.on("pageerror", lambda error: errors.append(error))
        page.on("console", lambda each: "Security Policy" in each.text and errors.append(each.text))
        yield page
        assert errors == []
