# H21: the Python client's retries added to an overload

Status: fixed

This file covers the Python client's part of [H21](H21-overload-sustains-itself.md).

- **Found by** the project's own load runs, for the Rust client. Tests with a scripted node confirmed both causes in Python; no overload of a real cluster was run.
- **Symptom.** A node that refused a `put_many` received all of it again after each delay, up to 16,000 requests. Refusals of an overloaded node were also retried from the budget.
- **Cause.** A group of up to 1,000 requests counted as one of the 1,024 that need no budget. The Rust client's rule for refusals ([overload.md](../overload.md)) was missing.
- **Fix.** After a refusal, a group sends twice as many requests as last succeeded, and at least 16. No budget is spent on such refusals.
- **Rejected.** Counting a group's requests toward the 1,024 would fail a large `put_many` at each failover.
- **Cost.** A throttled group needs up to six more round trips to regain its size.
- **Tests.** `tests/python/test_client_overload.py`.
