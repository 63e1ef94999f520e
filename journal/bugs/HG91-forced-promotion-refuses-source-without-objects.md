# HG91: `promote --force` refuses a source that answers `NoSuchKey` and fails its listings

Status: refuted

- **Found by** an independent model test of the operator's tools, as a lead.
- **Result.** On the running programs, the command refuses after about 50 s, because the source lacks the copy's last segment and nothing shows what it has expired. It names `--through` with the copy's last txid, and that command opens the copy with every copied write.
- **Why it stays.** Such a source cannot be told from one that has expired writes which its index still has. The refusal is the fix of [DL23](DL23-forced-promotion-ignores-expired-segments.md), and docs/promotion.md lists it with that remedy.
