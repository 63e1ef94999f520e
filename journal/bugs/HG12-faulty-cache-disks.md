# HG12: a stalled, full or unreadable cache disk costs more than its contents

Status: open

- **Found by** an independent model test of disk faults.
- **Symptom.** A node does not start while one of its two disks is stalled. One that starts on a full disk, without `--cache-size`, never caches. A disk that fails every read stays in use and is not reported, so the node downloads its files again and again.
- **Cause.** From reading: `Device::open` and `load_catalog` have no timeout. `compute_default_capacities` takes half of the free space once. Only a failed write calls `record_failure`, and `probe_health` does not read.
- **Test.** `test_node_starts_while_one_of_two_disks_is_stalled`, `test_node_that_starts_on_full_disk_caches_once_there_is_space` and `test_disk_that_fails_every_read_is_reported` in `tests/known_issues`, expected failures.
