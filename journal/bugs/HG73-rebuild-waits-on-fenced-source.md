# HG73: a `rebuild-index` that overlapped a promotion never ended

Status: fixed

- **Found by** an independent model test of the operator's tools.
- **Symptom.** The command printed nothing for 240 s. A new run said "cannot reach the sequencer at ;".
- **Cause.** `commit_until_resolved` waits for a sequencer, and a fenced bucket gets none. A terminal claim has no address.
- **Fix.** The command fails as soon as its log client knows of the fence, and names the promotion. Like an interruption, that leaves its uploads to the collector.
- **Rejected.** A timeout for the commit would discard a long rebuild during an outage that ends.
- **Cost.** A rebuild that is fenced discards its work, and must be repeated on the promoted copy. The wait for the fence adds no request.
- **Test.** `test_rebuild_of_a_source_fails_once_it_is_fenced` timed out without the fix.
