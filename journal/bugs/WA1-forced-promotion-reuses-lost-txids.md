# WA1: after `promote --force`, a lost txid named another write

Status: fixed between a store and its copy by `logkv backup`. Between stores that nothing tells apart, it remains, and is [certain](../txid-ranges.md#stores-that-nothing-tells-apart) once one epoch's writes reach the second of the other's claim

- **Found by** an independent model test of promotions, on the running programs (PR7). Two running copies, a surviving standby and a wrong bucket clock ([N5O3](N5O3-restore-under-lagging-bucket-clock.md)) were stated limits.
- **Symptom.** A read at a lost txid returned another value, and a condition on it committed.
- **Cause.** An epoch's txids depended only on the second of its claim, whichever bucket it was in.
- **Fix.** [Lanes](../txid-ranges.md#lanes): an opened copy assigns only the half of each second's txids that its source does not. Every epoch also starts at a random txid. Both work in format 4.
  A predecessor's write after the claim no longer passes for a step of the clock, which had put the txids a day ahead of every older backup.
- **Cost.** An epoch averages at most 1.9 million writes per second, not 3.8. After each 2 million, writes wait for the next segment's cut, and format 4 keeps another gap of 40 bytes. A takeover lists `copy/records/`, beside its other requests.
- **Failed attempt.** A lead of 30 days for each lossy promotion, counted in the claim. It changed format 4 and expired, and a restore of an older backup started below the promoted store's txids.
- **Tests.** `running_stores_that_claim_in_the_same_seconds_share_no_txid`, `epoch_that_fills_a_block_continues_in_its_lane`, `running_source_and_its_copy_share_no_txid_under_any_clocks`,
  `equal_stores_that_claim_in_one_second_start_at_different_txids` and `write_of_the_predecessor_after_the_claim_raises_no_lead`.
  What remains has no expected failure, since it takes about a million writes to show.
