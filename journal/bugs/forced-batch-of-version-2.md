# A forced batch or refund repeated a payment of release 0.2

**Found by:** a tester of the clients.

**Symptom:** A batch was paid under 0.2; the payer upgraded and lost its store. `pay-all --force` then paid a recipient again if the
batch's name was not in its canonical spelling, as with a typographic apostrophe, or if that row was paid after a failure.
`refund --force` had the second case too.

**Cause:** Those payments have ids that the payee cannot relate to today's. The commands looked for them only in the payer's history.

**Fix:** If that history is not complete, the command first asks the payee for the ids of all payments from this wallet to its address
(`GET /v1/history/{key}/paid`). It compares them with the first 1,000 ids of 0.2, for the typed and the canonical spelling, and
recovers a match with `is_repeat`. Without an answer it pays nothing. While the history is not complete, `POST /v1/refunds` asks too, and returns the paid id.
Without an answer it returns `expired` and no id, since a new id with a warning could refund the sale again.

**Rejected:** Sending every old id with `is_repeat`. Each would leave a failed entry at the payer and a record at the payee, for every
row of every later batch.

**Tests:** `tests/wallet/legacy_ids.rs`.

**Cost:** One round trip per forced row for each 64 payments that the payee has from this wallet, and it is carried only after
30 s. The query is a new kind of advice, and stores nothing. With such a history, the page and the API prepare a refund only with the payer in reach.

**What remains:** The ids are hashes, so a name that 0.2 got in a spelling other than the canonical one must be typed in that spelling again.
The payee keeps no name. An id that matches no tried spelling looks like that of any other batch, after which `--force` must pay, and the spellings of one name are too many to try: any spacing and punctuation make one.

**Later,** the [check for repeats](mistyped-batch-name.md) came to cover lost payments, so such a row fails if its amount is equal: `forced_batch_repeats_no_payment_of_version_2_under_another_spelling`.

The on-time shares of three towns are in [the cost of the fixes](../measurements/cost-of-the-fixes.md).
