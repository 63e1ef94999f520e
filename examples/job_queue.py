"""A job queue. A job whose worker fails runs again, and its result is recorded exactly once.

Workers do not race for a job: each takes the next number with an add, which never conflicts, and
writes a claim that expires in the same transaction. A job that has lost its claim is taken again.
"""

import contextlib
import uuid
from dataclasses import dataclass

import logkv


@dataclass
class Job:
    """The version `claim_txid` of `claim_key` reserves the job for one worker."""

    job_id: str
    payload: bytes
    claim_key: str
    claim_txid: int


def enqueue_job(client: logkv.Client, payload: bytes) -> str:
    """Returns the ID of the new job, which sorts after those of earlier jobs."""
    job_id = f"{client.add('job-count'):020}"
    client.put(f"jobs/{job_id}", payload)
    return job_id


def claim_job(client: logkv.Client, timeout_s: float) -> Job | None:
    """Reserves the oldest free job for `timeout_s`, or returns `None` if there is none."""
    while True:
        with client.scan("jobs/", reverse=True, keys_only=True, page_size=1) as entries:
            newest, snapshot_txid = next(iter(entries), None), entries.txid
        if newest is None:
            return None
        claim_count = read_claim_count(client, snapshot_txid)
        if job := claim_abandoned_job(client, claim_count, snapshot_txid, timeout_s):
            return job
        last_number = int(newest.key.removeprefix("jobs/"))
        if claim_count >= last_number:
            return None
        if job := claim_next_job(client, last_number, timeout_s):
            return job


def claim_next_job(client: logkv.Client, last_number: int, timeout_s: float) -> Job | None:
    """Claims the first job that no worker has had, unless its number is above `last_number`."""
    claim_key = f"claims/{uuid.uuid4()}"
    adds = {"claim-count": logkv.Add(1, max=last_number)}
    try:
        commit = client.transact({claim_key: b""}, adds=adds, ttl={claim_key: timeout_s})
    except logkv.ConditionFailedError:
        return None
    job_id = f"{commit.results['claim-count']:020}"
    if entry := client.get(f"jobs/{job_id}"):
        return Job(job_id, entry.value, claim_key, commit.txid)
    # Its producer has not written it yet. Without a claim, it will count as abandoned.
    client.delete(claim_key)
    return None


def claim_abandoned_job(
    client: logkv.Client, claim_count: int, snapshot_txid: int, timeout_s: float
) -> Job | None:
    """Claims one of the first `claim_count` jobs that had no claim at `snapshot_txid`."""
    end_key = f"jobs/{claim_count + 1:020}"
    jobs = list(client.scan("jobs/", end_before=end_key, keys_only=True, as_of=snapshot_txid))
    claims = list(client.scan("claims/", as_of=snapshot_txid))
    if len(jobs) <= len(claims):
        return None
    # A first claim is for the number that its transaction has taken. A later one names its job.
    claimed_numbers = {int(claim.value or read_claim_count(client, claim.txid)) for claim in claims}
    for job in jobs:
        job_id = job.key.removeprefix("jobs/")
        if int(job_id) in claimed_numbers:
            continue
        claim_key = f"claims/{job_id}"
        with contextlib.suppress(logkv.ConditionFailedError):
            conditions = {claim_key: 0, job.key: job.txid}
            commit = client.transact({claim_key: job_id}, conditions=conditions, ttl=timeout_s)
            if entry := client.get(job.key):
                return Job(job_id, entry.value, claim_key, commit.txid)
    return None


def read_claim_count(client: logkv.Client, txid: int) -> int:
    """Returns how many numbers the workers had taken at `txid`."""
    entry = client.get("claim-count", as_of=txid)
    return int(entry.value) if entry else 0


def complete_job(client: logkv.Client, job: Job, result: bytes) -> None:
    """Replaces the job by `result`. Raises `ConditionFailedError` if the claim has expired."""
    client.transact(
        {f"results/{job.job_id}": result},
        deletes=[f"jobs/{job.job_id}", job.claim_key],
        conditions={job.claim_key: job.claim_txid},
    )
