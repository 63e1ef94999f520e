# Q4: tests that avoid the behavior which had failed them

Status: fixed

**Found by** a model's review of the tests' history. Each of these gained a wait, a sleep or an accepted outcome after a failure.

| Test | The behavior | Verdict |
|---|---|---|
| `tests/python/test_client_faults.py` (e669bdd) | An idle client learned of no new node | A bug, G8. The test is strict again |
| `tests/python/test_procedures.py` (0c065c2) | A copy within the same second passed for its original | A bug, [L17](L17-clone-passes-for-original.md). A token's creation now waits until the second of the store's creation has ended, so every later copy has other times. The sleep is gone |
| `tests/cluster/stand_in/bucket_settings.rs` (ffa3488) | A successor listed across the delete markers of an interrupted deletion | A bug, fixed with [H22](H22-limits-of-large-clusters.md). The test of [H11](H11-throttled-bulk-delete-never-completes.md) covers the interruption. This test keeps its wait: it passed once without it, which does not show that it is stable |
| `tests/python/test_procedures.py` (56fe4ad) | A deleted value stayed for more than 60 s | The test was wrong. It now waits for the documented bound, and no longer |
| `tests/cli/audit.rs` (15c059e) | One node served a txid that another had already refused as expired | The test was wrong. The answer is right, and each node has 20 s to learn a floor |
| `crates/logkv-server/tests/api/failover.rs` | A latest read succeeded within a read horizon after the sequencer's death | The test was wrong. Nothing can commit within a horizon, so the answer is right |
| The same | The Rust client reported `outcome_unknown` for a write without a sequencer | The test was wrong. The client's timeout passed with an attempt unanswered, so it cannot know more |
