# D4I1: after a copy's fallback gap, no epoch skipped txids

Status: fixed

- **Found by** an independent model review of the fix of [R2I7](R2I7-incremental-restore-reuses-txids.md), and reproduced on virtual time.
- **Symptom.** After a restore within 1 s of a skip, later epochs skipped nothing for 13 to 25 days, so a restore in place could reuse txids. A copy whose bucket's clock was an hour behind stayed below the txids of its original.
- **Cause.** The fallback gap ends ahead of the clock, and later skips used the plain clock. The fallback was meant for a lagging clock, but commit times never decrease, so they seemed to be just ahead of the copied log.
- **Fix.** A copy takes the fallback if the commit clock is over 5 s ahead of the bucket's, or is not ahead of its txids. Later skips add the fallback's lead to the clock. The lead derives from the copy's ID, and the gap's length shows
  that it applies, so the format is unchanged.
- **Cost.** None.
- **Assumptions.** The fallback covers a lag of 12 days. A second restore of the same backup, with a correct clock, gets lower txids than a first one with a fallback. A restore that keeps `store` still needs a clock that has not stepped back:
  it looks like an ordinary start, and a fallback at each of those would put the store ahead of every later restore.
- **Tests.** `copy_whose_clock_lags_skips_the_txids_of_its_original` in `crates/logkv-sequencer/tests/log/restores.rs`, and `epoch_after_a_restore_skips_txids_whatever_the_lead_of_the_clock` in `txid_gaps.rs`.
  Without the comparison with the bucket's clock the first gets a txid below the original's, and without the added lead both find no later skip.

**Later change.** Commit 06e3e0b9 removed `epoch_after_a_restore_skips_txids_whatever_the_lead_of_the_clock`. `restore_refuses_lost_txids_after_a_claim_during_a_forward_step` tests a lead of the present [ranges](../txid-ranges.md).
