# Overlapping the cache misses of a batch

## The problem

At multiple 2 the request threads took 10.1 cores. Scans had 2.55 of them (70 µs each) and gets from the tail or the layers 1.33. Opening a cursor follows about 15 pointers in each
of 5 or 6 runs, and on the test machine a dependent miss costs 340 ns against 6 to 23 ns for an independent one ([cpu-per-request.md](cpu-per-request.md)). Only the search inside
the blocks ran in lockstep.

## Options

| Option | Result |
|---|---|
| More lockstep loops: over files, block indexes and shortcuts | Not built. Each needs a second copy of its search, and none helps a get |
| A radix table in front of each block index | Not built: an estimated 0.15 cores, since large tenants still need a search |
| A cache of the key lists of scanned ranges, with values from the row cache | Not built: an estimated 1.3 cores, but every put must maintain it, and data larger than memory would pay for both paths |
| Writing new values through to the row cache | Not built. A hot key has up to 180 uncommitted versions, and a takeover discards some |
| **Lookups as coroutines that take turns** | Chosen |

A lookup prefetches and awaits `wait_for_prefetch`. This had been rejected once because it seemed to need a second kind of `Pending` in every read path. The waker removes that need:
the call yields only to one marked waker, and is ready under any other, so `now_or_never` and ordinary tasks still see one kind. The lockstep search was deleted.

## What it gained

Cores at multiple 1.5 with 2 million keys, one profile each. The machine's speed drifts: unchanged functions took 12-30% more in the second.

| | Before | After |
|---|---|---|
| Request threads | 7.96 | 7.65, or about 6.6 at the first run's speed (estimated) |
| A scan | 70 µs at multiple 2 | 54 µs |

The second profile also has row cache hits that are encoded without a reference count. The expectation for a scan was 35 µs. Its tail lookups still miss one after another, because neither
the hash table nor the B-tree exposes an address, and its 21 kB of values are bound by throughput: prefetch instructions are 1.0 core of the request threads.

| Tried for those values: ns to copy 1.1 kB from a cold 2 GiB, in batches of 24 | |
|---|---|
| No prefetch | 410-446 |
| Every line, with the hints T0, T1, T2 or NTA | 111-178, with no difference among them |
| The first four lines, or every second line | 273-330 |
