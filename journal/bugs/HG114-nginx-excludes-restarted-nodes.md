# HG114: behind the documented nginx settings, a rolling restart failed every get

Status: fixed in the manual

- **Found by** an independent model test of the proxy settings, on the running programs.
- **Symptom.** Three nodes restarted one at a time, each warm before the next. For 7.8 s, nginx answered every get with 502.
- **Cause.** The manual showed no `upstream` block. By default nginx excludes a server for 10 s after one refused connection, so it had excluded all three.
- **Fix.** The settings have the block, with `max_fails=0`, and connect timeouts of 2 s.
- **Cost.** nginx keeps trying a host that is down, and waits for its connect timeout if that sends no reset. That case was not measured.
- **Test.** No regular test: the change is only in the manual. In one run each of the independent test's script, 362 of 747 gets failed with the default, and 0 of 701 with `max_fails=0`.
