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
