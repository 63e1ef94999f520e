# HG13: on equal disks, a node stayed `slow_node` for ever

Status: fixed

- **Found by** an independent model test of the placement with the state on disk.
- **Symptom.** All disks take 10 ms for a read, and one node reads its disk while the others are idle. It stayed `slow_node`, so `status --check` blocked every documented restart.
- **Cause.** A node probed its disk only for 5 s after a read, or while it was slow. Otherwise it reported a delay of 0, which `find_fault` took for the others' median.
- **Fix.** Every node probes while any is slow, and an idle disk reports its last measured mean.
- **Cost.** An idle disk gets 20 reads a second while another node is slow. If the others have never been probed, the first node to read is still slow for some seconds.
- **Test.** `idle_disk_is_probed_beside_a_slow_node_and_keeps_its_mean_delay`. The simulator's disks have no latency, so the whole case was checked only with processes on FUSE files.
