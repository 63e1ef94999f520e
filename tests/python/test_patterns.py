"""Runs the examples that build on adds, conditions and expiry, with concurrent callers."""

import contextlib
import runpy
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta
from types import SimpleNamespace

import pytest

import logkv
from cluster import REPOSITORY, TIMEOUT_S

SHORT_TTL_S, LONG_TTL_S = 0.01, 3600


def load_example(name):
    return SimpleNamespace(**runpy.run_path(str(REPOSITORY / "examples" / name)))


def run_concurrently(function, count):
    with ThreadPoolExecutor(count) as executor:
        return list(executor.map(function, range(count), timeout=TIMEOUT_S))


def wait_for_expiry(client, key):
    deadline = time.monotonic() + TIMEOUT_S
    while client.get(key):
        assert time.monotonic() < deadline, f"{key} has not expired"
        time.sleep(0.05)


def test_ttl_applies_to_all_keys_or_to_the_named_ones(client):
    commit = client.transact({"a": "1", "b": "1"}, adds={"n": -2}, ttl={"b": timedelta(hours=1)})
    assert commit.results == {"n": -2}
    assert client.add("n", 2**62, ttl=60.0001) == 2**62 - 2
    ttls = [[change.ttl for change in transaction.changes] for transaction in client.history()]
    assert ttls == [[None, 3600, None], [60.001]]
    for ttl in (0, -1, {"other": 1}):
        with pytest.raises(ValueError, match="ttl"):
            client.transact({"a": "1"}, ttl=ttl)


def test_session_ends_by_timeout_or_logout(client):
    sessions = load_example("session_store.py")
    idle_id, active_id = (sessions.create_session(client, b"Ada", LONG_TTL_S) for _ in range(2))
    assert sessions.renew_session(client, idle_id, SHORT_TTL_S) == b"Ada"
    wait_for_expiry(client, f"sessions/{idle_id}")
    assert sessions.renew_session(client, idle_id, LONG_TTL_S) is None
    assert sessions.renew_session(client, active_id, LONG_TTL_S) == b"Ada"
    sessions.end_session(client, active_id)
    assert sessions.renew_session(client, active_id, LONG_TTL_S) is None


def test_stock_is_never_oversold(client):
    stock = load_example("stock_counter.py")
    assert [stock.add_stock(client, item, 21) for item in "ab"] == [21, 21]
    order = {"a": 1, "b": 2}
    outcomes = run_concurrently(lambda index: stock.submit_order(client, str(index), order), 30)
    assert outcomes.count(True) == len(list(client.scan("orders/"))) == 10
    assert stock.submit_order(client, str(outcomes.index(True)), order)
    assert [entry.value for entry in client.scan("stock/")] == [b"11", b"1"]


def test_lock_excludes_others_and_fences_an_expired_holder(client):
    locks = load_example("fenced_lock.py")
    expired = locks.acquire_lock(client, "lock", SHORT_TTL_S)
    tokens = [expired.fencing_token] * 2

    def hold_lock(_):
        lock = locks.acquire_lock(client, "lock", LONG_TTL_S)
        tokens.append(lock.fencing_token)
        locks.renew_lock(client, lock)
        with pytest.raises(logkv.ConditionFailedError):
            locks.renew_lock(client, expired)
        tokens.append(lock.fencing_token)
        locks.release_lock(client, lock)

    run_concurrently(hold_lock, 5)
    assert tokens[::2] == tokens[1::2] == sorted(set(tokens))


def test_each_job_completes_once_although_a_worker_fails(client):
    queue = load_example("job_queue.py")
    job_ids = [queue.enqueue_job(client, b"job") for _ in range(6)]
    abandoned = queue.claim_job(client, SHORT_TTL_S)
    assert abandoned.job_id == job_ids[0]
    wait_for_expiry(client, abandoned.claim_key)

    def run_worker(_):
        completed_ids = []
        while job := queue.claim_job(client, LONG_TTL_S):
            queue.complete_job(client, job, job.payload.upper())
            completed_ids.append(job.job_id)
        return completed_ids

    assert sorted(job_id for ids in run_concurrently(run_worker, 3) for job_id in ids) == job_ids
    with pytest.raises(logkv.ConditionFailedError):
        queue.complete_job(client, abandoned, b"late")
    assert [entry.value for entry in client.scan("results/")] == [b"JOB"] * 6


def test_job_that_is_written_after_its_number_was_taken_runs_once(client):
    queue = load_example("job_queue.py")
    late_id = f"{client.add('job-count'):020}"
    first_id = queue.enqueue_job(client, b"first")
    first = queue.claim_job(client, LONG_TTL_S)
    assert (first.job_id, queue.claim_job(client, LONG_TTL_S)) == (first_id, None)
    client.put(f"jobs/{late_id}", b"late")
    late = queue.claim_job(client, LONG_TTL_S)
    assert (late.job_id, late.payload, queue.claim_job(client, LONG_TTL_S)) == (
        late_id,
        b"late",
        None,
    )


def test_concurrent_callers_keep_a_limit_that_they_check_with_a_scan(client):
    def book_seat(index):
        while True:
            bookings = client.scan("bookings/")
            if len(list(bookings)) >= 3:
                return False
            with contextlib.suppress(logkv.ConditionFailedError):
                client.transact(
                    {f"bookings/{index}": ""}, unchanged_since={"bookings/": bookings.txid}
                )
                return True

    assert sum(run_concurrently(book_seat, 10)) == len(list(client.scan("bookings/"))) == 3
