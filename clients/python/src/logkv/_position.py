"""Keeps a client on one history.

An address may lead to another store that accepts the token, such as a copy, and a store may be
restored from a backup. So each call names the newest epoch claim and the highest txid that the
client has seen, and a node whose log lacks either refuses it.
"""

from collections.abc import Mapping

from logkv._errors import UnavailableError

POSITION_HEADER = "logkv-position"


class _Maximum:
    """Threads share it without a lock, which a forked child could inherit in its locked state."""

    def __init__(self) -> None:
        self._values = {0}
        """Each access is one atomic operation, and only a value below another is removed."""

    def get_value(self) -> int:
        return max(self._values.copy())

    def add_value(self, value: int) -> None:
        if value not in self._values:
            self._values.add(value)
            self._values.difference_update(sorted(self._values.copy())[:-1])


class PositionTracker:
    """Shared by all connections of a client."""

    def __init__(self) -> None:
        self._claim, self._txid = _Maximum(), _Maximum()
        self.claimless_urls: set[str] = set()
        """Of the nodes that had met no sequencer at their last response."""
        self.refusing_url: str | None = None
        """The last advertised node that has refused the position, until a node accepts it."""

    def record_txid(self, txid: int) -> None:
        self._txid.add_value(txid)

    def describe_refusal(self) -> str:
        """Returns what follows the error of a connection, if nodes that do answer are avoided."""
        if (url := self.refusing_url) is None:
            return ""
        return (
            f"; {url} is of a restarted cluster or of another store, which the client joins only "
            "through a configured endpoint"
        )

    def create_header(self, may_move: bool) -> tuple[str, int]:
        """Returns the `POSITION_HEADER` of a call, and the claim in it.

        A restarted cluster cannot be told from one on a copy of the bucket. So the client
        `may_move` to a new one only at a configured endpoint, once every other node has failed.
        """
        claim, suffix = self._claim.get_value(), "" if may_move else "/cluster"
        return f"{claim}/{self._txid.get_value()}{suffix}", claim

    def record_response(
        self, url: str, sent_claim: int, metadata: Mapping[str, str | bytes]
    ) -> None:
        """Fails if a concurrent call has returned another new claim, possibly of another store."""
        if (text := metadata.get(POSITION_HEADER)) is None:
            return
        node_claim = int(text)
        if node_claim > sent_claim and self._claim.get_value() not in (sent_claim, node_claim):
            raise UnavailableError(
                "the node may belong to another store than a concurrent response"
            )
        self._claim.add_value(node_claim)
        self.refusing_url = None
        if node_claim == 0:
            self.claimless_urls.add(url)
        else:
            self.claimless_urls.discard(url)
