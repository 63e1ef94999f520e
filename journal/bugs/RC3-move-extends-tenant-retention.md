# RC3: a move of an idle store extended a tenant's retention

Status: fixed

**Found by** an independent review of the new commit clock, on the running programs. A tenant's retention of 60 s became 107 s.

**Cause.** A successor on a new host counts no time since the last commit, and the interval of idle commits came only from the store's retention.

**Fix.** It comes from the shortest retention that has unexpired history.

**Cost.** More empty segments while such a tenant has history. A move still adds up to one interval, of at least 15 s, and the downtime.

**Test.** `move_of_an_idle_store_keeps_the_age_for_a_tenant_retention` in `crates/logkv-sequencer/tests/log/clock_takeovers.rs`.
