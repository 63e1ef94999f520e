# L1: a repeated change of a setting replaced a later one

Status: fixed

- **Found by** independent fault tests of the sequencer, of recorded histories and of the clients.
- **Symptom.** After a partition of a few seconds, an old retention was applied again over an acknowledged one, and destroyed history.
- **Cause.** The call had no identity, nodes and clients repeated it, and only the node checked `destroy_history`, once.
- **Fix.** See [settings-requests.md](../settings-requests.md), which also has its limits. The deletion of a tenant had the same gap: an undecided attempt
  could arrive after another deletion, and delete the name's next tenant.
- **Cost.** A client reads once before each change. Through a proxy a change needs a request ID, so clients of 0.2 must be upgraded or call a node directly.
- **Tests.** `settings::*` of the log and of the simulator, and `proxied_change_of_a_setting_needs_a_request_id_and_its_repeat_undoes_nothing`.
  The simulator's random workload now changes a limit to distinct values, and checks their number and order in the log.
  With the fix removed, seeds 9 and 40 were the first of their ranges to fail.
