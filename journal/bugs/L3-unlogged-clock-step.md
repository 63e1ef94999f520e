# L3: a step whose record missed the log counted as age

Status: fixed

**Found by** independent testing of release 0.2 on the running programs. The bucket's clock stepped by 10 minutes, uploads failed while the sequencer followed it, and the standby then expired history and keys of 5 minutes.

**Cause.** Heartbeats published the stepped time before its record had committed, and the successor took that time for measured.

**Fix.** Only an origin in the log measures age, and it commits in one record with the steps. An origin from a heartbeat only decides whether a step is held back.
Delaying the heartbeat's time until the commit was the other option; it would have kept a second source of age.

**Cost.** In format 1, which logs no origin, the time between two sequencers is not counted.

**Test.** `step_whose_record_is_not_committed_adds_no_age` in `crates/logkv-sequencer/tests/log/clock_takeovers.rs`. The old clock gave an age of 610 s after 10 s.
