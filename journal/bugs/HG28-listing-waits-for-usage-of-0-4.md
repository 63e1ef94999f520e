# HG28: beside a sequencer of release 0.4, the tenant listing waited for its usage

Status: fixed

- **Found by** an independent model test of the fix of [WA15](WA15-last-txid-decreases.md), on the running programs. No release had it.
- **Symptom.** After a takeover with slow GETs of the usage's archive, a node of 0.4 listed the tenants at once, and a new one answered 503.
- **Cause.** In format 4 the node asks for the last txids with a query of the usage. Release 0.4 waits for its totals, and then answers without them.
- **Fix.** The node first sends a report without sizes, which both releases answer at once, and differently. It sends the query only to a sequencer that knows the txids.
- **Rejected.** Ignoring the query's errors: `last_txid` would decrease beside a new sequencer ([WA28](WA28-last-txid-decreases-after-takeover.md)).
- **Cost.** One more call for each page of the listing in format 4.
- **Test.** `last_txid_in_format_4_outlasts_its_delete_a_takeover_and_the_upgrade` covers the new sequencer's answer. It passed in a later build without the fix.
  `listing_does_not_wait_for_the_totals_of_a_sequencer_of_release_0_4` has a model of that release's answers, and failed there. The independent test's script has shown the wait and its end with the binary of 0.4.
