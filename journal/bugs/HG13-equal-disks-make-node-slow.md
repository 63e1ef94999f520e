# HG13: on equal disks, a node stays `slow_node` for ever

Status: open

- **Found by** an independent model test of the placement with the state on disk.
- **Symptom.** All disks take 10 ms for a read, and one node reads its disk while the others are idle. It stays `slow_node`, so `status --check` blocks every documented restart.
- **Cause.** From reading: a node probes its disk only for 5 s after a read, or while it is slow. Otherwise it reports a delay of 0, which `find_fault` takes for the others' median.
- **Test.** `test_few_gets_do_not_make_node_with_equal_disk_slow` in `tests/known_issues`, an expected failure.
