"""Orders that never oversell, however many buyers order one item at once."""

import json
from collections.abc import Mapping

import logkv


def add_stock(client: logkv.Client, item: str, quantity: int) -> int:
    """Returns the new stock of `item`."""
    return client.add(f"stock/{item}", quantity)


def submit_order(client: logkv.Client, order_id: str, quantities: Mapping[str, int]) -> bool:
    """Takes all `quantities` from the stock or none, once. Returns whether the order exists."""
    key = f"orders/{order_id}"
    adds = {f"stock/{item}": logkv.Add(-quantity, min=0) for item, quantity in quantities.items()}
    try:
        client.transact({key: json.dumps(dict(quantities))}, adds=adds, conditions={key: 0})
    except logkv.ConditionFailedError:
        return client.get(key) is not None
    return True
