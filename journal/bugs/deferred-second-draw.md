# A payment waited for a suspended second draw although a route was free

**Found by** a tester that compared quotes with payments on real processes.

**Symptom.** A vendor restarted while one of its two kiosks was off. A payment that needed a reservation through each kiosk passed its quote, and then timed out on every try.

**Cause.** The vendor deferred the voucher for its second draw (V3b). It reported no usable channel, because it always left out the last hop of the first draw, which had resumed.
So the payer started no routed attempt.

**Fix.** That hop counts as usable if it has caught up and the voucher has other draws.

**Test.** `quotes::payment_takes_a_route_if_only_the_second_draw_of_its_voucher_is_suspended`.
