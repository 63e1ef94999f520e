# M3: `restore` ignored a change of only the time to live

Status: fixed

**Found by.** An independent model test of the operator's commands, on the unchanged programs.

**How it showed.** After a restore, a permanent key expired and a lock was permanent.

**Cause.** The command lists its changes with a diff, which dropped equal values before it looked up the times to live.

**Fix.** A diff with `with_ttl` compares them too. The check for conflicts does as well, so a concurrent put of the same
value with another time to live is reported.

**Cost.** A program that passes `with_ttl` can get an item whose two values are equal.

**Test.** `restore_reverts_a_change_of_only_the_time_to_live` in the command line's tests. The simulator's model of a
diff now compares times to live.
