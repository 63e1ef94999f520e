# HG17: a standby kept following a deposed sequencer of an earlier release

Status: fixed

- **Found by** an independent model test of an upgrade from release 0.1 that missed one standby.
- **Symptom.** The old standby took over, and a new one deposed it. The other new standby never joined, so the next failover did not happen.
- **Cause.** A standby leaves a holder when that fails. A deposed process of another release still answers handshakes, and cannot say that it has lost its epoch.
- **Fix.** After each handshake with another release, the standby looks for the next claim.
- **Cost.** Up to five HEADs a second, while a standby follows another release.
- **Test.** `standby_leaves_a_deposed_holder_of_another_release` in `crates/logkv-sequencer/tests/log/unusable_standbys.rs`.
