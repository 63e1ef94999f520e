# HG89: one 404 of a proxy made the follower report an intact copy as damaged

Status: fixed

- **Found by** an independent model test of the fix of WA41, of which it was a regression.
- **Symptom.** A proxy answered 404 for 0.3 s during the audit. The recoverable txid was 0 until the next audit.
- **Cause.** The audit looked objects up with HEAD, whose 404 has no error code.
- **Fix.** A GET of one byte confirms the absence. Only `NoSuchKey` counts there, and any other 404 is retried. The promotion's lookup of layers shares that code.
- **Cost.** One GET for an absent object.
- **Test.** `follower_reports_no_damage_for_the_404_of_a_head_alone`.
