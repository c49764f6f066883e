# A radio with hundreds of links

## Problem

`bluetooth --node-count 1260 --duration-s 3600 --seed 7 --past-purchases` had 164 violations: 5 late locks, and 159 channels that did not agree within one
exchange of 22 s. All fell due in the drain, where each vendor gets a link to every customer that holds a reservation. With `--until 60` the town has 160, in a third of the time.

The first guess was that thousands of closes fill the channels' lists. A trace of every frame at the busiest kiosk, which has 497 links on 350 kbit/s, showed otherwise:

| in 26 s at that kiosk | kB |
| --- | --- |
| link retransmissions | 537 |
| search queries | 393 |
| age tables and inventories | 176 |
| link handshakes | 146 |
| route advertisements | 69 |
| every payment and reservation message | 32 |

A radio serves its links in turn, so each frame waited up to 3 s, whatever its class. The pacer's longest pause was 2 s, which is less than one turn.
Acknowledgements waited as long, so links retransmitted and stalled, and handshakes restarted. Each stall rerouted packets, and each missing route started a search on all 497 links.
The collapse sustained itself.

## Options

- **A longer bound or a gentler drain** would hide that a vendor in a crowd does the same.
- **A scheduler for the whole radio at the busy node** cannot slow the 480 other ends, which send half of the bytes. Withholding their acknowledgements would stall their links. Not built.
- **An explicit pause in a message** must itself cross the overloaded radio 480 times. Not built.
- **Each end measures its own wait** (chosen). Both ends of a link wait for the same radio, so they need no message, and an idle link sends nothing new.

## Steps

| step | violations with `--until 60` | the peers' lists flow again after |
| --- | --- | --- |
| before | 160 | more than 26 s |
| pauses of up to 16 s, timeouts that allow for the wait, no searches on such links, a limited fan-out, reservation messages that yield | 0 | 16 s |
| also: a pause after the first long wait, and no other link message in a handshake's frame | 0 | 12 s |

The parts of the second row were not measured apart. In the last row the slowest list takes 15.7 s. The whole town keeps every promise, with 62.2% of its counter payments on time against 61.8%.

One long wait alone starts only a short pause, because a stall of the node itself looks the same. A first version woke a link after 3 s to give up on its queued frames, and so overflowed the driver's queue in the test.

## Cost

[The on-time shares of six towns](../measurements/mesh-fixes.md) moved by no more than their noise. Relayed traffic on an overloaded link waits up to 16 s for each frame.

The hellos and handshakes of new links do not yield. They take about 10 s for 480 links, so about 800 at once on this radio would probably break the bound again. That was not run.

**Test.** `channel_peers_exchange_updates_while_hundreds_of_links_overload_the_radio`.
