# D3R1: the timeouts of its hedges ended a listing early

Status: fixed

- **Found by** an independent model test of the operator's tools, as a lead: commands failed after 37 s, although a listing's first attempt may take 60 s. Reproduced in virtual time.
- **Cause.** Each hedge timed out after 5 s and counted as a failure. The eighth ended the request, and dropped the first attempt.
- **Fix.** After the eighth failure a listing starts no more attempts, and waits for the one that is running.
- **Cost.** A listing that never answers fails after 60 s instead of about 37 s.
- **Test.** `timeouts_of_hedges_do_not_end_a_listing` in the storage tests.
