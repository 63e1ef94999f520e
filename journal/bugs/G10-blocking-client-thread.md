# G10: the blocking client iterated arguments on its own thread, and mistook a child for its ancestor

Status: fixed

- **Found by** an independent model test of the clients.
- **Symptom.** `get_many` of a generator over a scan or a SQLite cursor raised, and a slow generator stopped every client of the process. A child
  with an ancestor's process ID waited for a thread that it did not have.
- **Cause.** Arguments were passed to the background loop as they were, and that loop was found by process ID.
- **Fix.** Lazy collections are loaded on the caller's thread. A process is identified by its ID and its number of forks.
- **Tests.** `test_lazy_arguments_run_on_the_callers_thread` and `test_child_with_the_process_id_of_its_parent_has_its_own_thread`. The test of
  finalizers used a generator to run code on the client's thread, and now uses a value's `encode`.
