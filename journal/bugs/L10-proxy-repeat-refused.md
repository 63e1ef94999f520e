# L10: behind nginx, an applied write was answered `unavailable`

Status: partly fixed

- **Found by** an independent model test of the clients.
- **Symptom.** A node and the sequencer died during a PUT. nginx repeated it on another node, whose 503 made the caller write again under a new ID.
- **Cause.** A node's refusal described its own attempt, although the caller sees one request.
- **Fix.** For a change that shows a proxy, a node turns `unavailable` and its own `throttled` into `outcome_unknown`, in HTTP and in unary gRPC.
  A pipeline is exempt, since a proxy cannot replay a stream that has been answered.
- **What remains.** The sequencer's `throttled` stays 429, and now has the `request_id` to retry with. The sequencer has looked that ID up, so no attempt is in the log, but
  one that a stalled node still holds can commit later. Refusing the ID for good would refuse the retry too, and `outcome_unknown` would hide every tenant limit behind a proxy.
  A refusal of the token also says nothing of an earlier attempt.
- **Cost.** Behind a proxy, an outage or an overloaded node gives writes 504 instead of 503 or 429.
- **Test.** `proxied_write_without_a_sequencer_is_undecided_and_a_direct_one_is_unavailable`.
