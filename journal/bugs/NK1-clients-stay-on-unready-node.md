# NK1: behind a load balancer, clients stay on an unready node

Status: open

- **Found by** independent testing of release 0.2 on the running programs.
- **Symptom.** HAProxy 2.6 with `option httpchk GET /readyz` marks the node down within 2 s, and new clients work. An open Python client with `is_direct` fails every put and get for as long as the partition lasts, and `logkv watch --direct` prints and reports nothing. `on-marked-down shutdown-sessions` avoids it.
- **Cause.** The unready node keeps `Pipeline` and `MultiplexWatches` open and answers probes (`logkv-compute/src/pipeline/mod.rs`). The clients retry `unavailable` on the same stream, because its URL is their only one.
- **Test.** `test_client_behind_load_balancer_leaves_unready_node` in `tests/known_issues/test_partitions.py`, an expected failure. It shows the Python client, behind a TCP load balancer.
