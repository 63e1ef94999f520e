"""The Python client behind a proxy."""

import signal
import subprocess
import time
from pathlib import Path

import logkv
from outcomes import check_promise, mark_known_issue
from proxies import SlowLink
from store import ADMIN_TOKEN, PORTS, start_store, start_thread, wait_until


def start_nginx(nodes):
    """Returns the port of a gRPC proxy that sends calls to `nodes` in turn."""
    port, path = next(PORTS), Path("nginx.conf").resolve()
    modules = ("client_body", "proxy", "fastcgi", "uwsgi", "scgi")
    path.write_text(f"""
        daemon off; user root; pid nginx.pid; error_log stderr; events {{}}
        http {{
            access_log off; {" ".join(f"{name}_temp_path {name};" for name in modules)}
            upstream nodes {{ {" ".join(f"server {node.address};" for node in nodes)} }}
            server {{ listen 127.0.0.1:{port} http2; location / {{ grpc_pass nodes; }} }}
        }}""")
    subprocess.Popen(["nginx", "-p", path.parent, "-c", path])
    assert wait_until(Path("nginx.pid").exists, 10), "nginx has not started"
    return port


@mark_known_issue("N3K4")
def test_python_get_leaves_paused_node_during_replay_behind_nginx():
    """The pipeline is on the first node. The replay from the second delays the client's ping."""
    _, *nodes = start_store("--shards=1", node_count=2, profile="instant")
    for index in range(40):
        nodes[0].write_values("acme", {f"documents/{index}": "x" * 1_000_000, "key": "value"})
    link = SlowLink(start_nginx(nodes), bytes_per_s=1_000_000)
    client = logkv.Client(link.url, ADMIN_TOKEN, tenant="acme", is_direct=True)
    client.get("key")
    start_thread(list, client.history())
    time.sleep(2)

    def measure_get():
        start_time = time.monotonic()
        client.get("key")
        return time.monotonic() - start_time

    normal_s = measure_get()
    nodes[0].child.send_signal(signal.SIGSTOP)
    delay_s = measure_get() - normal_s
    check_promise(delay_s < 3, f"the pause delayed a get by {delay_s:.1f} s")
