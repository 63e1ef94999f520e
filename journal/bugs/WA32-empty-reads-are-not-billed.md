# WA32: empty answers to a read token for all tenants were not billed

Status: fixed

- **Found by** an independent model review of the documents' changes. It is a regression of [WA6](WA6-absent-names-get-usage-rows.md).
- **Symptom.** That token's empty pages, HEADs and 304s were free for existing tenants too. The manual promised that each answered read counts, and commit c9f2e563 had added the exception.
- **Cause.** A node cannot tell whether a tenant exists, so commit 7e94cf3d counted none of those answers.
- **Fix.** The node reports them, and marks a row that has no other reads. The sequencer drops a marked row if it knows no usage of that name. The mark is a size at txid 0, so the report stays readable for release 0.4, which bills the row as it always did.
- **Cost.** The sequencer sums its newest segments once more for each record. While a successor has not yet counted a tenant's very first write, it drops that tenant's marked rows.
- **Test.** `test_empty_answer_to_a_token_for_all_tenants_is_billed` in `tests/python/test_usage.py`, which failed without the fix.
