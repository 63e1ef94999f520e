# G2: `backup` times out on a slow link

Status: partly fixed

**Found by** an independent test of the operator's tools, at 100 Mbit/s.

**Symptom.** The backup of a stopped store of 405 MB failed with timeouts in each of three runs.

**Cause.** It started 512 transfers at once, at the priority that duplicates each slow one. They shared the link, so all timed out together. A segment's size was given as 0, so its timeout never grew.
The verification read 64 segments in the same way.

**Fix.** The copies and the verification's segment reads go through a transfer window that starts at its minimum, 32 MiB, and grows while transfers are fast. A segment counts as 1 MiB.

**Cost.** A backup on a fast link needs four more round trips to reach its full concurrency.

**What remains.** The minimum window takes longer than the longest timeout of a segment below about 30 Mbit/s (an estimate). A backup still fails if a running cluster replaces layers faster than it copies them,
and it has not run at the peak load.

**Test.** `backup_and_its_verification_complete_on_a_slow_link` in `crates/logkv-index/tests/index/backups.rs`.
