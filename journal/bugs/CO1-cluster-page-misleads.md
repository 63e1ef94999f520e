# CO1: the console's cluster page showed outdated or ambiguous data

Status: fixed

- **Found by** an independent model test in a browser.
- **Symptom.** A deleted tenant's usage looked like the next tenant's, and linked to it. The usage had no time, stayed blank for 60 s after one failure, and the next status cleared that error. After a visit to Data, the notice named an earlier takeover. Without a sequencer, the nodes stayed "connected" and the error was out of view. The sequencer and lost nodes had no zone, and a limit above 2^53 was rounded.
- **Cause.** The page ignored `is_deleted` and the zones, its polls shared one error, and it forgot the last status with each visit. `JSON.parse` rounds large integers.
- **Fix.** Each poll keeps its own error, which stays in view, and repeats after at most 2 s. The nodes are "unknown" while the status fails, and the last status outlasts a visit. The admin history keeps an integer's digits, in a browser that has `JSON.rawJSON`.
- **Test.** `tests/python/test_console_cluster.py`, whose six tests failed without the fix.
