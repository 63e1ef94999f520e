# I6: idle pipelines kept their last message

Status: fixed

- **Found by** an independent test of access control and shared resources.
- **Symptom.** Idle pipelines held 4.5 GiB, and their tenant's new requests were `throttled` with nothing in flight.
- **Cause.** tonic's decoder keeps the buffer of its largest message, and a message's reservation lasted until the next header.
- **Fix.** `grpc/request_messages.rs` splits the body into messages, decodes each with a new decoder, and releases its reservation when the next is
  requested.
- **Cost.** One more copy of each request batch. It is not measured.
- **Tests.** `idle_pipelines_hold_nothing_of_their_last_message` in `crates/logkv-server/tests/isolation`. It checks the reservation, not the heap.
