# NO2: a manifest with another manifest's bytes was served

Status: partly fixed

- **Found by** an independent model test of the operator's tools.
- **Symptom.** After something outside replaced the current manifest by an older one, acknowledged keys were 404. The next image made the loss permanent.
- **Cause.** A manifest holds neither its name nor its shard, and only `verify` compared its watermark with the log's.
- **Fix.** Replicas, indexers and the collector refuse a manifest that does not end at the log's watermark, as `data_corrupt`.
- **Remains.** The bytes of another shard's manifest with the same watermark still pass, and so do those of a closed window with the same txids.
  Detecting them needs the name inside the object.
- **Test.** `manifest_with_the_bytes_of_an_older_one_is_corrupt`.

`test_manifest_with_bytes_of_another_shard_is_refused` in `tests/known_issues` shows what is still open, as an expected failure.
