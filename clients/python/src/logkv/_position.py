"""Keeps a client on one history.

An address may lead to another store that accepts the token, such as a copy, and a store may be
restored from a backup. So each call names the newest epoch claim and the highest txid that the
client has seen, and a node whose log lacks either refuses it.
"""

from collections.abc import Mapping
from dataclasses import dataclass

from logkv._errors import UnavailableError

POSITION_HEADER = "logkv-position"
_CLUSTER_HEADER = "logkv-cluster"
"""Set by a node whose cluster has not been running since the claim of the call."""


@dataclass(slots=True)
class CallPosition:
    """What a call has named, and what its node has answered."""

    sent_claim: int
    sent_txid: int
    node_claim: int = 0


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
        self._joining_claim = _Maximum()
        """With which the client has joined its cluster. A lower one is of an earlier cluster."""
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

    def create_header(self, may_move: bool) -> tuple[str, CallPosition]:
        """Returns the `POSITION_HEADER` of a call, and the position in it.

        A restarted cluster cannot be told from one on a copy of the bucket. So the client
        `may_move` to a new one only at a configured endpoint, once every other node has failed.
        """
        call = CallPosition(self._claim.get_value(), self._txid.get_value())
        return f"{call.sent_claim}/{call.sent_txid}{'' if may_move else '/cluster'}", call

    def require_current_cluster(self, call: CallPosition) -> None:
        """Every answer must pass this, since a cluster that was cut off may still serve."""
        if not self._is_current(call):
            raise UnavailableError("the client has joined another cluster since this call started")

    def record_trailers(self, call: CallPosition, trailers: Mapping[str, str]) -> None:
        """Records the claim with which a node ends a stream, as a fenced one does."""
        if POSITION_HEADER in trailers and self._is_current(call):
            self._claim.add_value(int(trailers[POSITION_HEADER]))

    def _is_current(self, call: CallPosition) -> bool:
        return max(call.sent_claim, call.node_claim) >= self._joining_claim.get_value()

    def record_response(
        self, url: str, call: CallPosition, metadata: Mapping[str, str | bytes]
    ) -> None:
        """Fails if a concurrent call has returned what may be of another store.

        That is another new claim, or a txid that a new cluster has not checked.
        """
        if (text := metadata.get(POSITION_HEADER)) is None:
            return
        node_claim, claim = int(text), self._claim.get_value()
        is_joining = node_claim > claim and _CLUSTER_HEADER in metadata
        has_new_txid = call.sent_claim > 0 and self._txid.get_value() > call.sent_txid
        has_new_claim = node_claim > call.sent_claim and claim not in (call.sent_claim, node_claim)
        if has_new_claim or (is_joining and has_new_txid):
            raise UnavailableError(
                "the node may belong to another store than a concurrent response"
            )
        if is_joining:
            self._joining_claim.add_value(node_claim)
        call.node_claim = node_claim
        self._claim.add_value(node_claim)
        self.refusing_url = None
        if node_claim == 0:
            self.claimless_urls.add(url)
        else:
            self.claimless_urls.discard(url)
