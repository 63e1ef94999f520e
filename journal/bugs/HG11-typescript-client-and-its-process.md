# HG11: the TypeScript client ended its process or kept it running

Status: fixed

- **Found by** independent model tests of the clients, on the running programs.

| Symptom | Cause | Fix |
|---|---|---|
| Every call to an IPv6 address failed | The default `:authority` of Node.js has no brackets | The client sets it |
| The process crashed without WebAssembly | The hash of tenants failed in a task without a caller | The client then uses no routes, and any node answers |
| No exit after a name's second address | Each address gets a new handle, which is referenced | Each attempt removes the reference |
| No exit after a timed-out `readBatch` | The page that outlives the read counted as a call | Only a waiting reader counts |
| Admin calls timed out on Node.js 24.16 after a few closed replays | nghttp2 ends a session after 1,000 frames of reset streams, and that release emits no event | Replays have a connection of their own, which takes no call after a reset. A unary call's timeout retires its connection too |

An unanswered SYN keeps a process running even without a reference. So an idle client closes such an attempt after 1 s, and probes all silent nodes together every 5 s.

- **Cost.** One more connection during replays, and a new one after each that is closed early. Without WebAssembly, most requests take one more hop. If several replays on one connection are reset together, Node.js 24.16 can still end it,
  and its other replays then resume after 3 s.
- **Tests.** `clients/typescript/tests/processes.test.ts`, `test_process_ends_although_its_endpoints_answer_no_syn`, and "no call follows a cancelled replay on its connection".
