"""The bucket requests of real processes without clients. The simulator checks a longer interval."""

import json
import time

from cluster import wait_until

# A standby checks its access with one PUT every 10 s.
IDLE_DURATION_S = 6


def test_idle_cluster_stops_making_puts(own_cluster):
    def count_puts():
        body = own_cluster.send_request("GET", "/_control/stats", url=own_cluster.bucket_url)
        return json.loads(body)["put_count"]

    with own_cluster.create_client("acme") as client:
        client.put("key", "value")

    def is_indexed():
        return not json.loads(own_cluster.send_request("GET", "/v1/status"))["tail_record_count"]

    wait_until(is_indexed, "the write is indexed")
    first_times = {}

    def is_idle():
        request_time = time.monotonic()
        first_time = first_times.setdefault(count_puts(), time.monotonic())
        return request_time - first_time >= IDLE_DURATION_S

    wait_until(is_idle, f"the bucket has received no PUT for {IDLE_DURATION_S} s")
