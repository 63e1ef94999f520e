# DL4: `promote --through` dropped settings of the transactions that it kept

Status: fixed

- **Found by** an independent model test of copies and promotions, on the running programs.
- **Symptom.** If the last kept transaction shared a segment with an operator's change, a revoked token wrote again, a lengthened retention was short again, or no key ever expired.
- **Cause.** `select_records` kept a fixed list of record kinds, on the belief that a segment's records follow all of its transactions. They take effect then, but each change is committed with its event, which has a txid.
- **Fix.** Records are in the order of their proposal, so the kept events select a prefix of them. A `match` without a default case decides each later record. A TXID that is a tenant's deletion or a token's creation also keeps
  its event, one txid later, which the command prints. No stored field is new, so it also applies to logs of release 0.4.
- **Rejected.** Keeping every record would keep a shortened retention that shares the segment, which is the mistake to undo. A txid in each record needs format 5, and would not help a copy in format 4.
  Refusing a deletion's txid would break a call that worked.
- **Cost.** None.
- **Tests.** `truncated_segment_has_the_control_state_of_its_last_txid` compares the whole control state at every txid of 512 segments. The simulator's `check_truncation` does so for its own promotions.
  tests/python/test_promotion_through.py runs the programs.

## Other traces of the discarded log

Four more were suspected from reading, or shown with SE7.

| Trace | Cause | Fix | Test |
|---|---|---|---|
| Whole images, with deleted tenants' values, stayed in the bucket (SE7) | The collector deletes only layers of ended generations, and the discarded log had granted later ones | The promotion's segment grants as many, to no node. Letting the collector delete every unknown generation would destroy the evidence of lost segments | `test_deletion_at_the_txid_keeps_its_event_and_later_generations_end` |
| A third copy of the discarded log passed for a prefix of the promoted store | The bucket keeps the discarded segments, and the check read only one | It also compares the link of each later promotion | `test_revocation_at_the_txid_is_kept_and_nothing_later_is` |
| A token that was created after TXID stayed valid, and was not listed | A token named only its epoch | It names its txid too, and the promotion revokes the ID `discarded/EPOCH/TXID`. Revoking each token would need the whole discarded log, which the copy may lack. A token of release 0.4 names no txid, and stays valid | `test_revocation_at_the_txid_is_kept_and_nothing_later_is` |
| A time resolved to a discarded txid | A paused follower can upload a time chunk after the promotion has deleted those | The sequencer skips a chunk that ends at a txid which its log lacks | `time_chunk_of_discarded_txids_resolves_no_time` |
