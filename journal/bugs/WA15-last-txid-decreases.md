# WA15: a tenant's `last_txid` decreases

Status: fixed in format 5

**Found by** an independent model test of the admin calls.

**Symptom.** The tenant listing's `last_txid` fell back to an earlier put, some time after the tenant's last transaction had been a delete.

**Cause.** It was the highest txid among the tenant's entries in the current state. A base and an image drop deletes. Only the sampling path looked for those that a base had dropped.

**Fix.** The exact path looks for them too. An image's cannot be found that way: the closed windows would cost a search for each tenant and window, and they expire. So from format 5 on each row of the usage has the tenant's last txid,
and the listing takes the higher of the two. A delete that precedes `upgrade-format 5` is still forgotten with the next image.

**Cost.** One call to the sequencer for each page of the listing, and up to 9 bytes for each row of a usage record.

**Test.** `last_txid_of_a_tenant_outlasts_the_expiry_of_its_last_delete` in `crates/logkv-simulator/tests/simulation/usage.rs`.
