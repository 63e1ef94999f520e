# SE9: one tenant's fence checks still stall the sequencer

Status: open

- **Found by** an independent model test of the fix of [SE3](SE3-fence-checks-stall-sequencer.md), with a debug build.
- **Symptom.** A tenant with 16 tokens fences 1,024 prefixes that are siblings along one path, and sends large fenced transactions, despite its `writes_per_s`. Another tenant's puts and gets failed for 40 to 50 s.
- **Cause.** From reading: the trie keeps a node's children in a linked list, so each key passes every fence. The check runs under the appender's lock, and before the rate limit.
- **Test.** `test_fence_checks_of_one_tenant_do_not_delay_writes_of_another` in `tests/known_issues`, an expected failure.
