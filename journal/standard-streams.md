# Standard streams that fail or stall

With the reader of standard error gone, every server aborted at its next log line: the logging library reports a failed write with
`eprintln!`, which panics when it fails too. A pipe that nobody reads blocks the writer instead, whichever thread that is.

These options were compared by reasoning; only the last was built.

| Option | Fault |
|---|---|
| Ignore write errors | A stalled reader still blocks the sequencer, and keeps a panicking process from aborting |
| Set `O_NONBLOCK` | The shell and every other process on the descriptor share the flag, and a long line is written in part |
| A queue for the log alone | The readiness line, the panic message and the last error would still block |
| One bounded queue and thread per stream, for all diagnostics | Chosen. A line that does not fit is dropped, and the count is logged when the stream works again |

A process waits up to 1 s for the queue before it exits or aborts. SIGKILL can lose the lines that are still queued.

A command's results are not diagnostics, and still wait for their reader, as `less` requires. Two related faults turned up:
`watch | head -1` ran until the next change, and a closed pipe made `status --check` and `verify` exit with 0 despite a problem.
