# CI6: no test ran an earlier release's servers

Status: fixed

- **Found by** an independent model review of the tests. [HG8](HG8-upgrade-refuses-clients-and-cursors.md) had broken the upgrade from 0.3 unnoticed.
- **Fix.** `.ci/run` builds 63423c1d beside the other builds. `tests/python/test_rolling_upgrade.py` restarts two sequencers and three nodes one at a time: to this release, back, and to this release again. It then enables format 5.
  Each release's Python client writes, reads, scans and watches throughout, and its command line puts and watches. No request may fail, and every acknowledged write must be in both watches, the later scans, the history and the final state.
  Both releases verify the store after each round, once its index has that round's layers.
- **Cost.** The build took 10 CPU minutes without optimization, and the test takes 50 s.
- **For a loaded machine,** it waits for conditions and has no latency limit. It does not wait for a status without problems, since load alone causes `slow_node`.
- **Not covered.** Its load is some dozens of requests a second, without splits, expiry or deleted segments. The expected failures still run only in `scripts/test-known-issues`, because many of their setups must win a race.
