# H6: a loaded cluster does not recover from a cold restart

Status: open

- **Found by** the project's own fault and load runs.
- **Symptom.** After every node restarts with an empty disk under load, a cluster whose state exceeds its memory never recovers ([two-billion-keys.md](../two-billion-keys.md)). One restart of 500 nodes also collapsed 26 s after it had recovered ([cold-restart.md](../cold-restart.md)).
- **Cause.** Heartbeats share the starved request threads, and nodes load each other's shards.
- **Test.** None yet. It has shown only with a load that takes most of a 32-core machine.
