# WA17: `verify --state-dir` continued a verification that had ended

Status: fixed

- **Found by** an independent model test of the operator's tools.
- **Symptom.** It exited with 0 on a corrupt segment: after a run that had reported a problem, and on machines whose parts' files were copied elsewhere for the comparison.
- **Cause.** Any file of the root counted as progress, and files were deleted only once all parts were complete in one directory.
- **Fix.** A run that reports a problem deletes its file. A part whose file is complete starts again, unless all parts' files are, which is the documented last step.
- **Cost.** The run after a repair reads everything again.
- **Test.** `verification_that_has_ended_is_not_continued`.
