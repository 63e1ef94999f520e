"""A cluster runs within the limits that a service manager or a container sets."""

import ctypes
import json
import platform
import struct
import subprocess

import pytest

from cluster import BINARY, TIMEOUT_S, Cluster, run_process, wait_until

# The x86-64 numbers of the calls in systemd's groups `@resources` and `@aio`.
FORBIDDEN_SYSCALLS = [141, 142, 144, 160, 203, 237, 238, 251, 314, 425, 426, 427]


def install_fatal_filter():
    load_number, skip_unless_equal, return_action = 0x20, 0x15, 0x06
    kill_process, allow = 0x80000000, 0x7FFF0000
    program = [(load_number, 0, 0, 0)]
    for number in FORBIDDEN_SYSCALLS:
        program += [(skip_unless_equal, 0, 1, number), (return_action, 0, 0, kill_process)]
    program.append((return_action, 0, 0, allow))
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *row) for row in program))
    set_no_new_privileges, set_seccomp, filter_mode = 38, 22, 2
    prctl = ctypes.CDLL(None).prctl
    assert prctl(set_no_new_privileges, 1, 0, 0, 0) == 0
    header = struct.pack("HP", len(program), ctypes.addressof(code))
    assert prctl(set_seccomp, filter_mode, header, 0, 0) == 0


@pytest.mark.skipif(platform.machine() != "x86_64", reason="the filter has x86-64's numbers")
def test_cluster_serves_from_disk_under_a_fatal_filter_and_names_the_calls(tmp_path):
    command = [BINARY, "up", "--data-dir", tmp_path, "--port=0", "--bucket-profile=instant"]
    command += ["--threads=2", "--compute-nodes=1", "--sequencers=1", "--memory-size=1KiB"]
    with run_process(command, stdout=subprocess.DEVNULL, preexec_fn=install_fatal_filter):
        wait_until((tmp_path / "cluster.json").exists, "the cluster has started")
        cluster = Cluster(tmp_path / "cluster.json")
        description = cluster.read_description()
        with cluster.create_client("acme") as client:
            client.put("key", "v" * 1000)
            wait_until(
                lambda: (
                    json.loads(cluster.send_request("GET", "/v1/status"))["tail_record_count"] == 0
                ),
                "the key is indexed",
            )
            for _ in range(20):
                assert client.get("key").value == b"v" * 1000
        assert cluster.read_description() == description
    logs = "".join(path.read_text() for path in tmp_path.rglob("*.log"))
    assert "sched_setattr" in logs
    assert "io_uring_setup" in logs


def test_node_refuses_too_little_memory_for_its_defaults(tmp_path):
    command = [BINARY, "compute", "--bucket-url=s3://logkv", "--listen=127.0.0.1:0"]
    command += ["--memory-limit=512MiB", "--cache-dir", tmp_path]
    variables = {"AWS_ACCESS_KEY_ID": "key", "AWS_SECRET_ACCESS_KEY": "secret"}
    variables |= {"AWS_ENDPOINT_URL": "http://127.0.0.1:1"}
    result = subprocess.run(
        command, env=variables, capture_output=True, text=True, timeout=TIMEOUT_S
    )
    assert result.returncode == 1
    assert "512.0 MiB of memory; a compute node needs 896.0 MiB" in result.stderr
