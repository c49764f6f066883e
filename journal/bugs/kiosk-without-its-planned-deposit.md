# A kiosk with a short account was told to run `town join`

**Found by:** a tester of the town's tools.

**Symptom:** A refill had taken the money of a planned channel. The channel never opened, and no command named the cause.

**Cause:** Neither `town check` nor `town join` compared the account with the accepted channels.

**Fix:** Both do, and the remedies name `ledger fund`. Refusing the refill lost: the money is the kiosk's, and a resident may never join.

**Cost:** None.

**Tests:** `kiosk_that_lacks_a_planned_deposit_is_named_until_it_is_funded`.

**Later find, by a tester of this fix:** The remedy said to credit the difference, so a resident who had moved the roster's money into a channel of her own received it twice. Both commands now say that the roster has credited it, and that the member pays it in again. The same test checks both texts.
