# N3K4: behind a proxy, a Python replay kept requests on a paused node

Status: fixed

- **Found by** an independent model test of the clients, on the running programs.
- **Symptom.** Behind nginx at 8 Mbit/s, a get failed after 15 s while a replay arrived from the healthy node.
- **Cause.** Watches and replays shared the pipeline's connection. So the bytes of any call suspended the count of the pipeline's silence, since its answer might be queued behind them.
- **Fix.** Behind a proxy, watches and replays have another connection (`_stream_transports.py`), as in the TypeScript client, and their bytes do not count for the pipeline.
  A TCP load balancer selects a node for each connection, so after a failed or repeated call, later ones use a new connection, at most one per second.
  A listed node keeps one connection, because any of its bytes shows that it runs, and its calls have no heartbeats.
- **Measured** behind nginx with two nodes at 8 Mbit/s, three runs each. A get beside the replay took 0.01 to 0.03 s instead of 1.2 to 1.3 s. After the pause it took 2.2 s instead of 4.6 to 5.6 s.
  That is twice the limit on silence, as expected if nginx's round robin also gives the first new pipeline to the paused node.
- **First fix, removed.** An HTTP/2 ping showed when the connection's queue had passed, and only the pipeline's bytes counted after that and one more message. The failover still waited for that queue.
- **Rejected.** Ending the suspension at any complete message: the connection's buffers hold several, so a healthy node would look silent.
- **Cost.** A second connection while a stream is open, and its handshake. Behind a TCP load balancer, a stream may be on another node than the pipeline, and then leaves a paused one by its heartbeats.
  With a round robin over two nodes, a watch continued 3.5 and 4.2 s after a pause of either node, instead of 0 and 1.1 s, and a put on the paused node took 2.2 s instead of 1.1 s (one run each).
  If a router queues more than 1 s of the replay ahead of other connections, the pipeline looks silent until its limit has doubled, as in the TypeScript client. That was not measured.
- **Tests.** `test_replay_behind_a_proxy_does_not_share_the_connection_of_the_pipeline` and `test_replay_leaves_a_connection_whose_node_has_failed` in `tests/python/test_client_slow_links.py`.
  `test_slow_message_is_not_silence` withheld the answers to the probes of every connection. It now withholds those of the message's connection, for a listed node and for a proxy.
