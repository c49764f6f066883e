# Decisions

- [A vendor that never returns](absent-beneficiary.md)
- [Authenticating the mesh](authenticated-mesh.md)
- [Background traffic: what a town sends while no customer waits](background-traffic.md)
- [The balance states only signed figures](balance-without-estimates.md)
- [Paying a spreadsheet without paying twice](batch-payments.md)
- [A payment follows its quote](binding-quotes.md)
- [Bridges of any length, between any number of components](borders.md)
- [Lock only on a live path, or store and carry locks](carried-locks.md)
- [What a carried route costs](carried-route-costs.md)
- [One signature per channel message](channel-messages.md)
- [What the checker may excuse](checker-excuses.md)
- [Checking payments that have no lock](checking-vouchers.md)
- [Payments without agreeing clocks (P3, L5)](clock-independence.md)
- [Where the clients and the faults run](cluster-runner.md)
- [Congestion control in the mesh](congestion-control.md)
- [A close pays when both ends consent (L8)](consent-to-close.md)
- [The last hop countersigns before the receipt (P10)](countersignature-before-receipt.md)
- [Replies after crossing lists](crossing-lists.md)
- [Custody: how many copies, and how they find a phone](custody.md)
- [A counter lock on slow and lossy links](cut-through.md)
- [A party declares its own locks when it closes (L7)](declared-locks.md)
- [Delaying the countersignature of a new lock](delayed-countersignature.md)
- [Channel updates over direct contacts only](direct-contact-only.md)
- [The discovery storm](discovery-storm.md)
- [Finding neighbors on an IP network](discovery.md)
- [Dishonest devices that know the defences](dishonest-devices.md)
- [Taps that land on the next screen](double-taps.md)
- [Routing around a neighbor that acknowledges and drops](dropping-neighbors.md)
- [Early hedges, and congestion by class](early-hedges.md)
- [A runtime under the daemon](embedding.md)
- [One link model, gateway threads and reliable sessions](emulator-process.md)
- [The emulator starts a frame when its node sent it](emulator-send-times.md)
- [One cause per failure, and advertised fees](failure-causes.md)
- [The fault search](fault-search.md)
- [The ledger shows a lost funding lock from its offerer's filed state (V14d)](filed-locks.md)
- [What a new user ran into](first-use.md)
- [Funding locks at a close (V9)](funding-locks-at-the-ledger.md)
- [Funding locks in the channel state](funding-locks.md)
- [Funds on late days](funds-on-late-days.md)
- [Hedged attempts, or one at a time](hedged-attempts.md)
- [The ledger holds a claim until its last hop is paid out (V14f)](held-claims.md)
- [Why the checks missed hidden old disks](hidden-old-disks.md)
- [A hub channel is a channel with another backing (H1 to H7, H10)](hub-channels-in-the-engine.md)
- [The claims of a hub channel, their filings and their checks (H2, H3, H8, H9)](hub-claims.md)
- [Routes that start at a hub, and a quick refusal](hub-routes.md)
- [Hubs first, and a relay's kiosk balance](hubs-first.md)
- [Idle phones](idle-phones.md)
- [Parts that wait for other parts (M1, M2, P5)](incomplete-sets.md)
- [Floods of packets, replicas and locks](jamming.md)
- [Routes between kiosks](kiosk-routing.md)
- [Copies that lag behind](lagging-bundles.md)
- [How the ledger decides a close](ledger-disputes.md)
- [Ledger syncs over the mesh](ledger-over-the-mesh.md)
- [Recovery by statements, instead of an incremental repair](ledger-recovery.md)
- [The ledger runs on Raft, and catches up after every boot](ledger-replication.md)
- [One entry point for the ledger](ledger-state-machine.md)
- [A commit of release 0.4 with several draws closes its last hops 14 days earlier (V16f)](legacy-draws.md)
- [Limits are not bugs](limits-and-bugs.md)
- [The link layer](link-layer.md)
- [Checking the lock bound without false alarms](lock-bound-check.md)
- [Why no check saw the lost proofs and claims](long-absences.md)
- [A node that has lost history says so (S10, P13)](lost-history.md)
- [Presets in which phones are the vendors](market-presets.md)
- [Why a node's memory grew](memory-growth.md)
- [Migration from format version 1](migration.md)
- [Model checks that run the real code](model-checks.md)
- [No clock refunds a lock](no-clock-refunds.md)
- [Stored records have numbered fields (format 5)](numbered-fields.md)
- [One balance, and one verdict](one-balance.md)
- [One condition for all parts of a split payment (M1 to M4, L7)](one-condition-per-set.md)
- [One plan of routes and closes](one-funding-plan.md)
- [One planner for payments, quotes and the balance](one-planner.md)
- [A compact onion, and one-time keys](onion.md)
- [Scanning, languages and names on the page](page-scanner-and-messages.md)
- [A simulator for 6,300 nodes and ten days](parallel-simulator.md)
- [The payee times out, and nobody else (P11, P12)](payee-timeout.md)
- [The payment ids of release 0.2 stay](payment-ids-of-0-2.md)
- [Finding phones, and knowing when they are gone](phone-location.md)
- [One plan by expected use](plan-by-expected-use.md)
- [Power modes and the mailbox](power-modes.md)
- [Preparing for an outage](preparation.md)
- [Private channels with vendors](private-channels.md)
- [Messages that name neither end](private-messages.md)
- [Probe before locking, or lock at once](probe-before-lock.md)
- [Quotes that the payment contradicted](quote-verdicts.md)
- [A radio with hundreds of links](radio-overload.md)
- [Routes without a connected backbone](reachability-routing.md)
- [Resumes after a reboot](reboot-storms.md)
- [A recovered accept asks for no commit](recovered-accepts.md)
- [Which channels a kiosk refills](refill-policy.md)
- [Refills of an open channel](refills.md)
- [A refund proves that it is one (P14)](refund-token.md)
- [The draws of a voucher share a last hop or an expiry (V16c to V16e)](related-draws.md)
- [When a relay asks for closes](relay-room.md)
- [A commit renames the store's copy marker](renamed-copy-marker.md)
- [The limits of the replication in a large town](replication-at-scale.md)
- [Replication along an age gradient](replication.md)
- [An offline node sends its last sync again](resent-offline-syncs.md)
- [Where the wallet reserves money](reservation-policy.md)
- [Reservation work that pays nothing](reservation-retries.md)
- [What a wallet reserves over the radio](reservations-over-the-radio.md)
- [Finding channel paths without a global map](route-discovery.md)
- [Links that share a radio](shared-radio.md)
- [Ten full days of `storm`: fewer packets, and a region for each thread](simulator-regions.md)
- [How a payer slows down](source-control.md)
- [Split payments (M1 to M3)](split-payments.md)
- [Reading tables that spreadsheets saved](spreadsheet-input.md)
- [The operator states what the product used to guess](stated-intent.md)
- [Stop-and-wait channels across a partition](stop-and-wait.md)
- [A log in front of redb](store-log.md)
- [The kiosk map across boots](stored-map.md)
- [The preset `storm`](storm-preset.md)
- [One strict reader for rosters and payout lists](strict-money-tables.md)
- [The node's timers, port and connections](suspend-and-connections.md)
- [Which tests a newcomer runs](test-tiers.md)
- [Enrollment without custody, and `town check`](town-enrollment.md)
- [The town generator](town-generator.md)
- [The town's planner](town-planner.md)
- [The town's status at a kiosk](town-status.md)
- [Checking virtual channels on the real code](virtual-channel-checks.md)
- [One receipt, one total, several reservations](voucher-binding.md)
- [The messages of a virtual channel](voucher-messages.md)
- [Vouchers after a boot](vouchers-after-a-boot.md)
