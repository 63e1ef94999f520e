"""The failed attempts of one call, from which the node and the limit of its next one follow."""

from collections.abc import Sequence

from logkv._errors import NODE_FAILURES, LogkvError, SilentNodeError


class FailedAttempts:
    __slots__ = ("silent_urls", "unopened_urls", "urls")

    def __init__(self) -> None:
        self.urls: list[str] = []
        """Without repeats, the latest last."""
        self.unopened_urls: set[str] = set()
        """The URLs whose latest failure was that no connection opened."""
        self.silent_urls: list[str] = []
        """The URL of each attempt that was sent, and ended with `SilentNodeError`."""

    def record_errors(self, url: str, errors: Sequence[LogkvError], is_sent: bool) -> None:
        """After an error that is not the node's, the call returns to its preferred node."""
        if any(isinstance(error, NODE_FAILURES) for error in errors):
            self.avoid_url(url)
            if not is_sent:
                self.unopened_urls.add(url)
        else:
            self.urls.clear()
        if is_sent and any(isinstance(error, SilentNodeError) for error in errors):
            self.silent_urls.append(url)

    def avoid_url(self, url: str) -> None:
        self.urls = [*(other for other in self.urls if other != url), url]
        self.unopened_urls.discard(url)
