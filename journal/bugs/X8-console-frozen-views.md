# X8: the console misnamed frozen views, and kept a revoked token's data

Status: fixed

| Symptom | Cause | Fix |
|---|---|---|
| The link of a view that *Older versions*, *More keys* or *Follow* had frozen opened the latest one | Only a typed point reached the URL | The URL has the snapshot's txid for as long as the view is frozen |
| On a quiet prefix, the slider showed "now" for an old txid | A txid had the time of the prefix's next transaction, and there was none | Ten time lookups bisect the slider's positions. Only a [confirmed](N4K3-console-latest-without-sequencer.md) latest view has the last position |
| A revoked token's data stayed on the page | Only an HTTP status signed out, and a watch ends with an error event. A page without a watch made no request | One function converts every error. Each page also has its token checked every 5 s |

Making the frozen txid part of the route was rejected: *Show* and the selection of another key would then stay in the past. So `history.state` marks
the parameter, and the route ignores it until the page is loaded again.

**Tests.** `tests/python/test_console_freshness.py`, in Chromium.

## Txids between epochs

The versions list searched backward in windows of txids, whose starts fell into the gaps that the store now refuses.

| Option | Verdict |
|---|---|
| Correct each refused txid from the error | Every page load would count as refused reads |
| Growing windows of time | Three requests for each window, so about 21 for a key that changes daily (an estimate). A window after a quiet period can include a burst of any size |
| Read the key at each version's txid less 1 | Chosen: at most 21 requests without values, and then one replay of exactly the page. A live refresh starts at the previous page's start, and needs no search |

No read returns a deletion's txid, so that is found by bisecting time, 32 versions at a step. The test is `test_no_request_names_a_txid_between_two_epochs`.
