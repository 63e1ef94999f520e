# R2L3: after a failed clock probe, an expired token reads later values

Status: fixed

- **Found by** an independent model review of the fix of [N2C4](N2C4-node-without-sequencer-trusts-wall-clock.md), on the running programs.
- **Symptom.** A node with a wall clock 10 minutes behind started cut off from the sequencer, and the bucket failed its probe. It then let a token that had expired since the
  log's last commit read a value that was written after the expiry.
- **Cause.** `initialize_store_time` (`logkv-feed/src/view.rs`) ran once. After a failed probe it took the time of the log's end, so the node's time lagged by the log's idle
  time until it reached a sequencer.
- **Fix.** A failed probe sets no time, and is repeated beside the readings of the log. Until one succeeds, tenant tokens are `unavailable`. Each reading also raises a known time to its commit time.
- **Rejected.** Raising the time to the commit time alone protects later values, but an idle store would still serve the earlier ones to an expired token.
- **Cost.** A node that started without a sequencer, while the bucket failed PUTs, served only the admin, until [D4I2](D4I2-tokens-refused-on-full-bucket.md).
- **Test.** `node_whose_clock_probe_fails_accepts_no_token_until_a_repeat_succeeds` in `crates/logkv-compute/tests/tokens.rs`.
