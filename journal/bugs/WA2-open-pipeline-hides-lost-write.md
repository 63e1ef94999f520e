# WA2: an open pipeline to a copy hid a write that `promote --force` had lost

Status: fixed

- **Found by** an independent model test of the clients, on the running programs, with the documented set-up of two regions.
- **Symptom.** A client whose acknowledged write was lost read the older value and wrote on, in all three libraries.
- **Cause.** A node checks a position when a call opens, and a pipeline is one call. One that opened at the copy with the position 0/0 stayed valid through the promotion. The mirror case was
  a lead: after a client had moved, its old pipeline to an unfenced source still answered.
- **Fix.** A call's check holds until either side changes its history, so each side now ends the call when it does.
  - A node changes it only when it meets its first sequencer. It then ends the pipelines and multiplexers that it accepted before, in both directions. This also protects older clients.
  - A client changes it only when it joins another cluster, which a node reports with the header `logkv-cluster`. Every later message of an earlier call fails, and its request is repeated.
  - A client does not join a cluster if it has seen a new txid since that call was sent, since the node has not checked it.
  - A stream's trailers name the node's claim. Before, the client of a fenced node learned the terminal claim only with its next call, which raced with its attempt at a clone.
    `test_client_of_a_fenced_store_does_not_move_to_a_clone` failed once that way on an overloaded machine.
  - Every client now also records the txids of `delete_tenant`, of admin events and of both ends of a diff.
- **A first version** also did so in epoch 1. The writes that had waited for a new store's start then lost their answers, which `requested_handoff_and_sigterm_fail_no_request` showed. A cluster that has run since then has lost nothing, so it is exempt.
- **Cost.** One reconnection for each client that reaches a node of an existing store before its first sequencer, and one comparison for each received message.
- **Rejected.** A position in every batch would need a barrier whenever the client's txid is ahead of the node. Reopening every call after each new claim would do so after each ordinary failover,
  and a busy client behind one address could then never accept a claim, because its txid always advances during a call.
- **Tests.** `pipeline_that_opened_before_the_first_sequencer_does_not_hide_a_lost_write`, `pipeline_to_the_previous_cluster_delivers_no_answer`, tests/python/test_positions.py and clients/typescript/tests/positions.test.ts.
