# Detecting overload on a compute node

A node must refuse the heaviest tenants' reads when it cannot serve all, and nothing otherwise. It counts each tenant's cost per 100 ms in a
fixed array, and under overload lowers one cap on that count. The open question was the signal.

| Signal | Result |
|---|---|
| A limit on requests in flight | Not built. Writes and cold reads wait 200 ms without using a processor |
| The mean wait of a batch for a thread, above 10 ms | Wrong. One stalled thread raises the mean. At multiple 1, with idle cores, it refused 0.04 to 38% of the gets, and refusing did not shorten the stalls |
| **80% of an interval's batches wait more than 5 ms, for 3 s** | Chosen. No refusal in the same runs. With 0.3 s, the backlog after each handoff counted as overload, and 0.7% of the gets failed |

The cost of the chosen signal: a standing queue of 5 ms is already the limit for gets, so under overload the light tenants are served, but not
within that limit.

## The bucket under overload

When the bucket stand-in was starved of CPU, every request passed its hedge delay, each was sent up to four times, and the cluster did not recover for
40 s. A process now hedges at most 8 operations at once: more slow requests than that mean saturation, not a slow replica of the bucket.
