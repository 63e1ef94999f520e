"""The Python client reports "not applied" only for a change that is not applied."""

import socket
import uuid
from datetime import timedelta

import pytest

import logkv


@pytest.fixture
def unreachable_client():
    with socket.socket() as reservation:
        reservation.bind(("127.0.0.1", 0))
        url = f"http://127.0.0.1:{reservation.getsockname()[1]}"
        with logkv.Client(url, "token", tenant="acme", timeout=0.2) as client:
            yield client


@pytest.mark.parametrize(
    "send_request",
    [
        lambda client, request_id: client.add("balance", -10, request_id=request_id),
        lambda client, request_id: client.delete_tenant(
            destroy_history=True, request_id=request_id
        ),
    ],
)
def test_unsent_request_is_undecided_only_if_it_may_be_a_repeat(unreachable_client, send_request):
    with pytest.raises(logkv.UnavailableError):
        send_request(unreachable_client, None)
    request_id = uuid.UUID("01900000-0000-7000-8000-000000000000")
    with pytest.raises(logkv.OutcomeUnknownError) as raised:
        send_request(unreachable_client, request_id)
    assert raised.value.request_id == request_id


def test_unanswered_admin_change_is_undecided(own_cluster, tenant):
    with own_cluster.create_client(tenant, timeout=3) as client:
        client.get_tenant_retention()
        with own_cluster.delay_commits(60_000), pytest.raises(logkv.OutcomeUnknownError):
            client.set_tenant_retention(timedelta(hours=1), destroy_history=True)
