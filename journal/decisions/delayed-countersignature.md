# Delaying the countersignature of a new lock

## Problem

A hop took four messages: lock, countersignature, settlement, countersignature. The second carries nothing
but a signature, and the third follows within a second on a live path and contains a newer one.

## Options

- Never countersign a lock by itself. The offerer could not tell a slow payment from a lost message, and
  could sign no other list meanwhile. Rejected without a trial.
- Delay it, and let the offerer send a small "hurry" message when it has more to sign. A new message kind
  for a rare case.
- Delay it only on a channel that was silent for 2 s, and stop delaying when the peer sends anything. A busy
  channel then never waits. Built, in the node and not in the protocol engine: it is only a slow network.

## Numbers

15 minutes of a 1,260-node town, seed 1, `--set ack_delay_ms=N`:

| delay, ms | bytes per channel hop | radio bytes per saved payment | counter payments on time | median to the receipt |
| --- | --- | --- | --- | --- |
| 0 | 1,134 | 40,351 | 88.2% | 0.97 s |
| 500 | 1,078 | 38,471 | 88.4% | 0.95 s |
| 900 | 1,060 | 38,061 | 88.5% | 0.96 s |
| 1,200 | 1,071 | 38,923 | 88.4% | 0.96 s |

The guess was a saving of one whole message, 105 B per hop. It is 74 B: the first hop of a long route waits
longer than the delay for its settlement. Past 900 ms the offerer's retransmission timer of 1.5 s starts to
fire, which costs more than the delay saves. The default is 900 ms.
