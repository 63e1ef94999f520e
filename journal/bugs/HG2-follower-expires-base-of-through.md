# HG2: a follower expired the base of `--through` after its check

Status: fixed

- **Found by** reading the [fix](HG2-promotion-fences-unusable-copy.md) of the other cases, and confirmed on virtual time.
- **Symptom.** `promote --through` fenced the source, and then failed because the txid was below the oldest retained state.
- **Cause.** Only the record `Promoting` stops the expiry, and it followed the fence.
- **Fix.** With `--through`, that record precedes the fence, and the base is looked up again after it.
- **Cost.** If the fence then fails, the followers have ended, and only a repeat of the command continues the copy. A run that [cannot take over](HG24-promotion-starves-beside-earlier-follower.md) keeps the earlier order.
- **Test.** `follower_expires_no_base_of_a_promotion_through_a_txid_after_the_fence`.
