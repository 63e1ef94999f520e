# RK1: a name's second address was never tried if the node of the first was paused

Status: fixed

- **Found by** an independent model test of the fix of G8.
- **Symptom.** With one name for two nodes and SIGSTOP for the first, a new client failed after 15 s.
- **Cause.** A paused node's kernel accepts connections. The addresses race only until TCP connects, and each retry began with the first.
- **Fix, in Python.** The client records the address of a connection that fell silent or never got a response, and tries it last.
- **Rejected.** Rotating the addresses at each attempt can cancel the rotation of a resolver.
- **Fix, in Rust.** Every connection of the client and of the servers tries last the address whose connection ended without a byte (`logkv-runtime/src/connect.rs`). While another address is untried,
  a connection fails after 1 s without its first byte, and that time doubles with each failure. With the order alone, the command line took 10 s instead of 1 s.
- **Tests.** `test_second_address_is_used_if_the_first_accepts_and_never_responds` and `address_that_accepts_and_never_responds_is_tried_last`.
