# Open: a wallet restored after two refills counts spent money

**Found by** a tester of the fix for a wallet restored after one refill, which caused it.

**Symptom.** With 10.00, the wallet shows an estimated 30.00 until its next ledger visit. Before that fix it showed 10.00, and then 3.00.

**Cause.** It cannot see the middle channel, so it takes the first channel's payout for unspent.

**Not attempted.** It could count no remainder across a gap in the channels' generations. It has no test yet.
