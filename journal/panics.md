# Panics

`as_of_time=-18446744073709551615s1000ms` made `humantime` panic. Every panic aborted the process, and the client's failover then took
the request to each other node. But the log, the feed and the index assert invariants, also on a request's task.

| Option | Result |
|---|---|
| Catch every panic of a request's task | Rejected. A request calls shared state under `parking_lot` locks, which do not poison, so the next request would read it half changed |
| The same, with a macro for invariants | Rejected. An index out of bounds or an `expect` breaks an invariant too, and would be caught |
| Abort by default, and contain only parsers | Chosen. A forgotten parser costs a restart, and never a wrong answer |

`contain_panic` covers times, queries, JSON, protobuf, cursors and tokens. It requires `UnwindSafe`, which refused the first version for
tokens because that captured the token cache. The error is `invalid_argument`, so that no client repeats it elsewhere. The release profile must unwind
for this; what that costs in speed is not measured.

`parse_duration` avoids the panic itself, since the command line uses it too: it adds the terms, and refuses more than 10,000 years.
