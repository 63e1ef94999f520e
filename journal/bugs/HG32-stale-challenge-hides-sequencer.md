# HG32: after a change of the secret, a stale challenge prevented every claim

Status: fixed

- **Found by** an independent model test of the second fix of [BP2](BP2-refused-processes-are-not-reported.md), of which it was a regression.
- **Symptom.** The cluster restarted with a new secret at new addresses, and its first sequencer was replaced before a node arrived. No sequencer claimed an epoch, even after a restart of every process.
- **Cause.** Such a sequencer claims only once a node waits at it, and a new node finds it only in the epoch's challenge. That named the dead sequencer, and only a holder deleted it.
- **Fix.** A standby that needs a node replaces another's challenge that has been unanswered for 10 s. Several such standbys take turns, so a node learns each address.
- **Cost.** Such a start takes 10 s longer.
- **Test.** `node_finds_a_sequencer_with_a_new_secret_despite_the_challenge_of_another` failed without the fix.
