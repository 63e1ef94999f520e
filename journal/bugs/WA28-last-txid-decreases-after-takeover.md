# WA28: a tenant's `last_txid` decreased after a takeover

Status: fixed

- **Found by** an independent model test of the usage, on the running programs. It is a gap in the fix of [WA15](WA15-last-txid-decreases.md).
- **Symptom.** While the successor's GET of the usage archive took 1.5 s, the listing showed the txid of an earlier put.
- **Cause.** The call shared the quotas' view of the usage, which does without the totals after 1 s, and without the earlier terms' uncounted segments.
- **Fix.** It waits until the totals have every write of the earlier terms. After 5 s it is `unavailable`.
- **Cost.** After a takeover the listing of tenants waits for that count, and is unavailable while the bucket does not serve the archive.
- **Not changed.** While an archive or a segment is missing or corrupt, the listing answers without the totals, and a lost record's txid is lost with it. A refusal could last for ever then. The status names that damage.
- **Test.** `last_txid_does_not_decrease_while_a_successor_loads_the_usage` in the sequencer's log tests, which got txid 0 without the fix.
