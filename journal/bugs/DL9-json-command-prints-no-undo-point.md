# DL9: an interrupted command with `--json` printed no undo point

Status: fixed

- **Found by** an independent model test of the command line.
- **Symptom.** After SIGTERM, `delete --prefix --json` had printed nothing. An undo with the resumed run's point exited with 0 and left the first run's keys deleted.
- **Cause.** The point was a notice, which `--json` suppresses.
- **Fix.** It is a line of JSON on standard error, before the first write. A signal handler was rejected, since SIGKILL has none. Standard output keeps its single document.
- **Cost.** A program that parses all of standard error as one document must take its last line.
- **Test.** `killed_command_with_json_has_printed_its_undo_point` in `tests/cli/undo.rs`, which failed without the fix.
