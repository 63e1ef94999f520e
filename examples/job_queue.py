"""A job queue. A job whose worker fails runs again, and its result is recorded exactly once."""

import contextlib
from dataclasses import dataclass

import logkv


@dataclass
class Job:
    """`claim_txid` is the version of the key that reserves the job for one worker."""

    job_id: str
    payload: bytes
    claim_txid: int


def enqueue_job(client: logkv.Client, payload: bytes) -> str:
    """Returns the ID of the new job, which sorts after those of earlier jobs."""
    job_id = f"{client.add('job-count'):020}"
    client.put(f"jobs/{job_id}", payload)
    return job_id


def claim_job(client: logkv.Client, timeout_s: float) -> Job | None:
    """Reserves the oldest free job for `timeout_s`, or returns `None` if there is none."""
    claim_keys = {entry.key for entry in client.scan("claims/", keys_only=True)}
    with client.scan("jobs/", page_size=100) as entries:
        for entry in entries:
            job_id = entry.key.removeprefix("jobs/")
            if (claim_key := f"claims/{job_id}") in claim_keys:
                continue
            with contextlib.suppress(logkv.ConditionFailedError):
                conditions = {claim_key: 0, entry.key: entry.txid}
                commit = client.transact({claim_key: b""}, conditions=conditions, ttl=timeout_s)
                return Job(job_id, entry.value, commit.txid)
    return None


def complete_job(client: logkv.Client, job: Job, result: bytes) -> None:
    """Replaces the job by `result`. Raises `ConditionFailedError` if the claim has expired."""
    claim_key = f"claims/{job.job_id}"
    client.transact(
        {f"results/{job.job_id}": result},
        deletes=[f"jobs/{job.job_id}", claim_key],
        conditions={claim_key: job.claim_txid},
    )
