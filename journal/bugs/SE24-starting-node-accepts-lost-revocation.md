# SE24: a starting node accepts a token whose revocation the log has lost

Status: fixed, if the bucket proves the loss within 4 s. A later proof stops the node when it arrives

- **Found by** an independent model test of the operator's commands, as a lead.
- **Symptom.** The bucket lost its last segments and checkpoints, which held a revocation. The sequencer exited, because a manifest proved the loss. A node that started then was ready, and the revoked token read a key in 8 of 8 requests.
- **Cause.** Without a sequencer, a node takes the contiguous prefix of the log for the whole. It compared that only with what it had read before, and a starting node has read nothing.
- **Fix.** A node that has had no sequencer applies a starting sequencer's two checks before it uses its first reading: no later segment records a missing one as committed, and no manifest ends beyond the log.
  On a loss it answers `unavailable` until a sequencer admits it, and `/readyz` names the segment. The same script then got 503 in 8 of 8 requests, and 401 without the loss.
- **Rejected.** Checking only the manifest that `watermarks/` names: that one may have been replaced, and the hint lags.
- **Cost.** Such a node lists `index/` and reads each manifest once, and waits up to 4 s for that. Waiting as long as a sequencer does was a regression ([HG97](HG97-index-check-blocks-starting-node.md)). A node that finds a sequencer does neither.
- **Remains.** If the search takes over 4 s, the node accepts the token until it ends. Meanwhile it cannot tell this store from an intact one, in which it must serve.
  `test_starting_node_refuses_lost_revocation_during_slow_search` in `tests/known_issues` is an expected failure.
- **Not covered.** A loss that no object proves ([L19](L19-lost-last-segments.md)). A running node checks only the part that it has read, so it misses a revocation that was both committed and lost while it had no sequencer.
- **Test.** `starting_node_accepts_no_token_if_the_bucket_proves_the_loss_of_its_revocation` in `crates/logkv-compute/tests/tokens.rs`.
