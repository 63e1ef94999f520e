# With TLS and a round trip of 480 ms, nodes never became ready

Status: fixed

- **Found by** an independent model test of the core.
- **Cause.** TCP, TLS and the handshake take a round trip each, and had 1 s together.
- **Fix.** Each round trip has 1 s. The fix was not run on a real link with that delay.
- **Cost.** With TLS, an attempt to connect to a silent sequencer takes 2 s instead of 1 s.
- **Test.** `each_round_trip_of_a_handshake_has_its_own_timeout`.
