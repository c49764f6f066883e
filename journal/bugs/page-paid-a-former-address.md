# The page paid a saved name's former address

**Found by:** a tester of the page and the command line.

**Symptom:** After `payee remove` and `payee add` of one name, an open Pay tab paid the removed address under that name.

**Cause:** The page read the address book only at a change of its tab.

**Fix:** It reads the book whenever it resolves a name or a payee's button, and again just before a payment or a reservation. If the confirmed name is no longer the payee's, nothing is sent and the confirmation returns.

**Rejected:** Polling alone, which leaves an open confirmation stale.

**Test:** `saved_name_pays_only_its_current_address` in `tests/wallet/page_updates.rs`.

**Cost:** One more request per step and per poll of the Pay form.
