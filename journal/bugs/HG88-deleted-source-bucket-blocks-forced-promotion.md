# HG88: a deleted source bucket blocked `promote --force`

Status: fixed

- **Found by** an independent model test of the fix of [DL25](DL25-forced-promotion-needs-copied-claim.md), of which it was a regression.
- **Symptom.** The server answered `NoSuchBucket`. The command refused a copy with a missing layer, and an intact one if the source's location was spelled differently than at the backup.
- **Cause.** A HEAD's 404 has no error code, so it passed for an absent object, and so for an answer of the source. A source that answers must be fenced.
- **Fix.** Only a success, or an absence that the server names, shows that the source answers. That also covers a proxy without a backend. A source that fails its reads is still sent a PUT.
- **Wrong guess.** That the detection of absent objects without listings had converted the refusal.
- **Cost.** A source whose only answers are the 404s of HEADs counts as lost after its first failed step. From reading, a running store also answers a GET or the probe's PUT, so it is still fenced. The command may send that one PUT more.
- **Test.** `test_forced_promotion_proceeds_without_a_source_whose_bucket_does_not_exist` failed without the fix.
