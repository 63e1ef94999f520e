"""Checks the served OpenAPI document against the server, with schemathesis."""

import subprocess
import sys

import pytest

CONFIG = """
[checks]
# A schema cannot say which txids are committed or which conditions hold.
positive_data_acceptance.enabled = false
negative_data_rejection.expected-statuses = [400, 401, 404, 405, 413]
"""
# These would make the cluster refuse the requests of the other operations.
SETTINGS = "set_tenant_limits|set_retention|set_tenant_retention|delete_tenant|upgrade_format"
# Streams never end, each handoff pauses the cluster, and a generated URL could name any host.
UNTESTED = "watch_changes|follow_changes|request_handoff|enable_fast_log"


@pytest.mark.parametrize(
    ("selection", "operation_count"),
    [
        (f"--exclude-operation-id-regex={SETTINGS}|{UNTESTED}", 30),
        (f"--include-operation-id-regex={SETTINGS}", 5),
    ],
    ids=["data", "settings"],
)
def test_responses_conform_to_the_document(own_cluster, tmp_path, selection, operation_count):
    (tmp_path / "schemathesis.toml").write_text(CONFIG)
    url = f"{own_cluster.urls[0]}/openapi.json"
    command = [sys.executable, "-m", "schemathesis.cli", "run", url, selection]
    command += ["--header", f"Authorization: Bearer {own_cluster.admin_token}"]
    command += ["--max-examples", "30", "--seed", "1", "--no-color"]
    result = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, timeout=600)
    assert result.returncode == 0, result.stdout + result.stderr
    assert f"Tested: {operation_count}\n" in result.stdout
