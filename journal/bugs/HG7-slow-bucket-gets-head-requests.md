# HG7: a slow bucket got 14 times the HEADs

Status: fixed

- **Found by** an independent model test of the commit path.
- **Symptom.** While each request under `log/` took 2 s longer, the checks of the log made the bucket throttle, and the sequencer ran out of file descriptors.
- **Cause.** Every durable segment of the last two latencies had its own repeated HEAD, so the requests in flight grew with the square of the latency.
- **Fix.** One listing checks those segments ([DL6](DL6-writes-acknowledged-beyond-gap.md)). The intervals grow with the uploads' duration and with the unanswered requests, and at most 512 checks are pending.
- **Cost.** None beyond that of DL6.
- **Test.** `slow_bucket_gets_no_more_checks_than_twice_its_uploads` in `crates/logkv-sequencer/tests/log/log_checks.rs`.
