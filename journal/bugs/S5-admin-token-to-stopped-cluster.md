# S5: commands send the admin token to a stopped cluster's port

Status: fixed

**Found by** an independent test of the operator's tools.

**Symptom.** While `backup` read the directory of a stopped `logkv up`, a `get` sent the admin token to another program on the node's port.

**Cause.** A command takes the cluster for running if it cannot get a shared lock on `lock`, and `backup` held the exclusive one to keep the cluster from starting.

**Fix.** The maintenance commands hold a shared lock, which also keeps `logkv up` from starting. The bucket's directory has its own lock, which excludes a second such command.

**Test.** `cluster_counts_as_stopped_while_a_command_reads_its_directory` in `tests/cluster/stand_in/backup.rs`.
With an exclusive lock, it fails because the command tries to connect to the port.
