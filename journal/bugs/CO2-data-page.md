# CO2: the console's data page is billed to the tenant, and mishandles stopped views and the floor

Status: open

- **Found by** an independent model test in a browser.
- **Symptom.** An operator's idle tab is billed to the tenant at about 1 read/s, and takes one of its watches. In a stopped view, a live change leads to "The key has no version", and Back opens a later txid. The slider keeps its start after the floor has moved, and an export that starts at the floor does not say so.
- **Cause.** From reading: a node counts and limits a request by its tenant, whatever its token, and the page confirms its snapshot every second. A stopped view's route has no txid, so a link to the latest state loads no snapshot, and Back loads a new one. The timeline is loaded once for each prefix.
- **Test.** The six expected failures of `tests/known_issues/test_console_data.py`.
