# A split was refused if it needed over three quarters of a kiosk channel

**Found by** a tester of payments under load.

**Symptom.** 60.00 in two parts over a kiosk channel of 70.00 failed with "its channel with relay X is full". Two concurrent payments of 30.00 were saved.

**Cause.** The router applied the kiosk's share of three quarters to every second part, and the kiosk only from rank 4. The diagnosis knew no hop between two relays, and so blamed the last hop.

**Fix.** Both read `MIN_LIMITED_RANK`. The router estimates a part's rank from the payer's open locks and the parts that share a hop with it, and names a full hop between relays.
Keeping the share whenever the payer has any open lock needed no count of locks, but one stuck lock would have brought the refusal back.

**Cost.** Five or more parts that merge behind different first hops can raise an earlier part's rank. The kiosk then releases it, and the search divides again.

**Tests.** `split_takes_over_three_quarters_of_an_idle_kiosk_channel`, `refusal_of_a_split_names_the_channel_that_its_parts_share`.
