# Repeated `rebuild-index` stopped the flushes

Status: fixed

- **Found by** an independent model test, as backups that reported unindexed shards once they were started.
- **Symptom.** While the command ran every 6 s, no shard's watermark moved for 80 s. Each backup held that tail, and indexed it within seconds of its start.
- **Cause.** An indexer learns of a rebuild when its flush is refused. It then waited for 1 s and a whole flush interval, by which time the next rebuild had committed.
- **Fix.** A restarted indexer flushes at once.
- **Test.** `repeated_rebuilds_do_not_stop_the_flushes`.
