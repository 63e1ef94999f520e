"""The Python client's distribution and manual."""

import importlib.metadata

from cluster import REPOSITORY


def test_distribution_includes_the_license():
    text = importlib.metadata.distribution("logkv").read_text("licenses/LICENSE")
    assert text == (REPOSITORY / "LICENSE").read_text()


def test_programs_in_the_manual_run(cluster, tenant):
    blocks = (REPOSITORY / "docs/python.md").read_text().split("```python\n")[1:]
    assert blocks
    for block in blocks:
        cluster.run_program(tenant, block.split("```")[0])
