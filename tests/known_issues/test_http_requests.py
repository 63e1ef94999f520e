"""Valid HTTP requests that get no response."""

import socket
from contextlib import suppress

from http2 import GrpcConnection
from outcomes import check_promise, mark_known_issue
from store import ADMIN_TOKEN, start_store, wait_until

PATH = "/v1/tenants/acme/keys/key"


def send_put(node, body, headers="", is_half_closed=False):
    """Returns the status line of the final response, which is empty without one."""
    head = f"PUT {PATH} HTTP/1.1\r\nHost: {node.address}\r\nAuthorization: Bearer {ADMIN_TOKEN}\r\n"
    with socket.create_connection(("127.0.0.1", node.port), timeout=20) as connection:
        connection.sendall(f"{head}{headers}Content-Length: {len(body)}\r\n\r\n".encode())
        with suppress(ConnectionError):
            connection.sendall(body)
            if is_half_closed:
                connection.shutdown(socket.SHUT_WR)
            lines = connection.makefile("rb")
            return next(
                (line for line in lines if line.startswith(b"HTTP/1.1 ") and b" 100 " not in line),
                b"",
            )
    return b""


@mark_known_issue("HG14")
def test_half_closed_request_gets_response():
    _, node = start_store()
    assert b" 200 " in send_put(node, b"value"), "a put without a half-close failed"
    status_line = send_put(node, b"value", is_half_closed=True)
    check_promise(b" 200 " in status_line, f"the status line is {status_line}")


@mark_known_issue("HG14")
def test_oversized_put_with_expect_header_gets_413():
    """RFC 9110 lets a client send the body without waiting for `100 Continue`."""
    (_, node), body = start_store(profile="instant"), bytes(16 << 20)
    assert b" 413 " in send_put(node, body), "a put without the header got no 413"
    status_line = send_put(node, body, "Expect: 100-continue\r\n")
    check_promise(b" 413 " in status_line, f"the status line is {status_line}")


@mark_known_issue("HG14")
def test_http2_put_with_expect_header_gets_100_or_final_status():
    _, node = start_store(profile="instant")
    headers = {"content-length": "5", "expect": "100-continue"}
    stream = GrpcConnection(node.port, ADMIN_TOKEN).open_stream("PUT", PATH, headers)
    check_promise(wait_until(lambda: stream.headers, 10), "the node has sent no status for 10 s")
