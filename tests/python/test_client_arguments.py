"""Arguments that the Python client refuses before it sends anything."""

from datetime import datetime, timedelta

import pytest

import logkv
from logkv._config import parse_endpoint
from logkv._routing import RoutingTable
from logkv.v1 import logkv_pb2 as v1


@pytest.mark.parametrize("url", ["http://[::1]:80", "HTTP://[::1]/", " [::1]:80\r\n", "[::1]"])
def test_spellings_of_one_endpoint_are_equal(url):
    assert parse_endpoint(url) == "http://[::1]:80"


@pytest.mark.parametrize(
    "url",
    ["", "node:80", "ftp://node", "localhost/v1", "localhost:99999", "a@localhost", "http://:1"],
)
def test_malformed_endpoint_is_refused(url):
    with pytest.raises(ValueError, match=f"endpoint '{url}'"):
        parse_endpoint(url)


def test_missing_setting_names_its_variable():
    with pytest.raises(ValueError, match="LOGKV_TOKEN"):
        logkv.Client("localhost", tenant="tenant")


@pytest.mark.parametrize(
    ("call", "error_class"),
    [
        (lambda client: client.put("key", None), TypeError),
        (lambda client: client.put("key", 5), TypeError),
        (lambda client: client.put_many({"a": "valid", "b": None}), TypeError),
        (lambda client: client.transact(deletes="key"), TypeError),
        (lambda client: client.transact({"a": "1"}, conditions={"a": None}), TypeError),
        (lambda client: client.get_many("key"), TypeError),
        (lambda client: client.get("key", as_of=1.5), TypeError),
        (lambda client: client.get("key", as_of=-1), ValueError),
        (lambda client: client.get("key", as_of=datetime(2027, 1, 1)), ValueError),
        (lambda client: client.get("key", as_of=timedelta(hours=1)), ValueError),
        (lambda client: client.watch("prefix", key="key"), ValueError),
    ],
)
def test_ambiguous_argument_is_refused(client, call, error_class):
    with pytest.raises(error_class):
        call(client)
    assert list(client.history()) == []


def create_table(seed, node_urls, node_indexes):
    route = v1.Route(first_hash=0, node_indexes=node_indexes)
    return RoutingTable([seed], v1.Topology(node_urls=node_urls, routes=[route]))


def test_replicas_precede_seeds_and_seeds_precede_other_nodes():
    table = create_table("http://seed:1", ["http://other:1", "http://replica:1"], [1])
    unavailable_urls = set()
    for expected in ["http://replica:1", "http://seed:1", "http://other:1", "http://seed:1"]:
        assert table.select_url("tenant", unavailable_urls) == expected
        unavailable_urls.add(expected)


def test_token_is_never_routed_from_tls_to_plain_text():
    table = create_table("https://seed:1", ["http://replica:1", "not a URL:"], [0, 1, 7])
    assert table.urls == ["https://seed:1"]
    assert table.select_url("tenant", set(), ["https://seed:1"]) == "https://seed:1"
