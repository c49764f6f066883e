# Open: two live processes with one key

**Found by** a review of the documented limits.

**Symptom.** One process takes the payment of an invoice, and the other shows that invoice as `expired`. Both can also sign a state for the same version.

**Cause.** A process that has verified its store assumes that nothing else signs with its key.

**No complete fix exists.** A second process that receives no message has the same inputs as a single one that is out of range, which must still give final answers.

**On real processes** (91689e5), a payer and a later started copy of its home, both in range of their kiosk, each tried six payments of 1.00 in turn. The kiosk served only the later boot (S1):
the copy's six were saved, the original's six failed, and the final accounts were exact. So a peer that hears both already keeps one of them from moving money on its channel.

**Expected to fail:** `known_issues::second_process_with_the_same_key_does_not_deny_a_sale` in `lab/conformance`, on a clone of the running engine.

**A replaced device showed its old balance as exact**, a tester found later. An echo reply now carries the number of the sender's session on their channel. It rises only when the sender
serves another boot, so a later session with another boot proves a second process, in any order of messages. The balance then warns, and states no total.
A first version compared the number with the newest token, and missed the case in which both devices are in range: a challenge had already offered a higher one.
Rejected: sending a channel update with each balance query. It would take the channel back from the replacement every 15 s, and so make both processes sign.
**Test.** `warnings::replaced_device_warns_of_its_duplicate_key_and_states_no_total`.
