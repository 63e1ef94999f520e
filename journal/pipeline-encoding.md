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

## Direct encoding of the common messages

With that, the generated code still took 1.9 cores at multiple 1, on both ends together. It allocates two strings for each get, grows the list of a batch by doubling, reads
through a generic buffer, computes each nested length once per level, and clones each value's handle, which is two atomic operations on a line that other threads share.

| Option | Notes |
|---|---|
| Another protobuf library with borrowed views | Not built. The public Rust types are the generated ones, so there would be two sets |
| A private wire format for the Rust client | Not built. Other languages' clients would keep the cost |
| **A direct path for gets, puts and scans in the usual field order** | Chosen: 0.6 cores. Anything else, errors included, falls back to the generated code |

The cost is a second copy of a few field numbers. A property test compares both paths on valid, changed and truncated batches, so a change of the `.proto` file that the direct path misses fails it.

## Reading responses without a copy

Tonic's decoder appends every HTTP/2 frame to a buffer of its own, which at multiple 2 was 1.9 GB/s and 0.22 of the generator's 5.9 cores. The client now calls the connection directly, and
returns a frame that holds a whole message as it is. Requests are framed in place too. The copy left the profile; the generator's total did not measurably change, since the first touch of
each line moved to the decoder. The node still uses Tonic for requests, which are a seventh of the bytes.
