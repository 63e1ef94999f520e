# W2: a client follows an address into another store

Status: fixed

Release 0.4 replaces the identity below by a [claim and a txid](../txid-ranges.md#clients), which also covers a clone.

**Found by** an independent test of the clients, in which a backup's node got the port of one of the original's.

**Symptom.** The copy acknowledged 5 of 12 puts. With a wrong advertised address, `export` wrote another store's history.

**Cause.** The token was the only thing that tied a client to a store, and the admin token is often the same on several.

**Fix.** A node sets the store's [identity](../store-identity.md) on each gRPC response. A client keeps the first, which is from a configured endpoint, and sends it with each later call.
A node of another store refuses the call before it reads a message. The code is `unauthenticated`, which both clients already treat as a reason to leave an advertised node,
and as final from a configured one. A field in `Topology` would not have sufficed: the client would learn of the mistake only from the response to a write.

**Cost.** A client must be created again after a restore. Clients of release 0.2 and plain HTTP send no identity.

**Tests.** `crates/logkv-server/tests/api/store_identity.rs` and `tests/python/test_client_store_identity.py`.
Without the Rust client's header and its check of responses, a put reaches the other store. Without only the header, a tenant's deletion does.
