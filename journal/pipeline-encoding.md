# Encoding pipelined responses

The first pipeline queued response messages, and the connection's task encoded them through tonic. In a profile at multiple 1, `memmove` took
1.2 cores of the nodes and the allocator 1.7. Values were copied on another core than the one that had read them, into a buffer that grew by
doubling, and everything was freed by a thread that had not allocated it.

| Option | Notes |
|---|---|
| The generated service (first version) | As above |
| Encode early, and pass the bytes through tonic's encoder | Not possible with the generated service's types, and one more copy |
| **Encode on the reading thread, into a framed buffer that goes to HTTP/2 as it is** | Chosen. Concatenated protobuf fields are one message, so small buffers merge by appending |

The same change starts one task per batch instead of two, and takes a shard's index from the routing table without a lock.

The gain was less than expected. Nodes used 11.45 cores before and 11.41 after, in single runs on a shared machine that were both limited by
the tail's lock ([tail-locks.md](tail-locks.md)), so they do not show it. Afterwards, encoding responses took 0.5 cores in the profile.
