# H21: overload can sustain itself

Status: open

- **Found by** the project's own fault and load runs.
- **Symptom.** Overload continued after its cause had ended, and a congested link deposed a healthy sequencer. See [overload.md](../overload.md), [send-once.md](../send-once.md), [disk-cache.md](../disk-cache.md) and [fencing.md](../fencing.md).
- **Cause.** Retries of Python and HTTP clients, read balancing, the feed's repairs, and a bucket request rate that stays low each add load or withhold capacity during an overload.
- **Test.** None yet. It has shown only with a load that takes most of a 32-core machine.
