# P6: `status` did not show `log_damage`

Status: partly fixed

**Found by.** An independent model test of the operator's commands, on the unchanged programs.

**How it showed.** With a lost segment, `status --check` printed only a timeout.

**Cause.** The node names the cause after its own timeout, and the client's deadline then ended the next attempt and
replaced the error.

**Fix.** The timeout keeps the previous error. What remains: the exit code is 7 and not 9, `status` names no problem
while `index/` is missing, and it forgets a lost node when every sequencer restarts.

**Test.** `status_names_the_segment_whose_loss_stops_recovery` in the cluster tests.

`test_status_check_exits_with_9_for_damaged_log` in `tests/known_issues` shows what is still open, as an expected failure.
