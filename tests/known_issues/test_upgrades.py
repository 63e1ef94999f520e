"""Stores of earlier releases, after their upgrade."""

from outcomes import check_promise, mark_known_issue
from store import FIXTURE_DIRECTORY, start_store


@mark_known_issue("SE1")
def test_upgraded_store_accepts_no_token_that_a_reader_of_its_bucket_can_sign():
    _, node = start_store(initial_objects=FIXTURE_DIRECTORY / "earlier-tokens/0.2/bucket")
    is_forgeable = node.get_status()["accepts_forgeable_tokens"]
    check_promise(not is_forgeable, "the status has accepts_forgeable_tokens")
