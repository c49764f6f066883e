# A short stall cut a phone off until its next registration

**Found by** a search for [another bug](stale-report-of-a-hub.md) in 120 simulated trees of 9 to 24 nodes, whose links never end. 14 of 720 payments failed, in six trees.

**Cause.** A few lost frames stall a link at its sending end only. A packet on its way down then removes the host route at each node back to the kiosk.
The other end sees no change, so nobody registers again, and the kiosk searches only three links far. A more distant phone stayed absent until its refresh, 20 to 40 minutes after the last.

**Fix.** A node that removes a host route over a stalled link queues `PathChanged` there. The phones behind it register when the link recovers.

**Rejected.** Registering after every stall: most stalls remove no route.

**Test.** `recovery::distant_phone_registers_again_after_a_stall_on_its_host_route` in `crates/mesh`. **Cost.** One registration per phone behind such a link.

**Still open.** 10 of the payments still fail, in four trees, and 9 of them also without frame loss. In one tree nine phones lie between the two kiosks, and a bridge has at most eight:
`long_chain_of_phones_bridges_two_kiosks` is expected to fail. The other three have four kiosks, and a phone advertises only three components; that cause is a guess.
The limit itself is real: with four to eight kiosks around one phone, the three with the lowest ids reached only each other. `phone_bridges_four_kiosks` is expected to fail.
Higher limits would add advertisements in every town, and were not tried.

The on-time shares of three towns are in [the cost of the fixes](../measurements/cost-of-the-fixes.md).

## Later

Both open cases were removed by [borders](../decisions/borders.md).
