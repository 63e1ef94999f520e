"""Runs `logkv-interface-bench`, which checks the size of each answer, with few keys."""

import os
import subprocess
import sys

from cluster import BINARY, TIMEOUT_S

READS = "get get_absent get_as_of history_key scan_20 scan_all diff_4 diff_all history_all"
READS += " batch_get_20 reverse_20 reverse_all"
OPERATIONS = f"{READS} watch_4 watch_all watch_live put expiring_put transaction".split()
COMMANDS = ["export", "export_history", "import"]
INTERFACES = ["pipeline", "unary", "http", "python", "cli"]


def test_every_operation_runs_through_every_interface(own_cluster, tmp_path):
    cases = ["empty", "add/100", *(f"{name}/100b" for name in OPERATIONS + COMMANDS)]
    command = [BINARY.with_name("logkv-interface-bench"), own_cluster.path, "--max-keys=24"]
    command += ["--cases", ",".join(cases), "--callers=2", "--duration=1ms"]
    command += ["--binary", BINARY, "--python", sys.executable]
    environment = {**os.environ, "LOGKV_STATE_DIR": str(tmp_path / "state")}
    output = subprocess.check_output(command, env=environment, text=True, timeout=3 * TIMEOUT_S)
    expected = {(f"{name}/100b", interface) for name in OPERATIONS for interface in INTERFACES}
    expected |= {(f"{name}/100b", "cli") for name in COMMANDS}
    expected |= {("add/100", interface) for interface in INTERFACES}
    expected |= {("empty", "unary"), ("empty", "http")}
    assert {tuple(line.split()[:2]) for line in output.splitlines()[1:]} == expected
