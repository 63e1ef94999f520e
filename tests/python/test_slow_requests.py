"""The log of slow requests."""

import urllib.request

from cluster import TIMEOUT_S, start_cluster, wait_until

TRACEPARENT = "00-0af7651916cd43dd8448eb211c80319c-b7ad6b7169203331-01"


def test_log_has_the_tenant_stages_and_trace_but_no_key_or_value(tmp_path, monkeypatch):
    monkeypatch.setenv("LOGKV_SLOW_REQUEST_THRESHOLD", "20ms")
    with start_cluster(tmp_path, "--read-horizon", "50ms") as cluster:

        def read_lines():
            for traceparent in ["private-header", TRACEPARENT]:
                url = f"{cluster.urls[0]}/v1/tenants/acme/keys/private-key"
                token = cluster.admin_token
                headers = {"Authorization": f"Bearer {token}", "traceparent": traceparent}
                # A latest read makes the next commit wait for the read horizon.
                cluster.send_request("GET", "/v1/tenants/acme/keys")
                request = urllib.request.Request(url, b"private-value", headers, method="PUT")
                urllib.request.urlopen(request, timeout=TIMEOUT_S).close()
            text = "".join(path.read_text() for path in tmp_path.rglob("*.log"))
            assert "private-" not in text
            return [line for line in text.splitlines() if TRACEPARENT in line]

        parts = ["slow request", '"tenant":"acme"', '"operation":"put"', "commit;dur="]
        wait_until(
            lambda: any(all(part in line for part in parts) for line in read_lines()),
            "the log has the request",
        )
