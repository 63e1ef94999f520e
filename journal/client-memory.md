# Memory that clients make a node hold

Each queue had a limit, but a tenant could open thousands: 4,000 unread scans on one connection took over 6 GiB.

| Option | Result |
|---|---|
| Fewer streams for each connection | Rejected. A tenant opens more connections, and unary writes need thousands of streams |
| Close the heaviest tenant's connections | Rejected. Tenants share a proxy's connections, and writes lose their outcomes |
| One pool, of which a tenant may hold as much as is free | Rejected. Unread watches would stop their tenant's writes, and open watches could fill the pool that their batches wait for |
| That rule, with a pool for each purpose | Chosen |

A reservation travels inside the `Bytes` that the connection buffers, so it ends when they are written. A response is checked after it is built, since its size is
unknown before: a refused scan still costs its CPU time. Replay pacing now delays after a batch, because a batch that waited was not counted yet.

One run each of a debug build with `--memory-size 128MiB`, whose hard limit is 2,176 MiB:

| Load from one tenant | Peak resident memory | Another tenant's gets |
|---|---|---|
| 4,000 unread scans | 2,238 MiB | 4 of 4 succeeded |
| 1,000 unread replays | 2,245 MiB | 1,635 of 1,635 |
| 300 stalled bodies of 24 MiB | 2,292 MiB | 1,986 of 1,986 |
| 1,000 unread HTTP watches of nested prefixes, and 20 values of 1 MiB | 95 MiB | All succeeded |

Only 249 of the scans were admitted, so most of the first three peaks is probably freed memory, which is purged at the hard limit.

## Shared encodings

A queued batch holds its text and its gRPC form once, for all watches, and consecutive topics with equal bytes share one batch. A weak reference to the text was rejected,
because fast readers would each encode it again. Each topic still encodes the batch once in order to compare it.

The guess that encoding caused the whole stall was wrong: the other tenant's get still took 1.5 to 2.4 s after each of the first three values, on a busy machine,
and 1 ms after each later one.
The node also lost its sequencer. The kernel's page allocation had 45% of the samples, while 1,000 send buffers filled. With `net.ipv4.tcp_notsent_lowat`
at 128 KiB, those gets took at most 3 ms and the sequencer stayed connected. The node does not set that socket option, since its cost at peak traffic is not measured.
