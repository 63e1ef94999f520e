# Why the full-size cluster did not recover

[Run 10](full-size-runs.md#run-10-the-full-size-with-the-loops-of-overload-removed) never became normal after a zone's loss, and needed 116 s after a restart. Its metrics had the causes.
Each figure below is one run on a shared machine, and none of the changes has run at full size yet.

## Writes waited for the task that writes to the socket

The nodes' own mean time for a write was 3 to 6 s on the overloaded nodes, and 0.25 s on the others. Most of their failures were `unavailable`, and so had never been sent. The control's two hops to such a node took 17 to 28 ms,
so the network was no limit. The writes waited in the node's lane, which carried 4 to 12 MB/s.

The task that writes to the socket ran on the request threads. One turn moves at most the lane's queue, which was 1 MiB, and a socket takes only its window and 128 KiB more. So the lane's rate was one turn for each pass through the threads' queue.
The probes' small writes were fast because the lane is fair between tenants. The queue had no deadline but the write's whole timeout, and the node's overload control did not see it.

| Attempt to reproduce it on a node with one core | Result |
|---|---|
| Two clients, with values of 2 or 6 kB | No wait: each connection is one task, so the backlog stays in the sockets and the threads' queue is short |
| The same with socket buffers of 128 or 256 KiB, or a limited link | The same |
| **24 clients, 4,000 watches and buffers of 512 KiB** | Writes of up to 10 s |

| Option | Verdict |
|---|---|
| A larger queue for the socket | Rejected. The socket still takes one window in a turn, and queued writes can no longer be refused |
| The stream threads | Not built. Their tasks take milliseconds, which the fast log cannot afford |
| **The control thread** | Chosen. The node's mean time for a write fell from 250-520 ms, and 1.8 s at the end, to 220-350 ms. That thread uses 0.03 to 0.06 cores more, part of which the request threads save |

## One queue with deadlines for writes

The lane's own fair order is replaced by the sequencer's queue, so one type serves the connection, the upload window and the shards' rates.

- A write may wait for half of its remaining timeout. The node sends that timeout along, so the constant of 5 s for the window is gone.
- A queue that stays full would keep every write of its heavy tenants waiting that long. So once a tenant's write expires although that tenant had turns throughout, its writes wait for only 1 s.
  Without the condition on turns, the first expiry after a stall would refuse four seconds of writes that could have committed.
- A batch takes the turn of its first tenant. Only after a second of congestion is it divided by tenant, since a message for each write costs more.

`logkv-simulator 3 --capacity` showed a full link on which every write failed for 17 s, since each committed after its client's timeout of 3 s.

| Build | Its recovery; the bound is 15.8 s |
|---|---|
| Before | 18.2 s |
| With the deadlines | 16.2 s |
| And with the [feeds' credit](write-rates.md#credit-from-the-feeds) scaled to that mode's load; the segments' size too | 16.2; 17.2 s. A wrong guess, and not kept |
| **The deadlines, and 128 KiB instead of 1 MiB queued for each socket** | 7.2 s |

The sequencer's inbound link was full too. Twelve connections held 8 s of it, where a write can no longer be refused and its timeout does not run. The smaller queue needs the control thread, which refills it at once.

## A returning replica copied its peers' hot rows for minutes

Of 64 shards, 22 had three warm replicas 155 s after the zone's return, and four 130 s after the restart. A replica counted as warm only once it had read up to 131,072 hot keys of each serving peer. A node did that
for one shard at a time, at about 8,000 keys a second, so it needed up to 8 minutes. Two thirds of those keys were for the other replicas' tenants. Meanwhile one replica of each shard served the peak, which also explains much of the uneven load.

The mechanism is deleted. A serving replica misses 20,000 to 30,000 times a second, on exactly its own keys, and every client sends the reads that a disk refuses to another replica. Its gain had never been measured.
A limit of a few seconds for all shards together was the alternative. It would have filled the cache no faster than serving does.

## Disks made healthy nodes slow

Eleven of the twelve withdrawals for a disk after the restart were for mean delays of 16 to 45 ms, which one stall of about 300 ms causes. The limit is now the 100 ms at which a disk refuses reads.
Waiting until a delay outlasts the meter's window would have prevented about half of them. The price is that a disk with a constant delay below 100 ms keeps its reads until it refuses some for 5 s.

## Failed: passing a busy node's excess to another replica

While the zone was cut off, three of the eight nodes mostly answered gets within 10 ms, and the others refused up to 12,000 requests a second each. The Rust client leaves a replica that is slow to answer, but a node with an overflow queue
answers its light tenants promptly. So a refusal for overload got the mark of a disk's refusal, on which the clients try one other replica, also for the requests that the Rust client refuses itself.
In the same build, a wait of 0.4 s resumed an overload for 5 s after its end, against the seconds with a high p99.

One node had one core and another four, and 576,000 requests a second were offered. The last four runs alternated, at a load average of 70 to 130.

| | Without | With both |
|---|---|---|
| Mean goodput, thousands | 543, 557, 438 | 400, 490, 477 |
| Successful gets of the least active half | 100%, 100%, 96% | 96%, 95%, 95% |
| Seconds with a get p99 above 0.5 s | 7 of 20, 6 and 5 of 14 | 11 of 20, 4 and 10 of 14 |

So neither was kept, and they were not measured apart. In the run that was examined, the large node became overloaded too, although it had an idle core, and the small one got more gets than before.
The guesses are that a node which sheds looks fast to the client's balancer, and that one pipeline's task, and not the node, was the large node's limit.

## Left

- **The reads' mechanisms are still separate**: the overflow queues, the timer's detector, the backlog's pacer and the semaphores. One permit for each request is not built.
- The goodput under overload is no more level than in [overload.md](overload.md#the-overflow-queue).
- With 256 shards at the peak, the tails use 55% of their bound, since each waits 5 s for its flush. A takeover then passes the 60% from which rates apply, and refuses writes. Tails should flush earlier as their sum grows.
- With 20,000 tenants on a node of one core and four times its capacity, gets waited 2 s in the sockets for the first 5 s. The limit spares the tenants below the mean, who alone may exceed the capacity there. That was not traced.
- [RA1](bugs/RA1-light-tenants-wait-near-the-tail-bound.md) and [RA2](bugs/RA2-full-node-links-fail-reads.md) remain. For RA1, a floor of the rate that follows the tail's free bytes was rejected on paper: a flood of small writes
  would take that floor too, and with it the capacity that a stalled shard must leave to the others. The floor needs each tenant's share of the tail.

## The two reproductions on a quiet machine

Three runs in a row of 6c734082's code, without link-time optimization: the sequencer's pause took 5, 5 and 4 s against its limit of 10, and the restart with empty disks 13, 7 and 12 s against 31.
