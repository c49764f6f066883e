# A rolled-back disk image denied payments

**Found by** an independent check, recorded as a limit, and reproduced by a tester of the core.

**Symptom.** A wallet was rolled back to an image from before its second channel, and reached only its first peer. It answered `not_found` for a payment on the second channel,
`failed` for its unmarked repeat, and `expired` for an invoice paid over it.

**Cause.** One older peer's answer counted as proof that no later channel exists. The bytes are those of a plain reboot ([argument](../decisions/hidden-old-disks.md#a-witness-for-the-channel-list)),
so a reboot must give the cautious answer too.

**Fix.** Each answer gets the cheapest rule that is sound for it.

| answer | rule | cost |
| --- | --- | --- |
| `expired` | An invoice takes locks and vouchers only over channels known at its creation, so an image that has the invoice knows whom to ask. | A vendor must issue an open invoice again to be paid over a new channel, while its older peers are away. |
| `not_found` | It needs this boot's ledger visit. | After a reboot in an outage, an unknown id is `unrecorded`. |
| `failed` | For an id without `is_first`, it needs that visit or the payee's refusal. | After a reboot in an outage, `pay --id`, a batch row or a refund toward an absent payee stays `recovering` until that payee answers. |

Fresh payments and sales are unchanged. Batches and refunds still start without the ledger, since S11 keeps them from paying twice.

**Rejected.** Holding a new channel until an older peer has countersigned leaves a resident whose kiosk is dead without any channel.

**Tests.** `tests/wallet/disk_images.rs`, and the model `image-without-a-channel`. Four tests expected `failed` after a reboot without the
ledger, and now visit it first. One paid an invoice over a later channel, and now expects the refusal.

**A tester of the fix** found two gaps. An open invoice failed over a new channel even with every peer in reach; it may now use that channel once an older peer has countersigned
the fence. And `history` still read `complete`; it is now `unverified` until the ledger visit, and `known_channel_history` has the earlier meaning.
Another tester found that `--replaces` returned such an unpayable invoice, as after a restore without the channel list. It now cancels and replaces it.

The on-time shares of three towns are in [the cost of the fixes](../measurements/cost-of-the-fixes.md).
