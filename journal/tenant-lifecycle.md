# Deleting a tenant, and a retention for each

All tenants share segments and layers, which are immutable for 90 days. So neither feature can remove bytes at once. Both are rules about
what may be read, and must hold on 500 nodes whose settings arrive at different times. Only the chosen options were built; the others' costs are estimates.

## Deletion

| Option | Why not |
|---|---|
| Log a delete for every key | 100 million keys take 14 minutes at the peak write rate. It is not atomic, and history stays readable |
| Hide the versions below the deletion's txid | Gets, scans, diffs, the row cache, dead ranges, conditions and every later feature each need the comparison, and one omission leaks data. A scan of the new tenant crosses all old keys until the next image, 6 days later |
| An encryption key for each tenant | It would erase at once, but the keys need a mutable store with its own backups, and every read a decryption |
| **A new stored name, `NAME.N`** | Chosen. Below the session, old and new are unrelated tenants |

The stored name keeps the hash of the public name. Clients then route as before, and a request ID is still deduplicated across the deletion.

The first design had only a control record. That breaks snapshot reads: a record has no txid, so one txid would show the tenant before the record and
nothing after it. The deletion became a transaction that deletes the empty key, which no client can write. That also solved four other problems:

- It has a request ID, so a retry after a handoff cannot delete the name's next tenant.
- It marks an idle shard as changed, so the shard gets an image.
- It is the tenant's lowest sort key. An image drops the tenant without reading any setting, and `verify`, `rebuild-index` and splits needed no change.
- It reaches the dispatcher in log order. Without that, a progress mark could carry a watch past the deletion, and its client would resume in the
  new tenant with a cache of the old one.

### The feed overtakes the view

A node learns of commits on two connections, and of settings on one. A read at a txid that only the feed had confirmed could use the old stored
name. Such a read now needs the txid from the control connection (`settings_txid`), and otherwise takes a barrier. A watch does the same when it subscribes.
Rejected: delaying the feed until the view arrives, which would add to every watch's latency.

### Caches

Eviction alone gives no bound. The row cache keeps a row until it is full, and the disk cache's one file keeps freed bytes until it reuses them.
So a node removes deleted tenants' rows, and zeroes its free space 100 times per retention, within 1% of its time. At first it did so only after a tenant's deletion,
but a deleted key needs it too. Zeroing at every eviction would double the disk's writes.

## Retention

| Option | Why not |
|---|---|
| Resolve "now minus the retention" for each read | Reads at a txid would need a sequencer, and a longer retention would bring history back |
| A floor for each tenant in the log | 40,000 short retentions are 20,000 updates a second, for each of 500 nodes |
| **A floor for each class of retentions** | Chosen. Rounding up to 9 significant bits of seconds leaves at most 4,096 classes up to 90 days |

With 40,000 tenants that were each deleted and have a different retention, the settings encode to under 2 MB, and a change to under 100 bytes
(`forty_thousand_retentions_have_few_classes_and_small_diffs`). Every checkpoint holds the former.

A get looks in none of these maps. It tests one bit of a Bloom filter of deleted names, and compares its txid with the highest floor of any tenant.

Not done: a tenant's short retention does not remove its old versions from the layers. The log would keep them for the store's retention anyway.
