import os
import uuid

import pytest

from cluster import start_cluster

# The developer's own settings must not reach the processes under test.
for name in [name for name in os.environ if name.startswith(("LOGKV_", "AWS_"))]:
    del os.environ[name]
os.environ["no_proxy"] = "127.0.0.1,localhost"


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
def tenant():
    return f"test-{uuid.uuid4().hex[:12]}"


@pytest.fixture
def client(cluster, tenant):
    with cluster.create_client(tenant) as client:
        yield client
