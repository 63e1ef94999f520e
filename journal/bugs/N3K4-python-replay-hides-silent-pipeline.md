# N3K4: behind a proxy, a Python replay kept requests on a paused node

Status: partly fixed

- **Found by** an independent model test of the clients, on the running programs.
- **Symptom.** Behind nginx at 8 Mbit/s, a get failed after 15 s while a replay arrived from the healthy node.
- **Cause.** The bytes of any call suspended the count of the pipeline's silence, since its answer might be queued behind them.
- **Fix.** The client then sends an HTTP/2 ping, whose answer passes the same queue. Once that and the end of one more message have arrived, only the pipeline's own bytes count.
- **Rejected.** Ending at any complete message: the link's buffers hold several, so a healthy node would look silent.
- **Cost.** The failover waits for the link's queue. The get took 10 to 11 s, where a ping took up to 4.6 s and the first new connection was silent too. The ping uses private
  attributes of grpclib.
- **Test.** `test_replay_from_another_node_does_not_hide_a_silent_pipeline`.

`test_python_get_leaves_paused_node_during_replay_behind_nginx` in `tests/known_issues` shows what is still open, as an expected failure.
