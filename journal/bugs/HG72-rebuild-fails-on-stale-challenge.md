# HG72: after an interrupted `rebuild-index`, every repeat failed

Status: fixed

- **Found by** an independent model test of the operator's tools.
- **Symptom.** On a stopped store whose secret had changed, one interrupted run made each repeat exit with "no sequencer answered within 10s", until a cluster started.
- **Cause.** The command's sequencer needs its own address in the epoch's challenge, and replaces that of the interrupted run after 10 s ([HG32](HG32-stale-challenge-hides-sequencer.md)). The command counted that start against the 10 s of its first call.
- **Fix.** It waits up to 30 s for its own sequencer before the first call.
- **Cost.** If a running holder has another secret, the error comes 30 s later.
- **Wrong guess.** The test first passed without the fix, because it wrote the challenge to a file without the stand-in's suffix.
- **Test.** `stopped_cluster_is_rebuilt_despite_the_challenge_of_an_interrupted_run` failed without the fix.
