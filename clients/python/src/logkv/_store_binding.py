"""Keeps a client on the store that answered it first.

An address may lead to another store that accepts the token, such as a backup. So each call names
the store, and a node of any other refuses it.
"""

from grpclib.client import Channel
from grpclib.events import RecvInitialMetadata, SendRequest, listen

from logkv._errors import UnavailableError

STORE_HEADER = "logkv-store"


class StoreBinding:
    """Shared by all connections of a client."""

    def __init__(self) -> None:
        self._metadata: dict[str, str] = {}
        """Threads share it without a lock, so each access is one atomic operation."""

    def bind_channel(self, channel: Channel) -> None:
        listen(channel, SendRequest, self._add_identity)
        listen(channel, RecvInitialMetadata, self._check_identity)

    async def _add_identity(self, event: SendRequest) -> None:
        event.metadata.update(self._metadata.copy())

    async def _check_identity(self, event: RecvInitialMetadata) -> None:
        """Fails a call that started before the first response, and has reached another store."""
        actual = event.metadata.get(STORE_HEADER)
        if isinstance(actual, str):
            expected = self._metadata.setdefault(STORE_HEADER, actual)
            if set(actual.split(",")).isdisjoint(expected.split(",")):
                raise UnavailableError("the node belongs to another store than the first response")
