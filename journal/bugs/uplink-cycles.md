# Two phones chose each other as their uplink

**Found by** a count of link messages in `storm` at 2,520 nodes: registrations rose from 26,000 to 106,000 an hour, without more payments or moves.

**Symptom.** Two neighboring phones, and all phones behind them, registered several times a second for minutes. In the other form, no packet of either phone reached a kiosk.

**Cause.** A phone prefers a trusted route to a shorter one through a leaf or an avoided neighbor, and an offer does not tell that its own route is distrusted. Two neighbors with distrusted routes therefore prefer each other.

- With the same kiosk, both switch at once, retract their offers, switch back and offer again. Their timers are equal, so this goes on in step.
- With kiosks of two components, the cycle is stable, since each keeps its own kiosk as a further route. A climbing packet goes back and forth until its hop limit, and so does a notice of a changed path, without a limit.

**Fix.** A phone that has switched back to a shorter, distrusted route takes no longer route to that kiosk for a random time of up to two hold-downs. A phone sends a climbing packet that has come from its uplink along one of its other routes, and returns no notice to its uplink.

Options that lost, neither of them built: taking only a neighbor's home as one's own turns the stable cycle into the oscillation; and taking only neighbors that are strictly nearer would end the detours around a dishonest phone.

**Cost.** If the distrusted route ends during that random time, the longer one is taken up to 20 round trips later. A stable cycle of three or more phones, with as many components, remains possible; none was seen.

**Tests.** `crates/mesh/tests/mesh/uplink_cycles.rs`. Without the fix, no message arrives, one notice causes 4,108 frames in a minute, and the oscillation 242.
