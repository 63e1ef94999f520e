# I4: nested prefixes multiplied a commit

Status: fixed

- **Found by** an independent test of access control and shared resources.
- **Symptom.** With 1,000 nested prefixes, one transaction of 3.5 MiB took 4 GiB, and 70 of 1 MiB stalled the feed of all tenants.
- **Cause.** The dispatcher hashed and encoded the commit for each prefix, in the task that applies the feed.
- **Fix.** Matching counts the bytes that it hashes and would copy. Past 16 MiB and eight times the tenant's part of the commit, it detaches that
  tenant's watches of prefixes (RT2). They replay the commit from the index, within the limits of replays, and see no error.
- **Cost.** Such a tenant's watches get the commit later.
- **Tests.** `commit_that_nested_prefixes_would_multiply_is_left_to_replays` in `changes/dispatcher.rs`.
