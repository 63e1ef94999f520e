# How many reads a node keeps in a disk

## Problem

The depth followed the device's latency, from 16 to 256 ([disk-read-path.md](disk-read-path.md)). A read counts until its thread takes the completion, so a late thread, a slow device and the node's own
queue all look alike. [At full size](full-size-runs.md) the depth fell to 16-21 whenever the host's disk or the node's cores were busy. The node then refused reads that its disk could have served, and their retries kept it busy.
The slower drain after a sequencer's kill on saturated cores had the same cause: no replica lagged, but the depth was 16-30 against 25-68 in release 0.5.

## Options

| Option | Verdict |
|---|---|
| A depth from the highest measured rate, as in BBR | Not built. A node that has never needed more than 19,000 reads a second would have too little once its device is slow |
| A guaranteed rate, by not counting old reads | Not built. A node needs 38,000 a second at twice the peak, and one of three on a saturated disk gets 30,000. No rule on latency separates the two |
| A constant 256 | Built, and **it collapsed** with three nodes on one saturated disk; see below |
| Lowering the depth when the kernel's queue is full | Not built. With `RWF_NOWAIT`, Linux 7.3 reports that as `EAGAIN`, but a kernel that blocks instead needs a second signal |
| **A constant 192, divided among the nodes on the disk, and at most 64 for a tenant** | Chosen. Nothing that an overload changes can lower it |

A read within both depths starts without entering the fair queue, which also saves that queue's hash table and heap for each read.

The latency still decides whether the device is congested, and so the background's share. That share grows while writes have a backlog, so a wrong decision corrects itself.

## The price

No read overtakes another inside a device. These are the longest times in the scheduler's model of a device, at twice its capacity, as its tests bound them:

| Device | Controller | Constant, one heavy tenant | Constant, 100 heavy tenants |
|---|---|---|---|
| 100,000 reads/s, one node | 2 ms | 1 ms | 2 ms |
| The same, three nodes | 2 ms | 2 ms | 2 ms |
| 160,000 reads/s at 1 ms, one node | 3 ms | 2 ms | 3 ms |
| 16,000 reads/s at 1 ms, three nodes | 7 ms | 7 ms | **13 ms** |

So a light tenant waits longer than before on a small disk that many others overload. One tenant also cannot fill a device with a high latency: it gets 64,000 reads a second at 1 ms.
In the same model, 80,000 reads a second now pass without a wait when each completion becomes 2 ms later, and 18,000 when it becomes 10 ms later.

## The kernel's queue

The test machines' disks have 256 requests. In a C program, five processes with 120 reads each had about 22 kernel threads each, and a read took 10.5 to 13 µs of CPU time. One process with 64 took 4 to 6 µs.
The nodes behave worse. With three on one saturated disk, on 12 cores of a busy machine, at multiple 0.22 with 600,000 keys and 16 MiB each, one run each, from second 12 to 24:

| Depth of a node | Successful gets; scans | Get p50; p99, ms | Failures | Disk reads/s |
|---|---|---|---|---|
| The controller (3b5b586c) | 81%; 55% | 39; 428 | The disk's refusals | 62,000 |
| 256 | 54%; 53% | 532; 2,720 | `the node is overloaded`, also for cached gets | 59,000 |
| **64** | 81%; 56% | 163; 872 | The disk's refusals | 68,000 |

The disk's capacity varied with the machine's other work, so only the kind of failure is established: a fourth run at 64, with the earlier redirection, had 92%, 78%, 72 ms and 485 ms at 79,000 reads a second.
At 256, a quiet machine also answered only 40 to 61% of the gets at multiple 0.35, in four runs with a p50 of 82 to 86 ms. Hence `--nodes-per-disk`. A node cannot see who else uses its disk, so nodes that share one without that option keep this weakness.

## The gets' p99 on a saturated disk

It was 166 to 175 ms, against 93 to 124 in release 0.5 ([cost-of-release-0.6.md](cost-of-release-0.6.md)). The guess was the redirection of refused reads: when all disks are full, such a read waits in a second queue, on a replica
whose rows and footers are cold for its tenant. The client now skips a replica whose disk has refused a read in the last 0.5 s.

To give both variants the same machine, two clusters ran side by side on 6 cores each, at multiple 0.08 with 500,000 keys. An experimental depth of 2 or 3 stood for the full disk.

| Depth | Always redirected: successful gets; p99, ms | Not to a refusing disk |
|---|---|---|
| 3 | 97.8%; 156 | 98.6%; 86 |
| 3, barely full | 100%; 25 | 100%; 14 |
| 2 | 56.7%; 6,193 | 60.7%; 1,507 |
| 2 | 65.3%; 913 | 66.4%; 226 |
| 2, while other programs took the cores | 25.6%; 16,581 | 25.4%; 15,008 |

So the redirection raised the p99 and saved no read. On a quiet machine, the p99 was then 115 to 132 ms against 58 to 131 in release 0.5, and the p50 had doubled ([runs](cost-of-release-0.6.md#what-is-worse)). [The miss path](miss-path.md#second-round) has since restored the p50.

## Nodes that share a disk

They now divide 96 reads instead of 192, since each adds its own background window of up to 2 MiB to the device's queue. In the model, the light tenant's bound on the small disk is 7 ms again.
A node that has such a disk to itself still keeps 192 reads in it, which is 12 ms. [miss-path.md](miss-path.md#each-changes-gain) has the runs. The doubled median was not the depth's fault.
