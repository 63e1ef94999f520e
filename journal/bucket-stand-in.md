# The bucket stand-in

## Problem

Fencing and crash tests need a bucket with an atomic create and durable PUTs. Benchmarks need the latency and request limits of
S3, at about 2 GB/s, on the machine that also runs the cluster.

## Backend

`s3s-fs` checks for existence and renames without a lock, never syncs, and walks the whole directory for each LIST page. So only
the protocol layer of `s3s` is used, over a backend of our own.

| Question | Chosen | Rejected |
|---|---|---|
| Atomic create | A lock per key hash around check, rename and directory sync | `link(2)` alone is atomic, but makes the object visible before it is durable: a hedged duplicate would get 412, read the object back and acknowledge a write that a power loss can still undo |
| LIST | A sorted map of all keys in memory | Walking directories costs the size of `log/<epoch>/` for every page |
| Layout | A directory tree with escaped components and the suffix `.object` | One flat directory limits keys to 255 bytes; plain paths cannot hold both `a` and `a/b`, or `..` |
| `ETag` | Modification time and size | MD5 would cost more than all the copies together (not measured; MD5 runs at under 1 GB/s per core) |
| Request limit | A counter per prefix and second | A token bucket needs a burst size that S3 does not document |

A PUT's body is written and synced during its injected latency, and only the rename waits for the effect time. A GET's chunks are
released at the profile's transfer rate, so the real copy also overlaps the injected time instead of adding to it.

Measured on a shared machine at a load average of 46 on 32 cores: 2.2-2.8 GB/s of PUTs and 3.4-4.0 GB/s of GETs on tmpfs, with
a peak of 144 MB resident. A second run of the 8 MiB case, under `perf` and a load average of 52, gave 1.8 and 2.3 GB/s. A PUT costs
1.6-2.0 CPU seconds per GB, of which `dd` and `rm` alone take 1.0 for allocating and freeing tmpfs pages; 93% of the process's time
is in the kernel. `splice` or `mmap` could save one copy (6% of the PUT profile, 17% of the GET profile), but would mean bypassing
hyper or unsafe code. Neither was built.

## Several machines

| Option | Verdict |
|---|---|
| A proxy in front of several servers | The proxy's link is the same limit again |
| Servers that redirect to the owner | A PUT's body is sent twice, and LIST needs a protocol between the servers |
| The client stripes by name hash | Chosen: no server changes, and each name has one owner, so create stays atomic |

Striping every name looks sufficient but is not. A sequencer writes a checkpoint and then deletes the older ones; a merged LIST can
read one stripe before the write and another after the deletion, and find no checkpoint. Claims and checkpoints are small, so they
stay on the first stripe.

A process with the wrong stripe list would see missing segments, which recovery takes for the end of the log. So each stripe holds
a label with its index and the count, under the name `store`. That also stops a process without the list.

## Reusing files on tmpfs

At multiple 2 the stand-in took 1.8 of the 8 cores that are not reserved for requests, and 0.68 of that was allocating, clearing and freeing tmpfs pages. Writing a new file runs at 1.1-1.25 GB/s
there, and overwriting one at 2.4-3.3 GB/s. So a deleted object's file is kept for the next upload of a similar size, up to an eighth of the stored bytes and 2 GiB. A download holds a shared lock, and a
file that is locked or has another link is not reused. On a disk nothing is kept: deleted data should be gone. Page allocation then took 0.11 cores at multiple 1.5, against about 0.45 (scaled from multiple 2).
