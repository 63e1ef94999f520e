"""Runs the guide's examples. A block of `console` is only shown."""

import os
import re
import subprocess

import pytest

from cluster import BINARY, REPOSITORY, TIMEOUT_S, start_cluster

GUIDE = REPOSITORY / "docs/guide"


def read_examples(page, language):
    blocks = re.findall(rf"^```{language}\n(.*?)^```", (GUIDE / page).read_text(), re.S | re.M)
    assert blocks
    return "".join(blocks)


@pytest.mark.parametrize("page", ["first-steps.md", "time-travel.md", "clusters.md"])
def test_commands_succeed_and_print_what_their_comments_say(page, tmp_path):
    script = re.sub(
        r"^(.*?) +# prints: (.*)$",
        r"""output=$(\1); [[ $output == *'\2'* ]] || { echo "$output" >&2; false; }""",
        read_examples(page, "sh"),
        flags=re.M,
    )
    (tmp_path / "logkv").symlink_to(BINARY)
    with start_cluster(tmp_path / "logkv-data") as cluster:
        variables = {"PATH": f"{tmp_path}:{os.environ['PATH']}", "HOME": tmp_path, "no_proxy": "*"}
        environment = cluster.get_environment("default") | variables
        result = subprocess.run(
            ["bash", "-euxo", "pipefail", "-c", script],
            cwd=tmp_path,
            env=environment,
            capture_output=True,
            text=True,
            timeout=2 * TIMEOUT_S,
        )
    assert result.returncode == 0, result.stderr


def test_application_runs(cluster, tenant):
    cluster.run_program(tenant, read_examples("applications.md", "python"))
