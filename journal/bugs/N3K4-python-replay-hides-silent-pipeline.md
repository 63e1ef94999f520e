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

## Failed attempt: a second connection

Commit 7d220788 gave watches and replays another connection behind a proxy, as the TypeScript client has. Behind nginx at 8 Mbit/s, the get after the pause then took 2.2 s instead of 4.6 to 5.6 s, in three runs each.
An independent model test found two regressions, both worse than the bug, so it was reverted:

- Without any fault, on a link whose connections share a queue of over 1 s, a replay made its own pipeline look silent, and was restarted at each message. It delivered 5 of 8 MB in 90 s on 67 connections, instead of all in 32 s on one.
- Behind a TCP load balancer, with a timeout of at most 2 s, watches stayed on a paused node for the whole 45 s of the test, instead of 1.4 s.

The commit had changed `test_slow_message_is_not_silence` so that it no longer covered the first case. The old test was right, and is restored.
