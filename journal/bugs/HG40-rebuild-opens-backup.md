# HG40: `rebuild-index` silently made a backup a store

Status: fixed

- **Found by** a model review of the code, as a lead.
- **Symptom.** After `rebuild-index` on a backup, every `backup --incremental` to it was refused.
- **Cause.** The command runs a sequencer of its own, which opens a backup like any sequencer.
- **Fix.** It refuses a backup before it changes anything, unless `--open-backup` is given, and refuses a continuous copy.
- **Not done.** A rebuild that keeps the backup extensible. The next run would reference the source's names of the damaged layers again, so it would also have to replace those.
- **Test.** `rebuild_does_not_open_a_backup_by_default`.
  It failed in a later build without the refusal.
