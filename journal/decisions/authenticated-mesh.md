# Authenticating the mesh

**Problem.** In a `port-halder` of 1,260 nodes, one device took counter payments from 88% to 32% with empty kiosk records, and to 64% with
the busiest vendor's address. Figures are single runs of that town (seed 1, 900 s) unless they say otherwise.

## Identities

- A channel's certificate would have needed no change at the ledger, but it shows deposits to every neighbor, and an account holder can
  open channels to any number of new keys. So the ledger issues a separate credential, only to keys that the operator funded.
- Refusing uncertified nodes would cut off restored and freshly upgraded ones. They are used last instead.

## Links

A phone has about 340 contacts an hour. A handshake on each would add about 58 kB to its 161 kB an hour (estimated), so the handshake runs on demand; about
60% of the contacts still need it. A static key agreement needs 8 bytes of proof where a signature needs 64. Frames carry a tag, because a device between two
others could otherwise relay the handshake and then acknowledge in the victim's name.

Waiting for the proof before a kiosk link counted as an adjacency made a flapping link cause 30% more frames in a test, so a claim is believed until it is overdue.

## Price

| town | counter on time, before and after | median, s | median phone, kB an hour |
| --- | --- | --- | --- |
| `port-halder` | 92.4, 92.6 | 0.783, 0.789 | 161, 275 |
| `bluetooth`, 840 nodes | 85.4, 85.4 | 1.95, 2.16 | 160, 317 |
| another generator's `lossy` | 88.4, 86.4 | 2.20, 2.44 | 464, 883 |

The later figures include other changes of the same days. `lossy` first fell to 80.7, and that generator's `burst` town lost 14 points before its burst. Switching off
handshakes, delivery proofs, the two-way check and pings together gave 84.4 against 83.1 with them (over 1,400 and 1,500 s).
Signatures made map updates 3.4 times as large, but a quarter of the record rate gained nothing. With onions `lossy` stood at 81.9, and at 84.4 without delivery proofs and copies.

## What failed

- Testing each notice of a departure with a ping. Pings to absent phones wander through both resolvers, and announcements became the third largest control traffic (f79b390).
  A notice now holds the phone's signed binding.
- Leaving unreachable kiosks out of a map summary sent all their keys again whenever two groups met.

## Not built

Ages of landmarks are not authenticated. One phone that says every age is 0 costs remote payments 10 points in a `scattered` town of 630 nodes and 3.5 at 420; 2% of
the nodes cost 12. Counter payments lose at most 0.4. A hash chain per landmark would stop it, at an estimated 2.5 times the bytes of each exchange, and a signed anchor per landmark in every phone.
A plausibility check has no baseline against a device that lies from the start.
