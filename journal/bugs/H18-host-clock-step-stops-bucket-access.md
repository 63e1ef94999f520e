# H18: a step of the hosts' clocks stops the store

Status: open

- **Found by** independent testing of release 0.2 on the running programs.
- **Symptom.** On MinIO, a step of the hosts' wall clocks by 16 minutes stops writes and latest reads. A step of 14 minutes does not.
- **Cause.** Requests are signed with that clock, and `RequestTimeTooSkewed` is final. The AWS SDKs correct their signing time from the response.
- **Test.** `test_store_runs_after_host_clocks_step_16_minutes` in `tests/known_issues/test_infrastructure_faults.py`, an expected failure.
