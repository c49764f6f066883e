# A disk image called its history with a payee complete

**Found by** a review of loosened tests.

**Symptom.** A wallet was rolled back to an image from before its second channel. `GET /v1/history/{key}` answered `complete` for a payee that it had paid on that channel.

**Cause.** [The fix for such images](rolled-back-disk-image.md) made `history` and `not_found` wait for this boot's ledger visit, but not this answer.

**Fix.** It waits too. `GET /v1/history/{key}/known-channels` has the narrower meaning under its own name, as `known_channel_history` has.
`pay-all`, `refund --force` and `pay --first` read that one, so they behave as before: they must work after a plain reboot without the ledger, and the payee refuses a second payment of an id.

**Cost.** After a reboot in an outage the answer is `unverified`.

**Tests.** `image_that_lacks_a_channel_does_not_call_its_history_with_a_payee_complete` in `tests/wallet`. Every model now counts `complete` as a denial. They count the narrower state too,
if the node knows every channel or has a copied list.
