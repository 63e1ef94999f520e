# N5O4, N5O5: the status reported a false node loss, and dropped a real one

Status: fixed

- **Cause of N5O4.** Nodes leave a paused sequencer. When it resumed, it recorded them as lost before they could reconnect.
- **Fix.** A sequencer that has started, or finds a gap between two of its own updates, reports no loss until the nodes have had time to connect.
- **Cause of N5O5.** The roster forgot a node at its SIGTERM, so its return counted as a new node, which replaced a lost one.
- **Fix.** A stopped node stays in the roster. A new process succeeds the absent node with its URL, else the one whose shards it has cached, else the last that left its zone.
- **Tests.** The scenarios "a pause of the sequencer is no loss of a node" and "the restart of another node does not end a loss".
