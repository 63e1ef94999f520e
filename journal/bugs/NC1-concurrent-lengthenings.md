# NC1: two concurrent lengthenings shortened a retention

Status: fixed

- **Found by** reading, and confirmed by an independent test of the core.
- **Symptom.** From 5 s, calls for 1 h and for 6 s both succeeded without `destroy_history`, and left 6 s.
- **Cause.** The node compared each with the committed retention.
- **Fix.** The sequencer compares it with the state that its record follows ([settings-requests.md](../settings-requests.md)).
- **Test.** `second_of_two_concurrent_lengthenings_cannot_shorten_the_first`.
