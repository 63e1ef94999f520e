# HG39: a closed HTTP/1 replay with few matches kept running

Status: fixed

- **Found by** an independent model test of the fix of [HG14](HG14-http-requests-without-response.md), which caused it.
- **Symptom.** At a bucket latency of 1 s, a replay made 41 GETs in the 9 s after its client had closed the connection.
- **Cause.** Only a write shows that the client has gone, and a replay wrote nothing between its head and its next match.
- **Fix.** After the end of the input, a pending replay sends a space after 4 ms, and then at intervals that triple up to 5 s. JSON allows spaces before the object of the next line, and one always follows.
- **Cost.** A line of a half-closed replay can start with spaces.
- **Test.** `pending_replay_sends_spaces_only_after_the_end_of_the_input` in `crates/logkv-server/src/rest/changes.rs`. No regular test closes a replay that waits for the bucket.
