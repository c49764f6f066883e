# Strangers steered a node's automatic deposits

**Found by** an independent test of `pool_funds`, the kiosk's policy and the roster's consents. The first and the last row ran on real processes, the others on the virtual clock. None lost money.

| Sequence | Result | Fix |
| --- | --- | --- |
| A stranger runs `init --kiosk`, and opens a channel of 0.01 with a phone that has `pool_funds` and no kiosk channel. | The phone accepted by itself, closed its real channel, and deposited all its 100.00 at the stranger. It could then pay nobody. | A kiosk channel counts only if the user has deposited in it, or the operator has opened or planned it. |
| The stranger opens that channel with the phone's peer instead, which has no other kiosk. | The phone proposed a channel to the stranger. | A phone proposes no channel by itself; see below. |
| A newcomer asks a kiosk with `max_newcomer_cents` for one cent, and the kiosk has 256 channels. | The policy accepted beyond the limit of automatic channels. Closed channels stay in the list, so 40.96 of its budget could have filled all 4,096 entries for good. | The policy uses the engine's count of free entries. |
| The newcomer's proposal names the kiosk as a phone. | The policy's acceptance came before the engine's refusal, and the channel opened. | The policy skips it. |
| A vendor accepts a planned channel, and runs `channel close ID` before its peer has proposed. | The consent was revoked, but the command exited with 1 and "no channel has id". | The node declines the planned opening at the ledger, which also voids an acceptance that is on its way. |

## Why a phone proposes no channel

A node's kind is its own claim, and any funded account gets a kiosk's credential. Only the roster knows the real kiosks, and the ledger sends residents no directory.

| option | why not |
| --- | --- |
| Send every resident the town's kiosks | An estimated 13 kB for 300 kiosks in each resident's first view, perhaps over the mesh, for a setting that is off by default. |
| Send only the kiosks of its channel peers | The ledger would walk two levels of channels in each sync. That would let phones propose again, and was not built. |
| Choose the kiosk whose channel with the peer holds the most | A channel peer can misreport that, and the stranger can deposit more. |

## Two minutes of outage

Real kiosks lost the ledger for 60, 100, 110 and 150 s. The last two refilled, because the attempts come after 15, 45, 105 and 165 s, and the outage counts until the one that succeeds.
Counting only up to the last failure would move the threshold to 165 s. The money stays the kiosk's own either way, so only the document changed.
