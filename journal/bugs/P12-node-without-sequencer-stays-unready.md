# P12: a node that starts without a sequencer stays unready

Status: open

- **Found by** independent testing of release 0.2 on the running programs.
- **Symptom.** A node that starts while no sequencer runs stays unready, although the bucket shows no new commit and a node that kept running is ready. The other items of P12 have their own files.
- **Cause.** Not investigated.
- **Test.** `test_node_that_starts_without_sequencer_becomes_ready` in `tests/known_issues/test_administration.py`, an expected failure.
