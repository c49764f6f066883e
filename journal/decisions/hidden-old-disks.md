# Why the checks missed hidden old disks

An outside check found six ways in which one old disk gave a wrong final answer or lost money in cdf1f41. The fault search (4.7 million
faults) and the audit (792 faults) had passed on that commit.

| fault | why no check saw it |
| --- | --- |
| a repeated `pay --id` said "Nothing was paid" | Our clients always marked a repeat. The audit sent an unmarked copy only to nodes that keep their disk. |
| a batch paid twice | No client ran a batch or a refund. |
| `paid` became `expired`; `not_found` and `history: complete` for a paid invoice | Invoices were read once and at the end, when later faults had long marked the history as lost. Errors were not recorded. |
| a saved voucher was refunded | Every run ended with everybody in contact, closing the reservations by hand. |
| a sale on a closed reservation | Two nodes that pay each other never both lost a disk. |

The common cause: under load an old disk never stays hidden. The audit copied a store only at a restart, and every boot signs a fence, so the
first resume always showed the newer signature. More faults made the check weaker, since a node that has once lost history stays cautious.

## Options

- **More clients under load.** Added (unmarked repeats, later readings, `not_found` as an answer), but it cannot hide a disk.
- **Sequential episodes** of three nodes, with backups of running nodes and a few faults each. Chosen. They use only the command line, so
  one test binary runs against any release. Every answer is reduced to a claim (paid, never paid, not yet, unknown, open), and one rule
  compares the claims with each other and with the ledger's accounts.

Four of the six fixed episodes failed on cdf1f41 at the first attempt. The batch needed the kiosk off, or its failed attempt touched the second channel
and exposed the disk. The unconfirmed funding lock needed the kiosk to live for 2 s, not 0.7 s, after the vendor was paused.

One exception is deliberate. Only its payer knows of a failure, so after a disk loss an unmarked copy of a failed request is a new request, and may pay.
`--repeat` never does.

The load audit had a fault of its own: it took the channels for healed while a payment without a lock was still searching. It now waits for those.

## A disk that nobody in reach can expose

An independent check restored a whole home from before a second channel was opened, with that channel's peer and the ledger out of reach. The node and its
first peer are then in exactly the state of an ordinary reboot, so the store passes for current. It lacked a batch's failure and its paid retry, derived the first
id again, and paid twice.

| option | price |
| --- | --- |
| A store is current only after a ledger visit | After any reboot in a storm, no invoice expires and no batch runs. Rejected. |
| An unmarked id fails only after a ledger visit or the payee's answer | After any reboot in a storm, such a payment to an absent payee has no final answer by its deadline. Rejected. |
| A new channel waits until an older peer has countersigned | A resident whose kiosk is dead cannot use another. Rejected. |
| A retry's id names its series, and the payee closes the series when it is paid (S11) | One more read per lookup. Chosen. |

The first version closed the series only for a paid retry, and the same check paid twice with a paid first id.

## A witness for the channel list

After S11 such a home still answered `not_found` for a payment on the later channel, `failed` for its repeat, and `expired` for an invoice paid over it.

No protocol can prevent that at an acceptable price. Compare a reboot with a run in which the node is backed up, uses a new channel while no older peer hears it,
and is restored. The bytes at the node and at everyone in reach are equal, so both runs get the same answer. Either the reboot waits, or the new channel
does: the rejected rows above. Only the host can see a difference, in what a copy does not reproduce.

| option | result |
| --- | --- |
| Record the change time of `channels.bin` in the store | The rename sets that time, so it is recorded afterwards. A crash between the two looks like a copy, at every ledger visit. |
| Record a witness file in the store | A lost store also loses the record, and an old store with a current list needs no doubt: the list names every peer to ask. |
| Record a witness file in `channels.bin` | Chosen. The record travels with every copy of the list, and changes atomically with it. |

The witness is an empty file named after the set of channels. A write creates it, replaces the list, and removes the previous witness, each synced, before the
commit's effects are released. So a crash leaves a matching pair, and a list from before a used channel names a file that was deleted: whatever tool
brings it back gives it a new birth time. The inode number alone would not do, since ext4 reuses it. The device number is left out, since it can change at a
reboot. The change time serves only where there is no birth time; there a `chmod` or `chown` of the home also costs one ledger visit.

A list that fails is marked as restored, like one from `meshpay restore`. So the node also asks its neighbors for channels, and finds the hidden one without the
ledger. `Completeness` keeps the boots before the restore unverified until the ledger answers. Doubting every earlier boot instead would leave each invoice of a restored
vendor `checking` after each later reboot in the storm. So the store records the boot of the restore, under a nonce that each detected copy draws anew.

The model `payment-on-a-hidden-channel` passes in 47,961 states. Without the mark, it shows a paid payment as `failed` after 530.

The price: a home that was moved to another disk, and lost nothing, also needs the ledger before it denies an earlier payment or runs a batch.

Two cases stay equal to a run that must answer. A rolled-back disk image, or the original of a copied home, has the same inodes as after a reboot. A list
without a witness is one of an earlier release, or a home that `ledger setup` made to be copied to its device. The fence on an older channel remains for both.

## The models of S11

S11 was thought to need no model, having the effect of requests to close the other ids (S6). All five models that it then got (`series-*`) paid twice,
within 354 states:

| cause | fix |
| --- | --- |
| A retry closed its series only when its settlement was countersigned. A secret or voucher of the first id that arrived in that round trip was paid too. | The write that stores a retry's receipt closes the series. |
| A retry's scan for the others read only durable records, so two secrets in one commit were both paid. | The scan includes the open transactions. |
| The scan omitted the highest id of the prefix, which the models happen to use. A derived id has that value once in 2^64. | Its bound is inclusive. |

The first is kept as the defect `CloseSeriesWhenPaid`. Then `series-split` found that the accepted parts of a closed series stayed locked until their timeout,
and for good after a boot. Their secrets now release them.

## Unmarked repeats when both ends of a channel are wiped

The fault search's clients now repeat saved payments after a restart, some without the mark. One seed in about 20,000 (5013695) then answered `failed`: the payer
and its only peer had both been wiped, and resumed at the opening state. That looked exactly like a new wallet, so those repeats were first taken out of the seeds
that exceed the guarantee. They are back in all. The channel list survives a wipe, and now records that a store was written beside it (S7).

What is left is a payer with an *old* store, all of whose peers have lost what it signed since. Every byte at it and at them equals a plain reboot.

| option | price |
| --- | --- |
| An unmarked id fails only after the payee's answer, or at its deadline | With the payee away it is still wrong, so the limit stays. Every refusal for lack of funds would take a round trip or the whole timeout, and a record at the payee. Not built. |
| A peer that lost its copy vouches for nothing | One restored kiosk would stop the batches and final failures of every intact phone that has restarted. Two equally old copies still pass. Not built. |

## The drill of the vanished payer

It pauses the payee, so that the payer can be killed between lock and secret. In two of three seeds the relay now noticed the pause, probably by frames of the
preceding payment, and rightly signed nothing; the drill then timed out. It now lets the link fall idle for 3 s first, and repeats its set-up only after exactly that refusal.

## A second restart after a restore

The independent check restarted a restored vendor once more, and its paid invoice turned `expired`. Unfinished invoices were all attributed to the previous
boot, which by then followed the restore. Each now keeps the boot that created it. Attributing all to the boot before the restore was rejected: a sale that began
after the restore would wait for the ledger too.
