# A compact onion, and one-time keys

## Problem

A lock showed every relay both keys, the remaining route and the offerer's incoming channel. A missing reference told the first relay
that its peer was the payer, and a relay could confirm guessed terms by their hash. The test in `tests/wallet/privacy.rs` finds 7 kinds
of leak at a relay of release 0.2.0.

At 250 kbit/s a lock's bytes are latency: it crosses about twenty radio links. Lightning's onion alone has 1,366 bytes, and the whole
budget was 950 payment bytes per channel hop.

## Options

`port-halder --node-count 1260 --duration-s 1200`, seeds 1 and 2, one run each:

| design | bytes per hop | counter median | counter on time |
| --- | --- | --- | --- |
| clear routes, with [private messages](private-messages.md) | 811, 812 | 0.85, 0.79 s | 89.6, 89.1% |
| Sphinx with its own key field, MACs of 8 bytes and a body of 102 (bb86381) | 953, 968 | 0.94, 0.87 s | 89.1, 89.1% |
| **its key in place of the terms hash, MACs of 4 bytes and a body of 77** | 874, 874 | 0.88, 0.81 s | 89.2, 89.2% |

The second row missed the budget. The third takes 69 bytes out of a lock:

- 32: the payee's one-time key commits to the terms, as a pay-to-contract key does, so no terms hash is needed. The commitment leaves
  the payee's key out, or a wiped payer could not subtract the offset. Other terms open the same one-time key only to another payee key
  that nobody has as an address.
- 29: a layer's MAC has 4 bytes, and its frame no tag. A forgery needs 2^32 signed locks, and could only mark a lock whose hash is equal on every hop anyway.
- 8: the offer has a MAC of 8 bytes instead of a Poly1305 tag.

## Decided without a measurement

- **The onion's key is not blinded again at each hop.** The shared hash already links the hops, and it would double a relay's key agreements.
- **No new store format.** A signed state must keep its hash, so the new forms extend the old encodings with tags that those never used.
- **The reference is encrypted, not stored.** A wiped relay gets only the peer's copy back, and must pair its locks from that.
- **Loops.** A relay cannot see one ahead. It refuses a lock whose condition it has already forwarded, so a loop is released, not frozen.
  Release 0.2 did not forward it at all. A relay that could tell would know a later hop, which is what the onion hides.
- **A reservation's keys are per pair**, not per lock, because one voucher may draw on several reservations with one signature. Relays can
  therefore group a pair's reservations.

## Price

| | clear | onion |
| --- | --- | --- |
| CPU per payment at a relay (`channel_benchmark`, 5 funding locks, three runs) | 340 to 358 µs | 386 to 390 µs |
| bytes that a relay stores per payment | 3,275 | 3,866 |
| reboot of a relay with 5,000 funding locks, each of which it decrypts again | 28 to 41 ms | 259 ms |
| counter payments on time in another generator's `lossy` town, whose median is near the limit, with private messages too | 79.4% | 74.3% |

## What failed

The larger lock wedged a channel: with 64 slots its state no longer crossed a contact of 4 s, on four of four seeds of `tests/burst.rs`.
With 56 slots one of two seeds resumed, and with 48 all four. A node now fills 48. That burst saves 579 to 721 of its 1,200 payments,
against 905 with clear locks.
