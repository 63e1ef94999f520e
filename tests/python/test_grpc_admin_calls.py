"""The gRPC forms of the admin requests that the clients do not wrap."""

import asyncio
import json
from urllib.parse import urlsplit

import pytest
from grpclib.client import Channel, UnaryUnaryMethod
from grpclib.exceptions import GRPCError

from cluster import wait_until
from logkv.v1 import admin_pb2 as admin


def call_method(cluster, token, method, request, response_type):
    async def run_call():
        url = urlsplit(cluster.urls[0])
        async with Channel(url.hostname, url.port) as channel:
            path = f"/logkv.v1.Admin/{method}"
            call = UnaryUnaryMethod(channel, path, type(request), response_type)
            return await call(request, metadata={"authorization": f"Bearer {token}"})

    return asyncio.run(run_call())


def test_retention_equals_that_of_http_and_needs_the_admin_token(cluster, client):
    call = ("GetRetention", admin.GetRetentionRequest(), admin.Retention)
    expected = json.loads(cluster.send_request("GET", "/v1/retention"))["retention_ms"]
    assert call_method(cluster, cluster.admin_token, *call).retention_ms == expected
    with pytest.raises(GRPCError, match="PERMISSION_DENIED"):
        call_method(cluster, client.create_token("read", all_tenants=True), *call)


def test_tenant_metrics_need_a_token_for_all_tenants(cluster, client):
    call = ("GetTenantMetrics", admin.GetTenantMetricsRequest(), admin.TenantMetrics)
    token = client.create_token("read", all_tenants=True)

    def is_tenant_listed():
        client.put_many(dict.fromkeys(map(str, range(500)), ""))
        return client.tenant in [row.tenant for row in call_method(cluster, token, *call).tenants]

    wait_until(is_tenant_listed, "the tenant is among the busiest")
    with pytest.raises(GRPCError, match="PERMISSION_DENIED"):
        call_method(cluster, client.create_token("read"), *call)
