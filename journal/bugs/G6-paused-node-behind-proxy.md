# G6: one paused node behind nginx fails clients

Status: open

- **Found by** independent testing of release 0.2 on the running programs.
- **Symptom.** With one of three nodes paused, `logkv scan` and `logkv history` exit with 7, and a Python watch delivers nothing until nginx's `grpc_read_timeout`.
- **Cause.** Silence is judged for each endpoint, not for each stream (`logkv-client/src/pipeline/driver.rs`, Python's `_connection.py`), and a gRPC `Watch` has no heartbeat.
- **Test.** `test_python_watch_behind_nginx_leaves_paused_node` in `tests/known_issues/test_client_transport.py`, an expected failure. It shows the Python watch.
