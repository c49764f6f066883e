# A settled lock came back, and nobody had its secret (P5, P6)

**Found by** the fault search, in seed 92002295 at 33f6f24.

**Symptom.** A payment of 9 cents over one channel was settled. The payer lost its disk, repeated the request, and got the receipt from the payee. The payee then booted from a copy
with the open lock, before the payer had kept a newer state. The payment was `saved`, but the lock was still open after the drain, and pending at the ledger after the close.

**Cause.** A payer never aborts [the attempt of its receipt](abort-of-a-saved-payment.md), and this one had a receipt without the secret, so it stayed silent.
The same held for an intact payer that the receipt had saved, if the last relay and the payee both went back: it deleted the secret when its first hop settled.

**Fix.** The payee keeps the secret of a whole payment, and sends it with each receipt. The payer keeps it too, and returns it to a payee that accepts the lock again. The lock then settles a second time,
on the state that lacks its first settlement.

**Rejected.** An abort would end the lock, but reverse a saved payment. A secret that the payer derives from its key needs a nonce that survives its disk, so each lock would have to carry one.

**Not covered.** Such a lock still waits for its claim expiry if the payment is of release 0.3, or is split and its payer has lost its disk too. Two disk losses on one channel remain outside the guarantee.

**Cost.** 21 more bytes in a receipt message, and one record with a hash and a secret per payment at each end, in commits that are made anyway.

**Tests.** `reverted_settlement.rs` in `lab/conformance`.

The on-time shares of three towns are in [the cost of the fixes](../measurements/cost-of-the-fixes.md).
