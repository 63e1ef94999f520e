# NK1: behind a load balancer, clients stayed on an unready node

Status: fixed

- **Found by** independent testing of release 0.2 on the running programs.
- **Symptom.** HAProxy 2.6 with `option httpchk GET /readyz` marked the node down within 2 s, and new clients worked. An open Python client with `is_direct` failed every put and get
  for as long as the partition lasted, and `logkv watch --direct` printed and reported nothing.
- **Cause.** The unready node keeps `Pipeline` and `MultiplexWatches` open and answers probes. The clients retried `unavailable` on the same stream, because its URL was their only one.
- **Fix.** Each `ResponseBatch` has `lacks_sequencer`. After 1 s of it, a client opens a new connection to an endpoint that the topology does not list, and moves if only that
  one's node has a sequencer. The heartbeats of `MultiplexWatches` have the field too, and the Rust client opens that call again once its pipeline has a sequencer.
  A Python watch on another node than its pipeline resumes when that node ends it, after about 10 s.
- **Failed attempt.** The Rust watches first waited for those 10 s too, which was too late for the script that found the bug. The second attempt counted the pipeline's second in ticks,
  which a client that only watches does not count. The first test missed that, because its pipeline and its watch were on different nodes.
- **Rejected.** If the node ended its streams, release 0.2's clients would move too. But while the whole cluster lacks a sequencer, that would end the reads at a txid and make
  the outcome of every waiting write unknown. So those clients still need `on-marked-down shutdown-sessions`.
- **Cost.** While no node has a sequencer, a busy client with `is_direct` opens about one connection per second.
- **Tests.** `open_client_leaves_a_node_without_a_sequencer_behind_a_proxy` and
  `client_that_only_watches_leaves_a_node_without_a_sequencer_behind_a_proxy` in `crates/logkv-server/tests/isolation/client_paths.rs`, and Python's
  `test_write_leaves_a_node_without_a_sequencer`.
