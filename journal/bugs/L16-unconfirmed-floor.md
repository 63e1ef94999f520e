# L16: a node without a sequencer served expired history and deleted tenants without limit

Status: fixed

- **Found by** independent model tests of the sequencer and of recorded histories.
- **Symptom.** A node with only the bucket never learned the store's floor, and refused uncached reads once its manifest's layers were deleted. An isolated
  node served the admin a deleted tenant.
- **Cause.** A node had two readers of the bucket's log. The one for tokens ran by itself but kept only the settings. The one for reads had everything but ran only
  on demand. The lease covered only tenant tokens.
- **Fix.** The first reader is gone. The lease now belongs to the view, the second reader and every barrier renew it, and every read checks it.
- **Wrong guess.** With a lease of 20 s, the test still read the deleted tenant 20 s later, because the node's clock was slow. The lease is now 19 s.
- **Cost.** Each read reads the monotonic clock. After 8 s without a sequencer, every node reads its shards' tails from the bucket. If that takes longer than the
  lease, as it can with hundreds of nodes (H22), the admin's reads are now refused too.
- **Tests.** `node_without_a_sequencer_learns_the_store_floor_from_the_bucket` and `isolated_node_refuses_the_admin_a_deleted_tenant`.

**A false alarm.** The reproduction with deleted layers stopped reaching its verdict, because no key file was replaced in 100 s. That looked like a stalled compaction. The small first windows of
[H8](H8-full-bucket-stays-full.md) had closed, and only an open window's deltas are merged. With 80 MB written beforehand, all 13 key files were replaced, and the node without a sequencer answered all 48 reads correctly.
