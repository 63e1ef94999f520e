# L10: behind nginx, an applied write was answered `unavailable`

Status: the rest is a stated limit

- **Found by** an independent model test of the clients.
- **Symptom.** A node and the sequencer died during a PUT. nginx repeated it on another node, whose 503 made the caller write again under a new ID.
- **Cause.** A node's refusal described its own attempt, although the caller sees one request.
- **Fix.** For a change that shows a proxy, a node turns `unavailable` and its own `throttled` into `outcome_unknown`, in HTTP and in unary gRPC.
  A pipeline is exempt, since a proxy cannot replay a stream that has been answered.
- **The sequencer's `throttled`** stayed 429 at first. No attempt is in the log then, but one that a stalled node holds can commit later. It is now `outcome_unknown`, with its
  `retry_after_ms`, unless the ID is within 1 s of the store's time: a proxy abandons a stalled node only after a timeout.
- **What remains.** A proxy that repeats within that second, or an ID whose lead equals the proxy's timeout, can still get a 429 before an earlier attempt commits. A repeat's 401 says nothing of an earlier attempt either.
- **Attempt.** Every proxied `throttled` became `outcome_unknown`. The expected failure then passed, but a first write beyond `writes_per_s` got 504 without any fault, which failed
  `refusal_of_a_proxied_write_is_definite_only_if_no_other_attempt_can_commit`. Every caller of a Kubernetes service counts as proxied, so that is worse than the bug. It was undone.
- **Why no fix keeps every promise.** A first attempt and a repeat whose predecessor is still in the network are the same bytes at the same time. The first must be `throttled`, or `unauthenticated` for an ended token,
  so the repeat is too. After a 429, the late predecessor and the caller's retry with the same ID are again the same bytes. The retry must commit, so the predecessor does. A caller that keeps its ID until it
  gets a txid or `condition_failed`, as the API says, still writes at most once.
- **Cost.** Behind a proxy, an outage or an overloaded node gives writes 504 instead of 503 or 429. So does a limit, for a retry and for a caller whose clock is wrong by over 1 s.
- **Tests.** `proxied_write_without_a_sequencer_is_undecided_and_a_direct_one_is_unavailable` and `refusal_of_a_proxied_write_is_definite_only_if_no_other_attempt_can_commit`.

`test_throttled_write_does_not_commit_after_immediate_repeat_by_proxy` in `tests/known_issues` shows what is still open, as an expected failure.

## Review by a model that did not write the argument

- **The 429: holds.** A refusal binds a delayed attempt only if it is logged and forbids the ID. That costs a record for each refused write, when the log is overloaded, and ends the retry with the same ID that makes a write safe.
- **The 401: holds, for another reason.** If the earlier attempt has already committed, the log does tell the repeat from a first attempt. But a node would have to send the requests of ended tokens to the sequencer, and answer them from the log.
- **Deleting the rule of 1 s was rejected.** The limit would cover that too, but the rule catches the usual repeat, which follows a proxy's timeout.

The guarantees said that a refused *write* is not in the log. They now say so of an attempt.
