# A relay's close for filed secrets needed four exchanges in one boot

**Found by** a tester of [the encrypted filings](visits-name-the-ends-of-a-part.md), on real processes. That change caused it.

**Symptom.** A payee lost its disk between two parts of a saved payment. The open part's relay reached the ledger every 24 days, but each contact ended after two exchanges, or after three with a reboot in between.
The relay closed 24 days later than before, and the part was refunded before the payee's next visit.

**Cause.** A query came only from the previous view of the same boot. So the relay needed one exchange each to learn the time, get the filing, ask for the proof and submit.

**Fix (M5).** Each visit asks for the filings if any lock is overdue at the stored time. The answer also lists a hash of the condition of each proof filed in the last 90 days.
So the first view decides the close, and the second exchange submits, as for any other close. A relay that finds its lock's hash no longer names the lock to the ledger.

| rejected | why |
| --- | --- |
| Undoing the change | Every open part would again name its payer and payee in plaintext. |
| Naming each overdue lock in the query | The ledger would learn the relays of any lock from its first overdue day. |
| Naming it once the device's clock says day 30 | A kiosk that boots with an unset clock would still need the third exchange. |
| Closing without asking for the proof | That is the [needless close](early-close-for-an-intact-payee.md) again. |

**Still open.** Among more than 256 filed secrets, each boot needs one more exchange for each 4 bits of its prefixes, so such short contacts can still lose the part.
The list of proofs ends at 1,024, or after the first 65,536 that were ever filed. A relay whose proof it omits closes needlessly, since to ask first would risk the part.

**Cost.** A node with an overdue lock asks from the first day, not from day 30, and a recorder sees that it does. The answer grows by up to 16 KiB. Any account learns how many proofs are filed, but not their conditions.
No message of the mesh changes, and the towns were not run again.

**Tests.** `rebooted_relay_submits_for_filed_secrets_in_its_second_exchange` in `tests/wallet`, and `wiped_payee_is_paid_whole_although_its_relay_has_two_exchanges_per_contact` in `lab/conformance`.
There, `two_exchanges_per_contact_suffice_among_more_filings_than_one_answer_holds` and `relay_keeps_its_channel_among_more_proofs_than_one_answer_holds` are expected to fail.

**Later.** [One condition per set](../decisions/one-condition-per-set.md) replaced the secrets and receipts per part, and their filing (M5).
