# I10: one oversized message broke a shared connection

Status: fixed

- **Found by** an independent test of the clients and interfaces.
- **Symptom.** A failed condition on a long key took every node out of nginx, a cursor broke forwarding, and a frame of replies reset a node's write
  connections.
- **Cause.** A status could exceed nginx's 4 KiB of headers. A time had no length limit, and cursors repeat it. One frame held all replies of a
  commit, each with its key escaped.
- **Fix.** The message of a status or of a failed condition has at most about 320 bytes; the field `key` is whole. A time has at most 128 bytes. A
  frame has at most 4,096 replies.
- **Tests.** `failed_condition_on_the_longest_key_fits_the_headers_that_nginx_accepts` and `time_that_white_space_makes_long_is_refused` in
  `logkv-protocol`. The first also bounds a reply's size; the division into frames has no test in the project.
