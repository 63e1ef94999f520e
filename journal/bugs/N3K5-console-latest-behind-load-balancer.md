# N3K5: behind a load balancer, the console showed an old value as Latest

Status: fixed

- **Found by** an independent model test of the clients, on the running programs.
- **Symptom.** After the pause of the watch's node, the old value stayed under *Latest* for 9 s after a put.
- **Cause.** The probe reached a healthy node. The watch had a heartbeat every 5 s, and a timeout of 15 s.
- **Fix.** An HTTP watch takes gRPC's header `logkv-heartbeat-ms`. The console asks for 1 s, and after 3 s of silence ends *Latest* and reconnects.
- **Cost.** One event per second for each open console. During a rolling upgrade, an idle watch on a node of 0.2 reconnects every 4 s.
- **Test.** `test_silent_watch_ends_before_the_timeout_of_other_requests`.
