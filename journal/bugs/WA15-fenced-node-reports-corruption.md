# WA15: a status call during `promote` was `data_corrupt`

Status: fixed

- **Found by** an independent model test of copies and promotion, on the running programs.
- **Symptom.** A `GET /v1/status` that was in progress at the fence got `data_corrupt`, which no client retries on the promoted copy.
- **Cause.** A fence and a lost log both withdraw the node's log with a cause, and the status call took any such cause for damage.
- **Fix.** On a fenced node the error stays `unavailable`.
- **Cost.** None.
- **Test.** `test_status_call_that_overlaps_the_fence_is_unavailable`.
