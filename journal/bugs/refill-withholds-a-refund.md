# An unanswered refill held back refunds and settlements

**Found by** the fault search, in seeds 9081234387 and 10081234672.

**Symptom.** A relay had decided to release a lock, had no pending list, and signed nothing. It had offered a refill to the payer, who was away. After a reboot, the lock
[waited for the payee again](restart-forgets-an-answer.md).

**Cause.** The offer took the place of the next list (D3b), so that queued locks could spend the refill. That also held back settlements, fences and redemptions, which spend nothing.

**Fix.** An unanswered offer holds back only new locks of both kinds. Any other operation is signed at once, and travels in the same handshake as the offer.

Signing locks that the old balance covers lost: it needs a second budget for the queue, to save one round trip after a refill.

**Cost.** A lock that is queued while such a list is pending waits for its countersignature, as behind any list. After a resume, the fence now precedes the list with the refill.

**Tests.** `relay_signs_a_refund_and_a_settlement_while_its_refill_is_unanswered`, and the case with a refill in `relay_refunds_without_the_next_hop_after_any_number_of_boots`, which is the sequence of both seeds.
