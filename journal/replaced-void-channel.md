# Open: a new channel forfeits a void one

**Found by** a tester of [the fix for a lost roster](lost-roster.md).

**Symptom.** The ledger lost a roster. A payer that had spent 20.00 on a channel of it proposed a new one, which the kiosk accepted automatically. The repeated roster was then refused, and the kiosk lost the 20.00.

**Cause.** A pair has one channel at a time, and a node accepts any proposal that needs no deposit from it.

**Not attempted.** A node could leave the proposal to its user while it has gained money on a void channel with that peer.

**Expected to fail:** `old_ledger::payee_keeps_a_void_channel_until_its_user_accepts_a_new_one`.
