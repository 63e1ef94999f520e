# RI2: a backup no longer has the live store's object `store`

Status: fixed

**Verdict in release 0.4.** A backup copies `store` unchanged, since it holds no signing key ([cluster-secret.md](../cluster-secret.md)). A backup that release 0.3 made still has a secret of its own. `test_descriptor_from_backup_repairs_live_store` is now in `tests/python`.

The rest describes release 0.3.

**Found by** an independent test of the fix of [S4](S4-backup-holds-the-secret.md).

**Symptom.** After a lost `store` was copied from a backup, as the manual advised, a restarted node could not join, every tenant token was refused, and the live store had the backup's secret.

**Cause.** A backup of format 3 has its own secret, and the manual and the start's error still described the old repair.

**Fix.** Only those changed. The old repair cannot work again: a backup from which the secret can be recovered is S4. The manual now names the object's previous version, or else the `store` of a scratch copy of a backup,
whose secret nobody else has. With that and the accepted issuer, the store's tokens work again.

**Cost.** Without bucket versioning, this repair needs a restart of every process, and ends the tokens of earlier releases.

**Test.** The procedure was run on real processes. `tests/python/test_backup_tokens.py` covers its last step.

**Why no fix is possible.** If the secret can be derived from a backup alone, its readers can sign for the live store, which is S4. Encrypting it needs a key outside the bucket, and keeping the object itself there does the same.
A second copy in the live root would help only if a single object is lost, and was not built. The guarantees assume that only logkv deletes objects.
A running sequencer could create the object again from memory, but could not tell a loss from a root that an operator empties for a restore.

`test_descriptor_from_backup_repairs_live_store` showed it as an expected failure until release 0.4.
