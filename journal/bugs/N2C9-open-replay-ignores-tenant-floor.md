# N2C9: an open replay delivered history that a tenant's retention had destroyed

Status: fixed

An independent model test of the running programs confirmed [D2R3](D2R3-open-replay-ignores-tenant-floor.md): 30 s after the retention was set to 1 s, a paused replay delivered
all 60 versions. That file has the cause, the fix and the test.
