# CO2: the console's data page was billed to the tenant, and mishandled stopped views and the floor

Status: fixed

- **Found by** an independent model test in a browser.
- **Symptom.** An operator's idle tab was billed to the tenant at about 1 read/s, and took one of its watches. In a stopped view, a live change led to "The key has no version", and Back opened a later txid. The slider kept its start after the floor had moved, and an export that started at the floor did not say so.
- **Cause.** A node counted and limited a request by its tenant, whatever its token, and the page confirms its snapshot every second. A stopped view's route has no txid, so a link to the latest state loaded no snapshot, and Back loaded a new one. The timeline was loaded once for each prefix.
- **Fix.** The console sends the header `logkv-console`. With a token for all tenants, such a request is not billed, and its watch is outside `watch_count`. A live change's link loads a snapshot. A history entry whose stopped view is no longer loaded
  opens its txid. The page checks every 5 s whether the slider's start has expired, and names the floor at which an export starts.
- **Rejected.** Billing no read of the admin token: applications use it too.
- **Cost.** One empty replay every 5 s for each tab. The tab's reads still pass the tenant's `reads_per_s`, which protects the replica.
- **Tests.** `tests/python/test_console_data.py`. Each failed without the fix.

**Verdict of an independent model review.** The console's free reads are the fix of this bug, and no narrowed promise. A node cannot verify the header, so any holder of a token for all tenants can send it. No tenant's token can.
