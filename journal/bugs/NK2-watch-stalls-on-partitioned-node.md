# NK2: a watch on a node without the sequencer got neither changes nor an error

Status: fixed

- **Found by** an independent model test of the clients, behind a load balancer that requests `/readyz`.
- **Symptom.** For a whole partition, the watch sent progress with its old txid while writes were acknowledged.
- **Cause.** Each probe made the node read the bucket's log. That advanced the replica, which counted as progress, but reaches no watch.
- **Fix.** Only progress while a sequencer is connected counts, so the watch ends after 10 s and its client continues elsewhere.
- **Test.** `watch_ends_on_a_node_that_follows_the_log_only_in_the_bucket`.
