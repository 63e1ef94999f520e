# CI1: the test of a rebuild from snapshots failed once

Status: two possible causes are fixed

- **Found by** a run of `.ci/run`, in which `stopped_cluster_is_rebuilt_from_snapshots_after_its_log_was_deleted` failed after 51 s. The excerpt of the output lacked its message.
- **First cause.** Another test's server can take the stopped sequencer's port, and `rebuild-index` then failed (HG15). The test waits up to 40 s for its snapshots and passes in 30 to 45 s, so a timeout in the command fits the 51 s. That is not proof.
- **Second cause.** The test wrote under a retention of 2 s, and a request ID expires with the retention. A pause of the bucket for 3 s at the start failed two of three runs with `request_id_expired`.
  That fails within seconds, so it was not this failure.
- **Fix.** The test shortens the retention after its writes, and then passed three of three runs with that pause. Two others that had 3 s do the same. `.ci/run` ends with each failed test's name and message.
- **What remains.** Several tests still send a few writes under a retention of 1 to 5 s, because the expiry of those writes is their subject.
