# Replies after crossing lists

**Problem.** When both ends of a channel sign a list for one version, each reply repeated its sender's list, in case
the first copy was lost. The repeat also asked for an answer, so a crossing took two more messages. Under load most
lists on the kiosks' channels cross.

| option | verdict |
| --- | --- |
| Always omit the list, and buffer a reply that overtakes it | Not built. A carried reply *replaces* the list in the carriers' stores, so the buffer would wait for a retransmission, which takes minutes. |
| Omit it in the first reply, and only toward a peer with a live route | Chosen. An end that lacks the list repeats its own at once, and gets the full reply. That costs one round trip and no state but two flags. |

`port-halder` at full size, 60 s of payments, one run each; the two builds differ only in this change:

| payments an hour, seed | bytes per channel hop | radio bytes per saved payment, without overhead | on time, % of the ceiling |
| --- | --- | --- | --- |
| 480,000, 1 | 1,065 → 880 | 46,157 → 37,629 | 71.0 → 75.0 |
| 560,000, 2 | 1,078 → 865 | 48,150 → 38,064 | 67.0 → 70.8 |

The earlier estimate was a tenth of the bytes. It had not counted the two answers.

**What went wrong.** The first version always answered a reply without the list by repeating its own. The model
`double-fork` found two ends that did so for ever: after two disk losses a peer can be one version ahead and have no
list at all. The second such reply now starts a comparison of snapshots.
