# HG38: a watch that was reopened right after its close was throttled

Status: fixed

- **Found by** an independent model test of the fix of [HG14](HG14-http-requests-without-response.md), which caused it.
- **Symptom.** At `watch_count`, 13 of 30 HTTP/1 watches that followed the close of the previous one by 5 ms got 429.
- **Cause.** The end of the input does not show whether the client has gone. The closed watch counted until its second heartbeat failed, after at least 12 ms.
- **Fix.** At the end of the input the node closes the watch, and sends only heartbeats. If the connection still exists after 200 ms, it reopens the watch at its resume txid. So `watch_count` still bounds the half-closed watches.
- **Rejected.** Taking a late end of the input for a close. A client may half-close at any time, and a loaded one does so late.
- **Cost.** The events of a half-closed watch pause once for 200 ms. It ends with `throttled` if another watch has reached `watch_count` meanwhile. With a round trip above 156 ms, a closed watch counts again from 200 ms until a later heartbeat fails.
- **Test.** `watch_whose_input_has_ended_yields_to_a_new_one_at_watch_count` in `tests/cluster`.
