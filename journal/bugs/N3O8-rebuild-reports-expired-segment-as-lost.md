# N3O8: `rebuild-index` reported an expired segment as lost

Status: fixed

- **Found by** an independent model test of the operator's tools.
- **Symptom.** With a short retention, the command failed with `data_corrupt` and the name of a segment, on a store that `verify` accepted.
- **Cause.** The retention deleted segments between the command's reading of the state and its search for the log's end. That search takes a gap after its start for a loss, and only a missing object made the command repeat its round. `verify` and `backup` had the same race, after reading a checkpoint.
- **Fix.** `RetainedLog::find_end` reports a start that the newest checkpoint has expired as a missing object, which all three commands answer with a newer state.
- **Cost.** Two requests before a loss is reported.
- **Test.** `rebuild_reports_no_segment_as_lost_that_expired_meanwhile` in the index tests. It first passed without the fix, because the fixture's segments recorded no committed end. In this test they do.
