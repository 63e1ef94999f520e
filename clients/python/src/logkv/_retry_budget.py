"""The limit on a client's retries, which would otherwise multiply an overload."""

import math

_RETRIES_PER_REQUEST = 0.2
_RETRY_LIFETIME_S = 30.0
"""The mean time after which an unused retry expires."""
_DECAY_INTERVAL_S = 0.01
_MAX_UNBUDGETED_CALLS = 1024


class RetryBudget:
    """A fixed number of incomplete calls may be retried. New requests earn further retries."""

    def __init__(self) -> None:
        self.unbudgeted_calls: set[object] = set()
        """A call leaves it when it completes, or short delays would allow any rate of retries."""
        self._retry_count = 0.0
        self._update_time = -math.inf

    def record_requests(self, request_count: int, now: float) -> None:
        if now > self._update_time + _DECAY_INTERVAL_S:
            self._retry_count *= math.exp((self._update_time - now) / _RETRY_LIFETIME_S)
            self._update_time = now
        self._retry_count += _RETRIES_PER_REQUEST * request_count

    def try_take_retries(
        self, call: object, request_count: int, is_late: bool, is_overload: bool = False
    ) -> bool:
        """Returns whether `call` may retry `request_count` requests.

        Many calls that have used half of their timeout would queue behind a backlog and fail again.
        Retrying the refusals of an overloaded node sustains the overload.
        """
        if call in self.unbudgeted_calls or len(self.unbudgeted_calls) < _MAX_UNBUDGETED_CALLS:
            self.unbudgeted_calls.add(call)
            return True
        if is_late or is_overload or self._retry_count < request_count:
            return False
        self._retry_count -= request_count
        return True
