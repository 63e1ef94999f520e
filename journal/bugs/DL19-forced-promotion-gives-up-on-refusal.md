# DL19: `promote --force` gave up its source after a brief 403 or 409

Status: fixed

- **Found by** an independent model test of the operator's tools, on the running programs.
- **Symptom.** After 403 for 1 s, the command exited with 0, unfenced, and with txid 1 of 21. After 409 on the terminal claim, the source kept acknowledging writes.
- **Cause.** `OutagePolicy` repeated only transient errors, and the run tolerated any other at once. It is the sixth bug of one kind, after DL3, DL14, DL15 and DL17.
- **Invariant.** A run opens the copy only if that has the whole sealed log, or all that a final reading has delivered. `promote_copy` asserts it.
  - Only a success and "no such key" are answers. Every other error is repeated until the timeout.
  - The terminal claim, the final reading and its seals always get 16 s for a request. So do the checks of the source's identity, unless a GET has just exceeded that timeout.
    Only the steps that save time get 3 s after an earlier timeout.
  - The final reading needs no listing and nothing derived ([DL20](DL20-forced-promotion-needs-checkpoint.md)), and no other run may cut it short ([DL21](DL21-repeated-promotion-drops-readable-epoch.md)).
- **Other early ends, found by reading.** After any timeout, such as that of a listing, the claim and the last reading had only 3 s. One 404 or one corrupt response for a committed segment was final;
  it is now read again for 16 s. The reading ended at a missing claim, or at the 404 of a HEAD, although the next epoch had segments.
- **Failed attempt.** With the whole timeout added to the existing steps, a source that fails GETs and listings took 54 s, above the test's 50 s. The run now reads the source's end only until that has failed once,
  and transfers nothing in advance if it knows neither that end nor a claim to fence.
- **Cost.** Credentials that the source refuses delay the command by 3 s, and a lost or corrupt segment by 16 s. A source that partly fails takes up to 13 s longer for each required step.
- **What remains.** From reading: the first contact has 3 s, as documented. Two other leads became [DL26](DL26-forced-promotion-trusts-absence-without-seals.md) and [DL27](DL27-second-outage-ends-long-download.md).
- **Tests.** `promotions/completeness.rs` has a table of 6 kinds of error, 5 steps and 8 conditions of the source, beside a writer that only a seal stops. Each of its 8 rows failed without the fix.
