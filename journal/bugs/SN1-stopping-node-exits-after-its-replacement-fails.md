# SN1: a stopping node exited with a last warm replica soon after its replacement failed

Status: fixed

- **Found by** an independent model test of planned restarts on slow links, as a lead that did not repeat.
- **Symptom.** A stopping node was gone while its shards had no warm replica, after its replacements were killed.
- **Cause.** With no other node running, a stopping node waits 15 s for one that is restarting, but it only saw those that still had their replicas. A killed node with little assigned loses them after 5 s, and a silent one after 1 s. The outcome so depended on how fast the replacement returned.
  This was found by reading and shown in the placement's model. The original runs left no trace, so they may have had another cause.
- **Fix.** Any node that has failed in the last 15 s keeps the stopping node waiting.
- **Cost.** The last running node exits up to 15 s after another's failure, instead of 5 s.
- **Test.** The placement scenario "a stopping node waits for a failed replacement as long as its restart may take".
