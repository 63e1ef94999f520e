# Q2: the simulator dropped every read below a floor

Status: fixed

**Found by** a review of the tests. The safety check filtered out the history checker's `read_below_floor`, and a thousand seeds passed without the filter too.

**Cause.** The filter excused an isolated node that served the admin without limit (L16). The random faults last at most 20 s, which is the time that the rule allows, so the seeds rarely reach it.

**Fix.** The filter is removed.

**Test.** A scenario that isolates a node, deletes a tenant and reads its history 21 s later failed with `read_below_floor` before L16 was fixed.
