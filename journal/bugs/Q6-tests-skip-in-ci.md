# Q6: tests could skip unnoticed

Status: fixed

- **Found by** a model's review of the tests.
- **Symptom.** Without Chromium or `promtool`, their tests skipped even with `CI` set. Without nginx, and without `CI`, its tests passed in silence.
- **Cause.** Each skip had its own condition. The test harness discards `eprintln!` of a test that passes.
- **Fix.** With `CI` set, a hook in `tests/python/conftest.py` fails every skipped test. The nginx tests write their notice past the harness.
- **Check.** `CI=true pytest` of those tests with the programs off `PATH` fails, and skips without `CI`.
