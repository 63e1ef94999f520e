# RA3: relayed writes queue for seconds on a very slow link to the sequencer

Status: open

- **Found by** an independent model test ([its record](../independent-tests-of-release-0.6.md)).
- **Trigger.** A cluster with relays, whose writes exceed the sequencer's inbound link. The test had 8 nodes and 16 or 80 Mbit/s.
- **Symptom.** Compared with members that leave their relays, which [collapses 500 nodes](../500-nodes.md#the-collapses): at 80 Mbit/s, a light tenant's slowest write took 5.6 s instead of 2.7.
  At 16 Mbit/s, about 40% fewer heavy writes were acknowledged, 2 to 5 times as many had an unknown outcome, and the recovery came 5 to 15 s later.
- **Cause.** Not traced. Each connection may keep 1 MiB on its trunk, where a write can neither expire nor be overtaken.
- **Test.** None.
