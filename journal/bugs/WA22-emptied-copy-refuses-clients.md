# WA22: a node on an emptied copy gave healthy clients a final refusal

Status: fixed

- **Found by** an independent model test of promotion, on the running programs.
- **Symptom.** While the standby's root was emptied for a new copy, its node answered `unauthenticated` to a valid token of a later epoch, which ended a watch for good.
- **Cause.** `read_bucket_role` took every root without the record of a continuous copy for a store, whose lack of a claim is final. It ignored that the node had already stopped serving.
- **Fix.** A root without the node's claims, with an incomplete copy, or that has lost the records of the node's copy has no known role. There, and on a node that has stopped serving, a claim that the
  node cannot confirm is `unavailable`.
- **Cost.** On such a node a token of another copy is retried instead of refused.
- **Test.** `test_node_on_an_emptied_copy_does_not_refuse_a_token_of_a_later_epoch`.
