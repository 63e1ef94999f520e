# DL2: one refused flush made the indexer commit an invalid manifest

Status: fixed

- **Found by** an independent model review of the indexer, and shown with a proxy that answered one upload with 507.
- **Symptom.** The node aborted, and the shard was `data_corrupt` on every other. `rebuild-index` exited with 0 and committed another invalid manifest.
- **Cause.** A flush and the outputs of finished jobs were one edit, which a refused flush discarded. `Jobs` had already counted the base as committed, and relied on it to keep merges from crossing the due image's txid.
  A merge crossed it, and the window closed inside a delta. Only the state runs were validated before a commit. Reads of the state then skip that delta, so the indexer committed further snapshots at the same txid.
  By reading, a snapshot after the next flush would lack the delta's changes. In the real runs the node aborted first.
- **Fix.**
  - The flush extends the jobs' edit, which is committed alone if the flush fails. No merge crosses the due image, whatever the flags of `Jobs` say.
  - Every upload of an edit is preceded by the reader's own checks of the manifest and of each new window. An indexer whose edit fails them restarts from the committed manifest.
  - `rebuild-index` and `verify` use the last of the snapshots at one txid. Before it commits, `rebuild-index` reads every snapshot, and compares it with the previous one and the log.
    In format 5 it replaces the first that differs and drops the later ones. In format 4 the log cannot withdraw a snapshot, so it fails and names `upgrade-format 5`.
- **Cost.** `rebuild-index` now reads all retained snapshots and its own deltas once more.
- **Rejected.** A copy of the edit for the flush would upload a window's description twice under one name, with a deletion in between. Rewriting a wrong snapshot under its name would work in format 4, but
  nodes and copies remember objects by name.
- **Tests.** `refused_flushes_leave_every_manifest_readable`, and those of `faults/snapshots.rs`.
