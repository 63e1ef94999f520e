# HG113: on a slow link, a TypeScript replay restarted at each message

Status: fixed in part. A replay still reconnects beside other requests, and after lost packets

- **Found by** an independent model test of the clients, on the running programs, without any fault. The [failed attempt](N3K4-python-replay-hides-silent-pipeline.md) in Python had shown the same.
- **Symptom.** On a link of 250 kB/s whose connections share a queue of 1 MiB, a replay delivered 5 of 8 MB in 90 s, on 58 connections. A watch delivered 7.
- **Cause.** A stream probes the pipeline each second, and fails with it. The answer waited behind the stream's own bytes, on another connection. Each page also reset the doubling of the limit on silence.
- **Fix.** The bytes of a stream or a unary call reset the pipeline's silence, while only their own probes wait there. Any request or other probe makes it count as before, so a replay from another node behind a proxy delays no failover.
- **Second cause.** The fix's test failed once in CI, and in 88 of 120 runs on starved cores. Its replay then lasted over 5 s, and met the router's periodic probe of the topology, which no bytes excuse.
  The router now omits that probe while the connection has streams, since those probe each second. The test's replay now lasts 7 s: it failed without this change, and passed 40 of 40 starved runs with it.
- **Measured.** With the independent test's script, one run each: the replay and the watch took 32 s, the link's limit, on 2 connections. Beside a get each second, the replay took 46 s on 12, and had not ended after 90 s before.
- **With lost packets.** Through a router that drops beyond a queue of 500 kB, at 1 Mbit/s with CUBIC, 5 MB took 58 s instead of 85, where the link needs 42. Beside a get each second they took 86 s, as the independent test had measured before (84).
  Each replay ended without an error, in one run each. The rest of that delay was not traced.
- **Rejected.** Ignoring the silence for requests too, which is N3K4 in Python. Keeping the doubling across pages: a watch would keep a limit of up to 16 s after the link has recovered.
- **Cost.** Behind a proxy, a client that only has streams may notice a silent pipeline only at its next request, which then takes 1 s longer. A request on such a link can still restart the streams.
- **Tests.** `a slow replay that delays the answers to its probes is not restarted` in `clients/typescript/tests/proxies.test.ts`, which failed without the fix. `a slow replay does not keep a write on a silent pipeline` guards the failover.
- **Expected failures.** The two tests in `tests/known_issues/test_typescript_replays.py` count the client's connections behind that router. In one run each, 5 MB took 57 s on 11 connections, and 80 s on 21 beside gets.
  With a queue of 32 KiB, they took 42 s on 3 beside gets. After the second fix, the two took 70 s on 8 and 69 s on 9, on a busy machine.
