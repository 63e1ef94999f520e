# N4K2: an import that resumed another store's journal was never fenced

Status: fixed

- **Found by** an independent model test of the clients, on the running programs.
- **Symptom.** The import of one file was interrupted on two stores. On the second, its delayed transaction overwrote a later import.
- **Cause.** The second run kept the journal's first record, which names the first store, so commands on the second store skipped its attempts.
- **Fix.** An import does not resume another store's journal. It leaves a copy, from which the next command on that store fences, and starts from the first line.
- **Cost.** The import into the first store also starts from the first line.
- **Test.** `import_with_the_journal_of_another_store_is_fenced_on_both_stores` in `tests/cli/undo.rs`.
  Without the fix, its late transaction commits.
- **Since release 0.4,** a [fence in the log](../bulk-fences.md) replaces this fix and its test, and a journal names no store.
