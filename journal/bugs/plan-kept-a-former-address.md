# An open plan kept a saved name's former address

**Found by** a code review after [the same fix on the Pay tab](page-paid-a-former-address.md), and reproduced in a browser.

**Symptom.** After `payee remove` and `payee add` of one name, the Prepare tab still offered to reserve at the removed address under that name.

**Cause.** The tab resolved a name once, when the vendor was added.

**Fix.** It reads the address book at each poll and just before it reserves. An added vendor whose address has lost its name leaves the plan, with a warning. If a name in the shown plan has changed, nothing is reserved.

**Rejected.** Following the name to its new address, which the user has not seen.

**Test.** `plan_reserves_nothing_at_the_former_address_of_a_saved_name` in `tests/wallet/page_updates.rs`. **Cost.** One more request per poll.
