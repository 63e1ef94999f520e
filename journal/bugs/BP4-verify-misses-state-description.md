# BP4: `verify` passed without a state run's `.state` object

Status: fixed

- **Found by** an independent model test of the operator's tools.
- **Cause.** A manifest holds a small run's description inline, so nothing read the object. It also has the sample of keys, without which deletes make no base due.
- **Fix.** `verify` and `backup` read the description and the sample. `backup` omits a state run in which they are damaged, and an indexer whose estimate fails on them builds a new base.
- **Cost.** One GET for each state run.
- **Test.** `state_run_without_its_description_or_with_a_damaged_version_is_reported_and_replaced`.
