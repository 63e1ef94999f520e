# HG6: one slow node stops the feed of the others

Status: open

- **Found by** an independent model test of the commit path.
- **Symptom.** A node with a slow inbound link joins while the tail is large. On a healthy node, 23 to 41% of the latest gets then failed.
- **Cause.** From reading: `send_steps` calls `wait_until_drained`, which has no timeout, while it holds a burst of the shared `FeedBudget`. The slow node's catch-ups take the whole budget.
- **Test.** `test_slow_joining_node_does_not_delay_gets_of_another_node` in `tests/known_issues`, an expected failure.
