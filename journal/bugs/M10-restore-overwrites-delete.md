# M10: `restore` overwrote a concurrent put and delete

Status: fixed

**Found by.** An independent model test of the operator's commands, on the unchanged programs.

**How it showed.** A key that was put and deleted after the command's snapshot came back, without a conflict.

**Cause.** The condition of an absent key is txid 0, which holds again after the delete.

**Fix.** The command reads the history of the prefix before each page with such keys, and leaves out those that were
deleted. It reads it again at the end, and deletes a key that it put after a concurrent delete, on the condition of its
own txid. Both count as conflicts.

**Attempts and wrong guesses.** A condition "absent since txid" would close that interval, but an image drops deletes,
so a node cannot always evaluate it.

**Cost.** A restore that recreates keys downloads its own writes once. A key that is deleted between the check and the
put is visible until the command ends, and stays if the command is killed before that.

**Test.** `restore_keeps_concurrent_deletes_and_times_to_live` in the command line's tests has a key for each of the two
checks.
