"""The Python client stays on the store that has answered it first."""

from cluster import TIMEOUT_S, get_router, start_cluster
from logkv._background_loop import run_coroutine
from logkv.v1 import logkv_pb2 as v1


def test_client_does_not_follow_an_address_into_another_store(tmp_path, tenant):
    for name in ("own", "other"):
        (tmp_path / name).mkdir()
        (tmp_path / name / "admin-token").write_text("admin-token-of-both-stores")
    with (
        start_cluster(tmp_path / "own") as own,
        start_cluster(tmp_path / "other") as other,
        own.create_client(tenant, is_direct=True) as client,
        other.create_client(tenant) as other_client,
    ):
        assert own.admin_token == other.admin_token
        client.put("key", "first")
        topology = v1.Topology(node_urls=other.urls[:1], routes=[v1.Route(node_indexes=[0])])

        async def apply_topology():
            get_router(client)._apply_topology(topology)

        run_coroutine(apply_topology, TIMEOUT_S)
        client.put("key", "second")
        assert other_client.get("key") is None
        assert client.get("key").value == b"second"
