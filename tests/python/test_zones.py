"""Zones and warmth, on real processes."""

import json
import os
import shutil
import signal
import urllib.error
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from itertools import takewhile
from pathlib import Path

import pytest

import logkv
from cluster import start_cluster, wait_until
from logkv._routing import RoutingTable
from logkv.v1 import logkv_pb2 as v1

SCENARIOS = (Path(__file__).parents[1] / "fixtures/replica-selection.txt").read_text().splitlines()
TENANTS = [f"tenant-{index}" for index in range(20)]


def get_status(cluster):
    return json.loads(cluster.send_request("GET", "/v1/status"))


def count_response_bytes(cluster, url, zone):
    metrics = cluster.send_request("GET", "/metrics", url=url)
    return int(metrics.split(f'logkv_server_response_bytes_total{{zone="{zone}"}}')[1].split()[0])


def get_probe_status(cluster, url, query):
    try:
        cluster.send_request("GET", f"/readyz?{query}", url=url)
    except urllib.error.HTTPError as error:
        with error:
            return error.code
    except OSError:
        return None
    return 200


@pytest.mark.parametrize("line", [line for line in SCENARIOS if not line.startswith("#")])
def test_selection_matches_the_scenarios_of_all_clients(line):
    tenant, zone, node_zones, expected = line.split()
    urls = [f"http://node{index}:1" for index in range(len(node_zones))]
    indexes = {
        "node_indexes": [index for index, name in enumerate(node_zones) if not name.isupper()],
        "slow_node_indexes": [index for index, name in enumerate(node_zones) if name.isupper()],
    }
    topology = v1.Topology(
        node_urls=urls,
        nodes=[v1.TopologyNode(zone=name.strip("-").lower()) for name in node_zones],
        routes=[v1.Route(first_hash=start, **indexes) for start in (0, 2**63)],
    )
    table, failed_urls = RoutingTable(["http://seed:1"], topology, zone=zone.strip("-")), set()

    def get_rank(node_zone):
        return node_zone.isupper(), node_zone == zone != "-"

    for index in expected:
        assert table.select_url(tenant, failed_urls) == urls[int(index)]
        # A hot tenant uses every available replica that is as preferred as that one.
        ranks = {url: get_rank(name) for url, name in zip(urls, node_zones, strict=True)}
        peer_urls = {url for url in urls if ranks[url] == ranks[urls[int(index)]]} - failed_urls
        hot_urls = {table.select_url_by_key(tenant, str(key), failed_urls) for key in range(100)}
        assert hot_urls == peer_urls
        failed_urls.add(urls[int(index)])
    assert table.select_url_by_key(tenant, "key", set(urls)) is None


def test_invalid_zone_is_refused():
    with pytest.raises(ValueError, match="zone is 'a,b'"):
        logkv.Client("http://127.0.0.1:1", "token", tenant="acme", zone="a,b")


def has_replicas_in_zones(cluster, expected_zones):
    topology = json.loads(cluster.send_request("GET", "/v1/topology"))

    def list_zones(route):
        indexes = [*route.get("node_indexes", []), *route.get("slow_node_indexes", [])]
        return sorted(topology["nodes"][index]["zone"] for index in indexes)

    routes = topology["routes"]
    return bool(routes) and all(list_zones(route) == expected_zones for route in routes)


def test_each_shard_has_a_replica_in_each_zone(tmp_path):
    with start_cluster(tmp_path, "--zones=3", "--compute-nodes=4", "--replicas=3") as cluster:
        description = cluster.read_description()
        zones = {node["url"]: node["zone"] for node in description["compute_nodes"]}
        assert list(zones.values()) == ["zone-0", "zone-1", "zone-2", "zone-0"]
        expected = {process["address"]: process["zone"] for process in description["sequencers"]}
        assert list(expected.values()) == ["zone-0", "zone-1"]
        wait_until(lambda: get_status(cluster)["sequencer_zones"] == expected, "zones are listed")
        replica_zones = ["zone-0", "zone-1", "zone-2"]
        wait_until(lambda: has_replicas_in_zones(cluster, replica_zones), "each zone has replicas")


