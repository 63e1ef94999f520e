"""The limit on a client's retries, which would otherwise multiply an overload."""

import math

_RETRIES_PER_REQUEST = 0.2
_RETRY_LIFETIME_S = 30.0
"""The mean time after which an unused retry expires."""
_MAX_UNBUDGETED_CALLS = 1024


class RetryBudget:
    """A fixed number of calls may wait for a retry. Further retries are earned by new requests."""

    def __init__(self) -> None:
        self.waiting_call_count = 0
        self._retry_count = 0.0
        self._update_time = -math.inf

    def record_requests(self, request_count: int, now: float) -> None:
        self._retry_count *= math.exp((self._update_time - now) / _RETRY_LIFETIME_S)
        self._retry_count += _RETRIES_PER_REQUEST * request_count
        self._update_time = now

    def try_take_retries(self, request_count: int) -> bool:
        """Returns whether one call may retry `request_count` requests."""
        if self.waiting_call_count < _MAX_UNBUDGETED_CALLS:
            return True
        if self._retry_count < request_count:
            return False
        self._retry_count -= request_count
        return True
