# SE9: one tenant's fence checks still stall the sequencer

Status: fixed

- **Found by** an independent model test of the fix of [SE3](SE3-fence-checks-stall-sequencer.md), with a debug build.
- **Symptom.** A tenant with 16 tokens fences 1,024 prefixes that are siblings along one path, and sends large fenced transactions, despite its `writes_per_s`. Another tenant's puts and gets failed for 40 to 50 s.
- **Cause.** From reading: the trie keeps a node's children in a linked list, so each key passes every fence. The check runs under the appender's lock, and before the rate limit.
- **Fix.** The trie is gone. Each tenant's fences are disjoint intervals of keys in a sorted map, so a key costs one search among at most 2,048 entries, whatever the prefixes are. A fence costs one pass over them.
- **The wrong guess** was that a library's trie has a bounded fan-out cost. Its source was not read.
- **Test.** The property test in `state/bulk_fences.rs` bounds the intervals, and compares each lookup with a scan. No test times the check, so only the scripts of SE3 and of this bug show the stall and its end.
