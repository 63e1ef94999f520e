# HG52: the repeat of `promote --force` refused the substitute claim of its first run

Status: fixed

- **Found by** an independent model test of the operator's tools, on the running programs.
- **Symptom.** The first run could not read a claim, and was killed after storing its substitute. Every repeat failed with "another run has ended the copy's log", and advised `--through`.
- **Cause.** A substitute has 64 bits of the claimant's ID if the log names them. [HG36](HG36-forced-promotion-fails-on-unreadable-claim.md)'s fix recognized only one without a claimant, and its test had no txid gap.
- **Fix.** `is_substitute_for`, beside the code that creates a substitute, accepts both.
- **Cost.** None.
- **Test.** `repeat_accepts_a_substitute_with_the_claimant_from_the_log`.
