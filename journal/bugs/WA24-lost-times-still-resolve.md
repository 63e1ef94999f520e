# WA24: the commit time of a lost write resolved in three cases

Status: fixed

- **Found by** an independent model test of the fix of [WA3](WA3-restored-store-resolves-lost-time.md). The third case came from reading the first one's cause.
- **Symptom.** A lost time resolved to the store's own state:
  1. in a backup of a promoted store, taken before its first sequencer had started;
  2. after `promote --through` inside a segment, at the commit time of that segment's discarded writes;
  3. after a planned move of a store that had not started since a lossy promotion.
- **Cause.** `read_loss` took any opening after a promotion's segment for that promotion's, and read only the last such segment. The cut segment keeps its commit time, and only later times were checked.
- **Fix.** The opening must name the copy that the promotion's claim names, and every promotion segment directly before it must lack the loss marker. A promotion that discards part of a segment adds `OpenCopy(1)`, which release 0.4 ignores, and that segment's commit time is refused.
- **Cost.** The kept writes of a cut segment have that commit time too, so they are read by txid, which the error names as `previous_txid`. The first read at the time of an epoch's first segment takes a GET.
  A cut by an earlier release has no marker.
- **Tests.** The last three of `tests/python/test_promotion_through.py`, which fail on release 0.5.0.
