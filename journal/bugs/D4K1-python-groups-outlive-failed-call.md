# D4K1: the groups of Python's `put_many` outlived a call that had raised

Status: fixed

- **Found by** an independent model test of the fixes, as a lead from reading.
- **Symptom.** After an unexpected exception in one group, here an injected `MemoryError`, the call raised at once, but its other tasks waited forever for the window and kept their values in memory.
- **Cause.** `asyncio.gather` in `execute_requests` does not cancel the other tasks, and the failed group never returned its bytes to the window.
- **Fix.** The call cancels its tasks, and waits for them before it raises.
- **Test.** `test_put_many_leaves_no_task_after_one_group_has_raised` in `tests/python`.
  Without the fix, it finds `execute_groups` tasks after the call.
