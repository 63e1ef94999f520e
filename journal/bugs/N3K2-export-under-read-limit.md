# N3K2: `export` and `audit` of 100 keys failed under a low `reads_per_s`

Status: fixed

- **Found by** an independent model test of the clients, on the running programs.
- **Symptom.** At 2 reads/s, both exited with 7 after 15 s.
- **Cause.** 32 concurrent pages competed for the limit, and the first that was throttled for its timeout ended the command.
- **Fix.** That of [N3K1](N3K1-pages-time-out-behind-each-other.md): such a page is repeated alone.
- **Cost.** The command still starts with pages of one row, so it is slow under such a limit.
- **Test.** `throttled_pages_are_read_alone` in `src/commands/bulk/read_retry.rs`.
