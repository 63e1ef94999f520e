# Q3: the simulator shortened each time to live by 4 s before checking it

Status: fixed

**Found by** a review of the tests. The workload's times to live are at most 8 s, so the check in true time said little.

**Cause.** The commit clock could gain 4 s without a step (L20), and all of the time that monotonic clocks had lost was allowed too.

**Fix.** The check allows the simulated drift of 2%, and up to 1 s more in a run in which a monotonic clock stood still or ran slow.

**Test.** `shorten_ttls` in every run of the simulator. Seeds 0 to 199 passed when it was tightened.
