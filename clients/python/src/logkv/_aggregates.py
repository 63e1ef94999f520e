"""Aggregates, whose pages are added up without rounding."""

from decimal import MAX_PREC, Context, Decimal

from logkv._requests import execute_request
from logkv._routing import Router
from logkv._types import Aggregate
from logkv.v1 import logkv_pb2 as v1


async def read_aggregate(router: Router, request: v1.AggregateRequest) -> Aggregate:
    total, context, exact_sum = Aggregate(0, 0, 0, None, 0), Context(prec=MAX_PREC), Decimal(0)
    while True:
        response = await execute_request(router, request.tenant, v1.Request(aggregate=request))
        page = response.aggregate
        total.read_txid = page.read_txid
        total.count += page.count
        total.size_bytes += page.size_bytes
        total.skipped_count += page.skipped_count
        exact_sum = context.add(exact_sum, Decimal(page.sum or 0))
        if not page.next_cursor:
            break
        request = v1.AggregateRequest(tenant=request.tenant, cursor=page.next_cursor)
    if page.HasField("sum"):
        total.sum = int(exact_sum) if exact_sum == int(exact_sum) else context.normalize(exact_sum)
    return total
