# D2K4: behind HAProxy, a slowly read Python stream stalled the client's other calls

Status: fixed

- **Found by** an independent model test of the clients, as a lead. It repeated with HAProxy 2.6 for a replay and for a watch, and not with nginx.
- **Symptom.** About 4 of 10 gets took 1.2 s, and each time the client dropped its connection with every call on it.
- **Cause.** HAProxy sends one client's calls to a node over one connection, and forwards nothing of it while one call's window is full. The pipeline looked silent.
- **Fix.** When a probe or a stream is late behind a proxy, the client cancels the streams whose window is full. Each resumes at its next read.
- **Cost.** Such a get still takes 0.3 s, and the stream receives up to 4 MiB again. A connection for each stream would avoid both, but a client may have thousands of watches.
- **Test.** `test_unread_replay_does_not_block_the_pipeline`.
