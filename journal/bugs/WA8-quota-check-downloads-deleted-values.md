# WA8: a quota's measurement downloads the deleted values

Status: fixed

**Found by** an independent model test of the quotas.

**Symptom.** After deleting 500 values of 1 MiB, a tenant at twice its quota was not refused for 70 s, and one far below it was throttled for 60 s.

**Cause.** The growth since the last size came from the public diff, which reads both values of each changed key, in sequential pages of 1 MiB. Only their lengths were used, and the index has those.

**Fix.** The diff has a mode that returns the lengths and reads no value. Its pages are limited by their keys alone.

**Cost.** None was seen. The case above is refused after 7 s.

**Test.** `growth_is_measured_without_reading_values` in `crates/logkv-index/tests/index/cost.rs`.
