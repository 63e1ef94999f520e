# RK1: a name's second address was never tried if the node of the first was paused

Status: partly fixed

- **Found by** an independent model test of the fix of G8.
- **Symptom.** With one name for two nodes and SIGSTOP for the first, a new client failed after 15 s.
- **Cause.** A paused node's kernel accepts connections. The addresses race only until TCP connects, and each retry began with the first.
- **Fix, in Python.** The client records the address of a connection that fell silent or never got a response, and tries it last.
- **Rejected.** Rotating the addresses at each attempt can cancel the rotation of a resolver.
- **Open.** The Rust client and the command line (`logkv-runtime/src/connect.rs`). No fix was attempted. List each node's own URL instead.
- **Test.** `test_second_address_is_used_if_the_first_accepts_and_never_responds`.

`test_rust_client_tries_second_address_if_first_node_is_paused` in `tests/known_issues` shows what is still open, as an expected failure.