def test_watches_stay_in_the_zone_of_their_client_except_while_it_fails(tmp_path, monkeypatch):
    """On a loaded machine, one node of 4 may be `slow_node` for minutes, and then has no watches.

    So each shard has 2 replicas in the client's zone.
    """
    monkeypatch.setenv("LOGKV_ZONE", " Zone-1\r\n")
    with start_cluster(tmp_path, "--zones=2", "--compute-nodes=4", "--replicas=4") as cluster:
        zones = [node["zone"] for node in cluster.read_description()["compute_nodes"]]
        assert zones == ["zone-0", "zone-1", "zone-0", "zone-1"]

        def count_watches():
            nodes = get_status(cluster)["nodes"]
            return sum((Counter({node["zone"]: node["watch_count"]}) for node in nodes), Counter())

        wait_until(lambda: has_replicas_in_zones(cluster, sorted(zones)), "each node has replicas")
        with cluster.create_client("acme", endpoint=cluster.urls[0]) as client:
            watches = [client.with_tenant(tenant).watch(prefix="") for tenant in TENANTS]

            def read_and_count_watches():
                # A watch moves only while a read is pending, which outlasts its `timeout`.
                assert not any(watch.read_batch(timeout=0) for watch in watches)
                return count_watches() == {"zone-1": len(TENANTS)}

            wait_until(read_and_count_watches, "the watches are local")
            assert sum(count_response_bytes(cluster, url, "same") for url in cluster.urls[1::2]) > 0
            assert count_response_bytes(cluster, cluster.urls[0], "other") > 0
            with cluster.pause_node(1), cluster.pause_node(3):
                for tenant, watch in zip(TENANTS, watches, strict=True):
                    txid = client.with_tenant(tenant).put("key", "value").txid
                    assert next(watch).txid == txid
            tenants, txids = list(map(client.with_tenant, TENANTS)), [[] for _ in TENANTS]

            def write_and_count_watches():
                for tenant, expected in zip(tenants, txids, strict=True):
                    expected.append(tenant.put("key", "value").txid)
                return count_watches() == {"zone-1": len(TENANTS)}

            def read_txids(watch):
                events = takewhile(lambda event: event.changes[0].key != "end", watch)
                return [event.txid for event in events]

            with ThreadPoolExecutor(len(TENANTS)) as executor:
                received = executor.map(read_txids, watches)
                try:
                    wait_until(write_and_count_watches, "the watches have returned")
                finally:
                    for tenant in tenants:
                        tenant.put("end", "")
                assert list(received) == txids


def test_node_with_an_empty_disk_is_ready_but_not_warm_until_it_has_loaded(tmp_path):
    with start_cluster(tmp_path, "--compute-nodes=2", "--shards=1") as cluster:
        node = cluster.read_description()["compute_nodes"][1]

        def wait_for_probe(query):
            wait_until(lambda: get_probe_status(cluster, node["url"], query) == 200, query)

        def wait_for_replicas(urls, is_problem_expected):
            def is_expected():
                status = get_status(cluster)
                return set(status["shards"][0]["warm_replica_urls"]) == set(urls) and (
                    ("under_replicated" in "".join(status["problems"])) == is_problem_expected
                )

            wait_until(is_expected, f"the warm replicas are {urls}")

        with cluster.create_client("acme") as client:
            client.put("key", "value")
        wait_until(lambda: get_status(cluster)["shards"][0]["stored_size_bytes"], "it is indexed")
        wait_for_replicas(cluster.urls, False)
        fault = {"method": "GET", "prefix": "index/", "action": "fail"}
        cluster.send_request("PUT", "/_control/faults", [fault], cluster.bucket_url)
        os.kill(node["pid"], signal.SIGSTOP)
        shutil.rmtree(node["cache_dir"])
        cluster.kill_node(1)
        wait_until(lambda: cluster.get_node_pid(1) != node["pid"], "the node has restarted")
        wait_for_probe("warm=false")
        wait_for_replicas(cluster.urls[:1], True)
        for query, expected in [("warm=true", 503), ("warm=maybe", 400), ("serving=true", 503)]:
            assert get_probe_status(cluster, node["url"], query) == expected
        for query, expected in [
            ("warm=1", 503),
            ("wram=true", 400),
            ("servng", 400),
            ("probe=1", 200),
        ]:
            assert get_probe_status(cluster, node["url"], query) == expected
        cluster.send_request("PUT", "/_control/faults", [], cluster.bucket_url)
        wait_for_probe("warm=true")
        wait_for_probe("farm=1")
        wait_for_replicas(cluster.urls, False)


def test_drain_empties_a_node_through_every_interface(tmp_path):
    with (
        start_cluster(tmp_path, "--compute-nodes=3", "--shards=6") as cluster,
        cluster.create_client("acme") as client,
    ):
        first, second, third = cluster.urls

        def list_replicas():
            return {url for shard in get_status(cluster)["shards"] for url in shard["replica_urls"]}

        wait_until(lambda: list_replicas() == set(cluster.urls), "every node has a replica")
        with pytest.raises(logkv.InvalidArgumentError, match="is not that of a node"):
            client.drain_node("http://unknown:7480")
        address = first.removeprefix("http://") + "/"
        output = cluster.run_command("acme", "node", "drain", address, "--wait")
        assert output.decode() == f"{first} is drained\n"
        assert list_replicas() == {second, third}
        assert client.list_drains() == [logkv.NodeDrain(first, True, 0, 0, None)]
        assert client.drain_node(second) == second
        wait_until(lambda: any(row.obstacle for row in client.list_drains()), "a drain is blocked")
        status = get_status(cluster)
        states = {node["url"]: node["state"] for node in status["nodes"]}
        assert states == {first: "drained", second: "draining", third: "warm"}
        path = f"/v1/nodes/undrain?settings_version={status['settings_version']}"
        assert json.loads(cluster.send_request("POST", path, {"url": second})) == {"url": second}
        client.undrain_node(first)
        assert client.list_drains() == []
        wait_until(lambda: list_replicas() == set(cluster.urls), "every node has a replica again")
