# A new channel forfeited unredeemed vouchers

**Found by** a tester of the fixes for a restored ledger.

**Symptom.** A vendor replaced a void channel without a warning, and lost a sale of 10.00.

**Cause.** The check counted only its own balance, and no incoming locks.

**Fix.** It counts what the peer has paid or locked of its deposit. If that holds for both ends, neither can propose until the operator funds the void channel again.

**Test.** `void_channels::beneficiary_of_a_reservation_on_a_void_channel_cannot_propose`.
