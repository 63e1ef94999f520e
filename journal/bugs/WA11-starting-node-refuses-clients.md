# WA11: a starting node gave healthy clients a final refusal

Status: fixed

- **Found by** an independent model test of copies and promotion, on the running programs.
- **Symptom.** A starting node on a copy, or on the fenced source of a move, answered valid tokens and positions with `unauthenticated`, which ends a watch for good.
- **Cause.** A claim that the bucket lacks was final unless the control connection had already found the bucket to be a copy or fenced. Requests are served before that.
- **Fix.** A claim that does not match is followed by a reading of the bucket's role, and for a store by a second reading of the claim, since the first may precede a promotion. On a copy or a fenced
  source, and if the role cannot be read, the answer is `unavailable`.
- **Rejected.** A flag for the time until the first reading: a running node also learns of a fence late.
- **Cost.** About five more requests for a claim that the store lacks, which concurrent requests share.
- **Tests.** `test_starting_node_on_a_copy_does_not_refuse_a_token_of_a_later_epoch` and `test_starting_node_on_a_fenced_source_does_not_refuse_a_token_of_its_successor`.
