# H17: no key expired while its indexer prefetched

Status: fixed

- **Found by** an independent model test of the index.
- **Symptom.** After a start with an empty cache, keys outlived their time to live until the whole shard was downloaded.
- **Cause.** Expiry waited for a warm replica, to leave the bucket's requests to clients.
- **Fix.** It no longer waits.
- **Cost.** A cold indexer of a store with timers reads their blocks beside its prefetch.
- **Test.** `key_expires_while_its_indexer_prefetches`.
