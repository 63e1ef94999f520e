# The baseline

The baseline is commit `c185256f72828e8d49ab8ce47a56399c66be4893`, tagged `baseline`: the first one with `logkv bench`. It was not tuned.

```sh
cargo build --release
target/release/logkv bench --workload workloads/peak.toml --multiple 0.5 --duration 120s
```

That run checked 24.6 million values and versions, and the full history of 64 tenants, and found no wrong answer. It missed every
speed limit. The machine had 32 cores and other work at a load average of 30 to 50.

| Operation | Served per second | Success | p50 | p99 |
|---|---|---|---|---|
| Latest get | 101,724 | 36.9% | 12.1 s | 19.9 s |
| Write | 22,397 | 37.3% | 11.9 s | 19.8 s |
| Scan | 3,321 | 36.9% | 12.1 s | 19.9 s |
| Watch delivery | 23,539 | 100% | 12.3 s | 28.0 s |

The load phase took 53 s, in which a standby deposed a healthy sequencer six times. An earlier attempt never finished loading: after two quick
handoffs the nodes stayed connected but were in no view, so nothing was indexed. That cause is inferred from a bug that was found and fixed
at the same time ([simulator.md](simulator.md)).

The baseline's stored format is not that of a release, so its data directories cannot be opened by later commits.
[release-0.1-measurements.md](release-0.1-measurements.md) compares it with release 0.1.0 on an idle machine.
