# SE24: a starting node accepts a token whose revocation the log has lost

Status: fixed

- **Found by** an independent model test of the operator's commands, as a lead.
- **Symptom.** The bucket lost its last segments and checkpoints, which held a revocation. The sequencer exited, because a manifest proved the loss. A node that started then was ready, and the revoked token read a key in 8 of 8 requests.
- **Cause.** Without a sequencer, a node takes the contiguous prefix of the log for the whole. It compared that only with what it had read before, and a starting node has read nothing.
- **Fix.** A node that has had no sequencer applies a starting sequencer's two checks before it uses its first reading: no later segment records a missing one as committed, and no manifest ends beyond the log.
  On a loss it answers `unavailable` until a sequencer admits it, and `/readyz` names the segment. The same script then got 503 in 8 of 8 requests, and 401 without the loss.
- **Rejected.** Checking only the manifest that `watermarks/` names: that one may have been replaced, and the hint lags.
- **First version.** The whole node waited for the search, which was a regression ([HG97](HG97-index-check-blocks-starting-node.md)). The second served every token after 4 s, and so the revoked one until a slow search ended.
- **Fix of the slow search.** The two are separate now. The admin token, which cannot be revoked, reads after 4 s. Every other token gets `unavailable` until the search has ended, a sequencer has admitted the node, or it follows a continuous copy.
  The node is unready until then, so that a load balancer prefers the nodes that accept tokens.
- **Cost.** Such a node lists `index/` and reads each manifest once. In an intact store its tenants wait for that, as they would for a starting sequencer, and for as long as one manifest's GETs fail.
  That is a part of HG97 again, and it cannot be avoided: a revocation is in no shard, so any manifest may be the only proof of its loss. A failed search is repeated after at most 10 s instead of 60 s. A node that finds a sequencer does none of this.
- **Not covered.** A loss that no object proves ([L19](L19-lost-last-segments.md)). A running node checks only the part that it has read, so it misses a revocation that was both committed and lost while it had no sequencer.
- **Tests.** `starting_node_accepts_no_token_if_the_bucket_proves_the_loss_of_its_revocation`, `starting_node_accepts_no_token_before_a_slow_search_proves_a_loss` and `sequencer_ends_the_wait_of_tokens_for_a_failing_search` in `crates/logkv-compute/tests/tokens.rs`.
