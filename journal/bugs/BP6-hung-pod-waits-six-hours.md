# BP6: a hung node's pod waited for 6 h

Status: fixed

- **Found by** an independent model review of `deploy/kubernetes`.
- **Symptom.** From reading: a node that failed its liveness probe got SIGTERM, and SIGKILL only 6 h later.
- **Cause.** A probe inherits the pod's grace period, which lets a healthy node wait for its replacement.
- **Fix.** The liveness and the startup probe have their own grace period of 30 s.
- **Test.** `test_process_that_fails_a_probe_is_killed_within_a_minute` in `tests/python/test_deploy.py`, which failed without the fix. The manifest has not run on Kubernetes.
