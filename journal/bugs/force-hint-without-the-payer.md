# `refund` advised `--force` where that fails too

**Found by** a code review, and reproduced on real processes.

**Symptom.** After a loss of history and with the payer away, `refund` said "To refund it all the same, add --force". With `--force` it waited its timeout and failed alike.

**Cause.** One hint served two refusals. `--force` overrides a warning, but [needs the payer's answer](forced-batch-of-version-2.md) too.

**Fix.** That refusal now says "Once it is in reach, add --force".

**Test.** `api_offers_no_refund_id_after_a_disk_loss_without_the_customer` in `tests/wallet/legacy_ids.rs`. **Cost.** None.
