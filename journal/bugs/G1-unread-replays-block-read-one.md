# G1: unread replays stopped the one that was being read

Status: fixed

- **Found by** an independent test of the clients and interfaces.
- **Symptom.** A Python program that opened 150 replays, and read them in turn, hung, as did its tenant's other catch-ups.
- **Cause.** The unread ones held the tenant's share, and the client waited for one that had none.
- **Fix.** While one of a tenant's streams waits for memory, the node resets that tenant's watches and replays that have taken nothing for 10 to 20 s.
  Both clients resume them when they are read again.
- **Second cause.** After each reconnection, Python's `read_batch` returned an empty list for the batch that repeats the replay's position, which a
  caller takes for a timeout. The client now skips it (`test_resumed_replay_returns_no_empty_batch_without_progress`).
- **Wrong guess.** That symptom was first blamed on the node, which then reset streams only while the account was full. It now does so while a task
  waits. By reading, that frees more streams in each interval, but the first rule was not measured alone.
- **Result.** The 150 replays of 30 MB completed after 120 s, in one run of a debug build on a loaded machine.
- **Rejected.** One batch beyond the share for each stream has no bound, and a timeout for the waiting stream ends the wrong one.
- **Cost.** Such a stream ends without an error message, because its client takes no byte. Other clients resume after the last txid that they
  received.
- **Tests.** `replay_completes_while_its_client_leaves_others_unread` and `unread_replay_stays_open_while_its_tenant_has_memory` in
  `crates/logkv-server/tests/isolation`.
