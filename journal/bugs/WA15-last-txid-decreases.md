# WA15: a tenant's `last_txid` decreases

Status: fixed

**Found by** an independent model test of the admin calls.

**Symptom.** The tenant listing's `last_txid` fell back to an earlier put, some time after the tenant's last transaction had been a delete.

**Cause.** It was the highest txid among the tenant's entries in the current state. A base and an image drop deletes. Only the sampling path looked for those that a base had dropped.

**Fix.** The exact path looks for them too. An image's cannot be found that way: the closed windows would cost a search for each tenant and window, and they expire. So from format 5 on each row of the usage has the tenant's last txid,
and the listing takes the higher of the two.

In format 4 a row cannot gain a field: release 0.4 would fail to decode it. So a tenant that has deleted a key gets a second row, `_last_txid/NAME`, whose empty size has that txid. Release 0.4 keeps the later of two sizes, so it computes the same archives,
and it neither lists nor measures the row. It would end the connection after the new call, so the node sends it as a query of the usage, which 0.4 answers with an empty page. A delete that 0.4 has counted is still forgotten with the next image.

**Cost.** One call to the sequencer for each page of the listing, and up to 9 bytes for each row of a usage record. In format 4, one more row for each tenant with a delete, which the totals keep.

**Test.** `last_txid_of_a_tenant_outlasts_the_expiry_of_its_last_delete` in `crates/logkv-simulator/tests/simulation/usage.rs`, and `tests/format/last_txids.rs`, which failed without its part.
