"""A put over HTTP/2, whose body a proxy may end normally although the upload was aborted."""

import socket
import time
import uuid
from urllib.parse import urlsplit

import h2.connection
import h2.events
import pytest

from cluster import TIMEOUT_S

PROXY_HEADERS = {"x-forwarded-for": "127.0.0.1"}


def send_put(cluster, tenant, body, headers):
    """Returns the status of a put of `body` to the key `key`."""
    url = urlsplit(cluster.urls[0])
    request_id = uuid.UUID(f"{time.time_ns() // 10**6:012x}7{uuid.uuid4().hex[13:]}")
    path = f"/v1/tenants/{tenant}/keys/key"
    fields = {":method": "PUT", ":scheme": "http", ":authority": url.netloc, ":path": path}
    fields |= {"authorization": f"Bearer {cluster.admin_token}", "idempotency-key": str(request_id)}
    connection = h2.connection.H2Connection()
    connection.initiate_connection()
    connection.send_headers(1, (fields | headers).items(), end_stream=body is None)
    if body is not None:
        connection.send_data(1, body, end_stream=True)
    with socket.create_connection((url.hostname, url.port), TIMEOUT_S) as stream:
        stream.sendall(connection.data_to_send())
        while data := stream.recv(4096):
            for event in connection.receive_data(data):
                if isinstance(event, h2.events.ResponseReceived):
                    return int(dict(event.headers)[b":status"])


@pytest.mark.parametrize("body", [b"first", b""])
@pytest.mark.parametrize("headers", [PROXY_HEADERS, {":authority": "logkv.test"}])
def test_proxied_put_without_a_length_is_refused(cluster, client, headers, body):
    client.put("key", "complete")
    assert send_put(cluster, client.tenant, body, headers) == 400
    assert client.get("key").value == b"complete"


@pytest.mark.parametrize(
    ("headers", "body"),
    [({}, b"value"), (PROXY_HEADERS | {"content-length": "5"}, b"value"), (PROXY_HEADERS, None)],
)
def test_put_that_is_known_to_be_complete_is_applied(cluster, client, headers, body):
    assert send_put(cluster, client.tenant, body, headers) == 200
    assert client.get("key").value == (body or b"")
