# HG125: a follower takes a corrupt read of its destination for another store

Status: open

- **Found by** an independent model test of the operator's tools, with a proxy that changed the destination's responses to GETs for 8 s. Release 0.4 has it too.
- **Symptom.** The follower exits with "the destination holds … of another store; expected an empty root". Both buckets are intact, but nothing is copied until a follower is started.
- **Cause.** The follower stores a manifest that the destination already holds, and the bucket client reads the occupied name to compare the bytes. `create_object` in `maintenance/copy/transfer.rs` takes one differing read for another store's object, and that refusal is final.
- **Remedy.** Run the follower under a supervisor that restarts it after a failure.
- **No fix was tried**, since it was found just before the release. Left to try: a manifest's name has its checksum, so bytes that do not match it are a corrupt read, which can be retried.
- **Test.** `test_follower_survives_corrupt_reads_of_a_manifest_in_its_destination` in `tests/known_issues` is an expected failure. It passes if the proxy changes nothing.
