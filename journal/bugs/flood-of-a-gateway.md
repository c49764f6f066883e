# Open: a flood can keep a wallet without a credential from a gateway

A wallet that only accepted a channel has no credential, so a gateway took it for a stranger. Strangers share 256 entries and 2 requests a second, and keys cost nothing.
Any device could thus keep that wallet from the ledger, and after 30 days an old state of its peer would stand.

**Partial fix.** Such a wallet sends the ledger's certificate of one of its channels. Those requests have their own 5,120 entries and 8 MiB, no shared rate, and go before the strangers'. New keys no longer affect them
(`wallet_with_a_channel_and_no_credential_syncs_during_a_flood_unless_the_channel_is_private`). The certificate adds about 300 bytes to a request, and shows the gateway that channel's parties and opening deposits, so a private channel is never used.

**What remains.** A funded account can open 4,096 channels to keys of its own, and the ledger admits 256 more a day between keys that it has not enrolled. The limit exceeds one account's channels, but not those of two.
With 4,096 such keys, a request also waits up to 205 s for its turn, and they can fill the 8 MiB with requests of 2 kB, which evicts every larger one.

| option, by reasoning only | objection |
| --- | --- |
| the ledger gives every key with a channel a credential | The same keys would then displace the enrolled wallets, and gain influence on routes. |
| evict the smallest channel first | A certificate stays valid after its close, so one sum can certify any number of large channels in turn. |
| equal shares for each channel peer | Keys that have channels with each other get a share each, and a kiosk with many honest peers is evicted first. |

Only the operator's enrollment is scarce, so the complete protection is still to fund each wallet with a cent.

Two further designs, also by reasoning only, narrow the attack and do not end it:

| option | objection |
| --- | --- |
| serve the key that has waited longest | It needs a record for each key, and a solar gateway forgets them at each reboot, after which the flood arrives first. |
| sweep the keys in a circle, and evict the farthest | It needs no record, but a sweep takes as many windows as the flood has fillings of the 8 MiB. With one window a day, about 15,000 keys still exceed 30 days. |
