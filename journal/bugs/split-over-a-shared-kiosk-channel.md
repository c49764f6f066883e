# Open: a split is refused if it needs over three quarters of a kiosk channel

**Found by** a tester of payments under load.

**Symptom.** 60.00 in two parts over a kiosk channel of 70.00 failed with "its channel with relay X is full". Two concurrent payments of 30.00 were saved.

**Cause,** by a reading of the code. The router applies the kiosk's share of three quarters to every second part (`exceeds_kiosk_share`), and the kiosk only from rank 4. The diagnosis then blames the last hop.

**No fix was tried.** The router could use the kiosk's rank, and name the hop that limits the payment.

**Test.** `split_takes_over_three_quarters_of_an_idle_kiosk_channel` is expected to fail.
