"""A store that is replaced by an earlier copy of its data directory, secrets included."""

import contextlib
import json
import subprocess

import pytest

import logkv
from cluster import BINARY, TIMEOUT_S, get_router, read_items, start_cluster, wait_until
from logkv._background_loop import run_coroutine
from logkv.v1 import logkv_pb2 as v1
from restores import clone_directory


def test_restored_store_refuses_whoever_has_seen_a_lost_write(relay, tenant, tmp_path):
    with contextlib.ExitStack() as stack:
        with start_cluster(tmp_path / "original") as relay.cluster:
            directory = clone_directory(relay.cluster, tenant)
            unaffected, writer, reader, watcher, refused_writer = (
                stack.enter_context(relay.cluster.create_client(tenant, endpoint=relay.url))
                for _ in range(5)
            )
            unaffected.get("key")
            wait_until(lambda: get_router(unaffected)._table.listed_urls, "it has the topology")
            watch = stack.enter_context(watcher.watch())
            lost_txid = writer.put("key", "lost").txid
            assert reader.get("key").txid == read_items(watch, 1)[0].txid == lost_txid
            with pytest.raises(logkv.ConditionFailedError):
                refused_writer.put("key", "", if_txid=1)
            relay.cluster.run_command(tenant, "export", "--output", tmp_path / "export")
        with start_cluster(directory) as relay.cluster:
            assert unaffected.get("key").value == b"copied"
            first_txid = unaffected.put("key", "new").txid
            for call in (
                lambda: writer.put("key", "derived"),
                lambda: reader.get("key"),
                lambda: refused_writer.get("key"),
                lambda: read_items(watch, 1),
            ):
                with pytest.raises(logkv.UnauthenticatedError, match="restore") as refusal:
                    call()
                assert refusal.value.is_position_refused
            with pytest.raises(logkv.HistoryExpiredError) as refusal:
                unaffected.get("key", as_of=lost_txid)
            expected = {"previous_txid": 1, "retention_floor_txid": first_txid - 1}
            assert expected.items() <= vars(refusal.value).items()
            for arguments in (
                ["get", "key", f"--as-of={lost_txid}"],
                ["watch", f"--after={lost_txid}"],
                ["export", f"--as-of={lost_txid}"],
                ["restore", "--prefix=k", f"--as-of={lost_txid}"],
                ["audit", tmp_path / "export"],
            ):
                options = {"env": relay.cluster.get_environment(tenant), "timeout": TIMEOUT_S}
                command = [BINARY, *arguments, "--json"]
                result = subprocess.run(command, capture_output=True, **options)
                assert result.returncode == 6, result
                assert expected.items() <= json.loads(result.stderr)["error"].items()


@pytest.mark.parametrize("is_configured", [False, True])
def test_client_follows_no_address_into_a_clone(relay, tenant, tmp_path, is_configured):
    with start_cluster(tmp_path / "original") as original:
        directory = clone_directory(original, tenant)
        endpoints = [original.urls[0], *[relay.url] * is_configured]
        with (
            start_cluster(directory) as relay.cluster,
            relay.cluster.create_client(tenant) as clone_client,
            original.create_client(tenant, endpoint=endpoints, is_direct=True) as client,
        ):

            async def route_to(url):
                topology = v1.Topology(node_urls=[url], routes=[v1.Route(node_indexes=[0])])
                client._client._routers.get_router()._apply_topology(topology)

            run_coroutine(lambda: route_to(original.urls[0]), TIMEOUT_S)
            client.get("key")
            run_coroutine(lambda: route_to(relay.url), TIMEOUT_S)
            client.put("key", "new")
            assert clone_client.get("key").value == b"copied"
            assert original.run_command(tenant, "get", "key").strip() == b"new"
