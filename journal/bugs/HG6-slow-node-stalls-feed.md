# HG6: one slow node stops the feed of the others

Status: fixed

- **Found by** an independent model test of the commit path.
- **Symptom.** A node with a slow inbound link joins while the tail is large. On a healthy node, 23 to 41% of the latest gets then failed.
- **Cause.** `send_steps` held a burst of the shared `FeedBudget` while it waited, without a timeout, for the connection to drain or for a segment's GET. A slow or paused node's catch-ups took the whole budget, and took it again after each timed-out confirmation.
- **Fix.** The only wait with a burst is that for its confirmation, of at most 500 ms. A connection that confirms later sends one allowance for each confirmation, outside the budget, until it is on time. Catch-ups hold at most 12 of the 16 MiB, so even their first bursts delay no feed.
- **Cost.** Catch-ups have a quarter less in flight. One that waits for the bucket first waits for a round trip to its node.
- **Wrong guess.** The first test of the slow GET passed without the fix, because the feed sends a node only the order of its own plain writes. It needs conditional ones.
- **Tests.** `catch_ups_of_a_paused_node_delay_no_other_feed` and `catch_ups_that_wait_for_the_bucket_delay_no_other_node`.
