# I9: some resources had no share for each tenant

Status: fixed

- **Found by** independent testing of release 0.2 on the running programs.
- **Symptom.** 5,000 resumed watches delayed another tenant's history by 34 s. One tenant took a node's whole forwarding budget, or all its 1,000,000 watches. Concurrent tenant listings used up its file descriptors.
- **Cause.** The first three had one limit for all tenants. Each listing opened connections of its own, without a limit.
- **Fix.** `FairSemaphore` gives each tenant half of what the others leave, and its own queue. It guards the page reads, the listings, and the tasks of waiting requests, which had the same mistake.
  The forwarding client's budget has the same rule. A tenant gets nine tenths of the free watches, including those that other nodes forward.
- **Cost.** A tenant that is alone gets 128 page reads, 32 MiB of forwarded reads, 32,768 waiting requests and 900,000 watches. Each forwarded read and waiting request takes a lock twice.
- **Tests.** `resuming_watches_do_not_delay_the_replay_of_another_tenant`, `forwarded_reads_leave_a_share_of_the_budget_to_other_tenants` and `concurrent_tenant_listings_open_few_connections` in
  `crates/logkv-server/tests/isolation`, and `each_tenant_leaves_a_tenth_of_the_free_watches` in `logkv-compute`.
